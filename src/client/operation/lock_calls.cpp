#include "client/operation/operation_attempt.h"

namespace epochfs::client {

Result<std::optional<FileLock>> OperationAttempt::lock_range(const FileLock& lock,
                                                             LockAction action) {
  RETURN_IF_ERROR(begin_read());
  if (!session_->locks.has_target(lock.target)) {
    // The shard may require a lease on the file. A reference keeps this one.
    RETURN_IF_ERROR(get_access(lock.target.inode_id));
  }
  auto conflict = session_->locks.lock_range(lock, action, state_.lock_claim);
  state_.is_waiting_for_lock = !conflict && conflict.error().code == kWouldBlock;
  if (state_.is_waiting_for_lock) {
    return wait_in_queue(session_->locks.get_wait_queue(lock, state_.lock_claim.get()));
  }
  return conflict;
}

}  // namespace epochfs::client
