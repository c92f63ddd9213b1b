#include "server/shard_node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "model/map_history.h"
#include "model/restore_plan.h"
#include "raft/membership.h"
#include "raft/replica.h"
#include "runtime/timer.h"
#include "server/check/checked_store.h"
#include "server/check/snapshot_check.h"
#include "server/message_record.h"
#include "server/node/cluster_id_filter.h"
#include "server/node/destination_filter.h"
#include "server/node/leader_term.h"
#include "server/node/map_exchange.h"
#include "server/node/peer_relay.h"
#include "server/node/raft_transport.h"
#include "server/requester.h"

namespace epochfs::server {
namespace {

constexpr Duration kDiskPollInterval = std::chrono::milliseconds(200);

// Returns the only role that may send `message`. The coordinator refuses what no client may send.
proto::Role get_required_role(const proto::Message& message) {
  const bool is_server_message = message.has_raft() || message.has_replica_hello() ||
                                 message.has_peer_request() || message.has_pack_request();
  return is_server_message ? proto::ROLE_SERVER : proto::ROLE_CLIENT;
}

// A server with an empty disk has only the cluster file, and learns the rest from the root shard.
raft::GroupHistory get_group_history(const ShardNodeOptions& options) {
  if (has_had_leader(options.cluster_map, options.shard_id)) {
    return raft::GroupHistory::kHasExisted;
  }
  return options.cluster_map.version() == 0 && options.shard_id != kRootShardId
             ? raft::GroupHistory::kUnknown
             : raft::GroupHistory::kNew;
}

raft::ReplicaOptions make_replica_options(const ShardNodeOptions& options) {
  raft::ReplicaOptions replica = options.replica;
  replica.shard_id = options.shard_id;
  replica.server_id = options.server_id;
  replica.placement = get_placement(options.cluster_map, options.shard_id);
  replica.history = get_group_history(options);
  return replica;
}

// Half of the rebuild delay, so that a server which counts as lost is absent on every shard, even
// after a change of the leader. The map alone changes the membership of a forming shard.
std::optional<Duration> get_absence_delay(const ShardNodeOptions& options) {
  const proto::ClusterMap& map = options.cluster_map;
  if (!has_format_version(map, 2) || std::cmp_greater_equal(options.shard_id, map.shards_size())) {
    return std::nullopt;
  }
  return std::chrono::milliseconds(map.rebuild_delay_ms()) / 2;
}

// Needs no leader. `store` lacks the revocations in the part of the log that it has not applied,
// but the server has them from its --revocation-file.
Result<void> check_administrator(Runtime& runtime, const storage::KeyValueReader& store,
                                 const proto::Credential& credential) {
  const auto contains_credential = [&](const std::optional<proto::CredentialRevocations>& list) {
    return list && std::ranges::count(list->credential_ids(), credential.credential_id()) != 0;
  };
  bool is_refused =
      !credential.may_act_as_root() || contains_credential(runtime.list_revocations());
  if (!is_refused) {
    ASSIGN_OR_RETURN(const auto revocations, read_stored_revocations(store));
    is_refused = contains_credential(revocations);
  }
  if (is_refused) {
    return make_error(std::errc::operation_not_permitted,
                      "credential name={:?} is revoked, or may not act as root", credential.name());
  }
  return {};
}

// Two histories can each have a leader of one shard, unless they place it on the same servers. In
// that case its disks are copies from different times, and the shards have no other counterpart.
bool is_foreign_leader(const ShardNodeOptions& options, const proto::PeerHello& hello) {
  const proto::ClusterMap& map = options.cluster_map;
  const proto::ClusterMap& other_map = hello.cluster_map();
  const auto has_same_hosts = [&](ShardId shard_id) {
    return shard_id < std::min(count_placements(map), count_placements(other_map)) &&
           std::ranges::is_permutation(list_host_ids(get_placement(map, shard_id)),
                                       list_host_ids(get_placement(other_map, shard_id)));
  };
  return hello.has_cluster_map() && have_diverged(map, other_map) &&
         !(has_same_hosts(hello.shard_id()) && has_same_hosts(options.shard_id));
}

// Accepts connections and routes their messages to the replica, or to the services of its term.
class RoutingShardNode final : public ShardNode {
 public:
  RoutingShardNode(Runtime& runtime, storage::AppendLog& log, storage::KeyValueStore& store,
                   ShardNodeOptions options)
      : runtime_(runtime),
        store_(runtime, store, options.shard_id),
        options_(std::move(options)),
        transport_(runtime, options_, std::bind_front(&RoutingShardNode::handle_moved_peer, this)),
        disk_timer_(runtime) {
    if (has_cluster_id(options_.cluster_map)) {
      runtime_.set_cluster_id(get_cluster_id(options_.cluster_map));
    }
    server_capacity_bytes_.resize(options_.cluster_map.server_addresses_size());
    if (options_.server_id < server_capacity_bytes_.size()) {
      server_capacity_bytes_[options_.server_id] = options_.server_capacity_bytes;
    }
    replica_ = raft::make_replica(
        runtime, log, store_, make_replica_options(options_),
        {.send_message = std::bind_front(&RaftTransport::send_message, &transport_),
         .on_leadership_acquired = [this](uint64_t term) { start_term(term); },
         .on_leadership_lost = [this] { end_term(); },
         .set_stall_messages = std::bind_front(&RaftTransport::set_stall_messages, &transport_),
         .on_batch_applied = [this] { store_.start_marked_checks(); }});
    replica_->set_absence_delay(get_absence_delay(options_));
    if (options_.get_disk_headroom_bytes) {
      poll_disk_headroom();
      disk_timer_.start_periodic(kDiskPollInterval, [this] { poll_disk_headroom(); });
    }
    runtime.set_accept_handler(
        lifetime_.guard_callback(std::bind_front(&RoutingShardNode::accept_connection, this)));
  }

