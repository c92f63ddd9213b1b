#include "simulation/lock_checker.h"

#include "base/probe.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

bool are_conflicting(const client::FileLock& first, const client::FileLock& second) {
  return first.target == second.target && first.range.begin_offset < second.range.end_offset &&
         second.range.begin_offset < first.range.end_offset &&
         (first.range.mode == proto::LOCK_MODE_EXCLUSIVE ||
          second.range.mode == proto::LOCK_MODE_EXCLUSIVE);
}

}  // namespace

bool LockChecker::HeldLock::is_session_usable() const {
  if (!client->is_running()) {
    return false;
  }
  const client::ClientStatus status = client->get_status();
  return status.session_id == session_id && status.is_lease_valid;
}

void LockChecker::record_acquisition(TestClient& client, const client::FileLock& lock) {
  for (auto& [owner_id, held] : held_locks_) {
    if (!are_conflicting(held.lock, lock)) {
      continue;
    }
    if (result_ && held.is_session_usable()) {
      result_ =
          make_violation("lock owner_id={} of {} conflicts with owner_id={} of {}", lock.owner_id,
                         client.get_address(), owner_id, held.client->get_address());
    }
    if (!held.is_taken_over) {
      PROBE("simulation.lock_taken_over");
      held.is_taken_over = true;
    }
  }
  held_locks_[lock.owner_id] = {&client, client.get_status().session_id, lock};
}

void LockChecker::record_error(const client::FileLock& lock, const Error& error) {
  if (result_) {
    result_ = make_violation("lock owner_id={} failed: {}", lock.owner_id, error.message);
  }
}

void LockChecker::record_release(uint64_t owner_id) {
  const auto node = held_locks_.extract(owner_id);
  if (!node) {
    return;
  }
  const HeldLock& held = node.mapped();
  const bool has_session_ended = held.client->get_status().session_id != held.session_id;
  const bool is_reported_lost = held.client->get_client().has_lost_lock(owner_id);
  const bool is_usable = held.is_session_usable();
  if (result_ && ((is_usable && (held.is_taken_over || is_reported_lost)) ||
                  (has_session_ended && !is_reported_lost))) {
    result_ = make_violation(
        "lock owner_id={} of {}: is_taken_over={} has_session_ended={} is_reported_lost={}",
        owner_id, held.client->get_address(), held.is_taken_over, has_session_ended,
        is_reported_lost);
  }
}

}  // namespace epochfs
