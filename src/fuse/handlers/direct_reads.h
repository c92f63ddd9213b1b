#pragma once

#include <string>

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Answers a direct READ with `data`, at once or through further requests with the same handle.
//
// The kernel has pinned the pages of the caller's buffer. If they belong to a shared mapping, it
// may have dropped them from their file since, and the data would be lost. So the daemon first
// stores the data in that file itself.
void reply_to_direct_read(const FuseRequest& request, const OpenMode& mode, std::string data);

}  // namespace epochfs::fuse
