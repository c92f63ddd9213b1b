#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "server/leases/lease_table.h"
#include "server/shard_context.h"
#include "server/step_scheduler.h"

namespace epochfs::server {

// Lowers the leases of accepted releases. A release that needs more than one step is stored with
// its progress, so that a later leader finishes it.
class ReleaseQueue {
 public:
  // Receives the session, the generation of the recall, and the limits.
  using ReleaseHandler = std::function<void(SessionId, uint64_t, std::span<const LeaseRange>)>;

  // Calls `on_resumed` for each stored release. Until `on_finished` is called for a release, no key
  // of its limits may be granted to its session.
  ReleaseQueue(ShardContext& context, LeaseTable& leases, const ReleaseHandler& on_resumed,
               ReleaseHandler on_finished);

  // `limits` must be ascending and disjoint. May call `on_finished` before it returns.
  void start_release(SessionId session_id, uint64_t generation, std::vector<LeaseRange> limits);
  // Drops the session's releases without calling `on_finished`.
  void remove_session(SessionId session_id);

 private:
  using ReleaseId = std::pair<SessionId, uint64_t>;  // With the generation.
  struct Release {
    std::vector<LeaseRange> limits;
    Key next_key;
  };

  void continue_next_release();
  void write_progress(const ReleaseId& release_id, Key next_key);
  void erase_records(const ReleaseId& release_id);

  storage::RecordStore& records_;
  LeaseTable& leases_;
  ReleaseHandler on_finished_;
  std::map<ReleaseId, Release> releases_;
  ReleaseId last_continued_id_;  // The releases take steps in round-robin order.
  StepScheduler steps_;
};

}  // namespace epochfs::server
