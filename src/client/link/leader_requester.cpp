#include "client/link/leader_requester.h"

#include <utility>

#include "client/link/reply_error.h"

namespace epochfs::client {
namespace {

constexpr Duration kIdleTimeout = std::chrono::minutes(1);

}  // namespace

void LeaderRequester::send_request(const proto::ClusterMap& cluster_map, ShardId shard_id,
                                   proto::Message request,
                                   std::function<void(Result<proto::Message>)> on_reply) {
  if (std::cmp_greater_equal(shard_id, cluster_map.shards_size())) {
    runtime_.post_task([shard_id, on_reply = std::move(on_reply)] {
      on_reply(make_error(std::errc::not_connected, "shard_id={} is not known yet", shard_id));
    });
    return;
  }
  ++request_count_;
  idle_timer_.cancel();
  links_.try_emplace(shard_id, runtime_, make_link_options(cluster_map, shard_id))
      .first->second.send_request(std::move(request), Channel::kControl,
                                  [this, on_reply = std::move(on_reply)](proto::Message reply) {
                                    if (--request_count_ == 0) {
                                      idle_timer_.start_once(kIdleTimeout,
                                                             [this] { links_.clear(); });
                                    }
                                    if (reply.has_failure()) {
                                      on_reply(tl::unexpected(get_reply_error(reply)));
                                    } else {
                                      on_reply(std::move(reply));
                                    }
                                  });
}

}  // namespace epochfs::client