  [[nodiscard]] bool is_leader() const override { return term_ != nullptr; }

  void set_cluster_map(const proto::ClusterMap& map) override {
    const uint64_t previous_version = options_.cluster_map.version();
    if (map.version() <= previous_version) {
      return;
    }
    options_.cluster_map = map;
    runtime_.set_cluster_id(get_cluster_id(map));
    server_capacity_bytes_.resize(map.server_addresses_size());
    replica_->set_placement(get_placement(map, options_.shard_id));
    replica_->set_absence_delay(get_absence_delay(options_));
    replica_->set_group_history(get_group_history(options_));
    transport_.announce_cluster_map();
    for (const auto& [connection_id, inbound] : connections_) {
      if (inbound->replica_server_id || inbound->hello.disputed_map_version() != 0) {
        send_newer_map(options_, previous_version, Requester(inbound, 0));
        admit_replica(*inbound);
      }
    }
    if (term_ != nullptr) {
      term_->adopt_cluster_map(map);
      report_server_limits();
    }
  }

  [[nodiscard]] bool is_removed() const override { return replica_->is_removed(); }
  [[nodiscard]] bool is_empty() const override {
    return replica_->find_last_index(UINT64_MAX) == 0 && !options_.replica.has_retired_files;
  }
  Result<void> declare_servers_lost(const std::vector<ServerId>& server_ids) override {
    return replica_->declare_servers_lost(server_ids);
  }
  [[nodiscard]] std::vector<ServerId> get_awaited_server_ids() const override {
    return replica_->get_awaited_server_ids();
  }
  void begin_shutdown() override { replica_->begin_shutdown(); }
  void set_placement_outdated(bool is_outdated) override {
    replica_->set_placement_outdated(is_outdated);
  }
  [[nodiscard]] bool is_transferring_leadership() const override {
    return replica_->is_transferring_leadership();
  }
  [[nodiscard]] proto::StoreHealth get_store_health() const override {
    proto::StoreHealth health = replica_->get_store_health();
    // Only the leader knows of damaged packs.
    if (term_ != nullptr) {
      health.set_damaged_interval_count(health.damaged_interval_count() +
                                        term_->get_packs().list_damaged_servers().size());
    }
    return health;
  }

