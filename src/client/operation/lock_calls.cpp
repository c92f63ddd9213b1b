#include "client/operation/operation_attempt.h"

namespace epochfs::client {

Result<std::optional<FileLock>> OperationAttempt::lock_range(const FileLock& lock,
                                                             LockAction action) {
  RETURN_IF_ERROR(begin_read());
  if (session_->locks.is_suspended(lock.target)) {
    return wait_for_lock_reclaim();
  }
  if (!session_->locks.has_target(lock.target)) {
    // The shard may require a lease on the file. A reference keeps this one.
    RETURN_IF_ERROR(get_access(lock.target.inode_id));
  }
  if (!state_.lock_call) {
    state_.lock_call = session_->interrupted_lock_calls.start_call(lock, action);
  }
  LockCall& call = *state_.lock_call;
  auto conflict = session_->locks.lock_range(lock, action, call.claim);
  if (conflict || conflict.error().code != kWouldBlock) {
    state_.lock_call.reset();
    return conflict;
  }
  if (call.claim) {
    call.claim->start_time = call.start_time;
  }
  if (action == LockAction::kWait && lock.target.family == proto::LOCK_FAMILY_FCNTL) {
    if (!call.wait) {
      call.wait = session_->deadlocks.add_wait(lock);
    }
    if (call.wait->is_deadlocked) {
      return make_error(std::errc::resource_deadlock_would_occur,
                        "owner_id={} would wait for itself on inode_id={}", lock.owner_id,
                        lock.target.inode_id);
    }
    wait_queues_.push_back(&call.wait->waiters);
  }
  return wait_in_queue(session_->locks.get_wait_queue(lock, call.claim.get(), call.start_time));
}

tl::unexpected<Error> OperationAttempt::wait_for_lock_reclaim() {
  return gate_.call_error ? tl::unexpected(*gate_.call_error)
                          : wait_in_queue(conditions_.lock_reclaim);
}

}  // namespace epochfs::client
