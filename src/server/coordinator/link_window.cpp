#include "server/coordinator/link_window.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::server {
namespace {

constexpr Duration kTargetQueueDelay = std::chrono::milliseconds(25);
// A link with fair queuing delays no small message, however many batches share it.
constexpr Duration kTargetTransferDuration = std::chrono::seconds(1);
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

// For each window of batches, the limit doubles until the link is first congested. Afterwards it
// grows by a quarter, or shrinks by half.
void LinkWindow::remove_batch(uint64_t size_bytes, TimePoint add_time, TimePoint now) {
  if (std::ranges::min(delays_) > kTargetQueueDelay || now - add_time > kTargetTransferDuration) {
    PROBE("coordinator.link_congested");
    was_congested_ = true;
    limit_bytes_ -= std::min(limit_bytes_, size_bytes / 2);
  } else if (limit_bytes_ <= 2 * in_flight_bytes_) {
    limit_bytes_ += was_congested_ ? size_bytes / 4 : size_bytes;
  }
  in_flight_bytes_ -= size_bytes;
  last_arrival_time_ = now;
}

}  // namespace epochfs::server
