#pragma once

#include <sys/mman.h>
#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/check.h"
#include "base/result.h"

namespace epochfs {

// Zeroed elements that stay shared with the processes forked later.
template <typename Element>
class SharedArray {
 public:
  explicit SharedArray(size_t count = 1) : size_bytes_(count * sizeof(Element)) {
    void* memory =
        mmap(nullptr, size_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK(memory != MAP_FAILED, "size_bytes={}", size_bytes_);
    elements_ = {static_cast<Element*>(memory), count};
    std::ranges::uninitialized_value_construct(elements_);
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(elements_.data(), size_bytes_); }

  Element& operator[](size_t index) const { return elements_[index]; }
  Element* operator->() const { return elements_.data(); }
  [[nodiscard]] std::span<Element> get_elements() const { return elements_; }

 private:
  size_t size_bytes_;
  std::span<Element> elements_;
};

// Forked processes that pass through phases together. The creating process must have one thread.
// Workers that still run are killed when the group is destroyed or that process dies.
class WorkerGroup {
 public:
  WorkerGroup() = default;
  WorkerGroup(const WorkerGroup&) = delete;
  WorkerGroup& operator=(const WorkerGroup&) = delete;
  ~WorkerGroup();

  // Runs `body(index)` in `count` new processes.
  Result<void> start_workers(uint32_t count, const std::function<Result<void>(uint32_t)>& body);

  // In a worker: reports the end of its phase, and waits for start_next_phase.
  void finish_phase();
  // In a worker: whether start_next_phase has been called without waiting for it.
  [[nodiscard]] bool is_phase_over() const { return state_->phase > worker_phase_; }

  // Each fails as soon as a worker does.
  Result<void> wait_for_phase_end();
  Result<void> wait_for_exit();
  void start_next_phase();

 private:
  struct State {
    std::atomic<uint32_t> phase;
    std::atomic<uint64_t> finished_count;  // Over all phases.
  };

  Result<void> wait_until(const std::function<bool()>& condition);

  SharedArray<State> state_;
  std::vector<pid_t> running_pids_;
  uint64_t worker_count_ = 0;
  uint32_t worker_phase_ = 0;
};

}  // namespace epochfs
