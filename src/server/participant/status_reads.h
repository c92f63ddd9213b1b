#pragma once

#include <cstdint>
#include <vector>

#include "model/credential_rights.h"
#include "model/identifiers.h"
#include "proto/shard.pb.h"
#include "server/participant/path_check.h"
#include "server/participant/shard_tables.h"

namespace epochfs::server {

// The statuses and the listing that one AcquireRequest reads without a lease.
//
// A holder that keeps a recalled status answers with a barrier: its release follows the commit of
// every change that it has made to the object so far. The stored status is then exact for each
// request that arrived before that recall started.
class StatusReads {
 public:
  StatusReads() = default;
  // `arrival_generation` is the last generation before the request arrived.
  explicit StatusReads(uint64_t arrival_generation) : arrival_generation_(arrival_generation) {}

  // Reports that `release` keeps the status of `inode_id`. If that answers `request`, the status
  // key is removed from its required ranges.
  void pass_barrier(InodeId inode_id, SessionId holder_id, const proto::ReleaseRequest& release,
                    proto::AcquireRequest& request);
  // Requires the lease on each status that has changed after its barrier. Such a change may not be
  // visible yet on the mount that made it. Call it in the task of each attempt to grant `request`.
  void require_overtaken_statuses(const ShardObjectStore& objects, proto::AcquireRequest& request);
  // `paths` is null for a credential that may act as root.
  void add_snapshots(const ShardObjectStore& objects, const PathCheck* paths,
                     const proto::AcquireRequest& request, proto::AcquireReply& grant) const;
  // Answers `read` if `grant`, whose objects are complete, has the directory's current status. Each
  // entry change needs that status exclusively, so the stored entries are then current too.
  void add_listing(const ShardTables& tables, SessionId session_id, CredentialRights rights,
                   const proto::ListingRead& read, proto::AcquireReply& grant) const;

 private:
  struct Barrier {
    InodeId inode_id = 0;
    SessionId holder_id = 0;
    Sequence sequence = 0;
  };

  uint64_t arrival_generation_ = 0;
  std::vector<Barrier> barriers_;
};

}  // namespace epochfs::server
