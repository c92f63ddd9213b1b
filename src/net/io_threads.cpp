#include "net/io_threads.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>

namespace epochfs {

void set_thread_name(const std::string& name) {
  constexpr size_t kMaxNameBytes = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameBytes).c_str());
}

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
