#include "model/restore_plan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "model/cluster_map.h"

namespace epochfs {

bool replaces_cluster(const proto::ClusterMap& map, uint64_t cluster_id) {
  return std::ranges::count(map.restore_plan().replaced_cluster_ids(), cluster_id) != 0;
}

// A test has dropped the edges of the original, and any that it has added refuse other clusters.
proto::ClusterMap remove_test_sites(proto::ClusterMap map, const proto::RestorePlan& plan) {
  if (is_backup_test(map) && !plan.replaced_cluster_ids().empty()) {
    for (proto::Site& site : *map.mutable_sites()) {
      site.clear_edge_addresses();
      site.set_is_administered(false);
    }
    map.clear_retiring_edge_addresses();
  }
  return map;
}

proto::ClusterMap apply_restore_plan(proto::ClusterMap map, const proto::RestorePlan& plan) {
  if (get_cluster_id(map) == plan.cluster_id()) {
    return map;
  }
  std::vector<uint64_t> former_ids(map.restore_plan().replaced_cluster_ids().begin(),
                                   map.restore_plan().replaced_cluster_ids().end());
  former_ids.push_back(get_cluster_id(map));
  *map.mutable_restore_plan() = plan;
  // The authority that wrote the plan may be older than the data, or a new one.
  for (const uint64_t cluster_id : former_ids) {
    if (!is_backup_test(map) && !replaces_cluster(map, cluster_id)) {
      map.mutable_restore_plan()->add_replaced_cluster_ids(cluster_id);
    }
  }
  // Older releases check no cluster id.
  map.set_announced_format_version(kLatestFormatVersion);
  map.set_min_peer_format_version(kLatestFormatVersion);
  for (const proto::RestorePlan::ServerAddress& server : plan.server_addresses()) {
    if (std::cmp_less(server.server_id(), map.server_addresses_size())) {
      map.set_server_addresses(static_cast<int>(server.server_id()), server.address());
    }
  }
  // The edges stay with the original, unless that is replaced.
  if (is_backup_test(map)) {
    for (proto::Site& site : *map.mutable_sites()) {
      site.clear_edge_addresses();
      site.set_is_administered(true);
    }
    map.clear_retiring_edge_addresses();
  }
  return map;
}

}  // namespace epochfs
