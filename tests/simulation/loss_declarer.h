#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {

// Acts as `epochfs admin declare-lost`, but only on a shard that names a lost server as awaited and
// whose Raft messages and logs show that it must wait. A needless wait is never ended, so it fails
// the run.
class LossDeclarer {
 public:
  explicit LossDeclarer(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Must see the messages of the whole run.
  void observe_message(const Transmission& transmission);
  // Call it once all other faults have ended.
  void start_declarations(std::vector<ServerId> lost_ids);
  void stop_declarations() { lost_ids_.clear(); }

 private:
  struct Shard {
    std::multimap<uint64_t, proto::ShardMembership> memberships;  // By version.
    // These two cover the messages since the previous check.
    uint64_t reported_committed_version = 0;
    std::set<ServerId> unverified_ids;
    bool is_declared = false;
  };

  static void record_membership(Shard& shard, const proto::ShardMembership& membership);
  void record_logged_memberships(ShardId shard_id, Shard& shard) const;
  void schedule_check();
  void declare_on_waiting_shards();
  [[nodiscard]] std::vector<server::ShardNode*> list_replicas(ShardId shard_id) const;
  [[nodiscard]] bool is_lost(ServerId server_id) const;
  [[nodiscard]] bool awaits_lost_server(ShardId shard_id) const;
  [[nodiscard]] bool must_wait(ShardId shard_id, const Shard& shard) const;

  SimulatedCluster& cluster_;
  std::map<ShardId, Shard> shards_;
  std::vector<ServerId> lost_ids_;
};

}  // namespace epochfs
