#include "server/coordinator/link_window.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(40);
// A batch's own encoding and transmission may add this much, which is a rate of 50 MB/s.
constexpr Duration kDelayPerByte = std::chrono::nanoseconds(20);
// After this long without batches, other shards may have taken over the link.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);

}  // namespace

void LinkWindow::add_batch(uint64_t size_bytes, TimePoint now) {
  if (in_flight_bytes_ == 0) {
    const bool was_idle = now - last_arrival_time_ > kIdleTimeout;
    limit_bytes_ = std::max(was_idle ? 0 : limit_bytes_, size_bytes);
  }
  in_flight_bytes_ += size_bytes;
}

void LinkWindow::remove_batch(uint64_t size_bytes, Duration queue_delay, TimePoint now) {
  if (queue_delay > kTargetQueueDelay + kDelayPerByte * static_cast<int64_t>(size_bytes)) {
    PROBE("coordinator.link_congested");
    limit_bytes_ -= std::min(limit_bytes_, size_bytes / 2);
  } else if (limit_bytes_ <= 2 * in_flight_bytes_) {
    limit_bytes_ += size_bytes / 2;
  }
  in_flight_bytes_ -= size_bytes;
  last_arrival_time_ = now;
}

}  // namespace epochfs
