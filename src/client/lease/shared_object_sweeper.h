#pragma once

#include <cstddef>

#include "client/client.h"
#include "client/lease/lease_relinquisher.h"
#include "client/lease/sharing_tracker.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Gives up the edge-backed leases on idle objects that have become shared. The session created,
// changed or prefetched those before it knew of the other writers. It sweeps the leases in bounded
// steps, and only while the conflicts are scattered.
class SharedObjectSweeper {
 public:
  SharedObjectSweeper(SessionContext& context, const EpochPipeline& pipeline,
                      const ObjectCache& cache, const SharingTracker& sharing,
                      LeaseAcquirer& acquirer, LeaseRelinquisher& relinquisher,
                      UpperCache* upper_cache)
      : context_(context),
        pipeline_(pipeline),
        cache_(cache),
        sharing_(sharing),
        acquirer_(acquirer),
        relinquisher_(relinquisher),
        upper_cache_(upper_cache) {}

  // Call it after each conflict.
  void schedule_step();

 private:
  void run_step();
  [[nodiscard]] bool is_idle(const Inode& inode) const;

  SessionContext& context_;
  const EpochPipeline& pipeline_;
  const ObjectCache& cache_;
  const SharingTracker& sharing_;
  LeaseAcquirer& acquirer_;
  LeaseRelinquisher& relinquisher_;
  UpperCache* upper_cache_;
  Key next_key_;
  size_t unanswered_request_count_ = 0;
  Timer step_timer_{context_.runtime};
};

}  // namespace epochfs::client
