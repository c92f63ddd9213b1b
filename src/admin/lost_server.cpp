#include "admin/lost_server.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <set>
#include <string>
#include <thread>
#include <utility>

#include "client/link/replica_reply.h"
#include "client/link/reply_error.h"
#include "model/cluster_map.h"

namespace epochfs::admin {
namespace {

constexpr Duration kRepetitionInterval = std::chrono::milliseconds(500);

Result<void> check_servers(AdminConnection& connection, const std::vector<ServerId>& server_ids) {
  const proto::ClusterMap& map = connection.get_cluster_map();
  for (const ServerId server_id : server_ids) {
    if (std::cmp_greater_equal(server_id, map.server_addresses_size())) {
      return make_error(std::errc::invalid_argument, "server_id={} is not below server_count={}",
                        server_id, map.server_addresses_size());
    }
    if (connection.is_server_answering(server_id)) {
      return make_error(std::errc::device_or_resource_busy,
                        "server_id={} answers at {}, so it is not lost", server_id,
                        map.server_addresses(static_cast<int>(server_id)));
    }
  }
  // No shard gets a declaration that another one would refuse.
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    const std::vector<ServerId> host_ids = list_host_ids(map.shards(shard_id));
    const size_t lost_count = std::ranges::count_if(
        host_ids, [&](ServerId host_id) { return contains_server(server_ids, host_id); });
    if (2 * lost_count >= host_ids.size()) {
      return make_error(std::errc::invalid_argument,
                        "shard_id={} has no majority of its servers {} without server_ids={}",
                        shard_id, host_ids, server_ids);
    }
  }
  return {};
}

// Returns the shards that still depend on the declaration.
Result<std::set<ShardId>> list_unfinished_shards(const proto::ClusterMap& map,
                                                 const std::vector<client::ReplicaReply>& replies,
                                                 const std::vector<ServerId>& server_ids) {
  const auto lists_lost_server = [&](const auto& listed_ids) {
    return std::ranges::find_first_of(listed_ids, server_ids) != listed_ids.end();
  };
  std::set<ShardId> shard_ids;
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    if (lists_lost_server(list_host_ids(map.shards(shard_id)))) {
      shard_ids.insert(shard_id);
    }
  }
  for (const client::ReplicaReply& reply : replies) {
    if (reply.message.has_failure()) {
      return tl::unexpected(client::get_reply_error(reply.message));
    }
    if (reply.is_from_leader() &&
        (!has_format_version(map, 2) ||
         !lists_lost_server(reply.message.not_leader().present_server_ids()))) {
      shard_ids.erase(reply.shard_id);
    }
  }
  return shard_ids;
}

}  // namespace

Result<void> declare_servers_lost(AdminConnection& connection,
                                  const std::vector<ServerId>& server_ids, Duration timeout) {
  connection.refresh_cluster_map();
  RETURN_IF_ERROR(check_servers(connection, server_ids));
  const proto::ClusterMap& map = connection.get_cluster_map();
  proto::Message request;
  request.mutable_lost_server_declaration()->mutable_server_ids()->Assign(server_ids.begin(),
                                                                          server_ids.end());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(kRepetitionInterval)) {
    const std::vector<client::ReplicaReply> replies = connection.survey_replicas(request);
    ASSIGN_OR_RETURN(const std::set<ShardId> shard_ids,
                     list_unfinished_shards(map, replies, server_ids));
    if (shard_ids.empty()) {
      return {};
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      std::string causes;
      for (const client::AwaitedServer& server : client::list_awaited_servers(map, replies)) {
        causes += "; " + client::describe_awaited_server(server);
      }
      return make_error(std::errc::timed_out,
                        "shard_ids={} have not recorded the loss within --timeout{}", shard_ids,
                        causes);
    }
  }
}

}  // namespace epochfs::admin
