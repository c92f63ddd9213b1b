#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/cluster.pb.h"

// The newest cluster map that a server has seen, in a file of its data directory.
namespace epochfs::config {

[[nodiscard]] Result<void> store_cluster_map(const std::filesystem::path& data_directory,
                                             const proto::ClusterMap& map);
// Returns std::nullopt if the file is absent or damaged, because the other servers supply the map
// again. Fails on an unknown format version.
[[nodiscard]] Result<std::optional<proto::ClusterMap>> load_stored_cluster_map(
    const std::filesystem::path& data_directory);

// Each replica's directory has a copy of the file, so that it reveals its history if it is moved or
// restored alone.
[[nodiscard]] std::filesystem::path get_replica_path(const std::filesystem::path& data_directory,
                                                     ShardId shard_id);
[[nodiscard]] Result<std::vector<std::filesystem::path>> list_replica_paths(
    const std::filesystem::path& data_directory);
// Does nothing if the copy has the origin of `map`.
[[nodiscard]] Result<void> store_replica_map(const std::filesystem::path& replica_directory,
                                             const proto::ClusterMap& map);
// Returns the newest map of a server and its replicas. Fails if two of them have diverged.
[[nodiscard]] Result<std::optional<proto::ClusterMap>> load_newest_cluster_map(
    const std::filesystem::path& data_directory);

// A restore is pending from begin_restore until the server starts and removes this file. Until then
// the data has no history under the plan's cluster id, so that plan may be applied again.
inline constexpr std::string_view kPendingRestoreFileName = "restore-pending";
[[nodiscard]] Result<void> begin_restore(const std::filesystem::path& data_directory,
                                         const proto::RestorePlan& plan);
[[nodiscard]] bool is_restore_pending(const std::filesystem::path& data_directory,
                                      const proto::RestorePlan& plan);

// Applies `plan` to each map in the data directory of a stopped server. `file_map` is that of the
// restored cluster's file. It can be repeated after an interruption.
[[nodiscard]] Result<void> restore_cluster_maps(const std::filesystem::path& data_directory,
                                                const proto::ClusterMap& file_map,
                                                const proto::RestorePlan& plan);

// Fails if `path` exists.
[[nodiscard]] Result<void> store_restore_plan(const std::filesystem::path& path,
                                              const proto::RestorePlan& plan);
[[nodiscard]] Result<proto::RestorePlan> load_restore_plan(const std::filesystem::path& path);

}  // namespace epochfs::config
