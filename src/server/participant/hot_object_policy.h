#pragma once

#include "model/credential_rights.h"
#include "server/participant/contention_tracker.h"
#include "server/participant/recall_dispatcher.h"
#include "server/participant/shard_tables.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Decides which directories are hot (model/hot_object.h), and adapts lease requests to that.
//
// A directory becomes hot, or stops being hot, only while no session holds its status. So each
// holder knows what its lease means. While the directory is hot, the status is never leased
// exclusively, only writers lease it at all, and each read of it is a request.
class HotObjectPolicy {
 public:
  HotObjectPolicy(ShardContext& context, ShardTables& tables, RecallDispatcher& recalls,
                  ContentionTracker& contention);

  // Call it once for each request.
  void record_request(SessionId session_id, CredentialRights rights,
                      const proto::AcquireRequest& request);
  // Weakens or removes the required ranges that a hot directory makes unnecessary.
  void narrow_request(proto::AcquireRequest& request);
  // Call it before a narrowed request is granted. It changes the state of each directory that the
  // request needs in the other state. If a lease prevents that, the request is not grantable.
  void switch_directories(const RecallOrigin& origin, proto::AcquireRequest& request);
  // Call it before a recall is sent. A session that holds many names of a hot directory loses them
  // all at once.
  void adapt_recall(SessionId holder_id, LeaseLimits& limits);
  // Marks the hot directories in `grant`, and adds a snapshot of each that `request` names.
  void add_snapshots(SessionId session_id, const proto::AcquireRequest& request,
                     proto::AcquireReply& grant);

 private:
  [[nodiscard]] bool may_change_entries(SessionId session_id, CredentialRights rights,
                                        InodeId directory_id) const;
  [[nodiscard]] bool should_be_hot(InodeId directory_id) const;
  [[nodiscard]] bool is_status_held(InodeId directory_id) const;
  void set_hot(InodeId directory_id, bool is_hot);
  void cool_directory(InodeId directory_id);

  ShardContext& context_;
  ShardTables& tables_;
  RecallDispatcher& recalls_;
  ContentionTracker& contention_;
  TimePoint term_start_time_;
};

}  // namespace epochfs::server
