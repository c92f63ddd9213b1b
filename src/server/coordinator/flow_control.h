#pragma once

#include "server/coordinator/commit_scheduler.h"
#include "server/coordinator/credit_issuer.h"
#include "server/shard_context.h"

namespace epochfs {

// What divides a shard's capacity among the replays of its sessions.
struct FlowControl {
  explicit FlowControl(ShardContext& context)
      : scheduler(context, [this] { credits.schedule_update(); }), credits(context, scheduler) {}

  CommitScheduler scheduler;
  CreditIssuer credits;
};

}  // namespace epochfs
