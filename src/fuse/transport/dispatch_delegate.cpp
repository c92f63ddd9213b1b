#include "fuse/transport/dispatch_delegate.h"

#include <chrono>
#include <thread>

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The delegate may have been preempted, or be running a long handler.
constexpr auto kOfferTimeout = 100us;
constexpr auto kSleepInterval = 50us;
constexpr auto kIdleTimeout = 30us;

}  // namespace

void DispatchDelegate::run_function(uint32_t worker_index, absl::FunctionRef<void()> function) {
  if (!has_delegate_) {
    function();
    return;
  }
  Slot& slot = slots_[worker_index];
  slot.function = &function;
  slot.state = State::kOffered;
  const Clock::time_point deadline = Clock::now() + kOfferTimeout;
  for (State state = slot.state; state != State::kEmpty; state = slot.state) {
    const bool is_late = Clock::now() >= deadline;
    if (state == State::kOffered && (is_late || !has_delegate_) &&
        slot.state.compare_exchange_strong(state, State::kEmpty)) {
      function();
      return;
    }
    if (is_late) {
      std::this_thread::sleep_for(kSleepInterval);
    }
  }
}

void DispatchDelegate::serve_while_busy() {
  if (has_delegate_ || has_delegate_.exchange(true)) {
    return;
  }
  for (Clock::time_point deadline = Clock::now() + kIdleTimeout; Clock::now() < deadline;) {
    for (Slot& slot : slots_) {
      State state = slot.state;
      if (state == State::kOffered && slot.state.compare_exchange_strong(state, State::kRunning)) {
        (*slot.function)();
        slot.state.store(State::kEmpty, std::memory_order_release);
        deadline = Clock::now() + kIdleTimeout;
      }
    }
  }
  has_delegate_ = false;
}

}  // namespace epochfs::fuse
