#pragma once

#include <atomic>
#include <chrono>

namespace epochfs {

// Tells threads that poll when the CPUs are too busy for it. A thread that yields to another
// program waits for that program's whole time slice, while a sleeping one preempts it. Thread-safe.
class PollGuard {
 public:
  // False for a while after a long yield.
  [[nodiscard]] bool may_poll() const;
  // Call it between polls, because the kernel often wakes a thread on the CPU of its waker.
  void yield_cpu();

 private:
  std::atomic<std::chrono::steady_clock::time_point> preemption_time_;
};

}  // namespace epochfs
