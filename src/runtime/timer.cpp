#include "runtime/timer.h"

#include <utility>

namespace epochfs {

void Timer::start_once(Duration delay, Task task) {
  cancel();
  timer_id_ = runtime_.start_timer(delay, [this, task = std::move(task)] {
    timer_id_ = 0;
    task();
  });
}

void Timer::start_periodic(Duration interval, Task task) {
  start_once(interval, [this, interval, task = std::move(task)] {
    start_periodic(interval, task);
    task();
  });
}

void Timer::cancel() {
  if (timer_id_ != 0) {
    runtime_.cancel_timer(std::exchange(timer_id_, 0));
  }
}

}  // namespace epochfs
