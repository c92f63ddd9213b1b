#pragma once

#include "runtime/runtime.h"

namespace epochfs {

// A restartable timer that is cancelled by its destruction. Its task may destroy it.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Each of these replaces a pending task.
  void start_once(Duration delay, Task task);
  void start_periodic(Duration interval, Task task);

  void cancel();
  [[nodiscard]] bool is_pending() const { return timer_id_ != 0; }

 private:
  Runtime& runtime_;
  Runtime::TimerId timer_id_ = 0;
};

}  // namespace epochfs
