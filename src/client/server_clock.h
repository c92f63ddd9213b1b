#pragma once

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs::client {

// The source of the timestamps of a client's mutations. It outlives the sessions.
//
// A server reads its wall clock between a request and its reply, so each such reply bounds the
// servers' time to an interval of one round trip. A timestamp is the point of that interval which
// is nearest to the local wall clock. A synchronized machine therefore gets its own time, and the
// error of any other machine stays below one round trip, also while its wall clock steps.
//
// Timestamps increase strictly, and exceed every change time that the client has received. That
// orders dependent changes even if the clocks of two servers differ, by up to 10 s.
class ServerClock {
 public:
  explicit ServerClock(const Runtime& runtime) : runtime_(runtime) {}

  // Reports a reply that has just arrived, to a request that was first sent at `request_time`.
  void record_sample(TimePoint request_time, int64_t server_time_ns);
  // Reports the change time of an object that a shard has sent.
  void record_change_time(int64_t change_time_ns);
  // Returns nanoseconds since 1970. `now` is the current monotonic time.
  [[nodiscard]] int64_t take_timestamp(TimePoint now);
  // The same, without the ordering against other timestamps.
  [[nodiscard]] int64_t estimate_time_ns(TimePoint now) const;
  // Returns AcquireRequest.priority for an operation that starts now. It is never 0.
  [[nodiscard]] uint64_t get_request_priority() const;
  // Returns the shortest round trip of any sample, or zero before the first.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_.value_or(Duration{}); }
  // The latest result of take_timestamp, or 0.
  [[nodiscard]] int64_t get_last_timestamp() const { return last_timestamp_ns_; }

 private:
  // Bounds on the servers' wall clock minus the local monotonic clock, which counts a suspend.
  struct OffsetBounds {
    int64_t min_ns = 0;
    int64_t max_ns = 0;
    TimePoint sample_time;
  };

  const Runtime& runtime_;
  std::optional<OffsetBounds> bounds_;
  std::optional<Duration> min_round_trip_;
  int64_t min_timestamp_ns_ = 0;
  int64_t last_timestamp_ns_ = 0;
};

}  // namespace epochfs::client
