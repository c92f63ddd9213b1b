#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "client/epoch/backlog.h"
#include "model/file_allocation.h"
#include "model/key.h"

namespace epochfs::client {

// Locates the file data in the held epochs, to predict what folding will drop.
class WriteIndex {
 public:
  // Indexes the writes of `change`, which belongs to `epoch`, and appends to `epoch.cancellations`.
  // `creation_sequence` is that of the object, or 0.
  void add_change(const proto::ObjectChange& change, Sequence creation_sequence,
                  SealedEpoch& epoch);
  // Forgets the blocks that were first written at or before `sequence`.
  void remove_sent_writes(Sequence sequence);

 private:
  struct BlockWrites {
    Sequence first_sequence = 0;
    ByteRange extent;  // Of the file. Contains all the writes.
    uint64_t size_bytes = 0;
  };

  // Cancels the writes of each block whose extent lies within `range`.
  void cancel_writes(InodeId inode_id, const ByteRange& range, SealedEpoch& epoch,
                     Sequence required_sequence = UINT64_MAX);

  absl::btree_map<Key, BlockWrites> blocks_;         // By (inode id, block index).
  std::deque<std::pair<Sequence, Key>> insertions_;  // Oldest first.
};

}  // namespace epochfs::client
