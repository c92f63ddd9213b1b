#pragma once

#include <functional>
#include <memory>

#include "model/identifiers.h"
#include "model/space.h"
#include "proto/peer.pb.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Accounts for the space of one shard, so that used plus granted space never exceeds the allowance
// that the shard has borrowed from the cluster's pool.
class SpaceLedger {
 public:
  virtual ~SpaceLedger() = default;

  virtual void handle_space_request(SessionId session_id, const proto::SpaceRequest& request,
                                    PeerResponder responder) = 0;

  // Reports that the session's uncommitted epochs may free space from now on.
  virtual void add_writer(SessionId session_id) = 0;

  // The total granted to the session minus the total of its applied charges.
  [[nodiscard]] virtual Space get_unused_grant(SessionId session_id) const = 0;
  // By how much the session's charges may exceed that; see proto::OverdraftState.
  [[nodiscard]] virtual Space get_overdraft_credit(SessionId session_id) const = 0;
  virtual void consume_grant(SessionId session_id, const Space& charge) = 0;
  // Records that objects, entries and blocks that cost `added` replaced ones that cost `removed`.
  virtual void update_usage(const Space& added, const Space& removed) = 0;
  // Reports whether deleted objects are still being erased. A space request waits for them.
  virtual void set_erasure_pending(bool is_pending) = 0;
  virtual void end_session(SessionId session_id) = 0;

  [[nodiscard]] virtual Space get_used_space() const = 0;
  [[nodiscard]] virtual Space get_granted_space() const = 0;
  // Whether the disk of one of the shard's replicas has no headroom.
  [[nodiscard]] virtual bool is_disk_full() const = 0;
};

}  // namespace epochfs::server
