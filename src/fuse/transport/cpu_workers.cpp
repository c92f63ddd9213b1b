#include "fuse/transport/cpu_workers.h"

#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"

namespace epochfs::fuse {
namespace {

// The kernel reports idle time in units of 10 ms.
constexpr auto kReviewInterval = std::chrono::milliseconds(50);
// A build with one job per CPU leaves a quarter of their time to polling and to waiting callers.
constexpr double kMinLoad = 0.6;
// After this many wake-ups in a row without an awaited request, the CPU may be idle. Its worker
// then sleeps before each wait, which spares the callers on other CPUs an interrupt per request.
constexpr uint32_t kMaxMissCount = 8;
constexpr auto kBackoffDuration = std::chrono::microseconds(3000);

}  // namespace

CpuWorkers::CpuWorkers(std::vector<int> cpu_indexes, int device_descriptor, Handlers handlers)
    : cpu_indexes_(std::move(cpu_indexes)),
      device_descriptor_(device_descriptor),
      handlers_(std::move(handlers)),
      state_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      review_time_(Clock::now()) {
  CHECK(state_event_.is_valid(), "eventfd failed with errno={}", errno);
}

void CpuWorkers::review_load() {
  const Clock::time_point now = Clock::now();
  Clock::time_point review_time = review_time_;
  if (now - review_time < kReviewInterval ||
      !review_time_.compare_exchange_strong(review_time, now)) {
    return;
  }
  const MutexLock lock(mutex_);
  const bool is_loaded = handlers_.measure_load() >= kMinLoad;
  if (is_stopping_ || is_loaded == is_active_) {
    return;
  }
  while (is_loaded && threads_.size() < cpu_indexes_.size()) {
    auto thread =
        try_start_thread([this, index = threads_.size()](const auto&) { run_worker(index); });
    if (!thread) {
      return;
    }
    threads_.push_back(*std::move(thread));
  }
  set_active(is_loaded);
  if (!is_loaded) {
    PROBE("fuse.cpu_workers_deactivated");
    handlers_.on_deactivated();
    return;
  }
  PROBE("fuse.cpu_workers_activated");
}

void CpuWorkers::request_stop() {
  const MutexLock lock(mutex_);
  is_stopping_ = true;
  set_active(false);
}

void CpuWorkers::join_threads() {
  request_stop();
  std::vector<std::jthread> threads;  // Joined after the unlock.
  const MutexLock lock(mutex_);
  threads.swap(threads_);
}

void CpuWorkers::set_active(bool is_active) {
  is_active_ = is_active;
  eventfd_write(state_event_.get(), 1);
  state_changed_.notify_all();
}

void CpuWorkers::run_worker(size_t worker_index) {
  set_thread_name("fuse-cpu");
  set_thread_policy(0, SCHED_BATCH);
  while (wait_for_activation()) {
    pin_thread(0, cpu_indexes_[worker_index]);  // A change of the cpuset can undo it.
    serve_while_active(worker_index);
  }
}

void CpuWorkers::serve_while_active(size_t worker_index) {
  // The device is always writable, so a wait ends even if another worker has taken the request.
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET};
  const FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  const bool can_wait = epoll_ctl(epoll.get(), EPOLL_CTL_ADD, device_descriptor_, &event) == 0 &&
                        epoll_ctl(epoll.get(), EPOLL_CTL_ADD, state_event_.get(), &event) == 0;
  for (uint32_t miss_count = 0; is_active_; review_load()) {
    const Outcome outcome = handlers_.serve_request(worker_index);
    if (outcome == Outcome::kAwaitedRequest) {
      miss_count = 0;
    } else if (outcome == Outcome::kNoRequest) {
      if (++miss_count > kMaxMissCount || !can_wait) {
        std::this_thread::sleep_for(kBackoffDuration);
      }
      if (can_wait && is_active_) {
        epoll_wait(epoll.get(), &event, 1, -1);
      }
    }
  }
}

bool CpuWorkers::wait_for_activation() {
  const MutexLock lock(mutex_);
  while (!is_active_ && !is_stopping_) {
    state_changed_.wait(mutex_);
  }
  return !is_stopping_;
}

}  // namespace epochfs::fuse
