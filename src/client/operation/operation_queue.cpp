#include "client/operation/operation_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs::client {

Client::OperationId OperationQueue::run_operation(Client::Attempt attempt) {
  WaitingOperation operation{.attempt = std::move(attempt)};
  Client::OperationId operation_id = 0;
  ++operation_count_;
  if (!run_attempt(operation, false)) {
    if (operation.state.has_missed()) {
      ++miss_count_;
      miss_start_time_ = miss_start_time_.value_or(runtime_.get_time());
    }
    operation_id = next_operation_id_++;
    operations_.emplace(operation_id, std::move(operation));
  }
  // Only a commit ends the wait for memory, and each commit retries the operations.
  enforce_memory_limits();
  return operation_id;
}

bool OperationQueue::cancel_operation(Client::OperationId operation_id) {
  CHECK(!is_in_attempt_);
  const bool was_waiting = operations_.erase(operation_id) > 0;
  update_miss_duration();
  return was_waiting;
}

void OperationQueue::retry_operations() {
  do {
    for (auto element = operations_.begin(); element != operations_.end();) {
      element =
          run_attempt(element->second, true) ? operations_.erase(element) : std::next(element);
    }
  } while (enforce_memory_limits());
  update_miss_duration();
  if (gate_.session != nullptr) {
    gate_.session->recalls.start_ready_recalls();
  }
}

Duration OperationQueue::get_miss_duration() const {
  return miss_duration_ + (miss_start_time_ ? runtime_.get_time() - *miss_start_time_ : Duration{});
}

void OperationQueue::update_miss_duration() {
  miss_duration_ = get_miss_duration();
  miss_start_time_.reset();
  if (std::ranges::any_of(operations_,
                          [](const auto& element) { return element.second.state.has_missed(); })) {
    miss_start_time_ = runtime_.get_time();
  }
}

void OperationQueue::reset_states() {
  for (auto& [operation_id, operation] : operations_) {
    const std::unique_ptr<MutationReplay>& replay = operation.state.replay;
    if (replay && replay->get_commit_wait().is_committed) {
      PROBE("client.pending_mutation_outlives_session");
      continue;
    }
    if (replay) {
      PROBE("client.pending_mutation_repeated");
    }
    operation.state = {};
  }
}

bool OperationQueue::run_attempt(WaitingOperation& operation, bool has_waited) {
  MutationReplay* const replay = operation.state.replay.get();
  if (replay != nullptr && !replay->get_commit_wait().is_committed) {
    return false;
  }
  CHECK(!std::exchange(is_in_attempt_, true), "an attempt called the client");
  if (replay != nullptr) {
    operation.attempt(*replay);
    is_in_attempt_ = false;
    return true;
  }
  OperationAttempt attempt(gate_, operation.state, has_waited);
  operation.attempt(attempt);
  is_in_attempt_ = false;
  if (!attempt.is_waiting()) {
    return true;
  }
  if (!has_waited) {
    operation.priority = static_cast<uint64_t>(std::max<int64_t>(runtime_.get_wall_time_ns(), 1));
  }
  attempt.request_leases(operation.priority);
  return false;
}

bool OperationQueue::enforce_memory_limits() {
  if (gate_.session == nullptr) {
    return false;
  }
  MemoryGovernor& memory = gate_.session->memory;
  const bool had_capacity = memory.has_capacity();
  std::optional<absl::flat_hash_set<InodeId>> needed_ids;
  memory.enforce_limits([this, &needed_ids](InodeId inode_id) {
    if (!needed_ids) {
      needed_ids.emplace();
      for (const auto& [operation_id, operation] : operations_) {
        for (const LeaseNeed& need : operation.state.lease_needs.needs) {
          needed_ids->insert(need.range.begin.inode_id);
        }
      }
    }
    return needed_ids->contains(inode_id);
  });
  return !had_capacity && memory.has_capacity();
}

bool OperationQueue::should_defer_recall(ShardId shard_id, const proto::Recall& recall) const {
  const auto is_recalled = [&](const LeaseNeed& need) {
    return need.is_held && std::ranges::any_of(recall.limits(), [&](const proto::Lease& limit) {
             return need.mode > limit.mode() && need.range.overlaps(get_range(limit));
           });
  };
  return std::ranges::any_of(operations_, [&](const auto& element) {
    const WaitingOperation& operation = element.second;
    const LeaseNeeds& needs = operation.state.lease_needs;
    return std::pair(operation.priority, gate_.session->context.session_id) <
               std::pair(recall.priority(), recall.waiter_session_id()) &&
           !needs.is_missing_on_shard(shard_id) && std::ranges::any_of(needs.needs, is_recalled);
  });
}

}  // namespace epochfs::client
