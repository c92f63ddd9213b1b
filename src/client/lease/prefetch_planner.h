#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "client/cache/miss_tracker.h"
#include "client/cache/object_cache.h"
#include "client/lease/lease_needs.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs {

// Decides how much more than the missing keys to ask for. Repeated misses widen a request; a recent
// recall of the object keeps it narrow, so that contending clients exchange only what they use.
class PrefetchPlanner {
 public:
  struct Plan {
    enum class Extent : uint8_t { kMissingKeys, kDesireObject, kRequireEntries };

    Extent extent = Extent::kMissingKeys;
    absl::btree_map<ShardId, proto::Prefetch> prefetches;
  };

  PrefetchPlanner(SessionContext& context, const ObjectCache& cache)
      : context_(context), cache_(cache), read_misses_(cache), write_misses_(cache) {}

  // Without `may_prefetch` the plan has no prefetches.
  [[nodiscard]] Plan plan_request(const LeaseMiss& miss, bool may_prefetch);
  void record_recall(InodeId inode_id);

 private:
  struct ObjectHistory {
    int miss_count = 0;  // Negative after a recall.
    TimePoint last_event_time;
  };

  ObjectHistory& get_history(InodeId inode_id);
  void add_prefetches(const LeaseMiss& miss, Plan& plan);
  [[nodiscard]] bool is_held(const EntryTarget& target, const proto::Prefetch& prefetch) const;

  SessionContext& context_;
  const ObjectCache& cache_;
  MissTracker read_misses_;
  MissTracker write_misses_;
  absl::flat_hash_map<InodeId, ObjectHistory> histories_;
};

}  // namespace epochfs
