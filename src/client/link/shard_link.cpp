#include "client/link/shard_link.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <numeric>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/map_history.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

constexpr Duration kInitialReconnectDelay = std::chrono::milliseconds(25);
// The control connection detects a lost server. On a saturated link a bulk connection is silent for
// seconds while TCP retransmits, and a reconnection would send every batch in flight again.
constexpr Duration kBulkIdleTimeout = std::chrono::seconds(20);
// An attempt to connect may take this many times as long as a probe. On a link with much jitter,
// one handshake can take three times as long as another.
constexpr int kAttemptDurationFactor = 4;
constexpr uint64_t kFailuresPerBootstrapRequest = 4;
// A follower relays once the leader has been named in vain for this long, and this often. A leader
// that is merely busy with handshakes must not cause that.
constexpr Duration kRelayDelay = std::chrono::seconds(5);
constexpr int kMinRelayHintCount = 3;
// So many reports of silence take longer than the interval of the keepalives.
constexpr int kMaxRelaySilenceCount = 3;

std::optional<ServerId> get_hinted_leader_id(const proto::NotLeader& hint) {
  return hint.has_leader_server_id() ? std::optional(hint.leader_server_id()) : std::nullopt;
}

}  // namespace

ShardLinkOptions make_link_options(const proto::ClusterMap& cluster_map, ShardId shard_id) {
  const auto& addresses = cluster_map.server_addresses();
  ShardServers servers{.addresses = {addresses.begin(), addresses.end()},
                       .member_ids = list_host_ids(get_placement(cluster_map, shard_id))};
  for (ServerId server_id = 0; server_id < servers.addresses.size(); ++server_id) {
    if (is_server_active(cluster_map, server_id) &&
        !contains_server(servers.member_ids, server_id)) {
      servers.fallback_ids.push_back(server_id);
    }
  }
  return {.servers = std::move(servers),
          .shard_id = shard_id,
          .map_version = cluster_map.version(),
          .map_origin_id = get_origin_id(cluster_map),
          .min_peer_format_version = get_min_peer_format_version(cluster_map)};
}

ShardLinkOptions make_bootstrap_options(std::vector<std::string> server_addresses) {
  ShardServers servers{.addresses = std::move(server_addresses)};
  servers.member_ids.resize(servers.addresses.size());
  std::iota(servers.member_ids.begin(), servers.member_ids.end(), 0);
  return {.servers = std::move(servers)};
}

