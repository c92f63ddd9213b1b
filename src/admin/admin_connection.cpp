#include "admin/admin_connection.h"

#include <future>
#include <optional>
#include <tuple>
#include <utility>

#include "client/link/replica_reply.h"
#include "client/link/reply_error.h"
#include "model/cluster_map.h"
#include "model/restore_plan.h"
#include "net/revocation_survey.h"
#include "runtime/revocation_set.h"

namespace epochfs::admin {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(30);
constexpr Duration kProbeTimeout = std::chrono::seconds(2);
constexpr Duration kShutdownTimeout = std::chrono::seconds(5);

}  // namespace

std::vector<std::string> list_unremoved_server_addresses(const proto::ClusterMap& map) {
  std::vector<std::string> addresses;
  for (int server_id = 0; server_id < map.server_addresses_size(); ++server_id) {
    if (!contains_server(map.removed_server_ids(), server_id)) {
      addresses.push_back(map.server_addresses(server_id));
    }
  }
  return addresses;
}

Result<std::unique_ptr<AdminConnection>> AdminConnection::create(
    config::ClusterConfig config, const std::filesystem::path& credential_path) {
  proto::ClusterMap& file_map = config.cluster_map;
  const std::vector<std::string> addresses(file_map.server_addresses().begin(),
                                           file_map.server_addresses().end());
  ASSIGN_OR_RETURN(std::unique_ptr<net::NetworkNode> network,
                   net::create_client_node({.credential_path = credential_path,
                                            .is_backup_test = config.is_backup_test},
                                           addresses));
  std::unique_ptr<AdminConnection> connection(
      new AdminConnection(std::move(file_map), std::move(network)));
  proto::Message request;
  request.mutable_cluster_map_request();
  ASSIGN_OR_RETURN(
      const proto::Message reply,
      connection->send_request(client::make_bootstrap_options(addresses), request, kTimeout));
  if (!is_valid_cluster_map(reply.cluster_map())) {
    return make_error(std::errc::protocol_error, "the server sent an invalid cluster map");
  }
  connection->cluster_map_ = reply.cluster_map();
  // Any other map may be from the one server that a restore has missed, which must not block
  // commands.
  if (net::ThreadedRuntime& runtime = connection->runtime_; is_backup_test(reply.cluster_map())) {
    runtime.run_serialized([&] { runtime.set_cluster_id(get_cluster_id(reply.cluster_map())); });
  }
  return connection;
}

AdminConnection::AdminConnection(proto::ClusterMap cluster_map,
                                 std::unique_ptr<net::NetworkNode> network)
    : cluster_map_(std::move(cluster_map)),
      network_(std::move(network)),
      runtime_(network_->create_runtime(0)) {}

AdminConnection::~AdminConnection() {
  std::promise<void> shutdown;
  if (client_ != nullptr) {
    runtime_.run_serialized(
        [&] { client_->shut_down([&](const Result<void>&) { shutdown.set_value(); }); });
    shutdown.get_future().wait_for(kShutdownTimeout);
  }
  network_->stop();
}

Result<client::ShardLinkOptions> AdminConnection::make_link_options(ShardId shard_id) {
  if (std::cmp_greater_equal(shard_id, cluster_map_.shards_size())) {
    refresh_cluster_map();
  }
  if (std::cmp_greater_equal(shard_id, cluster_map_.shards_size())) {
    return make_error(std::errc::invalid_argument, "shard_id={} is not below shard_count={}",
                      shard_id, cluster_map_.shards_size());
  }
  return client::make_link_options(cluster_map_, shard_id);
}

Result<proto::Message> AdminConnection::call_shard(ShardId shard_id, proto::Message request) {
  ASSIGN_OR_RETURN(client::ShardLinkOptions options, make_link_options(shard_id));
  return send_request(std::move(options), std::move(request), kTimeout);
}

