#pragma once

#include <sys/types.h>

#include <cstdint>
#include <list>

#include "client/client.h"

namespace epochfs::fuse {

// The calls of this mount that wait for an fcntl lock.
class LockWaiters {
 public:
  enum class Deadlock : uint8_t {
    kNone,
    kCertain,
    kPending,  // There is a cycle, but a thread in it is not asleep yet and cannot be inspected.
  };

  // Returns the function that removes the waiter.
  [[nodiscard]] Task add_waiter(const client::FileLock& lock, pid_t thread_id);

  // Finds out whether the thread would wait for `lock` in a cycle of processes on this mount. As in
  // Linux, a wait for an open file description lock never counts, because its owner is no process.
  [[nodiscard]] Deadlock detect_deadlock(const client::Client& client, const client::FileLock& lock,
                                         pid_t thread_id) const;
  // See ClientCallbacks.
  [[nodiscard]] bool is_process_waiting(uint64_t owner_id) const;

 private:
  struct Waiter {
    client::FileLock lock;
    pid_t thread_id = 0;
  };

  std::list<Waiter> waiters_;
};

}  // namespace epochfs::fuse
