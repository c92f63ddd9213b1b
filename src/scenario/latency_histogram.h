#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <numeric>

#include "base/units.h"

namespace epochfs::scenario {

class Stopwatch {
 public:
  [[nodiscard]] Duration get_elapsed() const {
    return std::chrono::steady_clock::now() - start_time_;
  }
  [[nodiscard]] double get_seconds() const {
    return std::chrono::duration<double>(get_elapsed()).count();
  }

 private:
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

// Counts latencies from 1 us to hours in buckets 2% apart. Safe in shared memory.
class LatencyHistogram {
 public:
  void add_sample(double latency_seconds) {
    const double index =
        std::ceil(std::log(std::max(latency_seconds * 1e6, 1.0)) / std::log(kRatio));
    ++counts_[std::min(static_cast<size_t>(index), counts_.size() - 1)];
  }

  [[nodiscard]] uint64_t get_sample_count() const {
    return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
  }

  // Returns the upper bound of the bucket, or 0 without samples.
  [[nodiscard]] double get_quantile_ms(double quantile) const {
    const double rank = std::ceil(quantile * static_cast<double>(get_sample_count()));
    uint64_t count = 0;
    for (size_t index = 0; rank > 0 && index < counts_.size(); ++index) {
      count += counts_[index];
      if (static_cast<double>(count) >= rank) {
        return std::round(std::pow(kRatio, index)) / 1000;
      }
    }
    return 0;
  }

 private:
  static constexpr double kRatio = 1.02;

  std::array<std::atomic<uint64_t>, 1200> counts_{};
};

// Counts latencies as multiples of each client's round-trip time. Safe in shared memory.
class RoundTripHistogram {
 public:
  void add_sample(double latency_seconds, double round_trip_seconds) {
    constexpr double kMillisecond = 1e-3;
    ratios_.add_sample(kMillisecond * latency_seconds / std::max(round_trip_seconds, kMillisecond));
  }

  [[nodiscard]] double get_quantile(double quantile) const {
    return ratios_.get_quantile_ms(quantile);
  }

 private:
  LatencyHistogram ratios_;  // One round trip counts as 1 ms.
};

}  // namespace epochfs::scenario
