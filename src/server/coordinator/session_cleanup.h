#pragma once

#include <map>
#include <memory>

#include "runtime/timer.h"
#include "server/coordinator/edge_link.h"
#include "server/coordinator/outbox.h"
#include "server/coordinator/session_context.h"

namespace epochfs {

// A session in phase ENDED. Ends it on each shard that has applied all its parts, and then discards
// its edge logs.
class SessionCleanup {
 public:
  // `on_finished` may destroy this object.
  SessionCleanup(SessionContext& session, const Outbox& outbox, Task on_finished);

  // Must be called whenever the outbox shrinks.
  void end_session_on_drained_shards();

 private:
  void discard_edge_logs();
  void finish_cleanup();

  SessionContext& session_;
  const Outbox& outbox_;
  Task on_finished_;
  std::map<ShardId, std::unique_ptr<PeerCall>> remaining_shards_;  // Null until the call is made.
  std::map<size_t, EdgeLink> remaining_edges_;
  Timer discard_timer_;
};

}  // namespace epochfs
