#pragma once

#include <cstdint>
#include <memory>
#include <optional>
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
//
// The scan runs in the background, one chunk ahead. Its time is not bounded by the size of a chunk,
// because the store steps over any number of deleted keys.
class SnapshotStream {
 public:
  // `on_progress` must schedule a task that calls read_chunk again. It may run within read_chunk,
  // and after this object is destroyed.
  SnapshotStream(RaftContext& context, ReplicatedStore& store, Task on_progress);

  // Returns about `limit_bytes` of writes, an empty batch once the copy is complete, or
  // std::nullopt until they are read. One call reads about ReplicaOptions::fragment_bytes of the
  // log, which must hold every entry after get_position().
  [[nodiscard]] std::optional<StoreChunk> read_chunk(uint64_t limit_bytes);
  // Once the copy is complete, the position of its contents. It never decreases.
  [[nodiscard]] LogPosition get_position() const { return position_; }

 private:
  struct Scan {
    StoreChunk chunk;  // Written in the background until `is_finished`.
    bool is_finished = false;
  };

  [[nodiscard]] bool is_replaying() const;
  // Returns the position of the new snapshot.
  LogPosition take_snapshot();
  [[nodiscard]] std::optional<StoreChunk> replay_writes(uint64_t limit_bytes);
  [[nodiscard]] StoreChunk pad_empty_chunk(StoreChunk chunk) const;
  void start_scan(uint64_t limit_bytes);

  RaftContext& context_;
  ReplicatedStore& store_;
  std::shared_ptr<const storage::KeyValueReader> snapshot_;
  Task on_progress_;
  std::shared_ptr<Scan> scan_;  // Of `snapshot_`, from `next_key_` on.
  uint64_t snapshot_index_ = 0;
  // With `pending_writes_` applied, the copy holds the keys below `next_key_` as of `position_`.
  LogPosition position_;
  std::string next_key_{kFirstReplicatedKey};
  WritesByKey pending_writes_;
  // The size of the writes that the previous chunk left pending, and of the log read since then.
  uint64_t collected_bytes_ = 0;
};

}  // namespace epochfs::raft
