#include "server/node/shard_channel.h"

#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

constexpr Duration kHelloTimeout = std::chrono::seconds(1);
constexpr Duration kInitialRetryDelay = std::chrono::milliseconds(10);
// Longer than a failover, so that no follower relays to a leader that has died.
constexpr Duration kRelayDelay = std::chrono::seconds(3);

}  // namespace

ShardChannel::ShardChannel(Runtime& runtime, const proto::ClusterMap& cluster_map, ShardId shard_id,
                           Handlers handlers)
    : runtime_(runtime),
      cluster_map_(cluster_map),
      shard_id_(shard_id),
      handlers_(std::move(handlers)),
      hello_timer_(runtime),
      search_(runtime, shard_id, kInitialRetryDelay, make_search_handlers()) {}

void ShardChannel::send_request(uint64_t request_id, proto::PeerRequest request) {
  auto message = std::make_shared<proto::Message>();
  message->set_request_id(request_id);
  *message->mutable_peer_request() = std::move(request);
  requests_.emplace(request_id, message);
  if (leader_connection_ != nullptr) {
    leader_connection_->send_shared_message(std::move(message));
  } else if (!hello_timer_.is_pending() && !search_.is_attempt_scheduled()) {
    send_hello();
  }
  search_.start_watching();
}

LeaderSearch::Handlers ShardChannel::make_search_handlers() {
  return {.get_servers =
              [this] {
                const auto& addresses = cluster_map_.server_addresses();
                return ShardServers{
                    .addresses = {addresses.begin(), addresses.end()},
                    .member_ids = list_host_ids(get_placement(cluster_map_, shard_id_))};
              },
          .get_received_bytes = [this]() -> std::optional<uint64_t> {
            if (requests_.empty()) {
              return std::nullopt;
            }
            // Not the bytes: the network threads of a hung leader still send keepalives.
            return reply_count_;
          },
          .on_other_leader =
              [this](const proto::NotLeader& hint) {
                if (hint.leader_server_id() != relayed_leader_id_) {
                  schedule_hello(hint.leader_server_id());
                }
              },
          .on_attempt =
              [this] {
                if (requests_.empty()) {
                  search_connections_.clear();
                  first_hello_times_.clear();
                } else {
                  send_hello();
                }
              }};
}

void ShardChannel::send_hello() {
  const ServerId server_id = search_.get_candidate_id();
  auto& [connection, is_hello_pending] = search_connections_[server_id];
  if (connection == nullptr) {
    PROBE("node.peer_connection_opened");
    connection =
        runtime_.connect({.address = cluster_map_.server_addresses(static_cast<int>(server_id)),
                          .service_id = shard_id_,
                          .is_bulk = true});
    connection->set_handlers(
        {.on_message = std::bind_front(&ShardChannel::handle_message, this, server_id),
         .on_closed = [this, server_id](const Error&) { close_connection(server_id); }});
  }
  if (!std::exchange(is_hello_pending, true)) {
    proto::Message message;
    proto::PeerHello& hello = *message.mutable_peer_request()->mutable_hello() =
        handlers_.make_hello();
    hello.set_connection_number(++hello_count_);
    first_hello_times_.try_emplace(server_id, runtime_.get_time());
    for (const auto& [member_id, time] : first_hello_times_) {
      if (runtime_.get_time() - time >= kRelayDelay) {
        hello.add_unreachable_server_ids(member_id);
      }
    }
    connection->send_message(std::move(message));
  }
  hello_timer_.start_once(kHelloTimeout, [this] { schedule_hello(std::nullopt); });
}

void ShardChannel::handle_message(ServerId sender_id, proto::Message message) {
  first_hello_times_.erase(sender_id);
  if (!message.has_peer_reply()) {
    if (leader_connection_ == nullptr) {
      search_connections_.at(sender_id).is_hello_pending = false;
    }
    if (message.not_leader().has_leader_server_id()) {
      schedule_hello(message.not_leader().leader_server_id());
    } else if (sender_id == search_.get_candidate_id()) {
      schedule_hello(std::nullopt);
    }
  } else if (leader_connection_ == nullptr) {
    handlers_.on_hello_reply(message.peer_reply().hello());
    if (message.peer_reply().hello().later_term() == 0) {
      confirm_leader(sender_id);
      if (message.peer_reply().hello().has_relayed_leader_id()) {
        relayed_leader_id_ = message.peer_reply().hello().relayed_leader_id();
      }
    } else {
      search_connections_.erase(sender_id);
      schedule_hello(sender_id);
    }
  } else if (const auto request = requests_.extract(message.request_id())) {
    ++reply_count_;
    search_.reset_delay();
    handlers_.on_reply(request.mapped()->peer_request(), std::move(message));
  }
}

void ShardChannel::confirm_leader(ServerId leader_id) {
  search_.confirm_leader(leader_id);
  leader_connection_ = std::move(search_connections_.at(leader_id).connection);
  first_hello_times_.clear();
  search_connections_.clear();
  hello_timer_.cancel();
  for (const auto& [request_id, request] : requests_) {
    leader_connection_->send_shared_message(request);
  }
}

void ShardChannel::close_connection(ServerId server_id) {
  search_connections_.erase(server_id);
  if (server_id == search_.get_candidate_id()) {
    schedule_hello(std::nullopt);
  }
}

void ShardChannel::schedule_hello(std::optional<ServerId> leader_id) {
  PROBE("node.peer_reconnection");
  leader_connection_.reset();
  relayed_leader_id_.reset();
  hello_timer_.cancel();
  search_.schedule_attempt(leader_id);
}

}  // namespace epochfs::server
