#pragma once

#include <cstdint>

#include "base/result.h"
#include "model/credential_rights.h"
#include "proto/shard.pb.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/grant_draft.h"
#include "server/participant/path_check.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/waiter_claims.h"

namespace epochfs {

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

  GrantPlanner(const Inputs& inputs, GrantDraft& draft) : inputs_(inputs), draft_(draft) {}

  // The required ranges of `request` must be available. Fails if their records exceed a message, or
  // the rights do not allow them.
  [[nodiscard]] Result<void> plan_grant(const proto::AcquireRequest& request);

 private:
  Result<void> add_required_range(const proto::AcquireRequest& request, const proto::Lease& lease);
  void add_desired_range(const KeyRange& range, LeaseMode mode);
  void add_prefetch(const proto::Prefetch& prefetch);
  // Returns the object if it was added with entries, whose children the walk then visits.
  const proto::Object* add_prefetched_object(const proto::Prefetch& prefetch, InodeId inode_id,
                                             uint64_t record_limit, bool is_first);
  // Adds the ids without an object between neighboring ranges, so that the ranges coalesce.
  void add_gaps();

  [[nodiscard]] bool is_available(const KeyRange& range, LeaseMode mode,
                                  bool ignores_holders) const;
  // Returns `mode`, SHARED or NONE, whichever is the first that the prefetch may take.
  [[nodiscard]] LeaseMode choose_prefetch_mode(const KeyRange& range, LeaseMode mode) const;
  // Returns the strongest mode up to `mode` in which the object is granted unless required.
  [[nodiscard]] LeaseMode limit_optional_mode(InodeId inode_id, const proto::Object* object,
                                              LeaseMode mode) const;
  // Whether the session can reach the object of a desired range or the root of a prefetch.
  [[nodiscard]] bool is_optional_object_reachable(InodeId inode_id) const;
  // Whether the credential may see all entries of `object`, which may be null.
  [[nodiscard]] bool may_list(const proto::Object* object) const;
  // Lowers EDGE_BACKED on a contended object, and on an unused id for a restricted credential. That
  // mode lets it create an object, which it may do only under its own fresh ids.
  [[nodiscard]] LeaseMode limit_edge_backing(InodeId inode_id, const proto::Object* object,
                                             LeaseMode mode) const;
  // Returns how many more optional records fit.
  [[nodiscard]] uint64_t get_remaining_count(uint64_t record_limit) const;

  Inputs inputs_;
  GrantDraft& draft_;
};

}  // namespace epochfs
