#include "server/placement/placement_progress.h"

#include <algorithm>

#include "model/cluster_map.h"
#include "model/map_history.h"
#include "server/placement/placement_planner.h"

namespace epochfs::server {
namespace {

// A store that release 0.4.0 has repaired does not lead, and beside a suspect copy the safest store
// leads. Only a leading reference replaces either, once all replicas are upgraded.
bool keeps_old_repair(const proto::ShardReport& report, const proto::ShardPlacement& placement) {
  bool is_leader_displaced = false;
  bool is_leader_reference = false;
  int upgraded_count = 0;
  for (const proto::StoreHealth& store : report.stores()) {
    is_leader_displaced |= store.origin() == proto::STORE_ORIGIN_SUSPECT_COPY ||
                           (store.server_id() == placement.server_ids(0) &&
                            store.origin() == proto::STORE_ORIGIN_OLD_REPAIR);
    is_leader_reference |=
        store.server_id() == report.leader_server_id() && store.origin() == proto::STORE_ORIGIN_LOG;
    upgraded_count += store.has_origin() ? 1 : 0;
  }
  return is_leader_displaced &&
         (!is_leader_reference || upgraded_count < placement.server_ids_size());
}

// A preferred leader that is down or cannot lead is not waited for.
bool have_preferred_leaders(const proto::MembershipStatus& status) {
  for (int shard_id = 0; shard_id < status.cluster_map().shards_size(); ++shard_id) {
    const ServerId preferred_id = status.cluster_map().shards(shard_id).server_ids(0);
    const proto::ShardReport& report = status.shards(shard_id);
    if (!report.has_leader_server_id() ||
        (report.leader_server_id() != preferred_id &&
         status.servers(static_cast<int>(preferred_id)).is_reachable() &&
         !keeps_old_repair(report, status.cluster_map().shards(shard_id)))) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool have_all_had_leaders(const proto::ClusterMap& map) {
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    if (!has_had_leader(map, shard_id)) {
      return false;
    }
  }
  return true;
}

bool has_running_steps(const proto::ClusterMap& map) {
  return std::ranges::any_of(map.shards(), is_moving) || !map.forming_shards().empty() ||
         map.unopened_shard_count() != 0 || !have_all_had_leaders(map);
}

bool is_map_in_effect(const proto::MembershipStatus& status) {
  return !has_running_steps(status.cluster_map()) &&
         status.cluster_map().draining_server_ids().empty() && have_preferred_leaders(status);
}

bool is_settled_beside_old_repair(const proto::MembershipStatus& status) {
  const proto::ClusterMap& map = status.cluster_map();
  bool has_old_repair = false;
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    has_old_repair |= keeps_old_repair(status.shards(shard_id), map.shards(shard_id));
  }
  // Without limits, the plan has each step that the controller can take.
  return has_old_repair && is_map_in_effect(status) &&
         !plan_next_map(status, {.has_capacity = [](ServerId, ShardId) { return true; }});
}

}  // namespace epochfs::server