  [[nodiscard]] std::optional<proto::ShardStatus> get_leader_status() const override {
    proto::ClusterStatusRequest request;
    request.set_include_waiters(true);
    return is_leader() ? std::optional(term_->get_status(request)) : std::nullopt;
  }

 private:
  struct Inbound : InboundConnection {
    [[nodiscard]] const proto::Credential& get_credential() const {
      return relayed_credential ? *relayed_credential : connection->get_peer_credential();
    }

    std::optional<proto::Credential> relayed_credential;
    bool has_used_term = false;
    std::optional<proto::HistoryPosition> client_position;  // From its HistoryCheck.
    bool is_history_lost = false;
    std::optional<ServerId> replica_server_id;  // From its ReplicaHello.
    DiskState disk;
    proto::ReplicaHello hello;
    std::unique_ptr<Connection> relay;  // To the leader or edge that the sender cannot reach.
  };

  void start_term(uint64_t term) {
    term_ = std::make_unique<LeaderTerm>(
        runtime_, *replica_, store_, options_, term, [this] { close_client_connections(); },
        PackTransport::Node{options_, pack_holder_,
                            std::bind_front(&RaftTransport::send_identity, &transport_)});
    term_->adopt_cluster_map(options_.cluster_map);
    report_server_limits();
  }

  void handle_moved_peer(ServerId peer_id) {
    if (term_ != nullptr) {
      term_->get_packs().handle_moved_replica(peer_id);
    }
  }

  void poll_disk_headroom() {
    // A scan has no timeout, because it takes time in proportion to the store.
    if (replica_->has_stalled_disk()) {
      store_.fail_waiting_requests({std::errc::timed_out, "its disk has stalled"});
    }
    const uint64_t headroom_bytes = options_.get_disk_headroom_bytes();
    const bool is_freeing = options_.is_freeing_disk_space && options_.is_freeing_disk_space();
    if (is_freeing) {
      store_.release_idle_snapshots();
    }
    const DiskState disk{.headroom_bytes = headroom_bytes, .is_freeing_space = is_freeing};
    if (std::exchange(disk_, disk) != disk) {
      transport_.announce_disk_state(disk);
      report_server_limits();
    }
  }

  // The disk of a replica that is not connected, or has left the shard, sets no limit.
  void report_server_limits() {
    if (term_ == nullptr) {
      return;
    }
    DiskState fullest_disk = disk_;
    const proto::ShardPlacement& placement = get_placement(options_.cluster_map, options_.shard_id);
    for (const auto& [connection_id, inbound] : connections_) {
      if (inbound->replica_server_id && is_hosted_on(placement, *inbound->replica_server_id)) {
        fullest_disk = std::min(fullest_disk, inbound->disk);
      }
    }
    term_->report_server_limits(server_capacity_bytes_, fullest_disk);
  }

  // Closing the connections makes their senders repeat the requests that the term left unanswered.
  void end_term() {
    PROBE("node.term_ended");
    term_.reset();
    std::erase_if(connections_, [](const auto& element) { return element.second->has_used_term; });
  }

  // The clients then present their positions again.
  void close_client_connections() {
    std::erase_if(connections_, [](const auto& element) {
      return element.second->has_used_term &&
             element.second->get_credential().role() == proto::ROLE_CLIENT;
    });
  }

