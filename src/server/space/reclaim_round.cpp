#include "server/space/reclaim_round.h"

#include "base/probe.h"
#include "server/space/space_reclaimer.h"

namespace epochfs {
namespace {

// Long enough for a shard to elect a new leader.
constexpr Duration kShardTimeout = std::chrono::seconds(5);

}  // namespace

ReclaimRound::ReclaimRound(ShardContext& context, const proto::ReclaimRequest& request,
                           const Task& on_progress)
    : unanswered_count_(context.get_cluster_map().shards_size()), timer_(context.get_runtime()) {
  proto::PeerRequest peer_request;
  *peer_request.mutable_reclaim() = request;
  for (int shard_id = 0; shard_id < unanswered_count_; ++shard_id) {
    calls_.push_back(context.call_shard(
        shard_id, peer_request, [this, on_progress](const proto::PeerReply& reply) {
          --unanswered_count_;
          has_pending_recalls_ = has_pending_recalls_ || reply.reclaim().has_pending_recalls();
          on_progress();
        }));
  }
  const Duration recall_timeout =
      request.may_recall_grants() ? SpaceReclaimer::kRecallTimeout : Duration::zero();
  timer_.start_once(kShardTimeout + recall_timeout, [this, on_progress] {
    PROBE("space.reclaim_timeout");
    calls_.clear();
    unanswered_count_ = 0;
    on_progress();
  });
}

}  // namespace epochfs
