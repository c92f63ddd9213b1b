#pragma once

#include <boost/asio/io_context.hpp>
#include <cstdint>
#include <string>
#include <thread>
#include <vector>

#include "base/units.h"

namespace epochfs {

namespace asio = boost::asio;

// Names the calling thread in `top` and in debuggers.
void set_thread_name(const std::string& name);

// An io_context and the threads that run it.
//
// A pending handler of one context may own a socket of another. So stop all instances, then discard
// the handlers of all, and only then destroy them.
class IoThreads : public asio::io_context {
 public:
  // During a sustained stream of events, each thread polls up to `busy_poll_duration` for the next.
  IoThreads(const std::string& name, uint32_t thread_count, Duration busy_poll_duration = {});
  ~IoThreads() { join_threads(); }

  // Returns once no handler runs or will run. Idempotent.
  void join_threads();
  // Destroys the pending handlers. Afterwards no operation may start.
  void discard_handlers() { shutdown(); }

 private:
  void run_with_polling(Duration busy_poll_duration);

  std::vector<std::jthread> threads_;
};

}  // namespace epochfs
