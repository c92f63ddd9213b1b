#pragma once

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// The kernel does not know that another mount has removed a directory. It would test a change of
// its entries for EINVAL, EACCES and EPERM, and unhash the source of a RENAME that fails with
// ENOENT. So the GETATTR for the permission check of such a call fails with ENOENT.
[[nodiscard]] Result<void> check_removed_directory(FuseRequest& request, AttributeReply& reply);

}  // namespace epochfs::fuse
