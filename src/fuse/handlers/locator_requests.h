#pragma once

#include "fuse/handlers/handlers.h"

namespace epochfs::fuse {

// Whether `request` serves the daemon's open of a mount point that is not leased. The daemon needs
// that descriptor only for open_by_handle_at, so the request must not wait for the lease.
[[nodiscard]] inline bool is_unleased_locator_request(const FuseRequest& request,
                                                      client::Operation& operation,
                                                      InodeId directory_id) {
  return get_adapter(request.handle)
             .get_channel()
             .get_locator()
             .is_opening_mount(request.thread_id) &&
         !operation.peek_attributes(directory_id);
}

}  // namespace epochfs::fuse
