#include "raft/log_compactor.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs {

void LogCompactor::compact_log(const Leadership* leadership) {
  if (!context_.has_usable_store()) {
    return;
  }
  start_flush_if_due();
  RaftLog& log = context_.get_log();
  uint64_t unneeded_index = context_.get_applied_position().index;
  if (leadership != nullptr) {
    unneeded_index = std::min(unneeded_index, leadership->get_replicated_index());
  }
  log.release_cached_entries(unneeded_index);
  if (discardable_position_.index <= log.get_base_position().index ||
      (discardable_position_.index > unneeded_index &&
       log.get_range_bytes(0, log.get_last_index()) < context_.get_options().max_log_bytes)) {
    return;
  }
  PROBE("raft.log_compacted");
  log.set_base_position(discardable_position_);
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
  // The latest interval is kept for followers that lag, unless a large batch has enlarged it.
  const bool is_oversized = unflushed_bytes > 2 * interval_bytes;
  store_.flush_in_background([this, position, is_oversized] {
    is_flushing_ = false;
    discardable_position_ = is_oversized ? position : flushed_position_;
    flushed_position_ = position;
  });
}

}  // namespace epochfs
