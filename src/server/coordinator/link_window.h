#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace epochfs::server {

// Limits the credited batches on their way from one site to one shard. The limit follows the
// delay of small messages, so all shards together fill the site's link without knowing its rate or
// one another, and keep its queue short.
class LinkWindow {
 public:
  [[nodiscard]] bool has_capacity(uint64_t size_bytes, uint64_t min_limit_bytes = 0) const {
    return in_flight_bytes_ == 0 ||
           in_flight_bytes_ + size_bytes <= std::max(limit_bytes_, min_limit_bytes);
  }
  void add_batch(uint64_t size_bytes, TimePoint now);
  void remove_batch(uint64_t size_bytes, TimePoint add_time, TimePoint now);
  // `delay` is what a round trip took in addition to that of the idle link.
  void record_queue_delay(Duration delay) { delays_[sample_count_++ % delays_.size()] = delay; }

 private:
  uint64_t limit_bytes_ = 0;
  uint64_t in_flight_bytes_ = 0;
  TimePoint last_arrival_time_;
  std::array<Duration, 3> delays_{};  // The latest. Their minimum ignores one busy client.
  size_t sample_count_ = 0;
  bool was_congested_ = false;
};

}  // namespace epochfs::server
