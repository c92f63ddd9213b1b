#pragma once

#include "fuse/handlers/handlers.h"
#include "fuse/transport/kernel_protocol.h"

namespace epochfs::fuse {

// Whether `request` serves the daemon's open of a mount point that is not leased, or of a file for
// its write-back. The daemon reads neither, so the request must not wait for a lease.
[[nodiscard]] inline bool is_unleased_locator_request(const FuseRequest& request,
                                                      client::Operation& operation,
                                                      InodeId inode_id) {
  const FuseAdapter& adapter = get_adapter(request.handle);
  return adapter.get_kernel().is_opening_file(request.thread_id) ||
         (adapter.get_channel().get_locator().is_opening_mount(request.thread_id) &&
          !operation.peek_attributes(inode_id));
}

// Returns whether it has answered the OPEN of such a write-back. Its close sends no FLUSH, for
// which the kernel would take the lock of the inode.
[[nodiscard]] inline bool answer_locator_open(fuse_req_t handle) {
  if (!get_adapter(handle).get_kernel().is_opening_file(fuse_req_ctx(handle)->pid)) {
    return false;
  }
  const fuse_file_info info{.keep_cache = 1, .noflush = 1, .fh = kDaemonFileHandle};
  fuse_reply_open(handle, &info);
  return true;
}

}  // namespace epochfs::fuse