Result<proto::Message> AdminConnection::call_shard_while_connected(ShardId shard_id,
                                                                   proto::Message request) {
  ASSIGN_OR_RETURN(client::ShardLinkOptions options, make_link_options(shard_id));
  return send_request(std::move(options), std::move(request), kTimeout,
                      /*waits_while_connected=*/true);
}

Result<ServerCredentialReport> AdminConnection::query_credentials(const std::string& server_address,
                                                                  Duration timeout) {
  std::promise<Result<ServerCredentialReport>> promise;
  std::future<Result<ServerCredentialReport>> future = promise.get_future();
  std::unique_ptr<Connection> connection;
  const auto finish_query = [&](Result<ServerCredentialReport> result) {
    promise.set_value(std::move(result));
    connection.reset();
  };
  const auto handle_reply = [&](const proto::Message& reply) {
    finish_query(ServerCredentialReport{
        connection->get_peer_credential().credential_id(), reply.revocations(),
        reply.has_failure() ? std::optional(client::get_reply_error(reply)) : std::nullopt});
  };
  runtime_.run_serialized([&] {
    connection = runtime_.connect({.address = server_address, .service_id = kRevocationServiceId});
    connection->set_handlers({.on_message = handle_reply, .on_closed = [&](const Error& error) {
                                finish_query(tl::unexpected(error));
                              }});
    proto::Message request;
    request.mutable_revocations();
    connection->send_message(std::move(request));
  });
  future.wait_for(timeout);
  runtime_.run_serialized([&] {
    if (connection != nullptr) {
      finish_query(make_error(std::errc::timed_out, "{} does not answer", server_address));
    }
  });
  return future.get();
}

bool AdminConnection::has_revocations() {
  std::optional<proto::CredentialRevocations> revocations;
  runtime_.run_serialized([&] { revocations = runtime_.list_revocations(); });
  return revocations && !revocations->credential_ids().empty();
}

// The hosts of an outdated map may not include a shard's leader, and a removed server among them
// reports an outage that the shard does not have.
std::vector<client::ReplicaReply> AdminConnection::survey_replicas(const proto::Message& request) {
  while (true) {
    const std::pair surveyed_version(get_cluster_id(cluster_map_), cluster_map_.version());
    std::vector<client::ReplicaReply> replies = run_survey(request, /*waits_for_followers=*/false);
    bool has_all_leaders = true;
    for (ShardId shard_id = 0; shard_id < count_placements(cluster_map_); ++shard_id) {
      has_all_leaders = has_all_leaders && client::has_leader_replied(replies, shard_id);
    }
    if (has_all_leaders ||
        std::pair(get_cluster_id(cluster_map_), cluster_map_.version()) == surveyed_version) {
      return replies;
    }
  }
}

void AdminConnection::refresh_cluster_map() {
  proto::Message request;
  request.mutable_leader_request();
  std::ignore = survey_replicas(request);
}

std::vector<client::ReplicaReply> AdminConnection::run_survey(const proto::Message& request,
                                                              bool waits_for_followers) {
  std::promise<std::vector<client::ReplicaReply>> promise;
  std::future<std::vector<client::ReplicaReply>> future = promise.get_future();
  std::optional<client::ReplicaSurvey> survey;
  runtime_.run_serialized([&] {
    survey.emplace(
        runtime_, cluster_map_, request,
        [&](auto replies) { promise.set_value(std::move(replies)); }, waits_for_followers);
  });
  std::vector<client::ReplicaReply> replies = future.get();
  runtime_.run_serialized([&] { survey.reset(); });
  for (const client::ReplicaReply& reply : replies) {
    const proto::ClusterMap& map = reply.message.not_leader().cluster_map();
    // The map of a server that a restore has missed may have the highest version.
    const bool is_newer = replaces_cluster(map, get_cluster_id(cluster_map_)) ||
                          (map.version() > cluster_map_.version() &&
                           !replaces_cluster(cluster_map_, get_cluster_id(map)));
    if (is_newer && is_valid_cluster_map(map)) {
      cluster_map_ = map;
    }
  }
  // Such a server counts as running, but its view of the shard is that of the replaced cluster.
  for (client::ReplicaReply& reply : replies) {
    if (const proto::ClusterMap& map = reply.message.not_leader().cluster_map();
        has_cluster_id(map) && replaces_cluster(cluster_map_, get_cluster_id(map))) {
      reply.message.mutable_not_leader()->Clear();
    }
  }
  return replies;
}

