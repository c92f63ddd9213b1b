#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "client/client.h"
#include "fuse/coherence/inode_fences.h"
#include "fuse/coherence/kernel_cache.h"
#include "fuse/coherence/notifier.h"
#include "fuse/coherence/recent_replies.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Makes the kernel's caches follow the client's leases.
//
// An invalidation can wait for a kernel lock whose holder waits for a lease, and that lease can
// wait for this invalidation or for one on another client. So a recall never waits for a blocked
// request: once the invalidation stalls, the affected inodes are fenced, the lease is released, and
// the invalidation completes in the background.
class CacheInvalidator final : public client::UpperCache {
 public:
  using FileCallback = std::function<void(InodeId)>;

  // The references must outlive this object, and `notifier` must run no callback after it.
  CacheInvalidator(Runtime& runtime, Notifier& notifier, KernelCache& cache, InodeFences& fences,
                   RecentReplies& recent_replies, FileCallback on_open_file_recalled);

  void invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) override;
  // Gives up on a file whose write-back waits for a blocked request.
  bool write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) override;
  // Writes back and drops the pages of `inode_ids`, however long that takes.
  void write_back_files(const std::vector<InodeId>& inode_ids, Task on_done);

  // Each corrects what the kernel will wrongly infer from the reply that is being made.
  void invalidate_file(InodeId inode_id);
  void invalidate_name(InodeId parent_id, std::string_view name, TimePoint expiry_time);
  // Expires the names of a directory whose attributes are invalid, behind a fence.
  void expire_directory(InodeId directory_id);

  // Drops the names that KernelCache no longer needs. Nothing waits for that.
  void drop_unused_names();

  // Brackets the time in which a request waits for the client. `file_id` is the file whose pages it
  // may have locked, or 0.
  void add_blocked_request(InodeId file_id);
  void remove_blocked_request(InodeId file_id);
  [[nodiscard]] bool has_blocked_requests() const {
    return !blocked_request_counts_.empty() || fences_.has_name_waiters();
  }

 private:
  struct Batch {
    Task on_done;  // Empty once it has run.
    bool has_invalidated_inodes = false;
    absl::btree_set<InodeId> file_ids;       // With an incomplete page invalidation.
    absl::btree_set<InodeId> directory_ids;  // With an incomplete name invalidation.
    TimePoint progress_time;
  };
  using BatchPointer = std::shared_ptr<Batch>;

  void start_blocking_jobs(const BatchPointer& batch, StaleState state);
  [[nodiscard]] std::vector<InodeNotification> select_needed_notifications(
      const std::vector<InodeNotification>& candidates);
  void write_back_file(InodeId inode_id, Task on_done);
  void record_notification(InodeId inode_id);
  [[nodiscard]] bool is_finished_or_stalled(const Batch& batch) const;
  void record_progress(Batch& batch);
  void review_batches();

  Runtime& runtime_;
  Notifier& notifier_;
  KernelCache& cache_;
  InodeFences& fences_;
  RecentReplies& recent_replies_;
  FileCallback on_open_file_recalled_;
  // Completed in order, because an earlier batch may hold names that a later one also covers.
  std::deque<BatchPointer> invalidations_;
  std::vector<BatchPointer> write_backs_;
  absl::flat_hash_map<InodeId, uint32_t> blocked_request_counts_;
  // The callbacks of the latest write-back of each file, while that is in progress.
  absl::flat_hash_map<InodeId, std::shared_ptr<std::vector<Task>>> write_back_waiters_;
  Timer timer_;
};

}  // namespace epochfs::fuse
