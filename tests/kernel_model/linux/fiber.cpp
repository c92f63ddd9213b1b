#include "kernel_model/linux/fiber.h"

#include <utility>

#include "base/units.h"

// Each is null unless AddressSanitizer is linked.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** state, const void* stack, size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* state, const void** stack, size_t* size);
}
// NOLINTEND(readability-identifier-naming)

namespace epochfs::kernel_model {
namespace {

constexpr size_t kStackBytes = 120 * kKiB;

Fiber* starting_fiber = nullptr;

void start_switch(void** state, const void* stack, size_t stack_bytes) {
  if (__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(state, stack, stack_bytes);
  }
}

void finish_switch(void* state, const void** previous_stack, size_t* previous_stack_bytes) {
  if (__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(state, previous_stack, previous_stack_bytes);
  }
}

}  // namespace

Fiber::Fiber(Task body)
    : body_(std::move(body)), stack_(std::make_unique_for_overwrite<char[]>(kStackBytes)) {
  getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = kStackBytes};
  makecontext(&context_, run_body, 0);
}

void Fiber::resume_execution() {
  starting_fiber = this;
  void* state = nullptr;
  start_switch(&state, stack_.get(), kStackBytes);
  swapcontext(&caller_context_, &context_);
  finish_switch(state, nullptr, nullptr);
}

void Fiber::suspend_execution() {
  void* state = nullptr;
  start_switch(has_returned_ ? nullptr : &state, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_context_);
  finish_switch(state, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::run_body() {
  Fiber& fiber = *starting_fiber;
  finish_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  std::exchange(fiber.body_, nullptr)();
  fiber.has_returned_ = true;
  fiber.suspend_execution();
}

}  // namespace epochfs::kernel_model
