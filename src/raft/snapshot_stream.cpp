#include "raft/snapshot_stream.h"

#include <optional>
#include <utility>

#include "base/probe.h"

namespace epochfs::raft {

SnapshotStream::SnapshotStream(RaftContext& context, ReplicatedStore& store, Task on_progress)
    : context_(context), store_(store), on_progress_(std::move(on_progress)) {
  position_ = take_snapshot();
}

std::optional<StoreChunk> SnapshotStream::read_chunk(uint64_t limit_bytes) {
  if (is_replaying()) {
    return replay_writes(limit_bytes);
  }
  if (scan_ == nullptr) {
    start_scan(limit_bytes);
  }
  if (!scan_->is_finished) {
    return std::nullopt;
  }
  StoreChunk chunk = std::move(std::exchange(scan_, nullptr)->chunk);
  if (chunk.batch.writes().empty() && !chunk.damaged_interval) {
    return chunk;
  }
  next_key_ = chunk.damaged_interval ? chunk.end_key : chunk.batch.writes().rbegin()->key() + '\0';
  const uint64_t lag_bytes =
      context_.get_log().get_range_bytes(position_.index, context_.get_applied_position().index);
  // Each snapshot yields at least one chunk, so the scan advances under any load.
  if (lag_bytes > context_.get_options().max_log_bytes / 2) {
    PROBE("raft.snapshot_renewed");
    take_snapshot();
  }
  start_scan(limit_bytes);
  return pad_empty_chunk(std::move(chunk));
}

// An empty batch would end the copy. Erasing a key that the copy lacks changes nothing.
StoreChunk SnapshotStream::pad_empty_chunk(StoreChunk chunk) const {
  if (chunk.batch.writes().empty()) {
    chunk.batch.add_writes()->set_key(next_key_);
  }
  return chunk;
}

bool SnapshotStream::is_replaying() const {
  return position_.index < snapshot_index_ || !pending_writes_.empty();
}

LogPosition SnapshotStream::take_snapshot() {
  ReplicatedStore::Snapshot snapshot = store_.create_snapshot();
  snapshot_ = std::move(snapshot.reader);
  snapshot_index_ = snapshot.position.index;
  return snapshot.position;
}

std::optional<StoreChunk> SnapshotStream::replay_writes(uint64_t limit_bytes) {
  const auto needs_writes = [&] {
    return collected_bytes_ < limit_bytes && position_.index < snapshot_index_ &&
           !context_.is_halted();
  };
  if (needs_writes()) {
    const uint64_t start_index = position_.index;
    position_ = store_.collect_logged_writes(
        position_, snapshot_index_,
        std::min(limit_bytes - collected_bytes_, context_.get_options().fragment_bytes),
        {std::string(kFirstReplicatedKey), next_key_}, pending_writes_);
    collected_bytes_ += context_.get_log().get_range_bytes(start_index, position_.index);
  }
  if (needs_writes()) {
    on_progress_();
    return std::nullopt;
  }
  proto::WriteBatch batch;
  for (uint64_t size_bytes = 0; size_bytes < limit_bytes && !pending_writes_.empty();) {
    proto::KeyValueWrite& write = *batch.add_writes();
    write = std::move(pending_writes_.extract(pending_writes_.begin()).mapped());
    size_bytes += get_write_bytes(write);
  }
  collected_bytes_ = 0;
  for (const auto& [key, write] : pending_writes_) {
    collected_bytes_ += get_write_bytes(write);
  }
  return pad_empty_chunk({.batch = std::move(batch)});
}

// A scan that has not started holds no snapshot, because that must not outlive the store.
void SnapshotStream::start_scan(uint64_t limit_bytes) {
  scan_ = std::make_shared<Scan>();
  store_.read_in_background(
      [scan = scan_, weak_snapshot = std::weak_ptr(snapshot_), key = next_key_, limit_bytes] {
        if (const auto snapshot = weak_snapshot.lock()) {
          scan->chunk = read_store_chunk(*snapshot, {.begin = key}, limit_bytes);
        }
      },
      [scan = scan_, on_progress = on_progress_] {
        scan->is_finished = true;
        on_progress();
      });
}

}  // namespace epochfs::raft
