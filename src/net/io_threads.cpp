#include "net/io_threads.h"

#include <boost/asio/executor_work_guard.hpp>

#include "base/thread_name.h"

namespace epochfs {

IoThreads::IoThreads(const std::string& name, uint32_t thread_count)
    : asio::io_context(static_cast<int>(thread_count)) {
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, work_guard = asio::make_work_guard(*this)] {
      set_thread_name(name);
      run_handlers();
    });
  }
}

bool IoThreads::is_polling() const {
  return std::chrono::steady_clock::now() < poll_deadline_.load(std::memory_order_relaxed);
}

// The yield matters: the kernel often wakes a thread on the CPU of its waker.
void IoThreads::run_handlers() {
  while (run_one() != 0) {
    while (is_polling() && !stopped()) {
      if (poll_one() == 0) {
        std::this_thread::yield();
      }
    }
  }
}

void IoThreads::join_threads() {
  stop();
  threads_.clear();
}

}  // namespace epochfs
