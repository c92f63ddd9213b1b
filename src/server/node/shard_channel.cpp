#include "server/node/shard_channel.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

constexpr Duration kHelloTimeout = std::chrono::seconds(1);
constexpr Duration kRetryDelayStep = std::chrono::milliseconds(5);
constexpr int kMaxRetryDelayStepCount = 30;

}  // namespace

ShardChannel::ShardChannel(Runtime& runtime, const proto::ClusterMap& cluster_map, ShardId shard_id,
                           Handlers handlers)
    : runtime_(runtime),
      cluster_map_(cluster_map),
      shard_id_(shard_id),
      handlers_(std::move(handlers)),
      server_id_(get_placement(cluster_map, shard_id).server_ids(0)),
      timer_(runtime),
      watch_(runtime, shard_id, make_watch_handlers()) {}

void ShardChannel::send_request(uint64_t request_id, proto::PeerRequest request) {
  auto message = std::make_shared<proto::Message>();
  message->set_request_id(request_id);
  *message->mutable_peer_request() = std::move(request);
  requests_.emplace(request_id, message);
  if (is_leader_confirmed_) {
    connection_->send_shared_message(std::move(message));
  } else if (!timer_.is_pending()) {
    open_connection();
  }
  watch_.start_watching();
}

std::vector<ServerId> ShardChannel::list_member_ids() const {
  return list_host_ids(get_placement(cluster_map_, shard_id_));
}

LeaderWatch::Handlers ShardChannel::make_watch_handlers() {
  return {.get_received_bytes = [this]() -> std::optional<uint64_t> {
            if (requests_.empty()) {
              return std::nullopt;
            }
            return connection_ == nullptr ? 0 : connection_->get_received_bytes();
          },
          .choose_witness =
              [this] {
                const std::optional<ServerId> id = draw_other_server(
                    list_member_ids(), server_id_, runtime_.generate_random_number());
                return id ? std::optional(cluster_map_.server_addresses(static_cast<int>(*id)))
                          : std::nullopt;
              },
          .follow_hint =
              [this](const proto::NotLeader& hint) {
                if (!hint.has_leader_server_id() || hint.leader_server_id() == server_id_) {
                  return false;
                }
                schedule_reconnection(hint.leader_server_id());
                return true;
              }};
}

void ShardChannel::open_connection() {
  connection_ =
      runtime_.connect({.address = cluster_map_.server_addresses(static_cast<int>(server_id_)),
                        .service_id = shard_id_,
                        .is_bulk = true});
  connection_->set_handlers(
      {.on_message = [this](proto::Message message) { handle_message(std::move(message)); },
       .on_closed = [this](const Error&) { schedule_reconnection(std::nullopt); }});
  proto::Message message;
  proto::PeerHello& hello = *message.mutable_peer_request()->mutable_hello() =
      handlers_.make_hello();
  hello.set_connection_number(++connection_count_);
  connection_->send_message(std::move(message));
  timer_.start_once(kHelloTimeout, [this] { schedule_reconnection(std::nullopt); });
}

void ShardChannel::handle_message(proto::Message message) {
  if (!message.has_peer_reply()) {
    const proto::NotLeader& hint = message.not_leader();
    schedule_reconnection(hint.has_leader_server_id() ? std::optional(hint.leader_server_id())
                                                      : std::nullopt);
  } else if (!is_leader_confirmed_) {
    handlers_.on_hello_reply(message.peer_reply().hello());
    if (message.peer_reply().hello().later_term() != 0) {
      schedule_reconnection(server_id_);
      return;
    }
    is_leader_confirmed_ = true;
    timer_.cancel();
    for (const auto& [request_id, request] : requests_) {
      connection_->send_shared_message(request);
    }
  } else if (const auto request = requests_.extract(message.request_id())) {
    failure_count_ = 0;
    handlers_.on_reply(request.mapped()->peer_request(), std::move(message));
  }
}

void ShardChannel::schedule_reconnection(std::optional<ServerId> leader_id) {
  PROBE("node.peer_reconnection");
  connection_.reset();
  is_leader_confirmed_ = false;
  const std::vector<ServerId> member_ids = list_member_ids();
  if (leader_id && contains_server(member_ids, *leader_id)) {
    server_id_ = *leader_id;
  } else {
    member_index_ = (member_index_ + 1) % member_ids.size();
    server_id_ = member_ids[member_index_];
  }
  timer_.start_once(kRetryDelayStep * failure_count_, [this] {
    if (!requests_.empty()) {
      open_connection();
    }
  });
  failure_count_ = std::min(failure_count_ + 1, kMaxRetryDelayStepCount);
}

}  // namespace epochfs::server
