#include "base/thread_start.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <system_error>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr auto kRetryInterval = std::chrono::milliseconds(20);
constexpr int kMaxAttemptCount = std::chrono::minutes(1) / kRetryInterval;

}  // namespace

std::optional<std::jthread> try_start_thread(const ThreadFunction& function) {
  try {
    return std::jthread(function);
  } catch (const std::system_error&) {
    PROBE("base.thread_start_failed");
    return std::nullopt;
  }
}

std::jthread start_required_thread(const ThreadFunction& function) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    if (std::optional<std::jthread> thread = try_start_thread(function)) {
      return *std::move(thread);
    }
    if (attempt_count == 0) {
      spdlog::warn("cannot start a thread; waiting until the limit on tasks allows one");
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  spdlog::error("cannot start a thread; raise TasksMax, pids.max or RLIMIT_NPROC");
  spdlog::default_logger()->flush();
  std::quick_exit(EXIT_FAILURE);
}

}  // namespace epochfs
