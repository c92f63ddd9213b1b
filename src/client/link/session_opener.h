#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "client/link/shard_link.h"
#include "runtime/timer.h"

namespace epochfs::client {

struct OpenedSession {
  SessionId session_id = 0;
  TimePoint request_time;  // The first lease period starts no earlier.
  Duration lease_duration{};
  std::optional<int64_t> server_time_ns;
  std::optional<proto::HistoryPosition> root_position;  // At which the home shard was assigned.
  proto::Credential credential;
  std::string epoch_key;
  proto::ClusterMap cluster_map;
  std::vector<std::string> edge_addresses;
  std::unique_ptr<ShardLink> link;  // To the home shard.
};

// Fetches the cluster map, obtains a home shard and opens a session, retrying until it succeeds.
class SessionOpener {
 public:
  // It also asks the servers of `previous_map`, which may be empty, and keeps that map unless the
  // answer follows from it. `on_opened` may destroy it. See ShardLink::check_history for
  // `on_history_lost`.
  SessionOpener(Runtime& runtime, const ClientOptions& options,
                const proto::ClusterMap& previous_map, std::function<void(OpenedSession)> on_opened,
                std::function<void(const Error&)> on_refused,
                std::function<void(const std::string&)> on_history_lost);

  [[nodiscard]] std::string get_connection_error() const;

 private:
  void request_cluster_map();
  [[nodiscard]] bool follows_previous_map(const proto::ClusterMap& cluster_map) const;
  void handle_cluster_map(const proto::ClusterMap& cluster_map);
  void connect_to_shard(ShardId shard_id, size_t bulk_connection_count);
  Result<void> adopt_cluster_map(const proto::ClusterMap& cluster_map);
  void request_format_version();
  void handle_format_version_reply(const proto::Message& reply);
  void request_home_shard();
  void handle_home_shard_reply(const proto::Message& reply);
  void open_session(ShardId shard_id);
  void handle_open_reply(const proto::Message& reply);
  void handle_refusal(const Error& error);

  Runtime& runtime_;
  const ClientOptions& options_;
  std::function<void(OpenedSession)> on_opened_;
  std::function<void(const Error&)> on_refused_;
  std::function<void(const std::string&)> on_history_lost_;
  std::vector<std::string> server_addresses_;
  proto::ClusterMap previous_map_;
  OpenedSession session_;
  std::string refusal_;
  Timer retry_timer_;
};

}  // namespace epochfs::client