  // Returns false if the connection's client has used a state that the shard has lost.
  bool admit_to_term(Inbound& inbound, const Requester& requester) {
    if (std::exchange(inbound.has_used_term, true)) {
      return !inbound.is_history_lost;
    }
    const Result<void> result =
        inbound.client_position
            ? term_->get_history().check_client_position(*inbound.client_position)
            : Result<void>();
    if (result) {
      inbound.get_history_position = [this] {
        return term_ != nullptr ? term_->get_history().get_position() : std::nullopt;
      };
      return true;
    }
    inbound.is_history_lost = true;
    term_->run_after_commit(
        [requester, reason = result.error().message, name = inbound.get_credential().name()] {
          PROBE("node.history_lost");
          spdlog::warn("refusing a client with credential name={:?}: {}", name, reason);
          proto::Message message;
          message.mutable_history_loss()->set_reason(reason);
          requester.send_notification(std::move(message));
        });
    return false;
  }

  void accept_connection(std::unique_ptr<Connection> connection) {
    const uint64_t connection_id = ++last_connection_id_;
    const auto inbound = std::make_shared<Inbound>();
    inbound->connection = std::move(connection);
    inbound->close = [this, connection_id] { close_connection(connection_id); };
    inbound->connection->set_handlers(
        {.on_message = std::bind_front(&RoutingShardNode::handle_message, this, connection_id),
         .on_closed = [this, connection_id](const Error&) { close_connection(connection_id); }});
    connections_.emplace(connection_id, inbound);
  }

  void close_connection(uint64_t connection_id) {
    const auto element = connections_.extract(connection_id);
    const std::optional<ServerId> peer_id =
        element ? element.mapped()->replica_server_id : std::nullopt;
    if (!peer_id) {
      return;
    }
    // During a long task of the peer, all its connections but the bulk one time out.
    if (std::ranges::none_of(connections_, [&](const auto& other) {
          return other.second->replica_server_id == peer_id;
        })) {
      replica_->suspect_peer(*peer_id);
    }
    report_server_limits();
  }

  void handle_message(uint64_t connection_id, proto::Message message) {
    const std::shared_ptr<Inbound> inbound = connections_.at(connection_id);
    const proto::Credential& credential = inbound->get_credential();
    const Requester requester(inbound, message.request_id());
    if (destination_filter_.refuse_message(message, requester) ||
        cluster_filter_.refuse_message(message, *inbound->connection, requester)) {
      return;
    }
    if (!message.relay_request().edge_address().empty()) {
      start_edge_relay(*inbound, message.relay_request().edge_address(), requester);
      return;
    }
    if (is_relayed(*inbound, message)) {
      if (!message.has_relay_request()) {
        inbound->relay->send_message(std::move(message));
      }
      return;
    }
    if (message.has_relayed_credential() && credential.role() == proto::ROLE_SERVER) {
      inbound->relayed_credential = message.relayed_credential();
      return;
    }
    if (message.has_relay_request() ||
        exchange_cluster_map(options_, message, credential, requester)) {
      return;
    }
    if (message.has_leader_request()) {
      proto::NotLeader hint = make_leader_hint();
      *hint.mutable_store_health() = replica_->get_store_health();
      send_not_leader(options_, std::move(hint), requester);
      return;
    }
    if (credential.role() != get_required_role(message)) {
      PROBE("node.role_refused");
      requester.send_failure(
          {std::errc::operation_not_permitted,
           fmt::format("role={} may not send message body={}", proto::Role_Name(credential.role()),
                       static_cast<int>(message.body_case()))});
    } else if (message.has_raft()) {
      if (message.raft().sender_id() == inbound->replica_server_id) {
        transport_.check_sender(message.raft());
        replica_->receive_message(std::move(*message.mutable_raft()));
      }
    } else if (message.has_replica_hello()) {
      handle_replica_hello(*inbound, message.replica_hello(), requester);
    } else if (message.has_pack_request()) {
      handle_pack_request(*inbound, std::move(*message.mutable_pack_request()), requester);
    } else if (message.has_history_check()) {
      inbound->client_position = message.history_check().position();
    } else if (message.has_lost_server_declaration()) {
      if (const Result<void> result =
              handle_declaration(message.lost_server_declaration(), credential, requester);
          !result) {
        requester.send_failure(result.error());
      }
    } else if ((message.has_start_check() || message.has_replica_check_request()) &&
               !credential.may_act_as_root()) {
      requester.send_failure(
          {std::errc::operation_not_permitted, "a check needs a credential that may act as root"});
    } else if (message.has_replica_check_request()) {
      store_.handle_check_request(message.replica_check_request(), requester,
                                  check_administrator(runtime_, store_, credential));
    } else if (term_ == nullptr || (message.has_open_session() && !term_->is_open())) {
      send_not_leader(options_, make_leader_hint(), requester);
    } else if (is_foreign_leader(options_, message.peer_request().hello())) {
      send_not_leader(options_, {}, requester);
    } else if (admit_to_term(*inbound, requester)) {
      if (message.has_peer_request()) {
        term_->handle_peer_message(std::move(*message.mutable_peer_request()), requester);
      } else if (message.has_start_check()) {
        term_->start_check(message.start_check(), credential, requester);
      } else {
        term_->handle_client_message(std::move(message), credential, requester);
      }
    }
  }

