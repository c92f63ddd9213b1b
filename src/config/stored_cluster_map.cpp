#include "config/stored_cluster_map.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "base/serialization.h"
#include "base/unreadable_file.h"
#include "base/whole_file.h"
#include "model/cluster_map.h"
#include "model/map_history.h"
#include "model/restore_plan.h"

namespace epochfs::config {
namespace {

constexpr std::string_view kFileName = "cluster-map";
constexpr std::string_view kReplicaPrefix = "shard-";
constexpr std::string_view kPlanFormatLine = "epochfs restore plan version 1\n";
constexpr size_t kChecksumLineBytes = 17;

// The line names the version of all the server's data, so that an older release refuses to start.
std::string make_format_line(uint32_t format_version, bool is_restored) {
  return fmt::format("epochfs cluster map version {}{}\n", format_version,
                     is_restored ? " restored" : "");
}

std::string make_format_line(const proto::ClusterMap& map) {
  return make_format_line(get_announced_format_version(map), map.has_restore_plan());
}

// Every format version starts with this line.
std::string prepend_checksum(std::string_view body) {
  return fmt::format("{:016x}\n{}", XXH3_64bits(body.data(), body.size()), body);
}

Result<void> check_restore_plan(const proto::ClusterMap& map, const proto::RestorePlan& plan) {
  if (get_cluster_id(map) == plan.cluster_id() || replaces_cluster(map, plan.cluster_id())) {
    return make_error(std::errc::invalid_argument,
                      "the plan was already applied to this data, or is older than it. Each "
                      "restore needs a new plan");
  }
  for (const proto::RestorePlan::ServerAddress& server : plan.server_addresses()) {
    // The leader of the root shard applies the plan to the latest map.
    if (std::cmp_greater_equal(server.server_id(), map.server_addresses_size())) {
      spdlog::warn(
          "this data directory has no server_id={}: either its server has missed the addition of "
          "that one, or the plan's --server is wrong",
          server.server_id());
    }
  }
  for (ServerId server_id = map.bootstrap_server_count();
       plan.replaced_cluster_ids().empty() && std::cmp_less(server_id, map.server_addresses_size());
       ++server_id) {
    if (!contains_server(map.removed_server_ids(), server_id) &&
        std::ranges::count(plan.server_addresses(), server_id,
                           &proto::RestorePlan::ServerAddress::server_id) == 0) {
      return make_error(
          std::errc::invalid_argument,
          "the test needs a plan with `--server {} ADDRESS` for the copy of the added "
          "server at address={}",
          server_id, map.server_addresses(static_cast<int>(server_id)));
    }
  }
  return {};
}

// An original of an older release checks no cluster id, so it would follow a leader of the test.
Result<void> check_test_addresses(const proto::ClusterMap& backup_map,
                                  const proto::ClusterMap& file_map) {
  for (int server_id = 0; server_id < backup_map.server_addresses_size(); ++server_id) {
    const std::string& address = backup_map.server_addresses(server_id);
    if (!contains_server(backup_map.removed_server_ids(), server_id) &&
        std::ranges::count(file_map.server_addresses(), address) != 0) {
      return make_error(std::errc::invalid_argument,
                        "the cluster file of a test needs other addresses than the original, but "
                        "has address={} of its server_id={}",
                        address, server_id);
    }
  }
  return {};
}

// Unlike load_newest_cluster_map, it accepts the cluster ids of an interrupted restore.
Result<std::optional<proto::ClusterMap>> load_newest_replica_map(
    const std::vector<std::filesystem::path>& replica_paths) {
  std::optional<proto::ClusterMap> newest_map;
  for (const std::filesystem::path& path : replica_paths) {
    ASSIGN_OR_RETURN(auto map, load_stored_cluster_map(path));
    if (map && (!newest_map || map->version() > newest_map->version())) {
      newest_map = std::move(map);
    }
  }
  return newest_map;
}

}  // namespace

Result<void> store_cluster_map(const std::filesystem::path& data_directory,
                               const proto::ClusterMap& map) {
  return replace_file(data_directory / kFileName,
                      prepend_checksum(make_format_line(map) + serialize_message(map)));
}

Result<std::optional<proto::ClusterMap>> load_stored_cluster_map(
    const std::filesystem::path& data_directory) {
  const std::filesystem::path path = data_directory / kFileName;
  const Result<std::string> content = read_checksummed_file(path);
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
  const bool is_restored = format_line.ends_with(" restored\n");
  bool is_known_line = false;
  for (uint32_t format_version = 1; format_version <= kLatestFormatVersion; ++format_version) {
    is_known_line = is_known_line || format_line == make_format_line(format_version, is_restored);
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
  // An older release checks no cluster id, so it can store this map beside the original's replicas.
  if (map.has_restore_plan() && !is_restored) {
    return make_error(std::errc::invalid_argument,
                      "an older release has written the map of a restored cluster to path={:?}. "
                      "Empty the data directory",
                      path.string());
  }
  // An older release stores the map of a newer cluster under a line that it accepts itself.
  if (format_line != make_format_line(map)) {
    RETURN_IF_ERROR(store_cluster_map(data_directory, map));
  }
  return map;
}

std::filesystem::path get_replica_path(const std::filesystem::path& data_directory,
                                       ShardId shard_id) {
  return data_directory / fmt::format("{}{}", kReplicaPrefix, shard_id);
}

Result<std::vector<std::filesystem::path>> list_replica_paths(
    const std::filesystem::path& data_directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(data_directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (const std::string name = entry->path().filename();
        !name.starts_with(kReplicaPrefix) ||
        name.find_first_not_of("0123456789", kReplicaPrefix.size()) != std::string::npos) {
      continue;
    }
    paths.push_back(entry->path());
  }
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot list path={:?}: {}",
                      data_directory.string(), error.message());
  }
  return paths;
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
  ASSIGN_OR_RETURN(const auto replica_paths, list_replica_paths(data_directory));
  for (const std::filesystem::path& path : replica_paths) {
    ASSIGN_OR_RETURN(auto map, load_stored_cluster_map(path));
    if (map && newest_map && have_diverged(*map, *newest_map)) {
      return make_error(
          std::errc::invalid_argument,
          "path={:?} does not share the history of path={:?}: one is from another file "
          "system, has changes that a restore undid, or is too old to be verified. "
          "Repeat an interrupted `epochfs restore`, or else move it out of the data directory",
          path.string(), newest_path.string());
    }
    if (map && (!newest_map || map->version() > newest_map->version())) {
      newest_map = std::move(map);
      newest_path = path;
    }
  }
  return newest_map;
}

