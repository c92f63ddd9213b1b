#pragma once

#include <map>
#include <set>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/raft_checker.h"
#include "storage/damage_registry.h"

namespace epochfs {

// Adds latent damage to stores. It damages no key of a shard twice, and makes at most one of its
// stores need a replacement, so all damage can be repaired.
class StoreDamager {
 public:
  explicit StoreDamager(SimulatedCluster& cluster) : cluster_(cluster) {}

  void damage_store(SimulatedHost& server, ShardId shard_id);
  [[nodiscard]] bool has_damaged_stores() const { return !intervals_.empty(); }
  // Fails while a running member of a shard has damage, latent or known. That includes a leaving
  // server, because fsck still reads its replica, unless the group has removed it and a lost
  // destination delays its erasure.
  [[nodiscard]] Result<void> check_repairs(const RaftChecker& raft_checker) const;

 private:
  SimulatedCluster& cluster_;
  std::map<ShardId, storage::KeyIntervalSet> intervals_;
  std::set<ShardId> replaced_shard_ids_;
};

}  // namespace epochfs
