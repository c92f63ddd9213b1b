#pragma once

#include "client/operation.h"
#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Precedes a truncation without a file handle. If that is the O_TRUNC of a read-only open whose
// close would send no request, it restarts the call, whose next handle then gets a FLUSH.
[[nodiscard]] Result<void> require_flush_for_truncation(FuseRequest& request, InodeId inode_id);

// Follows a change of the attributes of `inode`, and succeeds if the caller may reply at once.
//
// The close of a descriptor must save the changes that were made through it, but for a directory or
// a read-only file it sends no request. Such a change is therefore saved before its own reply. The
// function then fails with kPostponed, and `reply` becomes the body of the request after the save.
[[nodiscard]] Result<void> save_descriptor_change(FuseRequest& request,
                                                  const client::InodeView& inode,
                                                  const FuseRequest::Body& reply);

}  // namespace epochfs::fuse