Result<void> begin_restore(const std::filesystem::path& data_directory,
                           const proto::RestorePlan& plan) {
  return replace_file(data_directory / kPendingRestoreFileName, std::to_string(plan.cluster_id()));
}

bool is_restore_pending(const std::filesystem::path& data_directory,
                        const proto::RestorePlan& plan) {
  return read_whole_file(data_directory / kPendingRestoreFileName) ==
         std::to_string(plan.cluster_id());
}

Result<void> restore_cluster_maps(const std::filesystem::path& data_directory,
                                  const proto::ClusterMap& file_map,
                                  const proto::RestorePlan& plan) {
  ASSIGN_OR_RETURN(auto directories, list_replica_paths(data_directory));
  ASSIGN_OR_RETURN(auto stored_map, load_stored_cluster_map(data_directory));
  const bool has_server_map = stored_map.has_value();
  if (!has_server_map) {
    ASSIGN_OR_RETURN(stored_map, load_newest_replica_map(directories));
  }
  const proto::ClusterMap server_map = stored_map.value_or(file_map);
  if (!have_same_bootstrap(server_map, file_map)) {
    return make_error(std::errc::invalid_argument,
                      "the backup differs from the cluster file in the number of servers, "
                      "shard_count or replica_count");
  }
  if (get_cluster_id(server_map) == plan.cluster_id() && is_restore_pending(data_directory, plan)) {
    if (!std::ranges::equal(apply_cluster_file(server_map, file_map).server_addresses(),
                            server_map.server_addresses())) {
      return make_error(std::errc::invalid_argument,
                        "the plan was already applied to this data, with a cluster file that has "
                        "other addresses");
    }
    // The map of the server is written last.
    if (has_server_map) {
      return {};
    }
  } else {
    RETURN_IF_ERROR(check_restore_plan(server_map, plan));
    if (stored_map && plan.replaced_cluster_ids().empty()) {
      RETURN_IF_ERROR(check_test_addresses(*stored_map, file_map));
    }
  }
  directories.push_back(data_directory);
  RETURN_IF_ERROR(begin_restore(data_directory, plan));
  for (const std::filesystem::path& directory : directories) {
    ASSIGN_OR_RETURN(const auto map, load_stored_cluster_map(directory));
    const proto::ClusterMap backup_map = remove_test_sites(map.value_or(server_map), plan);
    RETURN_IF_ERROR(store_cluster_map(
        directory, apply_restore_plan(apply_cluster_file(backup_map, file_map), plan)));
  }
  return {};
}

Result<void> store_restore_plan(const std::filesystem::path& path, const proto::RestorePlan& plan) {
  return create_private_file(
      path, prepend_checksum(std::string(kPlanFormatLine) + serialize_message(plan)));
}

Result<proto::RestorePlan> load_restore_plan(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string content, read_whole_file(path));
  const std::string body = content.substr(std::min(kChecksumLineBytes, content.size()));
  proto::RestorePlan plan;
  if (content != prepend_checksum(body) || !body.starts_with(kPlanFormatLine) ||
      !plan.ParseFromString(body.substr(kPlanFormatLine.size()))) {
    return make_error(std::errc::invalid_argument, "path={:?} is damaged, or lacks format={:?}",
                      path.string(), kPlanFormatLine);
  }
  return plan;
}

}  // namespace epochfs::config
