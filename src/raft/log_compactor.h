#pragma once

#include "raft/leadership.h"
#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Bounds the log and its cache. It flushes the store at intervals and discards the entries before
// the last flush but one, so that a follower that was briefly away needs no snapshot.
class LogCompactor {
 public:
  LogCompactor(RaftContext& context, ReplicatedStore& store) : context_(context), store_(store) {}

  // `leadership` is null on a follower.
  void compact_log(const Leadership* leadership);

 private:
  void start_flush_if_due();

  RaftContext& context_;
  ReplicatedStore& store_;
  bool is_flushing_ = false;
  LogPosition flushed_position_;
  LogPosition discardable_position_;
};

}  // namespace epochfs::raft
