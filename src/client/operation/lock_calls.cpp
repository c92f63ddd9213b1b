#include "client/operation/operation_attempt.h"

namespace epochfs::client {

Result<std::optional<FileLock>> OperationAttempt::lock_range(const FileLock& lock,
                                                             LockAction action) {
  RETURN_IF_ERROR(begin_read());
  if (!session_->locks.has_target(lock.target)) {
    // The shard may require a lease on the file. A reference keeps this one.
    RETURN_IF_ERROR(get_access(lock.target.inode_id));
  }
  if (!state_.is_waiting_for_lock) {
    state_.lock_start_time = session_->context.runtime.get_time();
  }
  auto conflict = session_->locks.lock_range(lock, action, state_.lock_claim);
  state_.is_waiting_for_lock = !conflict && conflict.error().code == kWouldBlock;
  if (!state_.is_waiting_for_lock) {
    state_.lock_wait.reset();
    return conflict;
  }
  if (state_.lock_claim) {
    state_.lock_claim->start_time = state_.lock_start_time;
  }
  if (action == LockAction::kWait && lock.target.family == proto::LOCK_FAMILY_FCNTL) {
    if (!state_.lock_wait) {
      state_.lock_wait = session_->deadlocks.add_wait(lock);
    }
    if (state_.lock_wait->is_deadlocked) {
      return make_error(std::errc::resource_deadlock_would_occur,
                        "owner_id={} would wait for itself on inode_id={}", lock.owner_id,
                        lock.target.inode_id);
    }
    wait_queues_.push_back(&state_.lock_wait->waiters);
  }
  return wait_in_queue(session_->locks.get_wait_queue(lock, state_.lock_claim.get()));
}

}  // namespace epochfs::client
