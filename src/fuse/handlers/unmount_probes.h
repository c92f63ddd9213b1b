#pragma once

#include "fuse/handlers/fuse_adapter.h"

namespace epochfs::fuse {

// Runs a GETATTR or STATFS. umount(8) calls stat and statfs on the mount point, and reads the mount
// table if they fail. So its calls fail with ETIMEDOUT instead of waiting for unreachable servers.
void run_possible_unmount_probe(fuse_req_t handle, FuseRequest::Body body);

}  // namespace epochfs::fuse
