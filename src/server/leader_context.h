#pragma once

#include <cstdint>

#include "server/committed_batch.h"
#include "server/participant_queue.h"
#include "server/shard_context.h"

namespace epochfs::server {

// The context of the coordinator, which starts the tasks that write the most.
class LeaderContext : public ShardContext {
 public:
  // Declares that the writes so far may commit without the `upcoming_bytes` that follow, which
  // keeps proposals small. Runs no callback.
  virtual void allow_proposal_split(uint64_t upcoming_bytes) = 0;
  [[nodiscard]] virtual ParticipantQueue& get_participant_queue() = 0;
  virtual void report_batch(const CommittedBatch& batch) = 0;
};

}  // namespace epochfs::server
