#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/timer.h"
#include "server/requester.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Answers one ClusterStatusRequest with the status of the shards that reply within a timeout.
class StatusQuery {
 public:
  // The reply has only the blockers of visible waiters. `on_finished` may destroy this object.
  StatusQuery(ShardContext& context, const proto::ClusterStatusRequest& request,
              Requester requester, uint64_t credential_id,
              std::function<bool(SessionId)> is_waiter_visible, Task on_finished);

 private:
  void finish_query();

  Requester requester_;
  uint64_t credential_id_;
  std::function<bool(SessionId)> is_waiter_visible_;
  Task on_finished_;
  proto::ClusterStatusReply reply_;
  std::vector<std::unique_ptr<PeerCall>> calls_;
  size_t reply_count_ = 0;
  Timer timer_;
};

}  // namespace epochfs::server
