#pragma once

#include <utility>

#include "server/coordinator/commit_scheduler.h"
#include "server/coordinator/credit_issuer.h"
#include "server/coordinator/edge_link.h"
#include "server/coordinator/session_context.h"

namespace epochfs::server {

struct FlowControlOptions {
  uint64_t memory_bytes = 0;  // For the batches that have credits or wait for their turn.
};

// What divides a shard's capacity among the replays of its sessions.
struct FlowControl {
  FlowControl(ShardContext& context, const FlowControlOptions& options)
      : scheduler(context, [this] { credits.schedule_update(); }),
        credits(context, scheduler, options.memory_bytes) {}

  // The turn is urgent if another session waits for this one.
  void request_turn(const SessionContext& session, uint64_t size_bytes, Task task) {
    const SessionId session_id = session.get_session_id();
    scheduler.request_turn(session_id, size_bytes,
                           session.is_recovering() || credits.is_recalled(session_id),
                           std::move(task));
  }

  CommitScheduler scheduler;
  CreditIssuer credits;
  EdgeLink::TransferQueues edge_transfers;
};

}  // namespace epochfs::server