  void handle_pack_request(const Inbound& inbound, proto::PackRequest request,
                           const Requester& requester) {
    if (!inbound.replica_server_id) {
      requester.close_connection();
      return;
    }
    pack_holder_.handle_request(std::make_shared<proto::PackRequest>(std::move(request)),
                                [requester](Result<proto::PackReply> reply) {
                                  if (!reply) {
                                    requester.send_failure(reply.error());
                                    return;
                                  }
                                  proto::Message message;
                                  *message.mutable_pack_reply() = *std::move(reply);
                                  requester.send_reply(std::move(message));
                                });
  }

  // An edge finds a log by the connection's cluster id. The leader has its own connections.
  void start_edge_relay(Inbound& inbound, const std::string& address, const Requester& requester) {
    if (inbound.get_credential().role() == proto::ROLE_SERVER &&
        has_cluster_id(options_.cluster_map) && term_ == nullptr) {
      inbound.relay = open_edge_relay(runtime_, address, inbound);
    } else {
      requester.close_connection();
    }
  }

  // Starts the relay if `message` asks for one.
  bool is_relayed(Inbound& inbound, const proto::Message& message) {
    const proto::Role role = inbound.connection->get_peer_credential().role();
    std::vector<ServerId> unreachable_ids;
    if (role == proto::ROLE_CLIENT && message.has_relay_request()) {
      unreachable_ids = {message.relay_request().leader_server_id()};
    } else if (role == proto::ROLE_SERVER && !inbound.relayed_credential) {
      const auto& server_ids = message.peer_request().hello().unreachable_server_ids();
      unreachable_ids.assign(server_ids.begin(), server_ids.end());
    }
    if (inbound.relay == nullptr && !unreachable_ids.empty()) {
      const ServerId leader_id = replica_->get_leader_id().value_or(options_.server_id);
      if (leader_id != options_.server_id && contains_server(unreachable_ids, leader_id) &&
          std::cmp_less(leader_id, options_.cluster_map.server_addresses_size())) {
        inbound.relay = open_peer_relay(runtime_, options_, leader_id, inbound);
      }
    }
    return inbound.relay != nullptr;
  }

  [[nodiscard]] proto::NotLeader make_leader_hint() const {
    proto::NotLeader hint;
    if (const std::optional<ServerId> leader_id = replica_->get_leader_id()) {
      hint.set_leader_server_id(*leader_id);
    }
    for (const ServerId server_id : replica_->get_awaited_server_ids()) {
      hint.add_awaited_server_ids(server_id);
    }
    return hint;
  }

  Result<void> handle_declaration(const proto::LostServerDeclaration& declaration,
                                  const proto::Credential& credential, const Requester& requester) {
    RETURN_IF_ERROR(check_administrator(runtime_, store_, credential));
    RETURN_IF_ERROR(
        declare_servers_lost({declaration.server_ids().begin(), declaration.server_ids().end()}));
    proto::NotLeader hint = make_leader_hint();
    const proto::ShardMembership& membership = replica_->get_committed_membership();
    for (const ServerId voter_id : membership.voter_ids()) {
      if (raft::is_present(membership, voter_id)) {
        hint.add_present_server_ids(voter_id);
      }
    }
    send_not_leader(options_, std::move(hint), requester);
    return {};
  }

