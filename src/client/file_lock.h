#pragma once

#include <cstdint>

#include "model/lock_ranges.h"

namespace epochfs::client {

// An advisory lock, or a request for one.
struct FileLock {
  LockTarget target;
  LockRange range;
  uint64_t owner_id = 0;     // The locks of one owner replace each other and never conflict.
  uint64_t file_handle = 0;  // The open file through which the lock is set.
  uint32_t process_id = 0;   // Of the caller. 0 for a lock on another client.
  // Optional. Unique to one lock call, whose provisional lock this lock or unlock replaces.
  uint64_t call_id = 0;
  // Its call has not returned. It conflicts with other owners, but changes no lock of its own
  // owner, and the end of the session does not make it a lost lock.
  bool is_provisional = false;
};

enum class LockAction : uint8_t {
  kTest,  // Reports a conflict and sets no lock.
  kTry,   // Sets the lock, or reports a conflict.
  kWait,  // Sets the lock once nothing conflicts.
};

}  // namespace epochfs::client
