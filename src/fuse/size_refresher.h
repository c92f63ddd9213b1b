#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "fuse/kernel_cache.h"
#include "fuse/notifier.h"

namespace epochfs {

// Brings the kernel's size of an open file up to date while a read of it is pending.
//
// The kernel ignores the size in a reply if anything else updated or invalidated the inode since
// the request began. The read then uses the old size: it misses appended data, or returns zeros for
// removed data. No notification sets a size, so the daemon itself calls stat on the reader's
// descriptor. That GETATTR begins after the invalidation, and its reply counts.
class SizeRefresher {
 public:
  // Receives the size that the kernel has applied, or nothing if it could not be made to ask.
  using SizeCallback = std::function<void(std::optional<uint64_t>)>;

  SizeRefresher(Notifier& notifier, KernelCache& cache) : notifier_(notifier), cache_(cache) {}

  // `thread_id` has the file open. `on_refreshed` runs as a later task.
  void refresh_size(InodeId inode_id, pid_t thread_id, SizeCallback on_refreshed);

  // Whether a GETATTR was caused by refresh_size. It must pass every fence.
  [[nodiscard]] bool is_refresh_request(InodeId inode_id, pid_t thread_id) const;
  // Reports the reply to such a GETATTR.
  void record_reply(InodeId inode_id, pid_t thread_id, uint64_t size_bytes);

 private:
  struct Refresh {
    uint64_t refresh_id = 0;
    pid_t reader_thread_id = 0;
    uint32_t notification_count = 0;  // That of the inode when the refresh started.
    std::vector<SizeCallback> callbacks;
  };

  void start_refresh(InodeId inode_id, Refresh& refresh);
  [[nodiscard]] uint32_t get_notification_count(InodeId inode_id);

  Notifier& notifier_;
  KernelCache& cache_;
  absl::flat_hash_map<InodeId, Refresh> refreshes_;
  absl::flat_hash_map<InodeId, uint32_t> started_counts_;  // Of request_attributes in progress.
  uint64_t last_refresh_id_ = 0;
};

}  // namespace epochfs
