#include "config/stored_cluster_map.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <string>
#include <string_view>

#include "base/serialization.h"
#include "base/whole_file.h"
#include "model/cluster_map.h"

namespace epochfs::config {
namespace {

constexpr std::string_view kFileName = "cluster-map";
constexpr size_t kChecksumLineBytes = 17;

// The line names the version of all the server's data, so that an older release refuses to start.
std::string make_format_line(uint32_t format_version) {
  return fmt::format("epochfs cluster map version {}\n", format_version);
}

// Every format version starts with this line.
std::string prepend_checksum(std::string_view body) {
  return fmt::format("{:016x}\n{}", XXH3_64bits(body.data(), body.size()), body);
}

}  // namespace

Result<void> store_cluster_map(const std::filesystem::path& data_directory,
                               const proto::ClusterMap& map) {
  return replace_file(data_directory / kFileName,
                      prepend_checksum(make_format_line(get_announced_format_version(map)) +
                                       serialize_message(map)));
}

Result<std::optional<proto::ClusterMap>> load_stored_cluster_map(
    const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const Result<std::string> content = read_whole_file(path);
  if (!content) {
    if (content.error().code == std::errc::no_such_file_or_directory) {
      return std::nullopt;
    }
    return tl::unexpected(content.error());
  }
  const std::string body = content->substr(std::min(kChecksumLineBytes, content->size()));
  if (*content != prepend_checksum(body)) {
    spdlog::warn("path={:?} fails its checksum and is ignored", path.string());
    return std::nullopt;
  }
  proto::ClusterMap map;
  const std::string format_line = body.substr(0, body.find('\n') + 1);
  bool is_known_line = false;
  for (uint32_t format_version = 1; format_version <= kLatestFormatVersion; ++format_version) {
    is_known_line = is_known_line || format_line == make_format_line(format_version);
  }
  if (!is_known_line || !map.ParseFromString(body.substr(format_line.size())) ||
      !is_valid_cluster_map(map)) {
    return make_error(std::errc::not_supported,
                      "path={:?} has format={:?}, expected a version from 1 to {}", path.string(),
                      format_line, kLatestFormatVersion);
  }
  const uint32_t format_version = get_announced_format_version(map);
  if (format_version > kLatestFormatVersion) {
    return make_error(std::errc::not_supported,
                      "path={:?} has format_version={}, expected a version from 1 to {}",
                      path.string(), format_version, kLatestFormatVersion);
  }
  // An older release stores the map of a newer cluster under a line that it accepts itself.
  if (format_line != make_format_line(format_version)) {
    RETURN_IF_ERROR(store_cluster_map(data_directory, map));
  }
  return map;
}

}  // namespace epochfs::config
