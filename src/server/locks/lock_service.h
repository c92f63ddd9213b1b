#pragma once

#include <map>

#include "server/locks/lock_arbiter.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// The advisory locks on the files of one shard. They are independent of leases.
class LockService {
 public:
  LockService(ShardContext& context, const ShardTables& tables);

  // `relayed` must contain a LockRequest.
  void handle_request(const proto::RelayedRequest& relayed, PeerResponder responder);
  // Returns a responder for an AcquireRequest that also delegates the locks of the fresh inode ids
  // in the reply, so that the session can lock the files that it creates without a request.
  [[nodiscard]] PeerResponder delegate_fresh_ids(SessionId session_id, PeerResponder responder);
  // Frees the session's delegations and claims.
  void end_session(SessionId session_id);

 private:
  LockArbiter& get_or_add_arbiter(const LockTarget& target);
  [[nodiscard]] Result<void> check_permission(SessionId session_id, InodeId inode_id,
                                              const proto::Credential& credential) const;

  LockArbiterContext context_;
  const ShardTables& tables_;
  std::map<InodeId, proto::LockCreatorRecord> creators_;  // By first_inode_id.
  std::map<LockTarget, LockArbiter> arbiters_;
};

}  // namespace epochfs::server
