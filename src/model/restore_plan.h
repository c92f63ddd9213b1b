// The identity of a cluster. `epochfs restore` gives a copy of the servers' data a new cluster id.
// Each handshake names the id of the connecting process. A server serves no process of another
// cluster, and an edge keeps the logs of each cluster apart.
#pragma once

#include <cstdint>

#include "proto/cluster.pb.h"

namespace epochfs {

[[nodiscard]] inline uint64_t get_cluster_id(const proto::ClusterMap& map) {
  return map.restore_plan().cluster_id();
}

// False for the map of a cluster file, with which an empty server can join any cluster.
[[nodiscard]] inline bool has_cluster_id(const proto::ClusterMap& map) {
  return map.version() != 0 || map.has_restore_plan();
}

[[nodiscard]] inline bool is_backup_test(const proto::ClusterMap& map) {
  return map.has_restore_plan() && map.restore_plan().replaced_cluster_ids().empty();
}

[[nodiscard]] bool replaces_cluster(const proto::ClusterMap& map, uint64_t cluster_id);

// If `plan` makes a test's `map` replace the cluster, lets a following apply_cluster_file set its
// edges.
[[nodiscard]] proto::ClusterMap remove_test_sites(proto::ClusterMap map,
                                                  const proto::RestorePlan& plan);

// Returns the map of the restored cluster, or `map` if it already has the id of `plan`. The version
// stays the same, because the servers and shards of one backup can have different versions.
[[nodiscard]] proto::ClusterMap apply_restore_plan(proto::ClusterMap map,
                                                   const proto::RestorePlan& plan);

}  // namespace epochfs
