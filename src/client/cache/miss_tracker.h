#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "base/units.h"
#include "client/cache/object_cache.h"

namespace epochfs {

// Where recent cache misses suggest that the next ones will be.
struct MissScope {
  InodeId directory_id = 0;
  uint32_t miss_count = 0;  // Recent misses beneath the directory.
  uint32_t item_count = 0;  // Distinct children with such misses, counted up to a small limit.
};

// Counts misses per directory. A walk along one path never widens the scope, because each directory
// sees only one child; a traversal or a build soon does.
class MissTracker {
 public:
  explicit MissTracker(const ObjectCache& cache) : cache_(cache) {}

  // `item` identifies the missing child or name. Returns the highest ancestor with misses under
  // several children, or else `directory_id`.
  MissScope record_miss(InodeId directory_id, uint64_t item, TimePoint now);

 private:
  struct History {
    uint32_t miss_count = 0;
    TimePoint last_miss_time;
    absl::InlinedVector<uint64_t, 4> items;
  };

  const ObjectCache& cache_;
  absl::flat_hash_map<InodeId, History> histories_;
};

}  // namespace epochfs
