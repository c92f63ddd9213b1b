#pragma once

#include <deque>
#include <map>

#include "client/link/leader_requester.h"
#include "simulation/history_checker.h"
#include "simulation/workload_client.h"

namespace epochfs {

// Creates and deletes snapshots at random times, and notes which mutations each must hold.
class SnapshotWorkload {
 public:
  SnapshotWorkload(SimulatedCluster& cluster, const Scenario& scenario,
                   std::deque<WorkloadClient>& clients);

  void record_batch(const server::CommittedBatch& batch);
  // Blocks, and needs a cluster without faults. Reads, checks and deletes the remaining snapshots.
  Result<void> read_and_delete_snapshots(TestClient& reader, Duration timeout);
  // Sets `facts.snapshots`. Fails unless each holds a prefix of every session, with everything that
  // was committed before its request.
  Result<void> add_facts(HistoryFacts& facts) const;

 private:
  struct Snapshot {
    std::map<SessionId, Sequence> min_sequences;
    bool is_named = false;
    std::optional<SnapshotContent> content{};
  };

  void create_snapshot();
  void delete_snapshot();

  SimulatedCluster& cluster_;
  std::deque<WorkloadClient>& clients_;
  client::LeaderRequester requester_;
  uint64_t pending_request_count_ = 0;
  std::map<uint64_t, Snapshot> snapshots_;  // By number.
  // By session and sequence. A batch of a later term replaces one that was not replicated.
  std::map<SessionId, std::map<Sequence, server::CommittedBatch>> batches_;
};

}  // namespace epochfs
