#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "proto/raft.pb.h"
#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/message_checker.h"

namespace epochfs {

// Checks these rules of Raft, also across the loss of disks:
//
// - A follower reports an entry as durable only after its log has synced it.
// - A member votes only for a candidate that has each committed entry which it has acknowledged.
// - A leader appends only after the entries that earlier leaders have committed.
// - A replicated batch is at most `max_batch_bytes` long.
class RaftChecker final : public MessageChecker {
 public:
  RaftChecker(SimulatedCluster& cluster, uint64_t max_batch_bytes)
      : cluster_(cluster), max_batch_bytes_(max_batch_bytes) {}

  Result<void> check_send(const Transmission& transmission) override;
  void observe_delivery(const Transmission& transmission) override;

  // The total size of the entries that leaders have sent, each counted once.
  [[nodiscard]] uint64_t get_log_bytes() const { return log_bytes_; }
  // The number of terms, on all shards, whose leader has sent an entry.
  [[nodiscard]] uint64_t get_term_count() const { return terms_.size(); }

  // Whether the latest membership that a leader has sent omits the server.
  [[nodiscard]] bool is_removed(ShardId shard_id, ServerId server_id) const;

 private:
  struct Term {
    // The first and the last entry of this term that its leader has sent.
    uint64_t first_index = 0;
    uint64_t last_index = 0;
    uint64_t commit_index = 0;
    uint64_t batch_bytes = 0;  // Of the batch that is incomplete at `last_index`.
  };
  struct Member {
    std::map<uint64_t, uint64_t> durable_indexes;  // The highest that it has reported, by term.
    std::map<uint64_t, proto::RaftPosition> candidate_positions;  // By campaign id.
  };

  Result<void> check_append_request(ShardId shard_id, const proto::RaftMessage& message);
  [[nodiscard]] Result<void> check_synced(const SimulatedProcess& follower,
                                          uint64_t durable_index) const;
  [[nodiscard]] Result<void> check_vote(const SimulatedProcess& voter, uint64_t campaign_id);

  SimulatedCluster& cluster_;
  uint64_t max_batch_bytes_;
  std::map<std::pair<ShardId, uint64_t>, Term> terms_;
  std::map<const SimulatedProcess*, Member> members_;  // Only looked up, never iterated.
  std::map<ShardId, std::map<std::pair<uint64_t, uint64_t>, proto::ShardMembership>>
      memberships_;  // By term and index.
  uint64_t log_bytes_ = 0;
};

}  // namespace epochfs