ShardLink::ShardLink(Runtime& runtime, ShardLinkOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      search_(runtime, options_.shard_id, kInitialReconnectDelay, make_search_handlers()) {
  connect_to_candidate();
}

uint64_t ShardLink::send_request(proto::Message message, Channel channel, ReplyHandler on_reply,
                                 uint64_t expected_reply_bytes) {
  const uint64_t request_id = next_request_id_++;
  message.set_request_id(request_id);
  Request& request = requests_[request_id];
  request.transfer_bytes = message.ByteSizeLong() + expected_reply_bytes;
  request.is_download = expected_reply_bytes != 0;
  request.message = std::make_shared<const proto::Message>(std::move(message));
  request.channel = channel;
  request.on_reply = std::move(on_reply);
  transmit_request(request);
  if (options_.map_version) {
    search_.start_watching();
  }
  return request_id;
}

void ShardLink::check_history(std::function<void(const std::string&)> on_history_lost,
                              std::optional<proto::HistoryPosition> position) {
  on_history_lost_ = std::move(on_history_lost);
  if (position) {
    history_position_ = std::move(position);
    if (!lanes_.empty()) {
      send_history_check(*lanes_.front().connection);
    }
  }
}

void ShardLink::abandon_request(uint64_t request_id) { remove_request(request_id); }

void ShardLink::reset_connections() {
  if (!lanes_.empty()) {
    handle_failure("the connections were reset", search_.get_candidate_id());
  }
}

uint64_t ShardLink::get_sent_bytes() const {
  uint64_t size_bytes = closed_sent_bytes_;
  for (const Lane& lane : lanes_) {
    size_bytes += lane.connection->get_sent_bytes();
  }
  return size_bytes;
}

uint64_t ShardLink::get_received_bytes() const {
  uint64_t size_bytes = closed_received_bytes_;
  for (const Lane& lane : lanes_) {
    size_bytes += lane.connection->get_received_bytes();
  }
  return size_bytes;
}

uint64_t ShardLink::get_control_bytes() const {
  return lanes_.empty() ? 0 : lanes_.front().connection->get_received_bytes();
}

void ShardLink::send_probe(proto::Message request) {
  if (!probe_target_id_) {
    return;
  }
  PROBE("client.leader_probed");
  Connection& connection =
      *probe_connections_.emplace_back(connect_to_server(*probe_target_id_, false));
  connection.set_handlers({
      .on_message =
          [this, server_id = *probe_target_id_, initial_bytes = get_control_bytes(),
           send_time = runtime_.get_time()](const proto::Message& reply) {
            // The renewal waits behind a large reply, whose transfer a reconnection would restart.
            if (!reply.has_not_leader() &&
                get_control_bytes() >= initial_bytes + kMinTransferBytes) {
              PROBE("client.probe_beside_transfer");
              probe_connections_.clear();
              return;
            }
            // The attempt that an earlier answer has started is not stalled merely because this
            // probe overtook it.
            const TimePoint now = runtime_.get_time();
            if (probe_answer_time_ > now - kAttemptDurationFactor * (now - send_time)) {
              return;
            }
            PROBE("client.probe_reconnect");
            probe_answer_time_ = now;
            adopt_cluster_map(reply.not_leader().cluster_map());
            probe_target_id_.reset();
            const std::optional<ServerId> leader_id =
                reply.has_not_leader() ? get_hinted_leader_id(reply.not_leader()) : server_id;
            search_.reset_delay();
            handle_failure("it answered only on a new connection", leader_id);
            probe_connections_.clear();
          },
      .on_closed = [](const Error&) {},
  });
  send_history_check(connection);
  request.set_request_id(next_request_id_++);
  connection.send_message(std::move(request));
}

// After a failover all clients reconnect at once, and the handshakes limit how soon the leader
// serves them. Only a bulk request then opens the bulk connections.
void ShardLink::connect_to_candidate() {
  open_lanes(last_leader_id_ ? 1 : 1 + options_.bulk_connection_count);
  send_history_check(*lanes_.front().connection);
  for (auto& [request_id, request] : requests_) {
    transmit_request(request);
  }
}

void ShardLink::open_lanes(size_t lane_count) {
  while (lanes_.size() < lane_count) {
    lanes_.push_back(open_lane(/*is_bulk=*/!lanes_.empty()));
  }
}

ShardLink::Lane ShardLink::open_lane(bool is_bulk) {
  Lane lane{connect_to_server(search_.get_candidate_id(), is_bulk)};
  lane.connection->set_handlers({
      .on_message = [this](proto::Message message) { receive_message(std::move(message)); },
      .on_closed =
          [this, is_bulk](const Error& error) {
            if (!is_bulk && has_bulk_transfers() &&
                bulk_bytes_at_replacement_ != count_bulk_bytes()) {
              replace_control_connection();
            } else {
              handle_failure(error.message, std::nullopt);
            }
          },
  });
  return lane;
}

bool ShardLink::has_bulk_transfers() const {
  return std::any_of(lanes_.begin() + 1, lanes_.end(),
                     [](const Lane& lane) { return lane.outstanding_bytes != 0; });
}

uint64_t ShardLink::count_bulk_bytes() const {
  return std::accumulate(lanes_.begin() + 1, lanes_.end(), uint64_t{0},
                         [](uint64_t size_bytes, const Lane& lane) {
                           return size_bytes + lane.connection->get_sent_bytes() +
                                  lane.connection->get_received_bytes();
                         });
}

// After a change of this host's address, the old connections would only time out.
void ShardLink::replace_stranded_connections() {
  const uint64_t host_id = lanes_.front().connection->get_local_host_id();
  for (size_t index = 1; index < lanes_.size(); ++index) {
    if (const uint64_t lane_host_id = lanes_[index].connection->get_local_host_id();
        host_id != 0 && lane_host_id != 0 && lane_host_id != host_id) {
      PROBE("client.bulk_connection_replaced");
      replace_connection(index);
    }
  }
}

void ShardLink::replace_connection(size_t lane_index) {
  Lane& lane = lanes_[lane_index];
  closed_sent_bytes_ += lane.connection->get_sent_bytes();
  closed_received_bytes_ += lane.connection->get_received_bytes();
  lane = open_lane(/*is_bulk=*/lane_index != 0);
  if (lane_index == 0) {
    send_history_check(*lane.connection);
  }
  for (auto& [request_id, request] : requests_) {
    if (request.lane_index == lane_index) {
      request.lane_index.reset();
      transmit_request(request);
    }
  }
}

void ShardLink::replace_control_connection() {
  PROBE("client.control_connection_replaced");
  bulk_bytes_at_replacement_ = count_bulk_bytes();
  replace_connection(0);
  if (handlers_.on_reconnecting) {
    handlers_.on_reconnecting();
  }
}

std::unique_ptr<Connection> ShardLink::connect_to_server(ServerId server_id, bool is_bulk) {
  std::unique_ptr<Connection> connection = runtime_.connect({
      .address = options_.servers.addresses[server_id],
      .service_id = options_.shard_id,
      .peer_role = proto::ROLE_SERVER,
      .is_bulk = is_bulk,
      .is_compressed = true,
      .idle_timeout = is_bulk ? kBulkIdleTimeout : ConnectOptions().idle_timeout,
  });
  if (relayed_leader_id_) {
    proto::Message message;
    message.mutable_relay_request()->set_leader_server_id(*relayed_leader_id_);
    connection->send_message(std::move(message));
  }
  return connection;
}

// The bulk connections need no check, because they wait for a reply on the control connection.
void ShardLink::send_history_check(Connection& connection) {
  if (on_history_lost_ && history_position_) {
    proto::Message message;
    *message.mutable_history_check()->mutable_position() = *history_position_;
    connection.send_message(std::move(message));
  }
}

void ShardLink::record_history_position(const proto::HistoryPosition& position) {
  if (!history_position_ || std::pair(position.term(), position.index()) >
                                std::pair(history_position_->term(), history_position_->index())) {
    history_position_ = position;
  }
}

void ShardLink::transmit_request(Request& request) {
  const bool is_bulk = request.channel == Channel::kBulk;
  if (is_bulk && !lanes_.empty()) {
    open_lanes(1 + options_.bulk_connection_count);
  }
  if (lanes_.empty() || request.lane_index || (is_bulk && !is_leader_confirmed_)) {
    return;
  }
  request.lane_index = is_bulk ? select_bulk_lane(request.is_download) : 0;
  Lane& lane = lanes_[*request.lane_index];
  lane.outstanding_bytes += request.transfer_bytes;
  lane.is_downloading = request.is_download;
  lane.connection->send_shared_message(request.message);
}

// A connection carries one direction at a time, because the acknowledgement of an upload would
// follow all requested data. If the other direction has every connection, this one gets another.
size_t ShardLink::select_bulk_lane(bool is_download) {
  const auto get_cost = [=](const Lane& lane) {
    return std::pair(lane.outstanding_bytes != 0 && lane.is_downloading != is_download,
                     lane.outstanding_bytes);
  };
  const auto lane = std::ranges::min_element(lanes_.begin() + 1, lanes_.end(), {}, get_cost);
  if (!get_cost(*lane).first || lanes_.size() > 2 * options_.bulk_connection_count) {
    return lane - lanes_.begin();
  }
  PROBE("client.bulk_connection_added");
  open_lanes(lanes_.size() + 1);
  return lanes_.size() - 1;
}

void ShardLink::receive_message(proto::Message message) {
  if (message.has_cluster_map()) {
    adopt_cluster_map(message.cluster_map());
  }
  if (message.has_revocations()) {
    revocations_.add_revocations(message.revocations());
    if (handlers_.on_revocations) {
      handlers_.on_revocations();
    }
  }
  if (message.has_not_leader()) {
    adopt_cluster_map(message.not_leader().cluster_map());
    const proto::NotLeader& hint = message.not_leader();
    awaited_ids_.assign(hint.awaited_server_ids().begin(), hint.awaited_server_ids().end());
    follow_hint(hint, hint.is_other_cluster() ? "the server has another cluster id"
                                              : "the server does not lead the shard");
    return;
  }
  if (message.has_history_loss()) {
    if (on_history_lost_) {
      on_history_lost_(message.history_loss().reason());
    }
    return;
  }
  if (message.has_history_position()) {
    record_history_position(message.history_position());
  }
  // Any server sends its map, without a history check. Only a bootstrap link needs no leader.
  if (!message.has_cluster_map() || !options_.map_version) {
    confirm_leader();
  }
  if (message.has_shard_notification()) {
    if (handlers_.on_notification) {
      handlers_.on_notification(message.shard_notification());
    }
    return;
  }
  const auto request = requests_.find(message.request_id());
  if (request == requests_.end()) {
    return;
  }
  const proto::Message& sent = *request->second.message;
  const bool is_state_expected = sent.has_query_session() || sent.has_renew_session() ||
                                 !sent.close_session().epochs().empty();
  const ReplyHandler on_reply = remove_request(message.request_id());
  if (!is_state_expected && handlers_.on_session_inactive && message.has_session_state() &&
      message.session_state().phase() != proto::SESSION_PHASE_ACTIVE) {
    handlers_.on_session_inactive(message.session_state());
  } else {
    on_reply(std::move(message));
  }
}

void ShardLink::follow_hint(const proto::NotLeader& hint, std::string error) {
  const ServerId sender_id = search_.get_candidate_id();
  const std::optional<ServerId> leader_id = get_hinted_leader_id(hint);
  if (leader_id.value_or(sender_id) == sender_id) {
    // Another follower may know no leader merely because its own link is broken.
    if (repeated_hint_ && repeated_hint_->sender_id == sender_id) {
      repeated_hint_.reset();
    }
    handle_failure(std::move(error), leader_id);
    return;
  }
  if (!repeated_hint_ || repeated_hint_->leader_id != leader_id) {
    repeated_hint_ = {.leader_id = hint.leader_server_id(), .first_time = runtime_.get_time()};
  }
  repeated_hint_->sender_id = sender_id;
  const bool needs_relay = ++repeated_hint_->count >= kMinRelayHintCount &&
                           runtime_.get_time() - repeated_hint_->first_time >= kRelayDelay;
  handle_failure(std::move(error), needs_relay ? sender_id : leader_id);
  if (needs_relay) {
    PROBE("client.relay_requested");
    relayed_leader_id_ = leader_id;
  }
}

void ShardLink::confirm_leader() {
  if (!relayed_leader_id_) {
    repeated_hint_.reset();
  }
  if (std::exchange(bulk_bytes_at_replacement_, std::nullopt) && !lanes_.empty()) {
    replace_stranded_connections();
  }
  probe_connections_.clear();
  const bool is_reconnection = last_leader_id_.has_value();
  probe_target_id_ = last_leader_id_ = search_.get_candidate_id();
  if (std::exchange(is_leader_confirmed_, true)) {
    return;
  }
  search_.reset_delay();
  failure_count_ = 0;
  connection_error_.clear();
  awaited_ids_.clear();
  for (auto& [request_id, request] : requests_) {
    transmit_request(request);
  }
  if (is_reconnection && handlers_.on_newer_map) {
    request_leader_map();
  }
}

// A server that has restarted with another cluster file has other sites within one version.
void ShardLink::request_leader_map() {
  proto::Message request;
  request.mutable_cluster_map_request();
  send_request(std::move(request), Channel::kControl, [this](const proto::Message& reply) {
    const proto::ClusterMap& map = reply.cluster_map();
    if (map.version() == options_.map_version && get_origin_id(map) == options_.map_origin_id &&
        is_valid_cluster_map(map) && handlers_.on_newer_map) {
      handlers_.on_newer_map(map);
    }
  });
}

void ShardLink::adopt_cluster_map(const proto::ClusterMap& cluster_map) {
  // The cluster file changes the address of a bootstrap server within one version.
  if (!options_.map_version || cluster_map.version() < *options_.map_version ||
      (cluster_map.version() == *options_.map_version &&
       std::ranges::equal(cluster_map.server_addresses(), options_.servers.addresses)) ||
      !may_follow_from(cluster_map, *options_.map_version, options_.map_origin_id) ||
      !is_valid_cluster_map(cluster_map) || options_.shard_id >= count_placements(cluster_map) ||
      std::cmp_less(cluster_map.server_addresses_size(), options_.servers.addresses.size())) {
    return;
  }
  PROBE("client.newer_map");
  ShardLinkOptions options = make_link_options(cluster_map, options_.shard_id);
  options.bulk_connection_count = options_.bulk_connection_count;
  options.bootstrap_addresses = std::move(options_.bootstrap_addresses);
  options_ = std::move(options);
  if (handlers_.on_newer_map) {
    handlers_.on_newer_map(cluster_map);
  }
}

// All servers of the link's map may have been replaced.
void ShardLink::request_bootstrap_map() {
  std::vector<std::string> addresses = options_.bootstrap_addresses;
  for (const ServerId member_id : options_.servers.member_ids) {
    std::erase(addresses, options_.servers.addresses[member_id]);
  }
  if (addresses.empty() || bootstrap_connection_ != nullptr) {
    return;
  }
  PROBE("client.bootstrap_map_requested");
  bootstrap_connection_ = runtime_.connect(
      {.address = addresses[runtime_.generate_random_number() % addresses.size()]});
  bootstrap_connection_->set_handlers(
      {.on_message =
           [this](const proto::Message& reply) {
             adopt_cluster_map(reply.cluster_map());
             if (reply.has_history_loss() && on_history_lost_) {
               on_history_lost_(reply.history_loss().reason());
             }
             bootstrap_connection_.reset();
           },
       .on_closed = [this](const Error&) { bootstrap_connection_.reset(); }});
  proto::Message request;
  request.mutable_cluster_map_request();
  bootstrap_connection_->send_message(std::move(request));
}

LeaderSearch::Handlers ShardLink::make_search_handlers() {
  return {
      .get_servers = [this] { return options_.servers; },
      .get_received_bytes =
          [this] { return requests_.empty() ? std::nullopt : std::optional(get_received_bytes()); },
      .on_other_leader =
          [this](const proto::NotLeader& hint) {
            adopt_cluster_map(hint.cluster_map());
            if (hint.leader_server_id() != relayed_leader_id_) {
              follow_hint(hint, "it is silent, and another server leads");
              return;
            }
            const uint64_t size_bytes = get_received_bytes();
            relay_silence_count_ = std::exchange(relay_received_bytes_, size_bytes) == size_bytes
                                       ? relay_silence_count_ + 1
                                       : 1;
            if (relay_silence_count_ >= kMaxRelaySilenceCount) {
              relay_silence_count_ = 0;
              handle_failure("it no longer relays", relayed_leader_id_);
            }
          },
      .on_attempt =
          [this] {
            connect_to_candidate();
            if (handlers_.on_reconnecting) {
              handlers_.on_reconnecting();
            }
          }};
}

ShardLink::ReplyHandler ShardLink::remove_request(uint64_t request_id) {
  auto node = requests_.extract(request_id);
  if (node.empty()) {
    return {};
  }
  Request& request = node.mapped();
  if (request.lane_index) {
    lanes_[*request.lane_index].outstanding_bytes -= request.transfer_bytes;
  }
  return std::move(request.on_reply);
}

void ShardLink::handle_failure(std::string error, std::optional<ServerId> leader_id) {
  connection_error_ =
      fmt::format("server {}: {}", options_.servers.addresses[search_.get_candidate_id()], error);
  if (!awaited_ids_.empty()) {
    connection_error_ +=
        fmt::format("; shard {} waits for servers {}", options_.shard_id, awaited_ids_);
  }
  if (std::exchange(is_leader_confirmed_, false)) {
    PROBE("client.reconnect");
    spdlog::info("reconnecting to shard_id={}: {}", options_.shard_id, connection_error_);
  }
  closed_sent_bytes_ = get_sent_bytes();
  closed_received_bytes_ = get_received_bytes();
  lanes_.clear();
  relayed_leader_id_.reset();
  for (auto& [request_id, request] : requests_) {
    request.lane_index.reset();
  }

  if (++failure_count_ % kFailuresPerBootstrapRequest == 0) {
    request_bootstrap_map();
  }
  if (search_.schedule_attempt(leader_id)) {
    probe_target_id_ = leader_id;
  }
}

}  // namespace epochfs::client
