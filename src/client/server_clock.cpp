#include "client/server_clock.h"

#include <algorithm>
#include <chrono>

namespace epochfs::client {
namespace {

// A time that is further ahead of the servers' clock came from a faulty clock, and is not followed.
constexpr Duration kMaxServerClockSkew = std::chrono::seconds(10);
// Two clocks drift apart by at most this fraction, which is 500 ppm.
constexpr int64_t kDriftDivisor = 2000;
// A program that holds a time as floating-point seconds can still see this difference.
constexpr int64_t kVisibleStepNs = 1000;

int64_t get_monotonic_ns(TimePoint time) { return Duration(time.time_since_epoch()).count(); }

}  // namespace

void ServerClock::record_sample(TimePoint request_time, int64_t server_time_ns) {
  min_round_trip_ =
      std::min(min_round_trip_.value_or(Duration::max()), runtime_.get_time() - request_time);
  const TimePoint now = runtime_.get_time();
  OffsetBounds bounds{.min_ns = server_time_ns - get_monotonic_ns(now),
                      .max_ns = server_time_ns - get_monotonic_ns(request_time),
                      .sample_time = now};
  // The earlier bounds narrow those of a delayed reply. If they contradict it, the server's clock
  // has stepped or another server has become the leader.
  if (bounds_) {
    const int64_t drift_ns = Duration(now - bounds_->sample_time).count() / kDriftDivisor;
    const int64_t min_ns = std::max(bounds.min_ns, bounds_->min_ns - drift_ns);
    const int64_t max_ns = std::min(bounds.max_ns, bounds_->max_ns + drift_ns);
    if (min_ns <= max_ns) {
      bounds.min_ns = min_ns;
      bounds.max_ns = max_ns;
    }
  }
  bounds_ = bounds;
}

void ServerClock::record_change_time(int64_t change_time_ns) {
  if (change_time_ns > min_timestamp_ns_ - kVisibleStepNs &&
      change_time_ns < estimate_time_ns(runtime_.get_time()) + kMaxServerClockSkew.count()) {
    min_timestamp_ns_ = change_time_ns + kVisibleStepNs;
  }
}

int64_t ServerClock::take_timestamp(TimePoint now) {
  int64_t time_ns = estimate_time_ns(now);
  if (min_timestamp_ns_ <= time_ns + kMaxServerClockSkew.count()) {
    time_ns = std::max(time_ns, min_timestamp_ns_);
  }
  min_timestamp_ns_ = time_ns + 1;
  last_timestamp_ns_ = time_ns;
  return time_ns;
}

uint64_t ServerClock::get_request_priority() const {
  return static_cast<uint64_t>(std::max<int64_t>(estimate_time_ns(runtime_.get_time()), 1));
}

int64_t ServerClock::estimate_time_ns(TimePoint now) const {
  const int64_t local_time_ns = runtime_.get_wall_time_ns();
  return bounds_ ? std::clamp(local_time_ns, get_monotonic_ns(now) + bounds_->min_ns,
                              get_monotonic_ns(now) + bounds_->max_ns)
                 : local_time_ns;
}

}  // namespace epochfs::client
