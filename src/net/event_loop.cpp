#include "net/event_loop.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/post.hpp>
#include <chrono>

#include "base/check.h"

namespace epochfs::net {
namespace {

// Bounds how long tasks that post further tasks can occupy a thread other than the loop's.
constexpr int kMaxInlineRoundCount = 3;
// Most tasks are shorter than the wake-up of a thread that sleeps on the mutex.
constexpr auto kLockSpinDuration = std::chrono::microseconds(30);
// A thread that calls in a loop retakes the mutex before a sleeping one wakes, which would delay
// renewals and keepalives without limit. After this long, later threads let the sleeper pass.
constexpr auto kStarvationTimeout = std::chrono::milliseconds(2);

}  // namespace

void EventLoop::run_serialized(absl::FunctionRef<void()> function) {
  if (is_locked_by_this_thread()) {
    function();
    return;
  }
  std::unique_lock lock = acquire_mutex();
  owner_thread_id_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  {
    const absl::Cleanup clear_owner = [this] {
      owner_thread_id_.store({}, std::memory_order_relaxed);
    };
    function();
    dispatch_posted_tasks();
  }
  if (unlock_actions_.empty()) {
    return;
  }
  const std::shared_lock action_lock(unlock_action_mutex_);
  const std::vector<Task> actions = std::exchange(unlock_actions_, {});
  lock.unlock();
  for (const Task& action : actions) {
    action();
  }
}

std::unique_lock<std::timed_mutex> EventLoop::acquire_mutex() {
  std::unique_lock lock(mutex_, std::defer_lock);
  const auto has_starving_thread = [this] {
    return has_starving_thread_.load(std::memory_order_relaxed);
  };
  if (!has_starving_thread() && lock.try_lock()) {
    return lock;
  }
  waiting_thread_count_.fetch_add(1, std::memory_order_relaxed);
  const auto deadline = std::chrono::steady_clock::now() + kLockSpinDuration;
  while (
      !has_starving_thread() && std::chrono::steady_clock::now() < deadline &&
      (owner_thread_id_.load(std::memory_order_relaxed) != std::thread::id() || !lock.try_lock())) {
  }
  if (!lock && has_starving_thread()) {
    const std::scoped_lock wait_for_starving_thread(starvation_mutex_);
  }
  // ThreadSanitizer follows only the wall clock's variant. A step merely moves the timeout.
  if (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + kStarvationTimeout)) {
    const std::scoped_lock starvation_lock(starvation_mutex_);
    has_starving_thread_.store(true, std::memory_order_relaxed);
    lock.lock();
    has_starving_thread_.store(false, std::memory_order_relaxed);
  }
  waiting_thread_count_.fetch_sub(1, std::memory_order_relaxed);
  return lock;
}

void EventLoop::run_callback(absl::FunctionRef<void()> callback) {
  run_serialized([&] {
    if (!is_stopped_) {
      callback();
    }
  });
}

void EventLoop::post_task(Task task) {
  if (check_is_running()) {
    posted_tasks_.push_back(std::move(task));
  }
}

void EventLoop::run_after_unlock(Task action) {
  if (check_is_running()) {
    unlock_actions_.push_back(std::move(action));
  }
}

bool EventLoop::check_is_running() const {
  if (is_stopped_) {
    return false;
  }
  CHECK(is_locked_by_this_thread(),
        "a Runtime, Timer or Connection was used outside its runtime's tasks and run_serialized");
  return true;
}

void EventLoop::stop() {
  CHECK(!is_locked_by_this_thread(), "NetworkNode::stop was called from a task");
  run_serialized([this] {
    is_stopped_ = true;
    posted_tasks_.clear();
  });
  {
    const std::scoped_lock wait_for_actions(unlock_action_mutex_);
  }
  thread_.join_threads();
}

bool EventLoop::is_locked_by_this_thread() const {
  return owner_thread_id_.load(std::memory_order_relaxed) == std::this_thread::get_id();
}

// Tasks are posted in order to batch the work of pending events. If no event is known to be
// pending, running them here saves the wake-up of the loop's thread.
void EventLoop::dispatch_posted_tasks() {
  for (int round_count = 0; !posted_tasks_.empty() && !is_task_run_scheduled_; ++round_count) {
    if (round_count < kMaxInlineRoundCount && !thread_.get_executor().running_in_this_thread() &&
        waiting_thread_count_.load(std::memory_order_relaxed) == 0) {
      run_posted_tasks();
      continue;
    }
    is_task_run_scheduled_ = true;
    run_after_unlock([this] {
      asio::post(thread_, [this] {
        run_callback([this] {
          is_task_run_scheduled_ = false;
          run_posted_tasks();
        });
      });
    });
  }
}

void EventLoop::run_posted_tasks() {
  for (Task& task : std::exchange(posted_tasks_, {})) {
    std::exchange(task, nullptr)();
  }
}

}  // namespace epochfs::net
