#include "config/stored_cluster_map.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <string>
#include <string_view>

#include "base/serialization.h"
#include "base/whole_file.h"
#include "model/cluster_map.h"
#include "model/map_history.h"

namespace epochfs::config {
namespace {

constexpr std::string_view kFileName = "cluster-map";
constexpr std::string_view kReplicaPrefix = "shard-";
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

std::filesystem::path get_replica_path(const std::filesystem::path& data_directory,
                                       ShardId shard_id) {
  return data_directory / fmt::format("{}{}", kReplicaPrefix, shard_id);
}

Result<void> store_replica_map(const std::filesystem::path& replica_directory,
                               const proto::ClusterMap& map) {
  ASSIGN_OR_RETURN(const auto stored_map, load_stored_cluster_map(replica_directory));
  return (stored_map ? get_origin_id(*stored_map) : 0) == get_origin_id(map)
             ? Result<void>()
             : store_cluster_map(replica_directory, map);
}

Result<std::optional<proto::ClusterMap>> load_newest_cluster_map(
    const std::filesystem::path& data_directory) {
  ASSIGN_OR_RETURN(auto newest_map, load_stored_cluster_map(data_directory));
  std::filesystem::path newest_path = data_directory;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(data_directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (const std::string name = entry->path().filename();
        !name.starts_with(kReplicaPrefix) ||
        name.find_first_not_of("0123456789", kReplicaPrefix.size()) != std::string::npos) {
      continue;
    }
    ASSIGN_OR_RETURN(auto map, load_stored_cluster_map(entry->path()));
    if (map && newest_map && have_diverged(*map, *newest_map)) {
      return make_error(
          std::errc::invalid_argument,
          "path={:?} does not share the history of path={:?}: one is from another file "
          "system, has changes that a restore undid, or is too old to be verified. "
          "Move it out of the data directory",
          entry->path().string(), newest_path.string());
    }
    if (map && (!newest_map || map->version() > newest_map->version())) {
      newest_map = std::move(map);
      newest_path = entry->path();
    }
  }
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot list path={:?}: {}",
                      data_directory.string(), error.message());
  }
  return newest_map;
}

}  // namespace epochfs::config
