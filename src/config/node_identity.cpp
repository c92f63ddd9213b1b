#include "config/node_identity.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <limits>
#include <string_view>

#include "base/directory_size.h"
#include "base/whole_file.h"
#include "config/config_table.h"

namespace epochfs::config {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFormatVersion = 1;

// Every format version ends with this line.
std::string append_checksum(std::string_view body) {
  return fmt::format("{}checksum = \"{:016x}\"\n", body, XXH3_64bits(body.data(), body.size()));
}

bool has_valid_checksum(std::string_view text) {
  return text == append_checksum(text.substr(0, text.rfind("checksum = ")));
}

Result<uint64_t> write_identity(const fs::path& path, const NodeIdentity& identity) {
  const fs::path directory = path.parent_path();
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  // The directory is not empty if its identity file was damaged or deleted.
  const uint64_t disk_bytes =
      error ? 0 : fs::space(directory, error).available + measure_allocated_bytes(directory);
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot use data directory {:?}: {}",
                      directory.string(), error.message());
  }
  const std::string body = fmt::format(
      "format_version = {}\ncluster = {}\nnode = {}\nplacement = {}\ndisk_bytes = {}\n",
      kFormatVersion, quote_toml_string(identity.cluster_name),
      quote_toml_string(identity.node_name), quote_toml_string(identity.placement), disk_bytes);
  RETURN_IF_ERROR(replace_file(path, append_checksum(body)));
  return disk_bytes;
}

Result<void> check_value(const ConfigTable& table, std::string_view key,
                         std::string_view expected) {
  ASSIGN_OR_RETURN(const std::string stored, table.get_string(key));
  if (stored != expected) {
    return table.make_value_error(
        key, fmt::format("the data directory belongs to another {}; expected {:?}", key, expected));
  }
  return {};
}

}  // namespace

Result<uint64_t> claim_data_directory(const fs::path& directory, const NodeIdentity& identity) {
  const fs::path path = directory / "identity.toml";
  const Result<std::string> text = read_whole_file(path);
  if (!text) {
    if (text.error().code != std::errc::no_such_file_or_directory) {
      return tl::unexpected(text.error());
    }
    return write_identity(path, identity);
  }
  if (!has_valid_checksum(*text)) {
    // A node with a damaged disk must still start, so that its peers can rebuild it.
    spdlog::warn("path={:?} fails its checksum and is replaced", path.string());
    return write_identity(path, identity);
  }
  ASSIGN_OR_RETURN(const ConfigTable table, ConfigTable::parse(*text, path));
  RETURN_IF_ERROR(table.check_format_version(kFormatVersion));
  RETURN_IF_ERROR(check_value(table, "cluster", identity.cluster_name));
  RETURN_IF_ERROR(check_value(table, "node", identity.node_name));
  RETURN_IF_ERROR(check_value(table, "placement", identity.placement));
  return table.get_integer("disk_bytes", 0, std::numeric_limits<int64_t>::max());
}

}  // namespace epochfs::config
