#pragma once

#include <functional>
#include <map>
#include <memory>

#include "model/space.h"
#include "runtime/timer.h"
#include "server/shard_context.h"
#include "server/space/pool_client.h"

namespace epochfs::server {

// Sends one ReclaimRequest to every shard, this one included, and waits a bounded time.
class ReclaimRound {
 public:
  // `on_progress` runs after each reply and at the timeout. It may destroy this object.
  ReclaimRound(ShardContext& context, const PoolClient& pool, const proto::ReclaimRequest& request,
               const Task& on_progress);

  [[nodiscard]] bool is_finished() const { return unanswered_calls_.empty(); }
  // Whether an immediate further round could free more space than this one did.
  [[nodiscard]] bool may_return_more() const { return may_return_more_; }
  // Whether the sessions and shards that did not answer hold `shortfall`, and so much space that
  // the file system is not nearly full.
  [[nodiscard]] bool is_space_expected(const Space& shortfall) const;

 private:
  std::map<ShardId, std::unique_ptr<PeerCall>> unanswered_calls_;
  bool may_return_more_ = false;
  Space used_;
  Space expected_;
  Timer timer_;
};

}  // namespace epochfs::server
