#pragma once

#include <absl/functional/function_ref.h>
#include <sys/stat.h>
#include <sys/types.h>

#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// Opens the daemon's own inodes with O_PATH. The daemon keeps no descriptor, which would prevent
// the unmount. Its mount point can be covered, or unmounted while bind mounts remain. All methods
// are thread-safe, can block, and return an invalid descriptor if the inode is unreachable.
class MountLocator {
 public:
  MountLocator() = default;
  // The file system must be mounted at `mount_path`. Sends no request.
  MountLocator(std::string mount_path, InodeId root_id);

  [[nodiscard]] dev_t get_device_number() const { return device_number_; }
  [[nodiscard]] FileDescriptor open_root() const;
  // `thread_id` is using the inode. If every mount is detached, the descriptors and the working
  // directory of that thread lead to it.
  [[nodiscard]] FileDescriptor open_inode(InodeId inode_id, uint64_t node_id,
                                          pid_t thread_id) const;
  // Opens the inode with `flags` instead of O_PATH.
  [[nodiscard]] FileDescriptor open_file(InodeId inode_id, uint64_t node_id, int flags,
                                         pid_t thread_id = 0) const;
  // Whether the thread is opening a directory as the base of a file handle. Does not block.
  [[nodiscard]] bool is_opening_mount(pid_t thread_id) const;
  // Whether the thread is in open_file. Does not block.
  [[nodiscard]] bool is_opening_file(pid_t thread_id) const;

 private:
  class OpeningThreads {
   public:
    [[nodiscard]] bool contains_thread(pid_t thread_id);
    // Contains the calling thread during that call.
    [[nodiscard]] FileDescriptor run_open(absl::FunctionRef<FileDescriptor()> open_file);

   private:
    Mutex mutex_;
    std::set<pid_t> thread_ids_ ABSL_GUARDED_BY(mutex_);
  };

  [[nodiscard]] FileDescriptor open_mount(const FileDescriptor& directory) const;

  std::unique_ptr<OpeningThreads> mount_openers_ = std::make_unique<OpeningThreads>();
  std::unique_ptr<OpeningThreads> file_openers_ = std::make_unique<OpeningThreads>();
  std::string mount_path_;
  InodeId root_id_ = 0;
  dev_t device_number_ = 0;
};

// With AT_STATX_DONT_SYNC in `flags` this sends no request. All fields are 0 after an error.
[[nodiscard]] struct statx read_status(int descriptor, int flags);

}  // namespace epochfs::fuse
