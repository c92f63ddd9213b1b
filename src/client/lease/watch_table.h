#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>

#include "client/cache/object_cache.h"
#include "client/link/shard_requester.h"
#include "runtime/timer.h"

namespace epochfs::client {

// The objects that the session watches, and those of its exclusive leases that other sessions
// watch; see proto::WatchUpdate.
class WatchTable {
 public:
  WatchTable(Runtime& runtime, ShardRequester& requester, const ObjectCache& cache)
      : requester_(requester), cache_(cache), timer_(runtime) {}

  // `release` gives up a lease on the object, and must be sent in this task.
  void start_watch(InodeId inode_id, proto::ReleaseRequest& release);
  // Reports an update. The request that should have ended its watch may have overtaken the release.
  void record_watch(InodeId inode_id) { own_ids_.insert(inode_id); }
  // Does nothing unless the session watches the object.
  void stop_watch(InodeId inode_id);
  [[nodiscard]] bool is_watching(InodeId inode_id) const { return own_ids_.contains(inode_id); }

  // Requires an exclusive lease on the key that would change. May be true after the last watch
  // ends.
  [[nodiscard]] bool has_watchers(InodeId inode_id) const {
    return generations_.contains(inode_id);
  }
  void record_grant(const proto::AcquireReply& grant);
  void record_unwatched_object(InodeId inode_id, uint64_t generation);
  // Call it after the recall of `generation` has lowered the leases in `range`.
  void record_recall(const KeyRange& range, uint64_t generation);

 private:
  void send_stopped_watches();

  ShardRequester& requester_;
  const ObjectCache& cache_;
  absl::btree_set<InodeId> own_ids_;
  absl::btree_set<InodeId> stopped_ids_;  // To be sent.
  uint64_t last_watch_number_ = 0;
  // Of the last grant that has reported watchers of each object.
  absl::btree_map<InodeId, uint64_t> generations_;
  Timer timer_;
};

}  // namespace epochfs::client
