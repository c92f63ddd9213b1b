#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "client/session_context.h"
#include "model/identifiers.h"

namespace epochfs::client {

// A map of prefetch hints. It is cleared when it exceeds its share of the memory limit.
template <typename Key, typename Value>
class HistoryMap {
 public:
  explicit HistoryMap(const ClientOptions& options)
      : max_count_(std::clamp(options.memory_limit_bytes / kLimitBytesPerElement, kMinCapacity,
                              kMaxCapacity)) {}

  // Invalidates the references to the other values.
  Value& get_or_add_value(const Key& key) {
    if (values_.size() > max_count_) {
      clear_values();
    }
    return values_[key];
  }

  [[nodiscard]] const Value* find_value(const Key& key) const {
    const auto element = values_.find(key);
    return element == values_.end() ? nullptr : &element->second;
  }

  void clear_values() { values_.clear(); }

 private:
  // One element in each map of a session takes at most 750 bytes, with the unused slots.
  static constexpr uint64_t kLimitBytesPerElement = 16 * kKiB;
  static constexpr uint64_t kMinCapacity = 1024;
  static constexpr uint64_t kMaxCapacity = 16384;

  uint64_t max_count_;
  absl::flat_hash_map<Key, Value> values_;
};

// Counts the round trips that recent misses have cost. Concurrent misses count once, because they
// wait together and no prefetch could have avoided the later ones.
class MissCounter {
 public:
  // Returns the new count. It restarts after `timeout` without a miss.
  uint32_t record_miss(const SessionContext& context, Duration timeout) {
    const TimePoint now = context.runtime.get_time();
    if (counted_time_ <= now - context.clock.get_min_round_trip()) {
      count_ = has_expired(now, timeout) ? 1 : count_ + 1;
      counted_time_ = now;
    }
    return count_;
  }
  [[nodiscard]] bool has_expired(TimePoint now, Duration timeout) const {
    return counted_time_ < now - timeout;
  }

 private:
  uint32_t count_ = 0;
  TimePoint counted_time_ = TimePoint::min();
};

// The time of the latest listing of each directory.
using ListingTimes = HistoryMap<InodeId, TimePoint>;

}  // namespace epochfs::client
