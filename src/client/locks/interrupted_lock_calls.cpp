#include "client/locks/interrupted_lock_calls.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace epochfs::client {
namespace {

constexpr Duration kRepetitionTimeout = std::chrono::milliseconds(250);

}  // namespace

void InterruptedLockCalls::add_call(LockCall call) {
  if (call.action != LockAction::kWait) {
    return;
  }
  if (call.wait) {
    call.wait->is_interrupted = true;
  }
  const auto entry = entries_.emplace(entries_.end(), runtime_);
  entry->call = std::move(call);
  entry->expiry_timer.start_once(kRepetitionTimeout, [this, entry] { entries_.erase(entry); });
}

LockCall InterruptedLockCalls::start_call(const FileLock& lock, LockAction action) {
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    const FileLock& other = candidate.call.lock;
    return candidate.call.action == action && other.target == lock.target &&
           other.owner_id == lock.owner_id && other.range == lock.range;
  });
  if (entry == entries_.end()) {
    return {.lock = lock, .action = action, .start_time = runtime_.get_time()};
  }
  LockCall call = std::move(entry->call);
  entries_.erase(entry);
  if (call.wait) {
    call.wait->is_interrupted = call.wait->is_deadlocked = false;
  }
  return call;
}

}  // namespace epochfs::client
