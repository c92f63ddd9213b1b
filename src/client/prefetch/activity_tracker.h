#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <vector>

#include "client/cache/object_cache.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

// Knows the subtrees in which the session works, so that another session's prefetch cannot take
// their leases. A change protects a subtree from any speculative recall, and a read from one that
// would leave no lease. It keeps state only for directories with recent activity.
class ActivityTracker {
 public:
  ActivityTracker(SessionContext& context, const ObjectCache& cache)
      : context_(context), cache_(cache) {}

  void record_read(const Inode& inode);
  void record_change(const Inode& inode, TimePoint now);
  // Counts the lowering of the object's lease to `limit` towards a handover of the subtrees above
  // it.
  void record_release(InodeId inode_id, LeaseMode limit);
  // Reports a recall of the object that an operation of another session waits for.
  // Appends the directories above it that are thereby no longer shared: other sessions are taking
  // over the work beneath them.
  void record_required_recall(InodeId inode_id, LeaseMode limit,
                              std::vector<InodeId>& unshared_directory_ids);

  // Removes the keys of active subtrees from the limits of a speculative recall, and returns them.
  // Appends the other directories of the recall that were shared, and thereby no longer are.
  // If the recall follows a listing, it removes only the open files.
  [[nodiscard]] std::vector<KeyRange> decline_active_ranges(
      proto::Recall& recall, absl::FunctionRef<bool(InodeId)> is_file_open,
      std::vector<InodeId>& unshared_directory_ids);
  // Returns the recalled directories in whose subdirectories the session has recently made changes.
  // A cut office that held one of them edge-backed would block the paths to this work.
  [[nodiscard]] std::vector<InodeId> list_shared_directories(const proto::Recall& recall) const;

 private:
  // The latest activity of one kind on a directory or beneath it.
  struct SubtreeActivity {
    TimePoint time = TimePoint::min();
    uint32_t recall_weight = 0;  // Since then, within the active subtrees of its children.
  };
  struct DirectoryActivity {
    SubtreeActivity change;
    SubtreeActivity use;                                    // Reads and changes.
    TimePoint file_use_time = TimePoint::min();             // Of a child that is no directory.
    TimePoint subdirectory_change_time = TimePoint::min();  // Of a change in or beneath one.
  };
  using ActivityField = SubtreeActivity DirectoryActivity::*;
  class ActiveSubtrees;

  void prune_directories(TimePoint now);
  void record_activity(const Inode& inode, ActivityField field, TimePoint now);
  void end_sharing(InodeId directory_id, std::vector<InodeId>& unshared_directory_ids);
  [[nodiscard]] DirectoryActivity get_activity(InodeId directory_id) const;
  [[nodiscard]] TimePoint get_activity_time(const Inode& inode, ActivityField field,
                                            TimePoint now) const;

  SessionContext& context_;
  const ObjectCache& cache_;
  absl::flat_hash_map<InodeId, DirectoryActivity> directories_;
  size_t pruning_size_ = 0;
  InodeId last_required_id_ = 0;
};

}  // namespace epochfs::client
