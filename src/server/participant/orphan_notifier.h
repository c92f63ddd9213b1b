#pragma once

#include <functional>
#include <map>
#include <memory>

#include "runtime/timer.h"
#include "server/leases/lease_table.h"
#include "server/participant/marker_set.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Tells each session which orphans it keeps allocated with a lease. A mount cannot tell
// an inode that a program uses from one that its kernel merely caches, and learns of a removal in
// no other way. The notifier passes over all orphans again and again, in bounded steps, so a lost
// notification needs no record.
class OrphanNotifier {
 public:
  // Receives each reported orphan of a session that is no longer active.
  using ExpiryHandler = std::function<void(SessionId, InodeId)>;

  // The references must outlive this object.
  OrphanNotifier(ShardContext& context, const MarkerSet& orphans, const LeaseTable& leases,
                 ExpiryHandler on_holder_expired);

 private:
  void notify_holders();

  ShardContext& context_;
  const MarkerSet& orphans_;
  const LeaseTable& leases_;
  ExpiryHandler on_holder_expired_;
  InodeId next_inode_id_ = 0;
  std::map<SessionId, std::unique_ptr<PeerCall>> calls_;  // Of the latest step.
  Timer timer_;
};

}  // namespace epochfs::server
