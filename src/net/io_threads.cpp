#include "net/io_threads.h"

#include <boost/asio/executor_work_guard.hpp>

#include "base/thread_name.h"
#include "base/thread_start.h"

namespace epochfs::net {

IoThreads::IoThreads(const std::string& name, uint32_t thread_count)
    : asio::io_context(static_cast<int>(thread_count)) {
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads_.push_back(
        start_required_thread([this, name, work_guard = asio::make_work_guard(*this)](const auto&) {
          set_thread_name(name);
          run_handlers();
        }));
  }
}

bool IoThreads::is_polling() const {
  return std::chrono::steady_clock::now() < poll_deadline_.load(std::memory_order_relaxed) &&
         poll_guard_.may_poll();
}

void IoThreads::run_handlers() {
  while (run_one() != 0) {
    while (is_polling() && !stopped()) {
      if (poll_one() == 0) {
        poll_guard_.yield_cpu();
      }
    }
  }
}

void IoThreads::join_threads() {
  stop();
  threads_.clear();
}

}  // namespace epochfs::net
