#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>
#include <vector>

#include "client/cache/object_cache.h"
#include "client/epoch/pending_mutations.h"
#include "client/lease/inode_allocator.h"
#include "client/lease/lease_acquirer.h"
#include "client/lease/reference_table.h"
#include "client/link/shard_requester.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Gives up the leases that the session no longer needs: those on objects that lost their last
// reference, those on deleted objects, and idle exclusive ones, which would block other offices if
// this one were cut off.
class LeaseRelinquisher {
 public:
  LeaseRelinquisher(SessionContext& context, ShardRequester& requester, EpochPipeline& pipeline,
                    const PendingMutations& pending_mutations, ObjectCache& cache,
                    const LeaseAcquirer& acquirer, const InodeAllocator& allocator,
                    const ReferenceTable& references);

  // Returns the referenced objects whose access keys are in `range`, which is being released.
  std::vector<InodeId> retain_references(const KeyRange& range);
  // Call it when the last reference to the object is dropped.
  void release_object(InodeId inode_id);
  // Call it when a shard keeps the orphan for this session. A change of the shard's leader may have
  // lost the recall that an earlier release of the object started.
  void handle_orphan_report(InodeId inode_id);
  [[nodiscard]] bool is_reported_orphan(InodeId inode_id) const {
    return reported_orphan_ids_.contains(inode_id);
  }
  // Reports an entry change that was not edge-backed. The directory's lease becomes shared once the
  // changes stop, so that other sessions' path walks need no recall and do not wait for a cut
  // office.
  void record_shared_directory_change(InodeId directory_id);
  // Returns the number of requests, and runs `on_reply` for each. Also lowers the access keys of
  // `pinned_ids` to pins.
  size_t lower_to_shared(const RangeMap<bool>& keys, const Task& on_reply,
                         std::span<const InodeId> pinned_ids = {});

 private:
  size_t send_limits(const std::vector<proto::Lease>& limits, const Task& on_reply = [] {});
  void downgrade_shared_directories();
  void downgrade_idle_leases();
  void relinquish_vacant_ranges();
  void schedule_release(InodeId inode_id);
  void relinquish_released_objects();

  SessionContext& context_;
  ShardRequester& requester_;
  EpochPipeline& pipeline_;
  const PendingMutations& pending_mutations_;
  ObjectCache& cache_;
  const LeaseAcquirer& acquirer_;
  const InodeAllocator& allocator_;
  const ReferenceTable& references_;
  absl::btree_set<InodeId> retained_ids_;         // Held in mode REFERENCED.
  absl::btree_set<InodeId> released_ids_;         // To be relinquished.
  absl::btree_set<InodeId> reported_orphan_ids_;  // Each has references.
  Sequence last_seen_sequence_ = 0;
  int64_t idle_check_count_ = 0;
  size_t unanswered_downgrade_count_ = 0;  // Requests of downgrade_idle_leases.
  size_t retained_boundary_count_ = 0;  // Of the leases, after the last search for vacant ranges.
  // Whether each has changed since the last check.
  absl::btree_map<InodeId, bool> shared_directories_;
  Timer shared_directory_timer_{context_.runtime};
  Timer release_timer_;
  Timer idle_timer_;
};

}  // namespace epochfs::client
