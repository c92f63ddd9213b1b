#pragma once

#include <map>
#include <optional>

#include "server/locks/lock_arbiter.h"
#include "server/locks/lock_record_collector.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// The advisory locks on the files of one shard. They are independent of leases. Only the files
// with undecided claims are in memory; the delegations of the others are read for each request.
class LockService {
 public:
  LockService(ShardContext& context, const ShardTables& tables,
              LockRecordCollector::RetentionHandler on_retention_expired);

  // `relayed` must contain a LockRequest.
  void handle_request(const proto::RelayedRequest& relayed, PeerResponder responder);
  // Returns a responder for an AcquireRequest that also delegates the locks of the fresh inode ids
  // in the reply, so that the session can lock the files that it creates without a request.
  [[nodiscard]] PeerResponder delegate_fresh_ids(SessionId session_id, PeerResponder responder);
  // Frees the session's locks, and retains the records with which they can be reclaimed.
  void end_session(SessionId session_id);
  // Erases those records in the background.
  void end_retention(SessionId session_id);

 private:
  // Frees the session's claims, and its delegations on files with claims. Its other delegations are
  // freed when a claim conflicts with them.
  void remove_session(SessionId session_id);
  LockArbiter& get_or_add_arbiter(const LockTarget& target);
  // Returns the session that received the file's id as a fresh one, if it may still use or reclaim
  // its delegation.
  [[nodiscard]] std::optional<SessionId> find_creator(const LockTarget& target) const;
  [[nodiscard]] Result<void> check_permission(SessionId session_id,
                                              const proto::LockRequest& request,
                                              const proto::Credential& credential) const;

  LockArbiterContext context_;
  const ShardTables& tables_;

  std::map<LockTarget, LockArbiter> arbiters_;
  LockRecordCollector collector_;
};

}  // namespace epochfs::server
