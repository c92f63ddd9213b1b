#pragma once

#include <chrono>
#include <cstdint>

namespace epochfs {

using Duration = std::chrono::nanoseconds;

// Tag of a monotonic clock that counts suspend. Its origin differs between processes.
struct MonotonicClock {};
using TimePoint = std::chrono::time_point<MonotonicClock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

}  // namespace epochfs
