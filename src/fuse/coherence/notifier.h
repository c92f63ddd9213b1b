#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "model/identifiers.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

struct InodeNotification {
  InodeId inode_id = 0;
  bool drops_listing = false;  // Besides the attributes.

  friend bool operator==(const InodeNotification&, const InodeNotification&) = default;
};

struct NameNotification {
  std::string name;
  bool is_expire_only = false;  // Keeps the dentry, and makes its next use send a LOOKUP.

  friend bool operator==(const NameNotification&, const NameNotification&) = default;
};

// Sends invalidations to the kernel. Methods follow the threading rule of the mount's Runtime and
// return at once. Each `on_done` runs as a later task.
class Notifier {
 public:
  virtual ~Notifier() = default;

  // Takes effect before it returns.
  virtual void invalidate_attributes(InodeId inode_id) = 0;

  // Makes the size of a file that has no cached pages at least `size_bytes`, which is a multiple of
  // the page size. Takes effect before it returns, and overtakes requests like an invalidation.
  virtual void raise_size(InodeId inode_id, uint64_t size_bytes) = 0;

  // First waits until the replies made so far are written, and until `thread_ids` have applied
  // theirs to the kernel's caches. Never waits for an unanswered request.
  virtual void invalidate_inodes(std::vector<InodeNotification> inodes,
                                 std::vector<pid_t> thread_ids, Task on_done) = 0;

  // Writes back and drops the pages of a file. Waits for each READ or WRITE that holds a page lock.
  virtual void invalidate_pages(InodeId inode_id, Task on_done) = 0;

  // Waits for each request that holds the lock of the directory.
  virtual void invalidate_names(InodeId parent_id, std::vector<NameNotification> names,
                                Task on_done) = 0;

  // Makes the kernel forget those of the inodes that nothing uses. Needs Linux 6.18, and has no
  // effect before.
  virtual void prune_inodes(std::vector<InodeId> inode_ids) = 0;

  // Makes the kernel send a new GETATTR for an inode that `thread_id` is using. Without root, that
  // needs a descriptor of this thread. Waits for the reply, and then like invalidate_pages.
  virtual void request_attributes(pid_t thread_id, InodeId inode_id, Task on_done) = 0;
  // Whether request_attributes runs on this thread.
  [[nodiscard]] virtual bool is_own_thread(pid_t thread_id) const = 0;
};

}  // namespace epochfs::fuse
