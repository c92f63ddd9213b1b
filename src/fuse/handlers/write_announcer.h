#pragma once

#include <memory>

#include "client/operation.h"
#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Runs WriteCoherence::announce_write for one GETXATTR, and repeats it if the call may append and
// its process maps the file.
class WriteAnnouncer {
 public:
  // Part of each attempt of `request`. Returns false if the write must be refused.
  Result<bool> announce_write(FuseRequest& request, client::Operation& operation, InodeId inode_id);

 private:
  std::shared_ptr<bool> needs_current_offset_;  // Null until the caller is inspected.
  bool is_repeated_ = false;
};

}  // namespace epochfs::fuse
