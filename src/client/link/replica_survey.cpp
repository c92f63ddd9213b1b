#include "client/link/replica_survey.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>

#include "client/link/replica_reply.h"
#include "model/cluster_map.h"

namespace epochfs::client {
namespace {

constexpr Duration kSurveyTimeout = std::chrono::seconds(2);

}  // namespace

ReplicaSurvey::ReplicaSurvey(Runtime& runtime, const proto::ClusterMap& cluster_map,
                             const proto::Message& request, ReplyHandler on_done,
                             bool waits_for_followers)
    : on_done_(std::move(on_done)), waits_for_followers_(waits_for_followers), timer_(runtime) {
  for (ShardId shard_id = 0; shard_id < count_placements(cluster_map); ++shard_id) {
    for (const ServerId server_id : list_host_ids(get_placement(cluster_map, shard_id))) {
      const ReplicaKey key(shard_id, server_id);
      std::unique_ptr<Connection>& connection = connections_[key] =
          runtime.connect({.address = cluster_map.server_addresses(static_cast<int>(server_id)),
                           .service_id = shard_id});
      connection->set_handlers({.on_message =
                                    [this, key](proto::Message message) {
                                      replies_.push_back(
                                          {key.first, key.second, std::move(message)});
                                      finish_request(key);
                                    },
                                .on_closed = [this, key](const Error&) { finish_request(key); }});
      proto::Message message = request;
      message.set_destination_server_id(server_id);
      connection->send_message(std::move(message));
    }
  }
  timer_.start_once(connections_.empty() ? Duration::zero() : kSurveyTimeout,
                    [this] { finish_survey(); });
}

ReplicaSurvey::~ReplicaSurvey() = default;

void ReplicaSurvey::finish_request(ReplicaKey key) {
  connections_.erase(key);
  if (std::ranges::all_of(connections_, [this](const auto& element) {
        return !waits_for_followers_ && has_leader_replied(replies_, element.first.first);
      })) {
    finish_survey();
  }
}

void ReplicaSurvey::finish_survey() {
  timer_.cancel();
  connections_.clear();
  std::exchange(on_done_, nullptr)(std::move(replies_));
}

bool has_leader_replied(const std::vector<ReplicaReply>& replies, ShardId shard_id) {
  return std::ranges::any_of(replies, [shard_id](const ReplicaReply& reply) {
    return reply.shard_id == shard_id && reply.is_from_leader();
  });
}

std::vector<AwaitedServer> list_awaited_servers(const proto::ClusterMap& cluster_map,
                                                const std::vector<ReplicaReply>& replies) {
  std::map<ServerId, std::set<ShardId>> shard_ids_by_server;
  for (const ReplicaReply& reply : replies) {
    for (const ServerId server_id : reply.message.not_leader().awaited_server_ids()) {
      if (!has_leader_replied(replies, reply.shard_id)) {
        shard_ids_by_server[server_id].insert(reply.shard_id);
      }
    }
  }
  std::vector<AwaitedServer> servers;
  for (const auto& [server_id, shard_ids] : shard_ids_by_server) {
    const bool is_known = std::cmp_less(server_id, cluster_map.server_addresses_size());
    servers.push_back(
        {.server_id = server_id,
         .address = is_known ? cluster_map.server_addresses(static_cast<int>(server_id))
                             : "unknown address",
         .shard_ids = {shard_ids.begin(), shard_ids.end()},
         .is_answering = std::ranges::count(replies, server_id, &ReplicaReply::server_id) != 0});
  }
  return servers;
}

std::string describe_awaited_server(const AwaitedServer& server) {
  return fmt::format("shards {} wait for server {} ({})", server.shard_ids, server.server_id,
                     server.address);
}

std::string advise_on_awaited_server(const AwaitedServer& server) {
  if (server.is_answering) {
    return fmt::format(
        "{}. It runs, but the other servers cannot reach it or refuse it; see their logs",
        describe_awaited_server(server));
  }
  return fmt::format("{}. Start it, or if its disk is gone for good: epochfs admin declare-lost {}",
                     describe_awaited_server(server), server.server_id);
}

}  // namespace epochfs::client
