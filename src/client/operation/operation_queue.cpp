#include "client/operation/operation_queue.h"

#include <algorithm>

#include <utility>

#include "base/check.h"
#include "base/probe.h"

namespace epochfs::client {

Client::OperationId OperationQueue::run_operation(Client::Attempt attempt) {
  WaitingOperation operation{.attempt = std::move(attempt)};
  Client::OperationId operation_id = 0;
  ++operation_count_;
  if (!run_attempt(next_operation_id_, operation, false)) {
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
  const auto element = operations_.find(operation_id);
  if (element == operations_.end()) {
    return false;
  }
  end_wait(operation_id, element->second);
  if (std::optional<LockCall>& call = element->second.state.lock_call;
      call && gate_.session != nullptr) {
    gate_.session->interrupted_lock_calls.add_call(*std::move(call));
  }
  operations_.erase(element);
  update_miss_duration();
  return true;
}

void OperationQueue::resume_operations() {
  if (gate_.session != nullptr) {
    wake_lease_waiters();
    gate_.session->pending_mutations.confirm_saved_mutations();
    conditions_.wake_satisfied_waiters(*gate_.session);
  }
  do {
    run_woken_operations();
    enforce_memory_limits();
  } while (gate_.session != nullptr && conditions_.wake_resource_waiter(*gate_.session));
  update_miss_duration();
  if (gate_.session != nullptr) {
    gate_.session->recalls.start_ready_recalls();
  }
}

void OperationQueue::retry_operations() {
  for (const auto& [operation_id, operation] : operations_) {
    runnable_ids_.insert(operation_id);
  }
  resume_operations();
}

void OperationQueue::wake_lease_waiters() {
  for (const RangeMap<LeaseMode>& grant : gate_.session->acquirer.take_new_grants()) {
    if (!needs_.has_missing_needs()) {
      return;
    }
    grant.visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
      const auto is_granted = [&](const LeaseNeed& need) {
        return !need.is_held && range.contains(need.range.begin) &&
               mode >= std::min(need.mode, proto::LEASE_MODE_EXCLUSIVE);
      };
      if (is_readable(mode)) {
        needs_.find_missing_need(range, [&](Client::OperationId operation_id) {
          if (std::ranges::any_of(operations_.at(operation_id).state.lease_needs.needs,
                                  is_granted)) {
            runnable_ids_.insert(operation_id);
          }
          return false;
        });
      }
    });
  }
}

void OperationQueue::run_woken_operations() {
  while (!runnable_ids_.empty()) {
    const auto element = operations_.find(*runnable_ids_.begin());
    end_wait(element->first, element->second);
    if (run_attempt(element->first, element->second, true)) {
      operations_.erase(element);
    }
  }
}

Duration OperationQueue::get_miss_duration() const {
  return miss_duration_ + (miss_start_time_ ? runtime_.get_time() - *miss_start_time_ : Duration{});
}

void OperationQueue::update_miss_duration() {
  miss_duration_ = get_miss_duration();
  miss_start_time_.reset();
  if (missed_operation_count_ != 0) {
    miss_start_time_ = runtime_.get_time();
  }
}

void OperationQueue::reset_states(bool repeats_mutations) {
  for (auto& [operation_id, operation] : operations_) {
    end_wait(operation_id, operation);
    const std::unique_ptr<MutationReplay>& replay = operation.state.replay;
    if (replay && replay->get_commit_wait().is_committed) {
      PROBE("client.pending_mutation_outlives_session");
      continue;
    }
    OperationState state;
    if (replay && repeats_mutations) {
      PROBE("client.pending_mutation_repeated");
    } else if (replay) {
      state.requests.emplace_back(std::make_shared<RequestOutcome>())->error = {
          std::errc::io_error, "the session ended with a rejected epoch"};
    }
    operation.state = std::move(state);
  }
  conditions_.saves.clear();
  conditions_.commits.clear();
}

bool OperationQueue::run_attempt(Client::OperationId operation_id, WaitingOperation& operation,
                                 bool has_waited) {
  MutationReplay* const replay = operation.state.replay.get();
  if (replay != nullptr && !replay->get_commit_wait().is_committed) {
    replay->get_commit_wait().waiters.add_waiter(begin_wait(operation_id, operation));
    return false;
  }
  CHECK(!std::exchange(is_in_attempt_, true), "an attempt called the client");
  if (replay != nullptr) {
    operation.attempt(*replay);
    is_in_attempt_ = false;
    return true;
  }
  OperationAttempt attempt(gate_, conditions_, operation.state, has_waited);
  operation.attempt(attempt);
  is_in_attempt_ = false;
  if (!attempt.is_waiting()) {
    return true;
  }
  if (operation.priority == 0 && gate_.session != nullptr) {
    operation.priority = gate_.session->context.clock.get_request_priority();
  }
  attempt.request_leases(operation.priority);
  attempt.enqueue_waiter(begin_wait(operation_id, operation));
  return false;
}

const std::shared_ptr<Waiter>& OperationQueue::begin_wait(Client::OperationId operation_id,
                                                          WaitingOperation& operation) {
  needs_.add_needs(operation_id, operation.state.lease_needs.needs);
  missed_operation_count_ += operation.state.has_missed() ? 1 : 0;
  return operation.waiter = std::make_shared<Waiter>(Waiter{runnable_ids_, operation_id});
}

void OperationQueue::end_wait(Client::OperationId operation_id, WaitingOperation& operation) {
  runnable_ids_.erase(operation_id);
  if (std::exchange(operation.waiter, nullptr) != nullptr) {
    needs_.remove_needs(operation_id, operation.state.lease_needs.needs);
    missed_operation_count_ -= operation.state.has_missed() ? 1 : 0;
  }
}

void OperationQueue::enforce_memory_limits() {
  if (gate_.session != nullptr) {
    gate_.session->memory.enforce_limits(
        [this](InodeId inode_id) { return needs_.is_object_needed(inode_id); });
  }
}

bool OperationQueue::should_defer_recall(ShardId shard_id, const proto::Recall& recall) const {
  return std::ranges::any_of(recall.limits(), [&](const proto::Lease& limit) {
    const KeyRange range = get_range(limit);
    const auto is_recalled = [&](const LeaseNeed& need) {
      return need.is_held && need.mode > limit.mode() && need.range.overlaps(range);
    };
    // A need lies within one object, but may begin before the range.
    return needs_.find_held_need(
        {{range.begin.inode_id, 0}, range.end}, [&](Client::OperationId operation_id) {
          const WaitingOperation& operation = operations_.at(operation_id);
          const LeaseNeeds& needs = operation.state.lease_needs;
          return std::pair(operation.priority, gate_.session->context.session_id) <
                     std::pair(recall.priority(), recall.waiter_session_id()) &&
                 !needs.is_missing_on_shard(shard_id) &&
                 std::ranges::any_of(needs.needs, is_recalled);
        });
  });
}

}  // namespace epochfs::client
