#pragma once

#include <ucontext.h>

#include <cstddef>
#include <memory>

#include "runtime/runtime.h"

namespace epochfs::kernel_model {

// A function with its own stack, which runs only inside resume_execution.
class Fiber {
 public:
  explicit Fiber(Task body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  // Does not unwind the stack of a body that has not returned.
  ~Fiber() = default;

  // Returns when the body calls suspend_execution or returns.
  void resume_execution();
  void suspend_execution();
  [[nodiscard]] bool has_returned() const { return has_returned_; }

 private:
  static void run_body();

  Task body_;
  std::unique_ptr<char[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_context_{};
  bool has_returned_ = false;

  // For AddressSanitizer.
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
};

}  // namespace epochfs::kernel_model
