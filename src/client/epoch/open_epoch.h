#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <string_view>
#include <utility>

#include "client/cache/block_cache.h"
#include "client/epoch/backlog.h"
#include "client/epoch/write_index.h"
#include "client/overlay/pending_change.h"
#include "model/space.h"

namespace epochfs::client {

// The mutations since the last seal. It records only which records changed, and reads their values
// from the cache when it is sealed, so repeated changes fold at no cost.
class OpenEpoch {
 public:
  explicit OpenEpoch(SessionId session_id) : session_id_(session_id) {}

  // Takes the next sequence number. The record methods below describe that mutation.
  void begin_mutation(bool is_edge_backed);

  // Gives `inode` the version of the current mutation. The other methods for `inode` imply it.
  PendingChange& record_change(Inode& inode);
  void record_creation(Inode& inode);
  void record_access_change(Inode& inode);
  void record_entry_change(Inode& directory, std::string_view name, InodeId previous_child_id,
                           const EntryTarget& target);
  void record_truncation(Inode& inode, uint64_t size_bytes);
  void record_punch(Inode& inode, const BlockRun& run);
  void record_write(Inode& inode, uint64_t block_index, ByteRange range);
  void record_destruction(Inode& inode);
  void record_charge(ShardId shard_id, const Space& space) { charges_[shard_id] += space; }

  // Returns the object that the current mutation destroyed within the epoch of its creation, or 0.
  // The epoch no longer refers to it.
  [[nodiscard]] InodeId take_cancelled_id() { return std::exchange(cancelled_id_, 0); }

  // Requires !is_empty(). Drops the blocks of the destroyed objects. The result cancels nothing up
  // to `sent_sequence`.
  [[nodiscard]] SealedEpoch seal_epoch(BlockCache& blocks, Sequence sent_sequence);

  [[nodiscard]] bool is_empty() const { return epoch_.first_sequence == 0; }
  [[nodiscard]] bool is_edge_backed() const { return epoch_.is_edge_backed; }
  [[nodiscard]] Sequence get_accepted_sequence() const { return accepted_sequence_; }
  // An upper estimate of the sealed size, and of the memory that only a seal can free.
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  SessionId session_id_;
  Sequence accepted_sequence_ = 0;
  SealedEpoch epoch_;  // Without its change set.
  std::deque<PendingChange> changes_;
  absl::btree_map<ShardId, Space> charges_;
  WriteIndex write_index_;
  uint64_t size_bytes_ = 0;
  InodeId cancelled_id_ = 0;
};

}  // namespace epochfs::client
