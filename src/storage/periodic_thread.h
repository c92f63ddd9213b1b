#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

#include "base/thread_start.h"
#include "base/units.h"

namespace epochfs::storage {

// Runs `work` after each `interval`, until the result is destroyed.
inline std::jthread start_periodic_thread(Duration interval,
                                          std::function<void(const std::stop_token&)> work) {
  return start_required_thread(
      [interval, work = std::move(work)](const std::stop_token& stop_token) {
        std::mutex mutex;
        std::condition_variable_any condition;
        std::unique_lock lock(mutex);
        while (!condition.wait_for(lock, stop_token, interval,
                                   [&] { return stop_token.stop_requested(); })) {
          work(stop_token);
        }
      });
}

}  // namespace epochfs::storage
