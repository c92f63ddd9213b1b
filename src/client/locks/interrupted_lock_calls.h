#pragma once

#include <list>
#include <memory>

#include "client/locks/deadlock_detector.h"

namespace epochfs::client {

// What a lock call keeps between its attempts.
struct LockCall {
  FileLock lock;
  LockAction action = LockAction::kTest;
  TimePoint start_time;
  std::shared_ptr<LockClaim> claim;
  std::shared_ptr<LockWait> wait;
};

// A program repeats a blocking call that a signal has interrupted. The repetition continues the
// same wait, so it keeps its position in the queue and its search for a deadlock.
class InterruptedLockCalls {
 public:
  explicit InterruptedLockCalls(Runtime& runtime) : runtime_(runtime) {}

  void add_call(LockCall call);
  // Returns the equal call that was just interrupted, or else a new one.
  [[nodiscard]] LockCall start_call(const FileLock& lock, LockAction action);

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : expiry_timer(runtime) {}

    LockCall call;
    Timer expiry_timer;
  };

  Runtime& runtime_;
  std::list<Entry> entries_;
};

}  // namespace epochfs::client
