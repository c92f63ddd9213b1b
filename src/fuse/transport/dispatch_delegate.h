#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>

namespace epochfs::fuse {

// Lets one worker run the handlers for all the others while many requests arrive.
//
// Handlers run under one lock. If the workers take turns at it, most of the time under the lock is
// spent on moving the data between their CPUs. The delegate keeps that data in one cache, and the
// others only read requests and write replies. All methods are thread-safe.
class DispatchDelegate {
 public:
  explicit DispatchDelegate(uint32_t worker_count) : slots_(worker_count) {}

  // Returns once `function` has run: on the delegate if there is one and it starts soon, and
  // otherwise on the calling thread. Each concurrent caller needs its own `worker_index`.
  void run_function(uint32_t worker_index, absl::FunctionRef<void()> function);
  // Makes the calling thread the delegate, unless there is one, until functions stop arriving.
  void serve_while_busy();

 private:
  enum class State : uint8_t { kEmpty, kOffered, kRunning };

  struct alignas(64) Slot {
    std::atomic<State> state = State::kEmpty;
    const absl::FunctionRef<void()>* function = nullptr;
  };

  std::deque<Slot> slots_;
  std::atomic<bool> has_delegate_ = false;
};

}  // namespace epochfs::fuse
