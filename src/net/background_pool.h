#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "runtime/runtime.h"

namespace epochfs::net {

// Runs jobs that may block. Starts a thread whenever none is idle, up to a limit. Thread-safe.
class BackgroundPool {
 public:
  explicit BackgroundPool(std::string name) : name_(std::move(name)) {}
  ~BackgroundPool() { join_threads(); }

  // Must not be called after join_threads.
  void submit_job(Task job);
  // Returns once all submitted jobs have run. Idempotent.
  void join_threads();

 private:
  void run_jobs();

  const std::string name_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Task> jobs_;
  std::vector<std::jthread> threads_;
  size_t idle_thread_count_ = 0;
  bool is_joining_ = false;
};

}  // namespace epochfs::net
