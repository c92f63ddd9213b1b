#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "model/credential_rights.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/lease_conflicts.h"
#include "server/participant/prepared_changes.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/participant/waiter_claims.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Decides which objects are hot (model/hot_object.h), and adapts lease requests to that.
//
// An object becomes hot, or stops being hot, only while no session holds its status, or the access
// key of a file. So each holder knows what its lease means. While the object is hot, the status is
// never leased exclusively. Only writers lease that of a directory. That of a file still covers its
// size and data.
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
  // request needs in the other state. Returns false if it has recalled a lease that prevents that.
  bool switch_objects(const RecallOrigin& origin, proto::AcquireRequest& request);
  // Whether a narrowed request must wait until the recalled holders of a hot status have released
  // it.
  [[nodiscard]] bool awaits_cooling(const proto::AcquireRequest& request) const;
  // Returns the objects whose waiters a release of `range` concerns beyond that range.
  [[nodiscard]] std::vector<InodeId> list_cooling_objects(const KeyRange& range) const;
  // Call it before a recall is sent. A session that holds many names of a hot directory loses them
  // all at once.
  void adapt_recall(SessionId holder_id, LeaseLimits& limits);
  // Marks the hot objects in `grant`, and adds a snapshot of each that `request` names.
  void add_snapshots(SessionId session_id, CredentialRights rights, const WaiterClaims& claims,
                     const proto::AcquireRequest& request, proto::AcquireReply& grant);
  // Adds what the calls after a lookup in a hot directory will need, as far as nothing conflicts.
  // Call it in the task that grants the request.
  // Returns the children of the hot names that it looks up.
  std::vector<InodeId> widen_request(SessionId session_id, CredentialRights rights,
                                     const WaiterClaims& claims,
                                     proto::AcquireRequest& request) const;
  // Whether the hot object is a file that `request` may get in shared mode without requiring it.
  [[nodiscard]] bool may_share_file(const proto::AcquireRequest& request, InodeId inode_id) const {
    return request.accepts_hot_files() && is_file(inode_id) && should_be_hot(inode_id);
  }

 private:
  // Whether `lease` covers exactly one name of a hot object.
  [[nodiscard]] bool is_name_in_hot_directory(const proto::Lease& lease) const;
  void widen_lookup(SessionId session_id, CredentialRights rights, const WaiterClaims& claims,
                    proto::AcquireRequest& request) const;
  [[nodiscard]] bool overlaps_hot_name(const proto::Lease& lease) const;
  // Returns the directory in which the file has a hot name, or 0.
  [[nodiscard]] InodeId find_hot_parent(InodeId inode_id, const proto::Object& record) const;
  // Ends the hot state, or returns false after it has started the recalls for that.
  bool cool_object(InodeId inode_id, const RecallOrigin& origin);
  // Returns 0 for an absent name.
  [[nodiscard]] InodeId find_child(const KeyRange& name) const;
  void require_unheld_names(SessionId session_id, CredentialRights rights, InodeId directory_id,
                            proto::AcquireRequest& request) const;
  [[nodiscard]] bool is_file(InodeId inode_id) const;
  [[nodiscard]] bool is_leaf_directory(InodeId inode_id) const;
  [[nodiscard]] bool is_hot_file(InodeId inode_id) const;
  [[nodiscard]] bool may_merge_changes(SessionId session_id, CredentialRights rights,
                                       InodeId inode_id) const;
  [[nodiscard]] bool should_be_hot(InodeId inode_id) const;
  // Recalls the leases whose meaning depends on the state. Returns whether there is none.
  bool recall_holders(InodeId inode_id, const RecallOrigin& origin);
  void set_hot(InodeId inode_id, bool is_hot);

  ShardContext& context_;
  ShardTables& tables_;
  RecallDispatcher& recalls_;
  ContentionTracker& contention_;
  PreparedChanges prepared_changes_;
  absl::btree_set<InodeId> cooling_ids_;  // Directories with a hot name that a request needs.
  TimePoint term_start_time_;
};

}  // namespace epochfs::server
