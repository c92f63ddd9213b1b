#include "net/timer_queue.h"

#include <sys/timerfd.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/check.h"
#include "net/clock.h"

namespace epochfs::net {

TimerQueue::TimerQueue(EventLoop& loop)
    : loop_(loop),
      descriptor_(loop.get_context(), timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)),
      descriptor_number_(descriptor_.native_handle()) {
  asio::post(loop.get_context(), [this] { wait_for_expiration(); });
}

Runtime::TimerId TimerQueue::start_timer(Duration delay, Task task) {
  const Runtime::TimerId timer_id = ++last_timer_id_;
  if (loop_.check_is_running()) {
    const TimePoint now = get_boot_time();
    const TimePoint deadline = now + std::clamp(delay, Duration::zero(), TimePoint::max() - now);
    tasks_.emplace(std::pair(deadline, timer_id), std::move(task));
    deadlines_.emplace(timer_id, deadline);
    arm_descriptor(deadline);
  }
  return timer_id;
}

void TimerQueue::cancel_timer(Runtime::TimerId timer_id) {
  if (!loop_.check_is_running()) {
    return;
  }
  if (const auto entry = deadlines_.extract(timer_id)) {
    // Extracted before its destruction, which may cancel other timers.
    tasks_.extract({entry.mapped(), timer_id});
  }
}

void TimerQueue::cancel_all_timers() {
  deadlines_.clear();
  std::exchange(tasks_, {}).clear();
}

void TimerQueue::arm_descriptor(TimePoint deadline) {
  if (deadline >= armed_deadline_) {
    return;
  }
  armed_deadline_ = deadline;
  const Duration time = deadline.time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const itimerspec setting{.it_value = {seconds.count(), (time - seconds).count()}};
  CHECK(timerfd_settime(descriptor_number_, TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

void TimerQueue::wait_for_expiration() {
  descriptor_.async_read_some(asio::buffer(&expiration_count_, sizeof(expiration_count_)),
                              [this](boost::system::error_code error, size_t /*size_bytes*/) {
                                CHECK(!error, "cannot read the timerfd: {}", error.message());
                                loop_.run_callback([this] { run_expired_tasks(); });
                                wait_for_expiration();
                              });
}

void TimerQueue::run_expired_tasks() {
  armed_deadline_ = TimePoint::min();  // The timers that the tasks start are armed once, below.
  const TimePoint now = get_boot_time();
  while (!tasks_.empty() && tasks_.begin()->first.first <= now) {
    const auto entry = tasks_.extract(tasks_.begin());
    deadlines_.erase(entry.key().second);
    entry.mapped()();
  }
  armed_deadline_ = TimePoint::max();
  if (!tasks_.empty()) {
    arm_descriptor(tasks_.begin()->first.first);
  }
}

}  // namespace epochfs::net
