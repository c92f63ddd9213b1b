#pragma once

#include <atomic>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "net/background_pool.h"

namespace epochfs::fuse {

// A further mount of the daemon's file system, which is attached to no path. All methods are
// thread-safe.
//
// Without a block device, the removal of the last mount aborts the unread requests. Before Linux
// 6.16 they can include the write-backs of a mapping that has ended. The RELEASE of a handle
// follows its write-backs, so each handle that allows a shared writable mapping holds this mount.
class RetainedMount {
 public:
  explicit RetainedMount(int device_descriptor) : device_descriptor_(device_descriptor) {}

  [[nodiscard]] bool is_created() const { return is_created_; }
  // Returns true for one caller, which must then call create_mount. A failure allows another.
  [[nodiscard]] bool try_to_claim_creation() { return !is_claimed_.exchange(true); }
  // Can wait for a sync(2), and so for requests.
  [[nodiscard]] Result<void> create_mount();

 private:
  const int device_descriptor_;  // Of the FUSE connection.
  std::atomic<bool> is_claimed_ = false;
  std::atomic<bool> is_created_ = false;
  FileDescriptor mount_;
};

// Shares one RetainedMount among its users. Not thread-safe.
class MountRetainer {
 public:
  explicit MountRetainer(int device_descriptor) : device_descriptor_(device_descriptor) {}

  // The end of the last reference can unmount the file system, so another thread deletes it.
  [[nodiscard]] std::shared_ptr<RetainedMount> get_reference();

 private:
  const int device_descriptor_;
  const std::shared_ptr<net::BackgroundPool> jobs_ =
      std::make_shared<net::BackgroundPool>("retained-mount");
  std::weak_ptr<RetainedMount> mount_;
};

}  // namespace epochfs::fuse
