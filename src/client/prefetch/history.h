#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "client/client.h"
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

// The time of the latest listing of each directory.
using ListingTimes = HistoryMap<InodeId, TimePoint>;

}  // namespace epochfs::client
