#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/mutex.h"

namespace epochfs::fuse {

// Serves each request on the CPU of its caller while other programs keep the CPUs busy.
//
// A worker that polls or preempts then takes the CPU of one caller to serve another, whose own CPU
// idles meanwhile. So each CPU has a pinned worker under SCHED_BATCH, which preempts no thread. A
// request makes them all runnable without an interrupt, and the first to run is on the CPU that the
// caller has just left. On idle CPUs each of those wake-ups would cost an interrupt, so the workers
// are active only under load. All methods are thread-safe.
class CpuWorkers {
 public:
  enum class Outcome : uint8_t { kNoRequest, kBackgroundRequest, kAwaitedRequest };

  struct Handlers {
    // Reads and answers one request without blocking.
    std::function<Outcome(size_t worker_index)> serve_request;
    // Returns the share of the CPUs' time that other processes have used since its last call.
    std::function<double()> measure_load;
    std::function<void()> on_deactivated;  // Other threads must now serve the requests.
  };

  CpuWorkers(std::vector<int> cpu_indexes, int device_descriptor, Handlers handlers);
  ~CpuWorkers() { join_threads(); }

  // While this is true, no other thread needs to read the device.
  [[nodiscard]] bool is_active() const { return is_active_; }
  // Activates or deactivates the workers. Each thread that serves requests must call it regularly.
  void review_load();
  void request_stop();
  void join_threads();

 private:
  using Clock = std::chrono::steady_clock;

  void run_worker(size_t worker_index);
  void serve_while_active(size_t worker_index);
  // Returns false if the workers are stopping.
  [[nodiscard]] bool wait_for_activation();
  void set_active(bool is_active) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const std::vector<int> cpu_indexes_;
  const int device_descriptor_;
  const Handlers handlers_;
  const FileDescriptor state_event_;  // Written at each change of `is_active_`.
  std::atomic<Clock::time_point> review_time_;
  std::atomic<bool> is_active_ = false;  // Changes only under `mutex_`.

  Mutex mutex_;
  std::condition_variable_any state_changed_;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_ ABSL_GUARDED_BY(mutex_);  // Started at the first activation.
};

}  // namespace epochfs::fuse