  [[nodiscard]] const char* find_exclusion_reason(const proto::ReplicaHello& hello) const {
    if (hello.max_format_version() < kPreviousFormatVersion) {
      return "it runs a release before 0.3.0. Upgrade all servers to 0.3.0 first, or stop them all "
             "and upgrade them together";
    }
    if (hello.max_format_version() < get_format_version(options_.cluster_map)) {
      return "its release cannot read the cluster's format version; upgrade it";
    }
    if (options_.cluster_map.version() < hello.disputed_map_version()) {
      return "a leader of shard 0 has another history than that server. Stop the servers with "
             "the abandoned history, and restart the others";
    }
    return hello.has_cluster_map() ? find_map_conflict(options_, hello.cluster_map()) : nullptr;
  }

  // An excluded replica gets no answer, so it neither votes nor leads.
  void admit_replica(Inbound& inbound) {
    const proto::ReplicaHello& hello = inbound.hello;
    if (const char* reason = find_exclusion_reason(hello)) {
      if (ignored_peer_ids_.insert(hello.server_id()).second) {
        PROBE("node.foreign_peer_ignored");
        spdlog::error("shard_id={}: ignoring server_id={}: {}", options_.shard_id,
                      hello.server_id(), reason);
      }
      inbound.replica_server_id.reset();
      inbound.disk = {};
      return;
    }
    ignored_peer_ids_.erase(hello.server_id());
    if (hello.server_id() < server_capacity_bytes_.size()) {
      server_capacity_bytes_[hello.server_id()] = hello.server_capacity_bytes();
    }
    if (term_ != nullptr && !inbound.replica_server_id) {
      term_->get_packs().handle_replica_connection(hello.server_id());
    }
    inbound.replica_server_id = hello.server_id();
    if (hello.has_disk_headroom_bytes()) {
      inbound.disk = {.headroom_bytes = hello.disk_headroom_bytes(),
                      .is_freeing_space = hello.is_freeing_disk_space()};
    }
  }

  void handle_replica_hello(Inbound& inbound, const proto::ReplicaHello& hello,
                            const Requester& requester) {
    if (hello.has_destination_server_id() && !inbound.hello.has_destination_server_id()) {
      proto::Message message;
      message.mutable_raft()->set_sender_id(options_.server_id);
      message.mutable_raft()->set_process_id(replica_->get_process_id());
      requester.send_notification(std::move(message));
    }
    if (hello.server_id() < kMaxServerCount) {
      inbound.hello = hello;
      admit_replica(inbound);
      report_server_limits();
    }
  }

  Runtime& runtime_;
  CheckedStore store_;
  ShardNodeOptions options_;
  std::vector<uint64_t> server_capacity_bytes_;  // Indexed by server_id. 0 if unknown.
  DiskState disk_;
  RaftTransport transport_;
  PackHolder pack_holder_{runtime_, options_};
  ClusterIdFilter cluster_filter_{options_};
  DestinationFilter destination_filter_{options_};
  Timer disk_timer_;
  std::map<uint64_t, std::shared_ptr<Inbound>> connections_;
  uint64_t last_connection_id_ = 0;
  std::set<ServerId> ignored_peer_ids_;
  std::unique_ptr<raft::Replica> replica_;
  std::unique_ptr<LeaderTerm> term_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<ShardNode> make_shard_node(Runtime& runtime, storage::AppendLog& log,
                                           storage::KeyValueStore& store,
                                           ShardNodeOptions options) {
  return std::make_unique<RoutingShardNode>(runtime, log, store, std::move(options));
}

}  // namespace epochfs::server
