#pragma once

#include <cstdint>

#include "client/overlay/inode.h"
#include "model/content_change.h"

namespace epochfs::client {

// What the open epoch has changed in one object. Its new attributes and data are in the cache.
struct PendingChange {
  Inode* inode = nullptr;  // Null if the epoch both created and destroyed it.
  bool is_creation = false;
  bool is_access_changed = false;
  bool ends_edge_backing = false;
  uint64_t counted_access_bytes = 0;  // Included in the size of the epoch.
  SessionId expected_session_id = 0;
  Sequence expected_sequence = 0;
  ContentChange content;
};

}  // namespace epochfs::client
