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
  Lifetime running_flush_;
  LogPosition flushed_position_;
  LogPosition discardable_position_;
};

}  // namespace epochfs::raft
