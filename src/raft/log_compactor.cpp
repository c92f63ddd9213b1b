#include "raft/log_compactor.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::raft {

void LogCompactor::compact_log(const Leadership* leadership) {
  if (!context_.has_usable_store()) {
    // The snapshot that replaces a damaged store may be older than that store.
    running_flush_.cancel_callbacks();
    is_flushing_ = false;
    flushed_position_ = discardable_position_ = context_.get_log().get_base_position();
    return;
  }
  start_flush_if_due();
  RaftLog& log = context_.get_log();
  uint64_t unneeded_index = context_.get_applied_position().index;
  if (leadership != nullptr) {
    unneeded_index = std::min(unneeded_index, leadership->get_replicated_index());
  }
  log.release_cached_entries(unneeded_index);
  // Entries in flight do not count, because no compaction could discard them.
  const auto exceeds_limit = [&](uint64_t after_index) {
    return log.get_range_bytes(after_index, context_.get_applied_position().index) >=
           context_.get_options().max_log_bytes;
  };
  uint64_t base_index = discardable_position_.index;
  // A follower that is catching up keeps its entries while they fit. Those before them go only at
  // the limit, because each compaction writes a record.
  if (base_index > unneeded_index && !exceeds_limit(unneeded_index)) {
    base_index = exceeds_limit(0) ? unneeded_index : 0;
    // A leader must be able to apply exactly up to any member's base, so the base ends a batch.
    while (base_index > log.get_base_position().index && log.is_continued(base_index)) {
      --base_index;
    }
  }
  if (base_index > log.get_base_position().index) {
    PROBE("raft.log_compacted");
    log.set_base_position(log.get_position(base_index));
  }
}

bool LogCompactor::has_flush_backlog(uint64_t last_index) const {
  const ReplicaOptions& options = context_.get_options();
  return context_.has_usable_store() &&
         context_.get_log().get_range_bytes(flushed_position_.index, last_index) >=
             std::max(options.max_log_bytes / 2, options.flush_interval_bytes);
}

void LogCompactor::start_flush_if_due() {
  const LogPosition position = context_.get_applied_position();
  const uint64_t interval_bytes = context_.get_options().flush_interval_bytes;
  const uint64_t unflushed_bytes =
      context_.get_log().get_range_bytes(flushed_position_.index, position.index);
  if (is_flushing_ || unflushed_bytes < interval_bytes) {
    return;
  }
  is_flushing_ = true;
  flush_tick_count_ = 0;
  // The latest interval is kept for followers that lag, unless a large batch has enlarged it.
  const bool is_oversized = unflushed_bytes > 2 * interval_bytes;
  store_.flush_in_background(running_flush_.guard_callback([this, position, is_oversized] {
    is_flushing_ = false;
    discardable_position_ = is_oversized ? position : flushed_position_;
    flushed_position_ = position;
    on_flushed_();
  }));
}

}  // namespace epochfs::raft
