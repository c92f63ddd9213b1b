#include "server/coordinator/status_query.h"

#include <algorithm>
#include <utility>

#include "lease/lease_segment.h"
#include "proto/message.pb.h"
#include "server/space/space_pool.h"

namespace epochfs::server {
namespace {

constexpr Duration kShardStatusTimeout = std::chrono::seconds(2);

}  // namespace

StatusQuery::StatusQuery(ShardContext& context, const proto::ClusterStatusRequest& request,
                         Requester requester, uint64_t credential_id,
                         std::function<bool(SessionId)> is_waiter_visible, Task on_finished)
    : requester_(std::move(requester)),
      credential_id_(credential_id),
      is_waiter_visible_(std::move(is_waiter_visible)),
      on_finished_(std::move(on_finished)),
      timer_(context.get_runtime()) {
  const proto::ClusterMap& cluster_map = context.get_cluster_map();
  *reply_.mutable_capacity() = encode_space(make_capacity(cluster_map.capacity_bytes()));
  proto::PeerRequest peer_request;
  *peer_request.mutable_status() = request;
  for (int shard_id = 0; shard_id < cluster_map.shards_size(); ++shard_id) {
    reply_.add_shards()->set_shard_id(shard_id);
    calls_.push_back(
        context.call_shard(shard_id, peer_request, [this, shard_id](proto::PeerReply reply) {
          if (reply.status().has_cluster_capacity()) {
            *reply_.mutable_capacity() = reply.status().cluster_capacity();
          }
          *reply_.mutable_shards(shard_id) = std::move(*reply.mutable_status());
          if (++reply_count_ == calls_.size()) {
            finish_query();
          }
        }));
  }
  timer_.start_once(kShardStatusTimeout, [this] { finish_query(); });
}

void StatusQuery::finish_query() {
  for (proto::ShardStatus& shard : *reply_.mutable_shards()) {
    reply_.mutable_capacity()->set_bytes(reply_.capacity().bytes() + shard.saved_bytes());
    auto& blockers = *shard.mutable_blockers();
    blockers.erase(std::remove_if(blockers.begin(), blockers.end(),
                                  [&](const proto::Blocker& blocker) {
                                    return !is_waiter_visible_(blocker.waiter_session_id());
                                  }),
                   blockers.end());
    // Only a credential that may act as root sees every id. Any other must be among the holders.
    if (!is_waiter_visible_(lease::kNoSessionId) &&
        std::ranges::none_of(shard.path_report().holders(), is_waiter_visible_,
                             &proto::LeaseHolder::session_id)) {
      shard.clear_path_report();
    }
    auto& jobs = *shard.mutable_jobs();
    jobs.erase(std::remove_if(jobs.begin(), jobs.end(),
                              [&](const proto::JobSummary& job) {
                                return job.credential_id() != credential_id_ &&
                                       !is_waiter_visible_(lease::kNoSessionId);
                              }),
               jobs.end());
  }
  proto::Message message;
  *message.mutable_cluster_status_reply() = std::move(reply_);
  requester_.send_reply(std::move(message));
  std::exchange(on_finished_, nullptr)();
}

}  // namespace epochfs::server
