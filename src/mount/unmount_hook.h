#pragma once

#include <sys/types.h>

#include <memory>
#include <utility>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "fuse/transport/mount_locator.h"

namespace epochfs::mount {

// Makes the unmount of the daemon's mount point wait for a save, even if the file system has other
// mounts. The kernel sends DESTROY only for the last one.
//
// The removal of a mount closes each accounting file that was opened through it, and waits for the
// FLUSH. Unlike a descriptor, such a file does not keep the mount busy; see acct(2). So a child
// process makes a file without a name the accounting file of a new PID namespace. That namespace
// has no other process, and the kernel writes no record.
class UnmountHook {
 public:
  static constexpr const char* kProcessName = "unmount-hook";

  // The mount must be writable and serve requests. Needs CAP_SYS_PACCT.
  [[nodiscard]] static Result<std::unique_ptr<UnmountHook>> start(
      const fuse::MountLocator& locator);
  // Like start, but the child executes this program, and so keeps no copy of the daemon's caches.
  [[nodiscard]] static Result<std::unique_ptr<UnmountHook>> restart(
      const fuse::MountLocator& locator);
  // The body of the child. main must call it if the name of the program is kProcessName.
  [[noreturn]] static void hold_accounting_file();
  UnmountHook(const UnmountHook&) = delete;
  UnmountHook& operator=(const UnmountHook&) = delete;
  // Ends the child. Waits for the reply to the FLUSH, unless the connection is aborted.
  ~UnmountHook();

  // The exit of the child precedes the FLUSH that it causes. Thread-safe.
  [[nodiscard]] bool has_exited() const;

 private:
  UnmountHook(pid_t process_id, FileDescriptor socket)
      : process_id_(process_id), socket_(std::move(socket)) {}

  [[nodiscard]] static Result<std::unique_ptr<UnmountHook>> start_child(
      const fuse::MountLocator& locator, bool executes_program);

  pid_t process_id_;
  FileDescriptor socket_;  // The child exits when it is closed.
};

}  // namespace epochfs::mount
