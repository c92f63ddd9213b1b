#pragma once

#include "client/operation.h"
#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// Follows a change of the attributes of `inode`, and succeeds if the caller may reply at once.
//
// The close of a descriptor must save the changes that were made through it. But it sends no
// request for a directory or with O_PATH, and the change does not name its descriptor. So a change
// through any but a writable descriptor is saved before its own reply. The function then fails with
// kPostponed, and `reply` becomes the body of the request after the save.
[[nodiscard]] Result<void> save_descriptor_change(FuseRequest& request,
                                                  const client::InodeView& inode,
                                                  const FuseRequest::Body& reply);
// The same after a LINK.
[[nodiscard]] Result<void> save_descriptor_link(FuseRequest& request,
                                                const FuseRequest::Body& reply);

}  // namespace epochfs::fuse
