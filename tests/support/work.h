#pragma once

#include <chrono>
#include <cstdint>

#include "base/units.h"

namespace epochfs {

// The work that the simulator can observe, because it passes through a simulated component.
struct Work {
  uint64_t read_count = 0;     // Point reads and seeks in a store.
  uint64_t scanned_count = 0;  // Records that a scan visits.
  uint64_t written_count = 0;  // Records written to a store or a log.
  uint64_t message_count = 0;  // Messages sent or received.
  uint64_t attempt_count = 0;  // Attempts of client operations.
  uint64_t size_bytes = 0;     // The total size of those records and messages.

  Work& operator+=(const Work& other) {
    read_count += other.read_count;
    scanned_count += other.scanned_count;
    written_count += other.written_count;
    message_count += other.message_count;
    attempt_count += other.attempt_count;
    size_bytes += other.size_bytes;
    return *this;
  }
};

// The simulated duration of each unit of Work. By default work takes no time.
struct WorkCosts {
  Duration read{0};
  Duration scanned_record{0};
  Duration written_record{0};
  Duration message{0};
  Duration attempt{0};
  Duration kibibyte{0};

  [[nodiscard]] constexpr Duration get_duration(const Work& work) const {
    return Duration((read * work.read_count) + (scanned_record * work.scanned_count) +
                    (written_record * work.written_count) + (message * work.message_count) +
                    (attempt * work.attempt_count) + (kibibyte * work.size_bytes / kKiB));
  }
  [[nodiscard]] constexpr WorkCosts scale_by(int64_t factor) const {
    return {read * factor,    scanned_record * factor, written_record * factor,
            message * factor, attempt * factor,        kibibyte * factor};
  }
};

// Estimates for one core of a current server, including the processing of what is read.
inline constexpr WorkCosts kNominalWorkCosts = {.read = std::chrono::microseconds(2),
                                                .scanned_record = std::chrono::microseconds(1),
                                                .written_record = std::chrono::microseconds(2),
                                                .message = std::chrono::microseconds(5),
                                                .attempt = std::chrono::microseconds(2),
                                                .kibibyte = std::chrono::microseconds(1)};

// Receives the work of a simulated component.
class WorkMeter {
 public:
  virtual ~WorkMeter() = default;
  virtual void charge_work(const Work& work) = 0;
};

// `meter` is null for a component whose work is free.
inline void charge_work(WorkMeter* meter, const Work& work) {
  if (meter != nullptr) {
    meter->charge_work(work);
  }
}

}  // namespace epochfs
