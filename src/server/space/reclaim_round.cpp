#include "server/space/reclaim_round.h"

#include <utility>

#include "base/probe.h"
#include "server/space/space_reclaimer.h"

namespace epochfs::server {
namespace {

// Long enough for a shard to elect a new leader.
constexpr Duration kShardTimeout = std::chrono::seconds(5);
// A request is refused without waiting for less than this fraction of the used space.
constexpr uint64_t kNegligibleSpaceDivisor = 8;

}  // namespace

ReclaimRound::ReclaimRound(ShardContext& context, const PoolClient& pool,
                           const proto::ReclaimRequest& request, const Task& on_progress)
    : timer_(context.get_runtime()) {
  proto::PeerRequest peer_request;
  *peer_request.mutable_reclaim() = request;
  for (int shard_id = 0; shard_id < context.get_cluster_map().shards_size(); ++shard_id) {
    unanswered_calls_[shard_id] = context.call_shard(
        shard_id, peer_request, [this, shard_id, on_progress](const proto::PeerReply& reply) {
          unanswered_calls_.erase(shard_id);
          may_return_more_ = may_return_more_ || reply.reclaim().may_return_more();
          used_ += decode_space(reply.reclaim().used());
          expected_ += decode_space(reply.reclaim().expected());
          on_progress();
        });
  }
  const Duration recall_timeout =
      request.may_recall_grants() ? SpaceReclaimer::kRecallTimeout : Duration::zero();
  timer_.start_once(kShardTimeout + recall_timeout, [this, &pool, on_progress] {
    PROBE("space.reclaim_timeout");
    for (const auto& [shard_id, call] : std::exchange(unanswered_calls_, {})) {
      expected_ += pool.get_allowance(shard_id);
    }
    on_progress();
  });
}

bool ReclaimRound::is_space_expected(const Space& shortfall) const {
  const Space negligible{shortfall.bytes == 0 ? 0 : used_.bytes / kNegligibleSpaceDivisor,
                         shortfall.inodes == 0 ? 0 : used_.inodes / kNegligibleSpaceDivisor};
  return expected_.covers(get_maximum(shortfall, negligible));
}

}  // namespace epochfs::server
