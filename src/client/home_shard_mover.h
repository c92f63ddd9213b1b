#pragma once

#include <cstdint>
#include <functional>

#include "client/session.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Spreads existing sessions over the shards that a growing cluster adds. A session cannot change
// its shard, so an idle one is closed, and the servers choose the home of its successor.
class HomeShardMover {
 public:
  struct Handlers {
    // Whether the end of the session would go unnoticed by programs, apart from a cold cache.
    std::function<bool()> is_unused;
    Task close_session;
  };

  // `shard_count` is the number of open shards when `session` was opened.
  HomeShardMover(Session& session, uint32_t shard_count, Handlers handlers);

  void update_shard_count(uint32_t shard_count);

 private:
  void move_if_idle();

  Session& session_;
  uint32_t shard_count_;
  Handlers handlers_;
  Sequence last_seen_sequence_ = 0;
  Timer timer_;  // Pending once the session is selected to move.
};

}  // namespace epochfs::client
