#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <thread>
#include <vector>

#include "net/io_threads.h"
#include "runtime/runtime.h"

namespace epochfs::net {

// The thread of a runtime, and the mutex that serializes its tasks with other threads. A method
// that is not marked thread-safe requires that mutex, except after stop.
class EventLoop {
 public:
  explicit EventLoop(const std::string& name) : thread_(name, 1) {}

  // Thread-safe. See ThreadedRuntime::run_serialized.
  void run_serialized(absl::FunctionRef<void()> function);
  // Thread-safe. Like run_serialized, but does not call `callback` after stop.
  void run_callback(absl::FunctionRef<void()> callback);

  void post_task(Task task);
  // Runs `action` on this thread as soon as it releases the mutex. System calls belong here, so
  // that they delay no other thread and cover everything that the task queued.
  void run_after_unlock(Task action);

  // Aborts if the calling thread lacks the mutex. Returns false after stop.
  [[nodiscard]] bool check_is_running() const;

  // Thread-safe. Returns once no task, callback or action runs or will run.
  void stop();

  // Thread-safe. Its handlers run on the loop's thread, without the mutex.
  [[nodiscard]] IoThreads& get_context() { return thread_; }

 private:
  [[nodiscard]] std::unique_lock<std::timed_mutex> acquire_mutex();
  [[nodiscard]] bool is_locked_by_this_thread() const;
  void dispatch_posted_tasks();
  void run_posted_tasks();

  std::timed_mutex mutex_;
  std::mutex starvation_mutex_;  // Held by the thread that sets `has_starving_thread_`.
  std::atomic<bool> has_starving_thread_ = false;
  std::atomic<std::thread::id> owner_thread_id_;
  std::atomic<uint32_t> waiting_thread_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::vector<Task> posted_tasks_;
  bool is_task_run_scheduled_ = false;
  std::vector<Task> unlock_actions_;
  std::shared_mutex unlock_action_mutex_;  // Held shared while actions run, so that stop can wait.
  IoThreads thread_;
};

}  // namespace epochfs::net
