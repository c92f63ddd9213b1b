#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/posix/stream_descriptor.hpp>
#include <map>
#include <utility>

#include "net/event_loop.h"

namespace epochfs::net {

// The timers of a runtime, on one CLOCK_BOOTTIME timerfd. Asio's timers do not count suspend. The
// methods require the loop's mutex.
class TimerQueue {
 public:
  explicit TimerQueue(EventLoop& loop);

  Runtime::TimerId start_timer(Duration delay, Task task);
  void cancel_timer(Runtime::TimerId timer_id);
  void cancel_all_timers();

 private:
  void arm_descriptor(TimePoint deadline);
  void wait_for_expiration();
  void run_expired_tasks();

  EventLoop& loop_;
  asio::posix::stream_descriptor descriptor_;
  const int descriptor_number_;  // Other threads than the loop's must not touch `descriptor_`.
  uint64_t expiration_count_ = 0;
  // A cancellation leaves the descriptor armed, so restarting a timeout costs no system call.
  TimePoint armed_deadline_ = TimePoint::max();
  Runtime::TimerId last_timer_id_ = 0;
  std::map<std::pair<TimePoint, Runtime::TimerId>, Task> tasks_;
  absl::flat_hash_map<Runtime::TimerId, TimePoint> deadlines_;
};

}  // namespace epochfs::net
