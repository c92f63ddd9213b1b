#pragma once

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
  // Consumes the signal that it reports.
  [[nodiscard]] Outcome wait_until(const std::function<bool()>& condition,
                                   std::optional<Duration> timeout = std::nullopt) const;

 private:
  FileDescriptor signals_;
  FileDescriptor notifications_;
};

}  // namespace epochfs::mount
