#include "net/io_threads.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <chrono>
#include <utility>

namespace epochfs {

void set_thread_name(const std::string& name) {
  constexpr size_t kMaxNameBytes = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameBytes).c_str());
}

IoThreads::IoThreads(const std::string& name, uint32_t thread_count, Duration busy_poll_duration)
    : asio::io_context(static_cast<int>(thread_count)) {
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back(
        [this, name, busy_poll_duration, work_guard = asio::make_work_guard(*this)] {
          set_thread_name(name);
          if (busy_poll_duration == Duration::zero()) {
            run();
          } else {
            run_with_polling(busy_poll_duration);
          }
        });
  }
}

void IoThreads::run_with_polling(Duration busy_poll_duration) {
  using Clock = std::chrono::steady_clock;
  // Isolated events, such as the closes of a compiler, cause no polling.
  constexpr int kStreamLengthFactor = 4;
  Clock::time_point stream_start_time;
  Clock::time_point last_event_time;
  while (!stopped()) {
    const bool should_poll =
        Clock::now() - last_event_time < busy_poll_duration &&
        last_event_time - stream_start_time > kStreamLengthFactor * busy_poll_duration;
    if ((should_poll ? poll_one() : run_one()) == 0) {
      std::this_thread::yield();
      continue;
    }
    const Clock::time_point now = Clock::now();
    if (now - std::exchange(last_event_time, now) > 2 * busy_poll_duration) {
      stream_start_time = now;
    }
  }
}

void IoThreads::join_threads() {
  stop();
  threads_.clear();
}

}  // namespace epochfs
