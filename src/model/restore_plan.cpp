#include "model/restore_plan.h"

#include <algorithm>
#include <utility>

#include "model/cluster_map.h"

namespace epochfs {

bool replaces_cluster(const proto::ClusterMap& map, uint64_t cluster_id) {
  return std::ranges::count(map.restore_plan().replaced_cluster_ids(), cluster_id) != 0;
}

proto::ClusterMap apply_restore_plan(proto::ClusterMap map, const proto::RestorePlan& plan) {
  if (get_cluster_id(map) == plan.cluster_id()) {
    return map;
  }
  *map.mutable_restore_plan() = plan;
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
