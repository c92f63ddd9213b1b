#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "client/client.h"
#include "client/operation/condition_queues.h"
#include "client/operation/need_index.h"
#include "client/operation/operation_attempt.h"

namespace epochfs::client {

// Runs operations, and keeps those that must wait. A waiting operation runs again only after an
// event that it waits for, so the cost of an event does not depend on the number of other waiters.
class OperationQueue {
 public:
  OperationQueue(Runtime& runtime, const ClientGate& gate) : runtime_(runtime), gate_(gate) {}

  Client::OperationId run_operation(Client::Attempt attempt);
  bool cancel_operation(Client::OperationId operation_id);
  // Runs an attempt of each operation that was woken or whose condition holds, oldest first.
  void resume_operations();

  // The same for every waiting operation. Call it after the gate has changed.
  void retry_operations();
  // Forgets what the operations requested and waited for in a session that has ended, and the
  // pending mutations that it did not commit. Those are repeated if `repeats_mutations`, and
  // otherwise fail with EIO. A call of retry_operations must follow.
  void reset_states(bool repeats_mutations);

  // Whether an operation that is older than the recall's waiter holds leases of the recall while it
  // waits for something other than that shard's leases.
  [[nodiscard]] bool should_defer_recall(ShardId shard_id, const proto::Recall& recall) const;
  [[nodiscard]] size_t get_waiting_count() const { return operations_.size(); }
  [[nodiscard]] uint64_t get_operation_count() const { return operation_count_; }
  // Counts the operations whose first attempt requested a lease or file data.
  [[nodiscard]] uint64_t get_miss_count() const { return miss_count_; }
  // Returns the time during which at least one operation waited for a lease or file data.
  [[nodiscard]] Duration get_miss_duration() const;
  void visit_states(const std::function<void(const OperationState&)>& visitor) const {
    for (const auto& [operation_id, operation] : operations_) {
      visitor(operation.state);
    }
  }
  [[nodiscard]] bool is_object_needed(InodeId inode_id) const {
    return needs_.is_object_needed(inode_id);
  }

 private:
  struct WaitingOperation {
    Client::Attempt attempt;
    uint64_t priority = 0;
    OperationState state;
    std::shared_ptr<Waiter> waiter;
  };

  // Returns whether the operation has finished. Otherwise it has begun a wait.
  bool run_attempt(Client::OperationId operation_id, WaitingOperation& operation, bool has_waited);
  // Indexes the operation, and returns the waiter to add to its wait queues.
  const std::shared_ptr<Waiter>& begin_wait(Client::OperationId operation_id,
                                            WaitingOperation& operation);
  // Removes the operation from all wait queues and indexes.
  void end_wait(Client::OperationId operation_id, WaitingOperation& operation);
  // Wakes the operations that lack a lease which has arrived, possibly for another request.
  void wake_lease_waiters();
  void run_woken_operations();
  // Call it after the set of waiting operations or their requests have changed.
  void update_miss_duration();
  void enforce_memory_limits();

  Runtime& runtime_;
  const ClientGate& gate_;
  absl::btree_set<Client::OperationId> runnable_ids_;  // Outlives the waiters.
  ConditionQueues conditions_;
  NeedIndex needs_;
  std::map<Client::OperationId, WaitingOperation> operations_;
  size_t missed_operation_count_ = 0;  // Those that wait for a lease or file data.
  Client::OperationId next_operation_id_ = 1;
  uint64_t operation_count_ = 0;
  uint64_t miss_count_ = 0;
  Duration miss_duration_{};  // Without the current period, which began at `miss_start_time_`.
  std::optional<TimePoint> miss_start_time_;
  bool is_in_attempt_ = false;
};

}  // namespace epochfs::client
