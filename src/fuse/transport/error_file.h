#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "fuse/transport/mount_locator.h"
#include "fuse/transport/store_process.h"

namespace epochfs::fuse {

// Sets the write-back error of the mount, which syncfs(2) reports once to each descriptor. A failed
// write of the mount's block device does not suffice: from Linux 6.6 on, it reaches only one of
// several concurrent callers.
//
// Only a failed write-back of a mapped page sets that error. So this class serves files of one
// byte that have no name, and that the daemon opens by handle. All methods are thread-safe.
class ErrorFile {
 public:
  using ReplyWriter = absl::FunctionRef<void(std::string_view)>;

  struct Attempt {
    FileDescriptor file;  // Its close can complete a lazy unmount.
    bool has_succeeded = false;
  };

  // Returns false if `request` is for another inode. Appends the reply, if any, to `replies`. Also
  // serves kUnmountHookNodeId, except for its FLUSH.
  [[nodiscard]] bool try_to_serve_request(const char* request, std::string& replies);

  [[nodiscard]] bool is_unmount_hook_open() const { return hook_handle_count_ != 0; }

  // These two methods send requests to the mount, and fail if it is unreachable or read-only.
  [[nodiscard]] Attempt set_error(const MountLocator& locator);
  // Leaves a write-back unanswered, so that stop_deferring or the abort of the connection sets the
  // error. Fails if sync(2) would wait for that write-back, as it does from Linux 6.16 on.
  [[nodiscard]] Attempt defer_write_back(const MountLocator& locator, ReplyWriter write_reply);
  // Answers that write-back, if there is one. Needs no path, descriptor or process.
  void stop_deferring(int error_number, ReplyWriter write_reply);

 private:
  // Does nothing if `file` is invalid, or if no process can start.
  void run_with_process(const FileDescriptor& file,
                        absl::FunctionRef<void(const StoreProcess&)> function);

  Mutex process_mutex_;  // Precedes `mutex_`.
  std::unique_ptr<StoreProcess> process_ ABSL_GUARDED_BY(process_mutex_);
  bool has_started_process_ ABSL_GUARDED_BY(process_mutex_) = false;
  std::atomic<int> hook_handle_count_ = 0;
  Mutex mutex_;
  bool is_deferring_ ABSL_GUARDED_BY(mutex_) = false;
  bool has_answered_write_ ABSL_GUARDED_BY(mutex_) = false;  // So the page may be clean again.
  uint64_t deferred_request_id_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace epochfs::fuse
