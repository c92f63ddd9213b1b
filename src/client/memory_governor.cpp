#include "client/memory_governor.h"

#include <algorithm>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// An eviction frees this fraction of the limit beyond the excess.
constexpr uint64_t kEvictionDivisor = 16;

}  // namespace

void MemoryGovernor::enforce_limits(const std::function<bool(InodeId)>& is_needed) {
  const uint64_t data_limit_bytes = context_.get_data_limit_bytes();
  blocks_.evict_blocks(data_limit_bytes, pipeline_.get_backlog().get_sealed_sequence());
  // The open epoch keeps a whole block in memory for a write of any size.
  if (blocks_.get_memory_bytes() > data_limit_bytes) {
    pipeline_.seal_epoch();
    blocks_.evict_blocks(data_limit_bytes, pipeline_.get_backlog().get_sealed_sequence());
  }
  cache_.pack_idle_objects();
  if (pushout_sequence_ > pipeline_.get_committed_sequence()) {
    if (cache_.get_memory_bytes() <= next_eviction_bytes_) {
      return;
    }
  } else if (std::exchange(pushout_sequence_, 0) != 0) {
    next_eviction_bytes_ = 0;
  }
  if (cache_.get_memory_bytes() >
      std::max(context_.get_metadata_limit_bytes(), next_eviction_bytes_)) {
    evict_objects(is_needed);
  }
}

bool MemoryGovernor::has_capacity() const {
  return pipeline_.has_capacity() && pushout_sequence_ == 0;
}

void MemoryGovernor::evict_objects(const std::function<bool(InodeId)>& is_needed) {
  PROBE("client.evict_objects");
  const uint64_t limit_bytes = context_.get_metadata_limit_bytes();
  const Sequence committed_sequence = pipeline_.get_committed_sequence();
  const Sequence accepted_sequence = pipeline_.get_accepted_sequence();
  // An orphan stays, because only its cached record says that it must be destroyed on release.
  const auto is_evictable = [&](const Inode& inode) {
    return inode.last_change_sequence <= committed_sequence && !inode.is_orphan() &&
           !inode.page_reservation && !is_needed(inode.inode_id);
  };
  const bool has_uncommitted_mutations = accepted_sequence > committed_sequence;
  const uint64_t initial_bytes = cache_.get_memory_bytes();
  for (const KeyRange& range : cache_.evict_objects(limit_bytes - (limit_bytes / kEvictionDivisor),
                                                    has_uncommitted_mutations, is_evictable)) {
    acquirer_.add_barrier({.range = range, .sequence = committed_sequence});
  }
  evicted_bytes_ += initial_bytes - std::min(initial_bytes, cache_.get_memory_bytes());
  next_eviction_bytes_ = 0;
  if (cache_.get_memory_bytes() > limit_bytes) {
    next_eviction_bytes_ = cache_.get_memory_bytes() + (limit_bytes / kEvictionDivisor);
    if (has_uncommitted_mutations) {
      PROBE("client.memory_pushout");
      pushout_sequence_ = accepted_sequence;
      pipeline_.request_upload(accepted_sequence);
    }
  }
}

}  // namespace epochfs::client
