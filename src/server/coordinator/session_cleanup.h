#pragma once

#include <map>
#include <memory>

#include "server/coordinator/outbox.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {

// A session in phase ENDED. Ends it on each shard that has applied all its parts.
class SessionCleanup {
 public:
  // `on_finished` may destroy this object.
  SessionCleanup(SessionContext& session, const Outbox& outbox, Task on_finished);

  // Must be called whenever the outbox shrinks.
  void end_session_on_drained_shards();
  [[nodiscard]] bool is_finished() const { return remaining_shards_.empty(); }

 private:
  SessionContext& session_;
  const Outbox& outbox_;
  Task on_finished_;
  std::map<ShardId, std::unique_ptr<PeerCall>> remaining_shards_;  // Null until the call is made.
};

}  // namespace epochfs::server
