#pragma once

#include <cstdint>

#include "base/units.h"

namespace epochfs {

// Limits the credited batches on their way from one site to one shard. The limit follows their
// delay, so all shards together fill the site's link without knowing its rate or one another, and
// keep its queue short.
class LinkWindow {
 public:
  [[nodiscard]] bool has_capacity(uint64_t size_bytes) const {
    return in_flight_bytes_ == 0 || in_flight_bytes_ + size_bytes <= limit_bytes_;
  }
  void add_batch(uint64_t size_bytes, TimePoint now);
  // `queue_delay` is the time since add_batch, less the round trip of the idle link.
  void remove_batch(uint64_t size_bytes, Duration queue_delay, TimePoint now);

 private:
  uint64_t limit_bytes_ = 0;
  uint64_t in_flight_bytes_ = 0;
  TimePoint last_arrival_time_;
};

}  // namespace epochfs
