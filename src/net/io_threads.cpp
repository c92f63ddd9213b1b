#include "net/io_threads.h"

#include <boost/asio/executor_work_guard.hpp>

#include "base/thread_name.h"

namespace epochfs {

IoThreads::IoThreads(const std::string& name, uint32_t thread_count)
    : asio::io_context(static_cast<int>(thread_count)) {
  for (uint32_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, name, work_guard = asio::make_work_guard(*this)] {
      set_thread_name(name);
      run();
    });
  }
}

void IoThreads::join_threads() {
  stop();
  threads_.clear();
}

}  // namespace epochfs
