#pragma once

#include <atomic>
#include <memory>

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Decides whether one page fill may be answered although its pages have no space.
//
// A store could reach those pages before they are dropped, and then uses the overdraft of the
// shard. At OVERDRAFT_EXHAUSTED the fill fails with ENOSPC. At OVERDRAFT_LOW or
// OVERDRAFT_UNSUPPORTED it does if its caller, or a process that has opened the file with O_RDWR,
// has mapped the pages.
class UnreservedFillCheck {
 public:
  // The last step of each attempt of `fill`.
  Result<void> check_fill(FuseRequest& fill);

 private:
  std::shared_ptr<std::atomic<bool>> may_be_mapped_;  // Null until the processes are inspected.
};

}  // namespace epochfs::fuse
