#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/coherence/kernel_cache.h"
#include "fuse/coherence/notifier.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Brings the kernel's attributes of an inode up to date while a request that depends on them is
// pending.
//
// The kernel ignores the attributes in a reply if anything else updated or invalidated the inode
// since the request began. A read then misses appended data or returns zeros for removed data, and
// a permission check uses the old mode. No notification sets attributes, so the daemon itself calls
// stat on the inode. That GETATTR begins after the invalidation, and its reply counts.
class AttributeRefresher {
 public:
  // Receives the size that the kernel has applied, or nothing if it could not be made to ask.
  using SizeCallback = std::function<void(std::optional<uint64_t>)>;

  AttributeRefresher(Runtime& runtime, Notifier& notifier, KernelCache& cache)
      : runtime_(runtime), notifier_(notifier), cache_(cache) {}

  // `thread_id` sent the pending request. `on_refreshed` runs as a later task.
  void refresh_attributes(InodeId inode_id, pid_t thread_id, SizeCallback on_refreshed);

  // Whether the threads of several earlier refreshes are still waiting for the page of a READ.
  [[nodiscard]] bool is_congested(InodeId inode_id) const;

  // Whether a GETATTR was caused by refresh_attributes. It must pass every fence.
  [[nodiscard]] bool is_refresh_request(InodeId inode_id, pid_t thread_id) const;
  // Reports the reply to such a GETATTR. Returns whether the kernel will apply it.
  bool record_reply(InodeId inode_id, pid_t thread_id, uint64_t size_bytes);

 private:
  struct Refresh {
    uint64_t refresh_id = 0;  // 0 while it waits for `retry_timer`.
    std::unique_ptr<Timer> retry_timer;
    pid_t reader_thread_id = 0;
    uint32_t notification_count = 0;  // That of the inode when the refresh started.
    std::vector<SizeCallback> callbacks;
  };

  void start_refresh(InodeId inode_id, Refresh& refresh);
  [[nodiscard]] uint32_t get_notification_count(InodeId inode_id);

  Runtime& runtime_;
  Notifier& notifier_;
  KernelCache& cache_;
  absl::flat_hash_map<InodeId, Refresh> refreshes_;
  absl::flat_hash_map<InodeId, uint32_t> started_counts_;  // Of request_attributes in progress.
  uint64_t last_refresh_id_ = 0;
};

}  // namespace epochfs::fuse
