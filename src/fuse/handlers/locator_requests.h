#pragma once

#include <sys/stat.h>
#include <unistd.h>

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

// The timeout of the dentry of kUnreachableDirectoryId.
inline constexpr double kPrivateDirectoryTimeoutSeconds = 1e6;

// Without group bits in the mode, the kernel requests no ACL.
[[nodiscard]] inline struct stat make_private_directory_attributes(InodeId directory_id) {
  struct stat attributes{};
  attributes.st_ino = directory_id;
  attributes.st_mode = S_IFDIR | S_IXUSR | S_IXOTH;
  attributes.st_nlink = 1;
  return attributes;
}

}  // namespace epochfs::fuse
