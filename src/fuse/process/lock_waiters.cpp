#include "fuse/process/lock_waiters.h"

#include <fcntl.h>

#include <algorithm>
#include <string>
#include <vector>

#include "fuse/process/call_registers.h"

namespace epochfs::fuse {
namespace {

using Deadlock = LockWaiters::Deadlock;

// SETLKW does not distinguish the two kinds of lock, but the command of the fcntl call does.
Deadlock classify_cycle(const std::vector<pid_t>& thread_ids) {
  constexpr uint64_t kLargeFileCommand = 14;  // F_SETLKW64 of a 32-bit program.
  for (const pid_t thread_id : thread_ids) {
    const std::string text = read_call_text(thread_id);
    if (text == kRunningCallText) {
      return Deadlock::kPending;
    }
    const uint64_t command = parse_call_registers(text).value_or(CallRegisters{}).arguments[1];
    if (command != F_SETLKW && command != kLargeFileCommand) {
      return Deadlock::kNone;
    }
  }
  return Deadlock::kCertain;
}

}  // namespace

Task LockWaiters::add_waiter(const client::FileLock& lock, pid_t thread_id) {
  return [this, waiter = waiters_.insert(waiters_.end(), {lock, thread_id})] {
    waiters_.erase(waiter);
  };
}

bool LockWaiters::is_process_waiting(uint64_t owner_id) const {
  return std::ranges::any_of(waiters_, [&](const Waiter& waiter) {
    return waiter.lock.owner_id == owner_id &&
           classify_cycle({waiter.thread_id}) == Deadlock::kCertain;
  });
}

// Like posix_locks_deadlock in Linux, it follows one conflict of each wait.
Deadlock LockWaiters::detect_deadlock(const client::Client& client, const client::FileLock& lock,
                                      pid_t thread_id) const {
  std::vector<pid_t> thread_ids{thread_id};
  for (auto conflict = client.find_local_conflict(lock); conflict;) {
    if (conflict->owner_id == lock.owner_id) {
      return classify_cycle(thread_ids);
    }
    const auto waiter = std::ranges::find(waiters_, conflict->owner_id,
                                          [](const Waiter& other) { return other.lock.owner_id; });
    if (waiter == waiters_.end() || thread_ids.size() > waiters_.size()) {
      break;
    }
    thread_ids.push_back(waiter->thread_id);
    conflict = client.find_local_conflict(waiter->lock);
  }
  return Deadlock::kNone;
}

}  // namespace epochfs::fuse
