#include "server/placement/leader_balance.h"

#include <algorithm>
#include <deque>
#include <map>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "raft/membership.h"

namespace epochfs::server {
namespace {

// Returns the previous preferred leader.
ServerId set_preferred_leader(proto::ClusterMap& map, int shard_id, ServerId leader_id) {
  PROBE("placement.leader_rebalanced");
  proto::ShardPlacement& placement = *map.mutable_shards(shard_id);
  std::vector<ServerId> target_ids(placement.server_ids().begin(), placement.server_ids().end());
  const ServerId previous_id = target_ids.front();
  std::swap(target_ids.front(), *std::ranges::find(target_ids, leader_id));
  raft::set_target_servers(placement, target_ids, map.version());
  return previous_id;
}

// Searches for a chain of shards, each led by a replica of the previous one, from `source_id` to a
// server that leads two fewer, and passes each leadership along it. Direct handovers alone can
// leave a server with two leaders beside one with none.
bool shift_leaders(proto::ClusterMap& map, const std::vector<ServerId>& server_ids,
                   ServerId source_id) {
  std::vector<std::vector<int>> led_shard_ids(map.server_addresses_size());
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    led_shard_ids[map.shards(shard_id).server_ids(0)].push_back(shard_id);
  }
  std::map<ServerId, int> offered_shard_ids = {{source_id, -1}};  // By the server that takes it.
  for (std::deque queue = {source_id}; !queue.empty(); queue.pop_front()) {
    ServerId server_id = queue.front();
    if (led_shard_ids[server_id].size() + 2 <= led_shard_ids[source_id].size()) {
      while (server_id != source_id) {
        server_id = set_preferred_leader(map, offered_shard_ids.at(server_id), server_id);
      }
      return true;
    }
    for (const int shard_id : led_shard_ids[server_id]) {
      for (const ServerId replica_id : map.shards(shard_id).server_ids()) {
        if (contains_server(server_ids, replica_id) &&
            offered_shard_ids.try_emplace(replica_id, shard_id).second) {
          queue.push_back(replica_id);
        }
      }
    }
  }
  return false;
}

}  // namespace

bool balance_leaders(proto::ClusterMap& map, const std::vector<ServerId>& server_ids) {
  bool is_changed = false;
  while (std::ranges::any_of(
      server_ids, [&](ServerId source_id) { return shift_leaders(map, server_ids, source_id); })) {
    is_changed = true;
  }
  return is_changed;
}

}  // namespace epochfs::server
