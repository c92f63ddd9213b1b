#pragma once

#include <atomic>
#include <memory>

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Decides whether one page fill may be answered although its pages have no space.
//
// A store could reach those pages before they are dropped, and could be discarded. So the fill
// fails with ENOSPC if its caller, or a process that has opened the file with O_RDWR, has mapped
// them. A store through any other mapping uses the overdraft of the shard.
class UnreservedFillCheck {
 public:
  // The last step of each attempt of `fill`.
  Result<void> check_fill(FuseRequest& fill);

 private:
  std::shared_ptr<std::atomic<bool>> may_be_mapped_;  // Null until the processes are inspected.
};

}  // namespace epochfs::fuse
