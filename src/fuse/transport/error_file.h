#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "fuse/transport/mount_locator.h"

namespace epochfs::fuse {

// Sets the write-back error of the mount, which syncfs(2) reports once to each descriptor. A failed
// write of the mount's block device does not suffice: from Linux 6.6 on, it reaches only one of
// several concurrent callers.
//
// Only a failed write-back of a mapped page sets that error. So this class serves files of one
// byte that have no name, and that the daemon opens by handle. All methods are thread-safe.
class ErrorFile {
 public:
  // Returns false if `request` is for another inode. Appends the reply, if any, to `replies`. Also
  // serves kUnmountHookNodeId, except for its FLUSH.
  [[nodiscard]] bool try_to_serve_request(const char* request, std::string& replies);

  // The remaining methods send requests to the mount, and have no effect if it is unreachable or
  // read-only. Each returns the descriptor that it has used.
  [[nodiscard]] static FileDescriptor set_error(const MountLocator& locator);
  // Leaves a write-back unanswered, so that the abort of the connection sets the error. Has no
  // effect if sync(2) would wait for that write-back, as it does from Linux 6.16 on.
  [[nodiscard]] FileDescriptor set_error_at_abort(
      const MountLocator& locator, absl::FunctionRef<void(std::string_view)> write_reply);

 private:
  Mutex mutex_;
  bool is_deferring_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_answered_write_ ABSL_GUARDED_BY(mutex_) = false;  // So the page may be clean again.
  uint64_t deferred_request_id_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace epochfs::fuse
