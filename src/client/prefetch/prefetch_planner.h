#pragma once

#include <cstdint>
#include <optional>

#include "client/cache/lease_needs.h"
#include "client/prefetch/history.h"
#include "client/prefetch/tree_prefetcher.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

// Decides how much more than the missing keys an operation's request asks for, and which misses
// drive the TreePrefetcher. Repeated misses widen a request; a recent recall of the object keeps it
// narrow, so that contending clients exchange only what they use.
class PrefetchPlanner {
 public:
  struct Plan {
    enum class Extent : uint8_t { kMissingKeys, kDesireObject, kRequireEntries };

    Extent extent = Extent::kMissingKeys;
    std::optional<proto::Prefetch> prefetch;  // Small, and without recalls.
  };

  PrefetchPlanner(SessionContext& context, const ObjectCache& cache, TreePrefetcher& prefetcher)
      : context_(context), cache_(cache), prefetcher_(prefetcher) {}

  [[nodiscard]] Plan plan_request(const LeaseMiss& miss);
  void record_recall(InodeId inode_id);

 private:
  struct ObjectHistory {
    MissCounter misses;  // Since the latest recall, which counts as one.
    bool was_recalled = false;
  };

  SessionContext& context_;
  const ObjectCache& cache_;
  TreePrefetcher& prefetcher_;
  HistoryMap<InodeId, ObjectHistory> histories_{context_.options};
};

}  // namespace epochfs::client
