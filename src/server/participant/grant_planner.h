#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "model/credential_rights.h"
#include "proto/shard.pb.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/grant_draft.h"
#include "server/participant/path_check.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/waiter_claims.h"

namespace epochfs::server {

// Chooses the ranges that answer one AcquireRequest: the required ones, then what is available of
// the desired ones and of the prefetch. Changes no lease. Use an instance once.
class GrantPlanner {
 public:
  struct Inputs {
    const ShardTables& tables;
    const RecallDispatcher& recalls;
    const WaiterClaims& claims;
    const ContentionTracker& contention;
    CredentialRights rights;
    const PathCheck* paths = nullptr;  // Decided. Null for a credential that may act as root.
    TimePoint now;
    SessionId session_id = 0;
    // Optional ranges are added only while the draft has fewer records.
    uint64_t record_limit = 0;
    // The prefetch includes what other sessions hold. The caller must recall that.
    bool ignores_holders = false;
  };

  GrantPlanner(const Inputs& inputs, GrantDraft& draft)
      : inputs_(inputs),
        draft_(draft),
        segment_budget_(inputs.tables.leases.get_options().grant_segment_count) {}

  // The required ranges of `request` must be available. Fails if their records exceed a message, or
  // the rights do not allow them.
  [[nodiscard]] Result<void> plan_grant(const proto::AcquireRequest& request);

 private:
  struct PrefetchWalk {
    const proto::Prefetch& prefetch;
    uint64_t record_limit = 0;
    absl::flat_hash_set<InodeId> visited_ids;
    std::vector<const proto::Object*> directories;  // With unvisited children. The last is next.
    bool is_full = false;
  };

  Result<void> add_required_range(const proto::AcquireRequest& request, const proto::Lease& lease);
  void add_desired_range(const KeyRange& range, LeaseMode mode, bool ignores_holders);
  void add_known_objects(const proto::Prefetch& prefetch);
  void add_prefetch(const proto::Prefetch& prefetch);
  void visit_descendants(PrefetchWalk& walk);
  // Adds the object if it is available and fits, and schedules the visit of its children.
  void visit_object(PrefetchWalk& walk, InodeId inode_id);
  // Returns whether the object was added with its entries.
  bool add_prefetched_object(const proto::Prefetch& prefetch, InodeId inode_id,
                             const proto::Object& object, uint64_t entry_limit);
  // Adds the ids without an object between neighboring ranges, so that the ranges coalesce.
  void add_gaps();

  // Whether an optional range may be added. Deducts its segments from `segment_budget_`.
  [[nodiscard]] bool is_available(const KeyRange& range, LeaseMode mode, bool ignores_holders);
  // Whether `mode` conflicts with several sessions on the first key of `range`.
  [[nodiscard]] bool has_several_holders(const KeyRange& range, LeaseMode mode) const;
  // Returns `mode`, SHARED or NONE, whichever is the first that the prefetch may take.
  [[nodiscard]] LeaseMode choose_prefetch_mode(const KeyRange& range, LeaseMode mode);
  // Returns the strongest mode up to `mode` in which the object is granted unless required.
  [[nodiscard]] LeaseMode limit_optional_mode(InodeId inode_id, const proto::Object* object,
                                              LeaseMode mode) const;
  // Whether the session can reach the object of a desired range or the root of a prefetch.
  [[nodiscard]] bool is_optional_object_reachable(InodeId inode_id) const;
  // Whether the credential may see all entries of `object`, which may be null.
  [[nodiscard]] bool may_list(const proto::Object* object) const;
  // Lowers EDGE_BACKED on a shared directory, and on an unused id for a restricted credential. That
  // mode lets it create an object, which it may do only under its own fresh ids.
  [[nodiscard]] LeaseMode limit_edge_backing(InodeId inode_id, const proto::Object* object,
                                             LeaseMode mode) const;
  // Returns how many more optional records fit.
  [[nodiscard]] uint64_t get_remaining_count(uint64_t record_limit) const;

  Inputs inputs_;
  GrantDraft& draft_;
  size_t segment_budget_;
  bool spares_readers_ = false;  // See proto::Speculation.
};

}  // namespace epochfs::server
