#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>

#include "client/overlay/inode.h"
#include "model/file_allocation.h"

namespace epochfs::client {

struct PendingEntryChange {
  InodeId expected_child_id = 0;
  EntryTarget target;  // Has another child.
};

// What the open epoch has changed in one object. Its new attributes and data are in the cache.
struct PendingChange {
  Inode* inode = nullptr;  // Null if the epoch both created and destroyed it.
  bool is_creation = false;
  bool is_access_changed = false;
  bool ends_edge_backing = false;
  uint64_t counted_access_bytes = 0;  // Included in the size of the epoch.
  SessionId expected_session_id = 0;
  Sequence expected_sequence = 0;
  absl::btree_map<std::string, PendingEntryChange> entries;  // By name.
  std::optional<uint64_t> truncation_offset;
  BlockSet punched_blocks;
  // By block index. The ranges of a block are relative to it, ascending, and neither overlap nor
  // adjoin. There is at least one.
  absl::btree_map<uint64_t, absl::InlinedVector<ByteRange, 1>> written_ranges;
};

}  // namespace epochfs::client
