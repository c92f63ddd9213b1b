#pragma once

#include <cstdint>

#include "model/credential_rights.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/lease_conflicts.h"
#include "server/participant/prepared_changes.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Decides which objects are hot (model/hot_object.h), and adapts lease requests to that.
//
// An object becomes hot, or stops being hot, only while no session holds its status. So each holder
// knows what its lease means. While the object is hot, the status is never leased exclusively. Only
// writers lease it. A file that release 0.2.0 has made hot cools at the first request for it.
class HotObjectPolicy {
 public:
  HotObjectPolicy(ShardContext& context, ShardTables& tables, RecallDispatcher& recalls,
                  ContentionTracker& contention);

  // Call it once for each request.
  void record_request(SessionId session_id, CredentialRights rights,
                      const proto::AcquireRequest& request);
  // Call it before `change` is applied. A holder of a hot status needs no request for its changes.
  void record_change(SessionId session_id, const proto::ObjectChange& change);
  // Call it before `part` is validated.
  void prepare_part(SessionId session_id, const proto::ChangeSet& part);
  [[nodiscard]] PreparedChanges& get_prepared_changes() { return prepared_changes_; }
  // Returns the hot statuses of `request` with a prepared change up to `max_number`, by writer. A
  // recall of them proves that a change was abandoned.
  [[nodiscard]] LimitsByHolder find_prepared_statuses(const proto::AcquireRequest& request,
                                                      uint64_t max_number) const;
  // Weakens or removes the required ranges that a hot object makes unnecessary.
  void narrow_request(proto::AcquireRequest& request);
  // Call it before a narrowed request is granted. It changes the state of each object that the
  // request needs in the other state. If a lease prevents that, the request is not grantable.
  void switch_objects(const RecallOrigin& origin, proto::AcquireRequest& request);
  // Whether a narrowed request must wait until the recalled holders of a hot status have released
  // it.
  [[nodiscard]] bool awaits_cooling(const proto::AcquireRequest& request) const;
  // Call it before a recall is sent. A session that holds many names of a hot directory loses them
  // all at once.
  void adapt_recall(SessionId holder_id, LeaseLimits& limits);
  // Marks the hot objects in `grant`, and adds a snapshot of each that `request` names.
  void add_snapshots(const proto::AcquireRequest& request, proto::AcquireReply& grant);
  // Makes a writer's leases on single absent names of a hot directory exclusive, where nothing
  // conflicts. The kernel looks up each name before it creates it, which then needs no request.
  void upgrade_absent_names(SessionId session_id, CredentialRights rights,
                            proto::AcquireReply& grant);

 private:
  // Whether `lease` covers exactly one name of a hot object.
  [[nodiscard]] bool is_hot_name(const proto::Lease& lease) const;
  [[nodiscard]] bool is_hot_file(InodeId inode_id) const;
  [[nodiscard]] bool may_merge_changes(SessionId session_id, CredentialRights rights,
                                       InodeId inode_id) const;
  [[nodiscard]] bool should_be_hot(InodeId inode_id) const;
  [[nodiscard]] bool is_status_held(InodeId inode_id) const;
  void set_hot(InodeId inode_id, bool is_hot);
  void cool_object(InodeId inode_id);

  ShardContext& context_;
  ShardTables& tables_;
  RecallDispatcher& recalls_;
  ContentionTracker& contention_;
  PreparedChanges prepared_changes_;
  TimePoint term_start_time_;
};

}  // namespace epochfs::server
