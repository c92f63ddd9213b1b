#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/timer.h"
#include "server/shard_context.h"

namespace epochfs {

// Sends one ReclaimRequest to every shard, this one included, and waits a bounded time.
class ReclaimRound {
 public:
  // `on_progress` runs after each reply and at the timeout. It may destroy this object.
  ReclaimRound(ShardContext& context, const proto::ReclaimRequest& request,
               const Task& on_progress);

  [[nodiscard]] bool is_finished() const { return unanswered_count_ == 0; }
  // Whether a further round could free more space than this one did.
  [[nodiscard]] bool has_pending_recalls() const { return has_pending_recalls_; }

 private:
  std::vector<std::unique_ptr<PeerCall>> calls_;
  int unanswered_count_;
  bool has_pending_recalls_ = false;
  Timer timer_;
};

}  // namespace epochfs
