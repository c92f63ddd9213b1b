#include "net/background_pool.h"

#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"

namespace epochfs::net {
namespace {

constexpr size_t kMaxThreadCount = 32;

}  // namespace

void BackgroundPool::submit_job(Task job) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (jobs_.size() > idle_thread_count_ && threads_.size() < kMaxThreadCount) {
      const ThreadFunction function = [this](const auto&) { run_jobs(); };
      if (auto thread =
              threads_.empty() ? start_required_thread(function) : try_start_thread(function)) {
        threads_.push_back(*std::move(thread));
        return;
      }
    }
  }
  state_changed_.notify_one();
}

void BackgroundPool::join_threads() {
  {
    const std::scoped_lock lock(mutex_);
    is_joining_ = true;
  }
  state_changed_.notify_all();
  threads_.clear();
}

void BackgroundPool::run_jobs() {
  set_thread_name(name_);
  reset_thread_scheduling();
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_thread_count_;
    state_changed_.wait(lock, [this] { return is_joining_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (jobs_.empty()) {
      return;
    }
    const Task job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
  }
}

}  // namespace epochfs::net
