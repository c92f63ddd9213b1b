#include "config/node_identity.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <limits>
#include <string_view>

#include "base/directory_size.h"
#include "base/unreadable_file.h"
#include "base/whole_file.h"
#include "config/config_table.h"

namespace epochfs::config {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFormatVersion = 1;
// The recorded disk space is raised only by more than this fraction.
constexpr uint64_t kMinGrowthDivisor = 100;

// Every format version ends with this line.
std::string append_checksum(std::string_view body) {
  return fmt::format("{}checksum = \"{:016x}\"\n", body, XXH3_64bits(body.data(), body.size()));
}

bool has_valid_checksum(std::string_view text) {
  return text == append_checksum(text.substr(0, text.rfind("checksum = ")));
}

tl::unexpected<Error> make_directory_error(const fs::path& directory,
                                           const std::error_code& error) {
  return make_error(static_cast<std::errc>(error.value()), "cannot use data directory {:?}: {}",
                    directory.string(), error.message());
}

// The free space, plus what the node already occupies.
Result<uint64_t> measure_disk_bytes(const fs::path& directory) {
  std::error_code error;
  const uint64_t free_bytes = fs::space(directory, error).available;
  if (error) {
    return make_directory_error(directory, error);
  }
  return free_bytes + measure_allocated_bytes(directory);
}

Result<uint64_t> write_identity(const fs::path& path, const NodeIdentity& identity) {
  const fs::path directory = path.parent_path();
  std::error_code error;
  if (fs::create_directories(directory, error)) {
    fs::permissions(directory, fs::perms::owner_all, error);
  }
  if (error) {
    return make_directory_error(directory, error);
  }
  ASSIGN_OR_RETURN(const uint64_t disk_bytes, measure_disk_bytes(directory));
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
  const Result<std::string> text = read_checksummed_file(path);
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
  ASSIGN_OR_RETURN(const uint64_t recorded_bytes,
                   table.get_integer("disk_bytes", 0, std::numeric_limits<int64_t>::max()));
  ASSIGN_OR_RETURN(const uint64_t disk_bytes, measure_disk_bytes(directory));
  if (disk_bytes <= recorded_bytes + (recorded_bytes / kMinGrowthDivisor)) {
    // The directory may have moved to a smaller disk. After an error, all three sizes are maximal.
    std::error_code error;
    const fs::space_info space = fs::space(directory, error);
    const uint64_t capacity_bytes = space.capacity - (space.free - space.available);
    return std::min(recorded_bytes, std::max(capacity_bytes, disk_bytes));
  }
  spdlog::info("disk_bytes has grown from {} to {}", recorded_bytes, disk_bytes);
  // A node must also start on a full disk.
  return write_identity(path, identity).value_or(recorded_bytes);
}

}  // namespace epochfs::config
