#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "raft/raft_context.h"
#include "raft/replicated_store.h"

namespace epochfs::raft {

// Produces the write batches that turn an empty store into a copy of this member's store.
//
// It scans a snapshot in key order. Once the log after the snapshot reaches half of max_log_bytes,
// it takes a newer snapshot, replays the logged writes between the two for the keys that it has
// already scanned, and resumes the scan. A copy of any size therefore needs a bounded log, as long
// as the copy is faster than the log grows.
class SnapshotStream {
 public:
  SnapshotStream(RaftContext& context, ReplicatedStore& store);

  // Returns about `limit_bytes` of writes, or none once the copy is complete. The log must hold
  // every entry after get_position().
  [[nodiscard]] proto::WriteBatch read_chunk(uint64_t limit_bytes);
  // Once the copy is complete, the position of its contents. It never decreases.
  [[nodiscard]] LogPosition get_position() const { return position_; }

 private:
  [[nodiscard]] bool is_replaying() const;
  // Returns the position of the new snapshot.
  LogPosition take_snapshot();
  void collect_logged_writes(uint64_t limit_bytes);
  [[nodiscard]] proto::WriteBatch replay_writes(uint64_t limit_bytes);
  [[nodiscard]] proto::WriteBatch scan_snapshot(uint64_t limit_bytes);

  RaftContext& context_;
  ReplicatedStore& store_;
  std::shared_ptr<const storage::KeyValueReader> snapshot_;
  uint64_t snapshot_index_ = 0;
  // With `pending_writes_` applied, the copy holds the keys below `next_key_` as of `position_`.
  LogPosition position_;
  std::string next_key_{kFirstReplicatedKey};
  std::map<std::string, proto::KeyValueWrite> pending_writes_;
};

}  // namespace epochfs::raft
