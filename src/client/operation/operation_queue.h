#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "client/client.h"
#include "client/operation/operation_attempt.h"

namespace epochfs::client {

// Runs operations, and keeps those that must wait.
class OperationQueue {
 public:
  OperationQueue(Runtime& runtime, const ClientGate& gate) : runtime_(runtime), gate_(gate) {}

  Client::OperationId run_operation(Client::Attempt attempt);
  bool cancel_operation(Client::OperationId operation_id);
  // Runs an attempt of each waiting operation, oldest first.
  void retry_operations();
  // Forgets what the operations requested in a session that has ended, and the pending
  // mutations that it did not commit.
  void reset_states();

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

 private:
  struct WaitingOperation {
    Client::Attempt attempt;
    uint64_t priority = 0;
    OperationState state;
  };

  bool run_attempt(WaitingOperation& operation, bool has_waited);
  // Call it after the set of waiting operations or their requests have changed.
  void update_miss_duration();
  // Returns whether this made room for mutations that had to wait.
  bool enforce_memory_limits();

  Runtime& runtime_;
  const ClientGate& gate_;
  std::map<Client::OperationId, WaitingOperation> operations_;
  Client::OperationId next_operation_id_ = 1;
  uint64_t operation_count_ = 0;
  uint64_t miss_count_ = 0;
  Duration miss_duration_{};  // Without the current period, which began at `miss_start_time_`.
  std::optional<TimePoint> miss_start_time_;
  bool is_in_attempt_ = false;
};

}  // namespace epochfs::client
