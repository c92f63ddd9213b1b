#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "fuse/coherence/cache_invalidator.h"
#include "fuse/coherence/kernel_cache.h"
#include "fuse/coherence/notifier.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Tracks the open files whose size in the kernel is not known to be current.
//
// splice, sendfile, copy_file_range and page faults trust that size even if the attributes are
// invalid, and send no request for an offset beyond it. So the size of an idle file that is open
// only for reading is raised to a provisional value beyond any real offset. Each of those calls
// then sends a READ, during which AttributeRefresher restores the real size. Unlike a refresh at
// the time of the recall, this does not take the lease back from the writer.
class OutdatedSizes {
 public:
  // Returns whether a READ or GETATTR of the file is unanswered.
  using PendingReadCheck = std::function<bool(InodeId)>;

  // The references must outlive this object.
  OutdatedSizes(Runtime& runtime, Notifier& notifier, KernelCache& cache,
                CacheInvalidator& invalidator, PendingReadCheck has_pending_read);

  // Reports the recall of the status key of an open file.
  void record_recall(InodeId inode_id);
  // Reports a reply to a READ, or to the GETATTR that precedes a read or a seek.
  void record_read_reply(InodeId inode_id, bool has_attributes);
  // Reports that the kernel has the current size, or no longer knows the inode.
  void remove_file(InodeId inode_id) { files_.erase(inode_id); }
  void record_failed_refresh(InodeId inode_id);

  [[nodiscard]] bool is_provisional(InodeId inode_id) const;
  // Whether the attributes must be refreshed before the reply to a READ.
  [[nodiscard]] bool needs_refresh(InodeId inode_id, bool is_end_of_file) const;

 private:
  struct File {
    bool is_outdated = false;     // The kernel's size may be too low.
    bool is_provisional = false;  // It may be the provisional one.
    TimePoint use_time;
    TimePoint size_request_time = TimePoint::min();
  };

  void review_files();
  // Returns false if the file must be reviewed again.
  [[nodiscard]] bool try_to_raise_size(InodeId inode_id);

  Runtime& runtime_;
  Notifier& notifier_;
  KernelCache& cache_;
  CacheInvalidator& invalidator_;
  PendingReadCheck has_pending_read_;
  absl::btree_map<InodeId, File> files_;
  absl::btree_set<InodeId> unreviewed_ids_;
  Timer timer_;
};

}  // namespace epochfs::fuse
