#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <chrono>
#include <cstdint>
#include <string>
#include <thread>
#include <vector>

#include "base/poll_guard.h"

namespace epochfs::net {

namespace asio = boost::asio;

// An io_context and the threads that run it.
//
// A pending handler of one context may own a socket of another. So stop all instances, then discard
// the handlers of all, and only then destroy them.
class IoThreads : public asio::io_context {
 public:
  IoThreads(const std::string& name, uint32_t thread_count);
  ~IoThreads() { join_threads(); }

  // Until `deadline`, a thread that is awake polls for handlers instead of sleeping. Thread-safe.
  void poll_until(std::chrono::steady_clock::time_point deadline) { poll_deadline_ = deadline; }
  [[nodiscard]] bool is_polling() const;

  // Returns once no handler runs or will run. Idempotent.
  void join_threads();
  // Destroys the pending handlers. Afterwards no operation may start.
  void discard_handlers() { shutdown(); }

 private:
  void run_handlers();

  std::atomic<std::chrono::steady_clock::time_point> poll_deadline_;
  PollGuard poll_guard_;
  std::vector<std::jthread> threads_;
};

}  // namespace epochfs::net
