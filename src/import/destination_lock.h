#pragma once

#include <functional>
#include <string>

#include "admin/blocking_client.h"

namespace epochfs::tree_import {

// Keeps imports with overlapping destinations apart. Each holds a shared lock on the ancestors of
// its destination, and an exclusive one on that directory, until its session ends. Programs never
// meet these locks, because the kernel does not pass on the locks of directories.
class DestinationLock {
 public:
  // `is_stopped` ends a wait.
  DestinationLock(admin::BlockingClient& client, std::function<bool()> is_stopped)
      : client_(client), is_stopped_(std::move(is_stopped)) {}

  // Waits for conflicting imports. Call it from the root downwards. `path` is for the log.
  Result<void> lock_directory(InodeId inode_id, proto::LockMode mode, const std::string& path);
  // Fails if the session has expired, and the locks could not be reclaimed.
  Result<void> check_locks();

 private:
  admin::BlockingClient& client_;
  std::function<bool()> is_stopped_;
  client::FileLock last_lock_;
};

}  // namespace epochfs::tree_import
