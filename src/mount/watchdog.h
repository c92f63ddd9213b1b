#pragma once

#include <sys/types.h>

#include <memory>
#include <utility>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "fuse/transport/fuse_channel.h"
#include "fuse/transport/page_expiry.h"
#include "system/mount_table.h"

namespace epochfs::mount {

// A child process that aborts the FUSE connection as soon as this process starts to die, and
// that drops expired pages while this process is stopped.
//
// A thread that sends an invalidation can wait for a kernel lock whose holder waits for a reply. No
// signal ends that wait, so the process would keep the FUSE device open, and the kernel would never
// fail the request. The abort fails it, which frees the thread and every caller. The child also
// returns SCHED_IDLE threads to the normal policy, because a thread needs CPU time to exit.
class Watchdog {
 public:
  // Must be called from the main thread. Needs root, or fusectl at /sys/fs/fuse/connections.
  [[nodiscard]] static Result<std::unique_ptr<Watchdog>> start(const system::MountEntry& mount,
                                                               const fuse::FuseChannel& channel,
                                                               fuse::PageExpiry& page_expiry);
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  // Ends the child without an abort.
  ~Watchdog();

  // Makes the child act as if this process had died, and waits until it has.
  void abort_connection() const;

 private:
  Watchdog(pid_t process_id, FileDescriptor namespace_file)
      : process_id_(process_id), namespace_file_(std::move(namespace_file)) {}

  pid_t process_id_;
  // The exit of the last process of a mount namespace unmounts the file system before it releases
  // the FUSE device, and so waits for its own reply to DESTROY. If a descriptor holds the
  // namespace, the unmount follows the release of all files. The child has one too.
  FileDescriptor namespace_file_;
};

}  // namespace epochfs::mount
