#pragma once

#include <chrono>
#include <csignal>
#include <cstdint>
#include <functional>
#include <optional>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace epochfs::mount {

// Lets the main thread wait for a condition or for SIGTERM, SIGINT or SIGHUP.
class EventWaiter {
 public:
  enum class Outcome : uint8_t { kConditionMet, kSignal, kTimeout };

  // Blocks those signals, so it must be constructed before any other thread starts.
  EventWaiter();

  // Makes wait_until evaluate its condition again. Thread-safe.
  void notify_waiter() const;
  // From now on, only a SIGTERM or SIGINT that follows an earlier one by at least 1 s is reported.
  // A service manager, a shell or `timeout` can send several signals for one request to stop.
  void require_repeated_signal() { is_repetition_required_ = true; }
  // Consumes the signal that it reports.
  [[nodiscard]] Outcome wait_until(const std::function<bool()>& condition,
                                   std::optional<Duration> timeout = std::nullopt);

 private:
  // Returns whether wait_until must report the signal.
  bool record_signal(uint32_t signal_number);

  bool is_repetition_required_ = false;
  std::optional<std::chrono::steady_clock::time_point> first_termination_time_;
  FileDescriptor signals_;
  FileDescriptor notifications_;
};

}  // namespace epochfs::mount
