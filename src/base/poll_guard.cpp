#include "base/poll_guard.h"

#include <thread>

namespace epochfs {
namespace {

constexpr auto kMinPreemptionDuration = std::chrono::milliseconds(1);
constexpr auto kPreemptionMemoryDuration = std::chrono::milliseconds(100);

}  // namespace

bool PollGuard::may_poll() const {
  return std::chrono::steady_clock::now() - preemption_time_.load() >= kPreemptionMemoryDuration;
}

void PollGuard::yield_cpu() {
  const auto start_time = std::chrono::steady_clock::now();
  std::this_thread::yield();
  if (std::chrono::steady_clock::now() - start_time >= kMinPreemptionDuration) {
    preemption_time_ = start_time;
  }
}

}  // namespace epochfs
