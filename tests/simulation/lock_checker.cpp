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

bool LockChecker::HeldLock::is_usable() const {
  return client->is_running() && client->get_status().is_lease_valid &&
         !client->get_client().has_lost_lock(lock.file_handle);
}

void LockChecker::record_acquisition(TestClient& client, const client::FileLock& lock) {
  for (auto& [owner_id, held] : held_locks_) {
    if (!are_conflicting(held.lock, lock)) {
      continue;
    }
    if (result_ && held.is_usable()) {
      result_ =
          make_violation("lock owner_id={} of {} conflicts with owner_id={} of {}", lock.owner_id,
                         client.get_address(), owner_id, held.client->get_address());
    }
    if (!held.is_taken_over) {
      PROBE("simulation.lock_taken_over");
      held.is_taken_over = true;
    }
  }
  held_locks_[lock.owner_id] = {&client, client.get_status().session_id,
                                client.get_client().get_discard_count(), lock};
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
  const client::Client& client = held.client->get_client();
  const bool has_session_ended = held.client->get_status().session_id != held.session_id;
  const bool is_reported_lost = client.has_lost_lock(owner_id);
  const bool has_discarded_epochs = client.get_discard_count() != held.discard_count;
  const bool is_reclaimed = has_session_ended && !is_reported_lost;
  if (is_reclaimed) {
    PROBE("simulation.lock_reclaimed");
  }
  const bool is_wrongly_held =
      (is_reclaimed || held.is_usable()) && (held.is_taken_over || has_discarded_epochs);
  if (result_ && (is_wrongly_held || (is_reported_lost && !has_session_ended))) {
    result_ = make_violation(
        "lock owner_id={} of {}: is_taken_over={} has_discarded_epochs={} has_session_ended={} "
        "is_reported_lost={}",
        owner_id, held.client->get_address(), held.is_taken_over, has_discarded_epochs,
        has_session_ended, is_reported_lost);
  }
}

}  // namespace epochfs
