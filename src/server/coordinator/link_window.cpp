#include "server/coordinator/link_window.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs {
namespace {

constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(25);
// After this long without batches, other shards may have taken over the link.
constexpr Duration kIdleTimeout = std::chrono::seconds(2);

}  // namespace

void LinkWindow::add_batch(uint64_t size_bytes, TimePoint now) {
  if (in_flight_bytes_ == 0) {
    if (now - last_arrival_time_ > kIdleTimeout) {
      *this = {};
    }
    limit_bytes_ = std::max(limit_bytes_, size_bytes);
  }
  in_flight_bytes_ += size_bytes;
}

// The limit changes in proportion to the distance from the target delay. For each window of batches
// it grows by at most a half, and from three times the target on no arrival is replaced.
void LinkWindow::remove_batch(uint64_t size_bytes, TimePoint now) {
  const Duration delay = std::clamp(std::ranges::min(delays_), Duration{}, 3 * kTargetQueueDelay);
  const auto step_bytes =
      static_cast<uint64_t>(std::chrono::abs(delay - kTargetQueueDelay) *
                            static_cast<int64_t>(size_bytes / 2) / kTargetQueueDelay);
  if (delay > kTargetQueueDelay) {
    PROBE("coordinator.link_congested");
    limit_bytes_ -= std::min(limit_bytes_, step_bytes);
  } else if (limit_bytes_ <= in_flight_bytes_ + (2 * size_bytes)) {
    limit_bytes_ += step_bytes;
  }
  in_flight_bytes_ -= size_bytes;
  last_arrival_time_ = now;
}

}  // namespace epochfs
