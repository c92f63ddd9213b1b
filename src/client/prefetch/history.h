#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "model/identifiers.h"

namespace epochfs::client {

// Each history of the prefetch is cleared when it has this many elements.
inline constexpr size_t kMaxHistoryCount = 16384;

// Returns the element for `key`, which is added if necessary. Invalidates the other elements.
template <typename Key, typename Value>
Value& get_history(absl::flat_hash_map<Key, Value>& histories, const Key& key) {
  if (histories.size() > kMaxHistoryCount) {
    histories.clear();
  }
  return histories[key];
}

// The time of the latest listing of each directory.
using ListingTimes = absl::flat_hash_map<InodeId, TimePoint>;

}  // namespace epochfs::client
