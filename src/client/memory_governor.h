#pragma once

#include <cstdint>
#include <functional>

#include "client/cache/object_cache.h"
#include "client/epoch/epoch_pipeline.h"
#include "client/lease/lease_acquirer.h"

namespace epochfs::client {

// Keeps a session within its memory limit: it drops clean records, then pushes out the oldest
// epochs, then blocks writers.
class MemoryGovernor {
 public:
  MemoryGovernor(SessionContext& context, EpochPipeline& pipeline, ObjectCache& cache,
                 BlockCache& blocks, LeaseAcquirer& acquirer)
      : context_(context),
        pipeline_(pipeline),
        cache_(cache),
        blocks_(blocks),
        acquirer_(acquirer) {}

  // Call it between attempts. `is_needed` names the objects that waiting operations use.
  void enforce_limits(const std::function<bool(InodeId)>& is_needed);
  // Whether a mutation may be accepted now. If not, the waiting operations are retried later.
  [[nodiscard]] bool has_capacity() const;
  [[nodiscard]] uint64_t get_evicted_bytes() const { return evicted_bytes_; }

 private:
  void evict_objects(const std::function<bool(InodeId)>& is_needed);

  SessionContext& context_;
  EpochPipeline& pipeline_;
  ObjectCache& cache_;
  BlockCache& blocks_;
  LeaseAcquirer& acquirer_;
  uint64_t evicted_bytes_ = 0;
  // Set when eviction fell short. It is not tried again before this commit or this size.
  Sequence pushout_sequence_ = 0;
  uint64_t next_eviction_bytes_ = 0;
};

}  // namespace epochfs::client
