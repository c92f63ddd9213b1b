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

// The close of an entry in the file table of an io_uring sends no FLUSH either. Only io_uring can
// use such an entry, and no request tells it from an ordinary descriptor.

// Whether the caller may be a worker of io_uring, on a mount whose close saves.
[[nodiscard]] bool is_ring_request(const FuseRequest& request);
// Follows FuseAdapter::open_file.
void record_opener(const FuseRequest& request, const fuse_file_info& info, bool is_ring_open);
// Precedes a mutation through `file_handle` in the same attempt. Makes it wait for its save if it
// may come from such an entry.
Result<void> require_save_without_flush(FuseRequest& request, client::Operation& operation,
                                        uint64_t file_handle, int descriptor_flags = 0);

}  // namespace epochfs::fuse
