#include "admin/store_survey.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "client/link/replica_reply.h"

namespace epochfs::admin {

void add_missing_stores(AdminConnection& connection, proto::MembershipStatus& status) {
  proto::Message request;
  request.mutable_leader_request();
  std::optional<std::vector<client::ReplicaReply>> replies;
  ShardId shard_id = 0;
  for (proto::ShardReport& report : *status.mutable_shards()) {
    const auto healthy_ids = report.healthy_server_ids();
    report.clear_healthy_server_ids();
    for (const ServerId server_id : healthy_ids) {
      if (std::ranges::count(report.stores(), server_id, &proto::StoreHealth::server_id) == 0) {
        if (!replies) {
          replies = connection.run_survey(request, /*waits_for_followers=*/true);
        }
        const auto reply = std::ranges::find_if(*replies, [&](const client::ReplicaReply& other) {
          return other.shard_id == shard_id && other.server_id == server_id;
        });
        if (reply == replies->end()) {
          continue;
        }
        if (reply->message.not_leader().has_store_health()) {
          *report.add_stores() = reply->message.not_leader().store_health();
        }
      }
      report.add_healthy_server_ids(server_id);
    }
    ++shard_id;
  }
}

}  // namespace epochfs::admin
