#pragma once

#include <vector>

#include "client/cache/object_cache.h"
#include "client/session_context.h"
#include "proto/shard.pb.h"

namespace epochfs::client {

// Knows the subtrees in which the session works, so that another session's prefetch cannot take
// their leases. A change protects a subtree from any speculative recall, and a read from one that
// would leave no lease.
class ActivityTracker {
 public:
  ActivityTracker(SessionContext& context, const ObjectCache& cache)
      : context_(context), cache_(cache) {}

  void record_read(Inode& inode);
  void record_change(Inode& inode, TimePoint now);
  // Reports a recall of the object that an operation of another session waits for.
  // Appends the directories above it that are thereby no longer shared: other sessions are taking
  // over the work beneath them.
  void record_required_recall(InodeId inode_id, std::vector<InodeId>& unshared_directory_ids);

  // Removes the keys of active subtrees from the limits of a speculative recall, and returns them.
  [[nodiscard]] std::vector<KeyRange> decline_active_ranges(proto::Recall& recall) const;
  // Returns the recalled directories in whose subdirectories the session has recently made changes.
  // A cut office that held one of them edge-backed would block the paths to this work.
  [[nodiscard]] std::vector<InodeId> list_shared_directories(const proto::Recall& recall) const;

 private:
  using ActivityField = SubtreeActivity Inode::*;
  class ActiveSubtrees;

  void record_activity(Inode& inode, ActivityField field, TimePoint now);

  SessionContext& context_;
  const ObjectCache& cache_;
  InodeId last_required_id_ = 0;
};

}  // namespace epochfs::client
