#pragma once

#include <utility>

#include "base/lifetime.h"
#include "raft/leadership.h"
#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Bounds the log and its cache. It flushes the store at intervals and discards the entries before
// the last flush but one, so that a follower that was briefly away needs no snapshot.
class LogCompactor {
 public:
  LogCompactor(RaftContext& context, ReplicatedStore& store, Task on_flushed)
      : context_(context), store_(store), on_flushed_(std::move(on_flushed)) {}

  void advance_tick() { flush_tick_count_ += is_flushing_ ? 1 : 0; }
  // The number of ticks since the running flush began, or 0.
  [[nodiscard]] uint64_t get_flush_tick_count() const {
    return is_flushing_ ? flush_tick_count_ : 0;
  }

  // `leadership` is null on a follower.
  void compact_log(const Leadership* leadership);
  // Whether too many entries up to `last_index`, which ends a batch, are not flushed to the store.
  // That ends without further entries once they are committed.
  [[nodiscard]] bool has_flush_backlog(uint64_t last_index) const;

 private:
  void start_flush_if_due();

  RaftContext& context_;
  ReplicatedStore& store_;
  Task on_flushed_;
  bool is_flushing_ = false;
  uint64_t flush_tick_count_ = 0;
  Lifetime running_flush_;
  LogPosition flushed_position_;
  LogPosition discardable_position_;
};

}  // namespace epochfs::raft
