#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/edge_checker.h"
#include "simulation/invariants/expiry_checker.h"
#include "simulation/invariants/peer_checker.h"
#include "simulation/invariants/quorum_checker.h"
#include "simulation/invariants/raft_checker.h"

namespace epochfs {

struct InvariantOptions {
  // For every process. A task costs its work at kNominalWorkCosts, whatever the costs of the run,
  // and its allocations.
  Duration max_task_duration = std::chrono::milliseconds(50);
  uint64_t max_raft_batch_bytes = 16 * kMiB;
  // A shard may deny the lease request of a restricted credential for an object that was unlinked
  // meanwhile. The reference model checks that no call fails because of that.
  bool is_denial_permitted = false;
  // A snapshot may be refused for lack of space or before an upgrade, and may be read after its
  // end.
  bool has_snapshots = false;
};

// Watches every message and task of a cluster, and keeps the first violation of an invariant. It
// takes the network's hooks and the scheduler's task observer for its lifetime.
class InvariantMonitor {
 public:
  using FaultDrawer = std::function<DeliveryFault(const Transmission&)>;

  InvariantMonitor(SimulatedCluster& cluster, const InvariantOptions& options,
                   FaultDrawer draw_fault = nullptr);
  InvariantMonitor(const InvariantMonitor&) = delete;
  InvariantMonitor& operator=(const InvariantMonitor&) = delete;
  ~InvariantMonitor();

  // From now on, each mutation of an attached client must be sent to an edge, or be committed,
  // within `timeout`, also without a save. That holds only without faults.
  void expect_epochs_on_edges(Duration timeout);
  // Keeps `result` if it is the first violation.
  void record_result(const Result<void>& result);

  [[nodiscard]] const Result<void>& get_result() const { return result_; }
  // The cost of all tasks so far, as InvariantOptions defines it.
  [[nodiscard]] Duration get_total_task_duration() const { return total_task_duration_; }
  // The same for the tasks that have read from a store.
  [[nodiscard]] Duration get_reading_task_duration() const { return reading_task_duration_; }
  [[nodiscard]] const RaftChecker& get_raft_checker() const { return raft_checker_; }
  [[nodiscard]] const ExpiryChecker& get_expiry_checker() const { return expiry_checker_; }

 private:
  void check_send(const Transmission& transmission);
  void observe_delivery(const Transmission& transmission);
  [[nodiscard]] bool is_permitted_denial(const Transmission& transmission) const;
  void check_task(const TaskGroup& group, const Work& work);

  SimulatedCluster& cluster_;
  InvariantOptions options_;
  RaftChecker raft_checker_;
  QuorumChecker quorum_checker_;
  ExpiryChecker expiry_checker_;
  EdgeChecker edge_checker_;
  PeerChecker peer_checker_;
  std::vector<MessageChecker*> checkers_;
  // The sender and the id of each request with `distinguishes_orphans`. It is never iterated.
  std::set<std::pair<const SimulatedProcess*, uint64_t>> orphan_queries_;
  Duration longest_task_duration_{0};
  Duration total_task_duration_{0};
  Duration reading_task_duration_{0};
  Result<void> result_;
};

}  // namespace epochfs
