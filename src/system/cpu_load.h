#pragma once

#include <chrono>
#include <istream>
#include <optional>
#include <vector>

#include "base/units.h"

namespace epochfs::system {

// Returns the sum of the idle times of the CPUs, from the format of /proc/stat. `cpu_indexes` is
// sorted. Returns nothing if a CPU is missing.
[[nodiscard]] std::optional<Duration> parse_idle_time(std::istream& text,
                                                      const std::vector<int>& cpu_indexes);

// Whether the load average of the last minute is several times the number of CPUs of the machine.
[[nodiscard]] bool is_overloaded();

// Measures how busy other processes keep some CPUs. Not thread-safe.
class LoadMeter {
 public:
  explicit LoadMeter(std::vector<int> cpu_indexes);

  // Returns their share of the CPUs' time since the last call, or 0 if /proc does not show it.
  double measure_load();

 private:
  std::vector<int> cpu_indexes_;
  std::chrono::steady_clock::time_point sample_time_;
  Duration unused_time_{};  // Idle, or used by this process.
};

}  // namespace epochfs::system
