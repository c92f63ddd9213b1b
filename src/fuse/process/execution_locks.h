#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/lifetime.h"
#include "client/client.h"
#include "fuse/process/handle_table.h"

namespace epochfs::fuse {

// Keeps a file from being executed on one mount while it is written on another. Within one mount
// the kernel does that. Follows the threading rule of its Runtime.
//
// Both uses are locks of LOCK_FAMILY_EXECUTION. A mount that executes the file holds a shared lock
// on all bytes, and a mount that writes it holds an exclusive lock on one byte of its own. The
// delegations of those locks make a repeated use local, and end with the session of a dead mount.
class ExecutionLocks {
 public:
  // The references must outlive this object.
  ExecutionLocks(Runtime& runtime, client::Client& client, const HandleTable& handles);

  // One attempt to take the lock for `use`, which is not kRead. Fails with ETXTBSY if another mount
  // has the opposite use. Unless `release` is set already, it receives a function that the caller
  // must run once. The lock is held until then, and while the file has a handle of that use.
  [[nodiscard]] Result<void> lock_file(client::Operation& operation, InodeId inode_id, FileUse use,
                                       Task& release);
  // Must follow the removal of each handle. Must not be called from an attempt.
  void unlock_if_unused(InodeId inode_id, FileUse use);
  // Takes the locks again for a new session, unless another mount has taken the opposite ones.
  void restore_locks();

 private:
  using LockKey = std::pair<InodeId, FileUse>;

  void lock_in_background(const LockKey& key);
  [[nodiscard]] client::FileLock make_lock(const LockKey& key) const;

  Runtime& runtime_;
  client::Client& client_;
  const HandleTable& handles_;
  const uint64_t write_offset_;
  std::map<LockKey, uint32_t> request_counts_;  // Has an element for each held lock.
  Lifetime lifetime_;
};

}  // namespace epochfs::fuse
