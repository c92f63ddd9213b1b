#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>

#include "base/units.h"
#include "client/cache/object_cache.h"
#include "client/prefetch/history.h"

namespace epochfs::client {

// Longer than a program takes to use a full prefetch, or the next one would start small again.
inline constexpr Duration kScopeTimeout = std::chrono::seconds(60);
// Misses at longer intervals, such as those of an editor, cost less than taking a tree from the
// sessions that read it.
inline constexpr Duration kBurstTimeout = std::chrono::seconds(1);

// Where recent cache misses suggest that the next ones will be. A directory is traversed once there
// are misses under several of its children.
struct MissScope {
  InodeId directory_id = 0;             // The highest traversed directory above the latest miss.
  InodeId lowest_directory_id = 0;      // The lowest one.
  uint32_t miss_count = 0;              // Beneath `directory_id`. See MissCounter.
  uint64_t reclaimed_object_count = 0;  // See MissTracker::record_loss.
};

// Counts misses per directory. A walk along one path traverses nothing, because each directory sees
// only one child; a tree walk or a build soon does.
class MissTracker {
 public:
  // Without `options.prefetches_trees` a scope is always the directory of the miss.
  // Its miss count restarts after `count_timeout` without a miss.
  MissTracker(const SessionContext& context, const ObjectCache& cache,
              const ListingTimes& listing_times, Duration count_timeout)
      : context_(context),
        cache_(cache),
        listing_times_(listing_times),
        count_timeout_(count_timeout) {}

  // `child_id` is 0 for a miss on the directory's own entries. Returns nothing if neither the
  // directory nor an ancestor is traversed.
  std::optional<MissScope> record_miss(InodeId directory_id, InodeId child_id);
  // Reports that another session's prefetch beneath the directory has taken objects that this one
  // had used. A burst of misses there reclaims them.
  void record_loss(InodeId directory_id, uint64_t object_count);

 private:
  struct History {
    MissCounter misses;
    bool is_traversed = false;
    absl::InlinedVector<InodeId, 3> child_ids;  // With misses, until it is traversed.
  };
  struct Loss {
    uint64_t object_count = 0;
    MissCounter misses;  // Without those in or beneath the directory of their predecessor.
    InodeId last_directory_id = 0;
    bool is_reclaimed = false;
  };

  // `path_ids` leads from the directory of a miss up to an ancestor. Counts the miss against the
  // loss beneath that ancestor, and returns how many objects to reclaim.
  uint64_t update_loss(std::span<const InodeId> path_ids);

  const SessionContext& context_;
  const ObjectCache& cache_;
  const ListingTimes& listing_times_;
  Duration count_timeout_;
  HistoryMap<InodeId, History> histories_{context_.options};
  HistoryMap<InodeId, Loss> losses_{context_.options};
};

}  // namespace epochfs::client
