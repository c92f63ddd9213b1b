#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "model/identifiers.h"
#include "proto/shard.pb.h"
#include "runtime/leader_search.h"
#include "runtime/revocation_set.h"
#include "runtime/runtime.h"

namespace epochfs::client {

// More than a handshake and keepalives.
inline constexpr uint64_t kMinTransferBytes = 4 * kKiB;

enum class Channel : uint8_t { kControl, kBulk };

struct ShardLinkOptions {
  ShardServers servers;
  ShardId shard_id = 0;
  size_t bulk_connection_count = 0;
  // Of the map that the servers come from. If it is set, the link follows newer maps.
  std::optional<uint64_t> map_version;
  uint64_t map_origin_id = 0;
  uint32_t min_peer_format_version = 0;
  std::vector<std::string> bootstrap_addresses;  // Asked for a newer map while no member leads.
};

// `shard_id` must be in `cluster_map`.
[[nodiscard]] ShardLinkOptions make_link_options(const proto::ClusterMap& cluster_map,
                                                 ShardId shard_id);
// For a ClusterMapRequest, which any of the servers answers.
[[nodiscard]] ShardLinkOptions make_bootstrap_options(std::vector<std::string> server_addresses);

// Sends idempotent requests to the leader of one shard. On any failure it reconnects, to another
// member if needed, and repeats the unanswered requests. A callback may destroy the link.
//
// A saturated link can make the control connection time out. While bulk requests are in flight, the
// link therefore replaces only that connection, and again as long as the bulk connections progress.
class ShardLink {
 public:
  using ReplyHandler = std::function<void(proto::Message)>;

  struct Handlers {
    std::function<void(const proto::ShardNotification&)> on_notification;
    // Must cause a request on the control channel: bulk requests wait for its reply.
    Task on_reconnecting;
    // Receives the replies that report an inactive session, in place of the request's handler.
    std::function<void(const proto::SessionState&)> on_session_inactive;
    std::function<void(const proto::ClusterMap&)> on_newer_map;
    Task on_revocations;  // Follows each list of revoked credentials.
  };

  ShardLink(Runtime& runtime, ShardLinkOptions options);

  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }
  // From now on, each leader must confirm that its state follows from the latest position that this
  // link has received, or from `position` if that is set. Otherwise the link gets no further reply,
  // and `on_history_lost` receives the reason. Only a link without requests may set `position`.
  void check_history(std::function<void(const std::string&)> on_history_lost,
                     std::optional<proto::HistoryPosition> position = std::nullopt);
  [[nodiscard]] const std::optional<proto::HistoryPosition>& get_history_position() const {
    return history_position_;
  }
  // Of the newest map that the link has received.
  [[nodiscard]] uint32_t get_min_edge_format_version() const {
    return options_.min_peer_format_version;
  }

  // Returns the request id. `expected_reply_bytes` only balances the bulk connections.
  uint64_t send_request(proto::Message message, Channel channel, ReplyHandler on_reply,
                        uint64_t expected_reply_bytes = 0);
  // Drops the request's handler. The leader may still execute the request.
  void abandon_request(uint64_t request_id);
  // Replaces the connections, which makes the leader drop the requests that it has buffered.
  void reset_connections();
  // Sends `request` to the latest known leader over a new connection, so that it does not wait for
  // a connection or an attempt that a partition has stalled. An answer makes the link reconnect.
  // Any message from a leader ends all probes, and the caller bounds their number until then.
  void send_probe(proto::Message request);
  // What the present control connection has received.
  [[nodiscard]] uint64_t get_control_bytes() const;

  [[nodiscard]] uint64_t get_map_version() const { return options_.map_version.value_or(0); }
  // As the leader has sent them to a session. Every connection to an edge is opened through it.
  [[nodiscard]] const RevocationSet& get_revocations() const { return revocations_; }
  // Empty while the leader answers.
  [[nodiscard]] const std::string& get_connection_error() const { return connection_error_; }
  [[nodiscard]] uint64_t get_sent_bytes() const;
  [[nodiscard]] uint64_t get_received_bytes() const;

 private:
  struct Request {
    std::shared_ptr<const proto::Message> message;
    Channel channel = Channel::kControl;
    ReplyHandler on_reply;
    uint64_t transfer_bytes = 0;
    bool is_download = false;
    std::optional<size_t> lane_index;  // Set once sent.
  };

  // Lane 0 is the control connection.
  struct Lane {
    std::unique_ptr<Connection> connection;
    uint64_t outstanding_bytes = 0;
    bool is_downloading = false;  // The direction of `outstanding_bytes`.
  };

  void connect_to_candidate();
  void open_lanes(size_t lane_count);
  [[nodiscard]] Lane open_lane(bool is_bulk);
  [[nodiscard]] size_t select_bulk_lane(bool is_download);
  [[nodiscard]] bool has_bulk_transfers() const;
  // The traffic of the bulk connections in both directions, with keepalives.
  [[nodiscard]] uint64_t count_bulk_bytes() const;
  void replace_stranded_connections();
  void replace_connection(size_t lane_index);
  void replace_control_connection();
  [[nodiscard]] std::unique_ptr<Connection> connect_to_server(ServerId server_id, bool is_bulk);
  void send_history_check(Connection& connection);
  void record_history_position(const proto::HistoryPosition& position);
  void transmit_request(Request& request);
  void receive_message(proto::Message message);
  void confirm_leader();
  [[nodiscard]] LeaderSearch::Handlers make_search_handlers();
  void request_bootstrap_map();
  void request_leader_map();
  void follow_hint(const proto::NotLeader& hint, std::string error);
  void adopt_cluster_map(const proto::ClusterMap& cluster_map);
  ReplyHandler remove_request(uint64_t request_id);
  void handle_failure(std::string error, std::optional<ServerId> leader_id);

  Runtime& runtime_;
  ShardLinkOptions options_;
  Handlers handlers_;
  RevocationSet revocations_;
  std::function<void(const std::string&)> on_history_lost_;
  std::optional<proto::HistoryPosition> history_position_;
  // The leader that followers keep naming, until it answers itself.
  struct RepeatedHint {
    ServerId leader_id = 0;
    ServerId sender_id = 0;  // Of the latest hint.
    TimePoint first_time;
    int count = 0;
  };
  std::optional<RepeatedHint> repeated_hint_;
  std::optional<ServerId> relayed_leader_id_;  // The candidate relays the connections to it.
  uint64_t relay_received_bytes_ = 0;          // At the latest report of silence.
  int relay_silence_count_ = 0;
  uint64_t failure_count_ = 0;  // Since a leader last answered.
  std::unique_ptr<Connection> bootstrap_connection_;
  LeaderSearch search_;
  std::vector<Lane> lanes_;  // Empty between connection attempts.
  std::vector<std::unique_ptr<Connection>> probe_connections_;
  std::optional<ServerId> probe_target_id_;         // The latest confirmed or hinted leader.
  TimePoint probe_answer_time_ = TimePoint::min();  // Of the latest one that caused a reconnection.
  std::optional<ServerId> last_leader_id_;
  std::map<uint64_t, Request> requests_;
  uint64_t next_request_id_ = 1;
  bool is_leader_confirmed_ = false;
  // count_bulk_bytes() when the control connection was replaced, until the leader sends a message.
  std::optional<uint64_t> bulk_bytes_at_replacement_;
  std::string connection_error_;
  std::vector<ServerId> awaited_ids_;  // Of the latest NotLeader since the leader last answered.
  uint64_t closed_sent_bytes_ = 0;
  uint64_t closed_received_bytes_ = 0;
};

}  // namespace epochfs::client
