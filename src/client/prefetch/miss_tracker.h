#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/units.h"
#include "client/cache/object_cache.h"
#include "client/prefetch/history.h"

namespace epochfs::client {

// Where recent cache misses suggest that the next ones will be. A directory is traversed once there
// are misses under several of its children.
struct MissScope {
  InodeId directory_id = 0;         // The highest traversed directory above the latest miss.
  InodeId lowest_directory_id = 0;  // The lowest one.
  uint32_t miss_count = 0;          // Recent misses beneath `directory_id`.
};

// Counts misses per directory. A walk along one path traverses nothing, because each directory sees
// only one child; a tree walk or a build soon does.
class MissTracker {
 public:
  // Without `options.prefetches_trees` a scope is always the directory of the miss.
  MissTracker(const ObjectCache& cache, const ListingTimes& listing_times,
              const ClientOptions& options)
      : cache_(cache),
        listing_times_(listing_times),
        includes_ancestors_(options.prefetches_trees),
        histories_(options) {}

  // `child_id` is 0 for a miss on the directory's own entries. Returns nothing if neither the
  // directory nor an ancestor is traversed.
  std::optional<MissScope> record_miss(InodeId directory_id, InodeId child_id, TimePoint now);

 private:
  struct History {
    uint32_t miss_count = 0;
    bool is_traversed = false;
    TimePoint last_miss_time;
    absl::InlinedVector<InodeId, 3> child_ids;  // With misses, until it is traversed.
  };

  const ObjectCache& cache_;
  const ListingTimes& listing_times_;
  bool includes_ancestors_;
  HistoryMap<InodeId, History> histories_;
};

}  // namespace epochfs::client
