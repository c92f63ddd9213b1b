// The handlers that differ on a read-only mount without OPEN requests.

#include <cerrno>

#include "fuse/handlers/handlers.h"

namespace epochfs::fuse {
namespace {

template <int ErrorNumber>
void refuse_requests(auto&... handlers) {
  ((handlers = [](fuse_req_t handle, auto...) { fuse_reply_err(handle, ErrorNumber); }), ...);
}

}  // namespace

void disable_open_requests(fuse_lowlevel_ops& operations) {
  // After one ENOSYS the kernel completes these calls itself, and sends no RELEASE.
  refuse_requests<ENOSYS>(operations.open, operations.flush, operations.fsync);
  // Without FLUSH and RELEASE, closing a descriptor could not remove its locks.
  refuse_requests<ENOLCK>(operations.getlk, operations.setlk, operations.flock);
  // The kernel sends these only after `mount -o remount,rw`.
  refuse_requests<EROFS>(operations.create, operations.mknod, operations.mkdir, operations.symlink,
                         operations.link, operations.unlink, operations.rmdir, operations.rename,
                         operations.setattr, operations.setxattr, operations.removexattr,
                         operations.write, operations.fallocate);
}

}  // namespace epochfs::fuse