bool AdminConnection::is_server_answering(ServerId server_id) {
  proto::Message request;
  request.mutable_cluster_map_request();
  request.set_destination_server_id(server_id);
  const std::string& address = cluster_map_.server_addresses(static_cast<int>(server_id));
  return send_request(client::make_bootstrap_options({address}), request, kProbeTimeout)
      .has_value();
}

Result<proto::Message> AdminConnection::send_request(client::ShardLinkOptions options,
                                                     proto::Message request, Duration timeout,
                                                     bool waits_while_connected) {
  std::promise<proto::Message> promise;
  std::future<proto::Message> future = promise.get_future();
  std::unique_ptr<client::ShardLink> link;
  runtime_.run_serialized([&] {
    link = std::make_unique<client::ShardLink>(runtime_, options);
    link->send_request(std::move(request), client::Channel::kControl,
                       [&](proto::Message reply) { promise.set_value(std::move(reply)); });
  });
  const auto has_leader = [&] {
    proto::Message probe;
    probe.mutable_leader_request();
    return client::has_leader_replied(survey_replicas(probe), options.shard_id);
  };
  bool has_reply = future.wait_for(timeout) == std::future_status::ready;
  while (!has_reply && waits_while_connected && has_leader()) {
    has_reply = future.wait_for(timeout) == std::future_status::ready;
  }
  std::string connection_error;
  runtime_.run_serialized([&] {
    connection_error = link->get_connection_error();
    link.reset();
  });
  if (!has_reply) {
    return make_error(std::errc::timed_out, "shard_id={} does not answer: {}", options.shard_id,
                      connection_error);
  }
  proto::Message reply = future.get();
  if (reply.has_failure()) {
    return tl::unexpected(client::get_reply_error(reply));
  }
  return reply;
}

Result<void> AdminConnection::run_operation(
    std::function<Result<void>(client::Operation&)> attempt) {
  RETURN_IF_ERROR(check_session());
  std::promise<Result<void>> promise;
  std::future<Result<void>> future = promise.get_future();
  client::Client::OperationId operation_id = 0;
  runtime_.run_serialized([&] {
    if (client_ == nullptr) {
      // Only a disk cache can make it fail.
      client_ =
          client::make_client(
              runtime_,
              {.server_addresses = list_unremoved_server_addresses(cluster_map_),
               .client_name = "admin"},
              {.on_session_opened = [this](SessionId) { session_refusal_.reset(); },
               .on_session_refused = [this](const Error& error) { session_refusal_ = error; }})
              .value();
    }
    operation_id = client_->run_operation([&](client::Operation& operation) {
      if (Result<void> result = attempt(operation);
          result || result.error().code != client::kWouldBlock) {
        promise.set_value(std::move(result));
      }
    });
  });
  bool is_cancelled = false;
  future.wait_for(kTimeout);
  runtime_.run_serialized([&] {
    is_cancelled = client_->cancel_operation(operation_id);
    // A refusal counts only after kTimeout, because it is transient at the end of an upgrade.
    if (is_cancelled && session_refusal_) {
      session_result_ = make_error(session_refusal_->code, "the servers refused a session: {}",
                                   session_refusal_->message);
    }
  });
  RETURN_IF_ERROR(check_session());
  if (is_cancelled) {
    return make_error(std::errc::timed_out, "a read of the file system timed out");
  }
  return future.get();
}

}  // namespace epochfs::admin
