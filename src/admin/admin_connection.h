#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "client/client.h"
#include "client/link/replica_survey.h"
#include "client/link/shard_link.h"
#include "config/cluster_config.h"
#include "net/network_node.h"

namespace epochfs::admin {

struct ServerCredentialReport {
  uint64_t credential_id = 0;  // The one that the server uses.
  proto::CredentialRevocations revocations;
  std::optional<Error> file_error;  // Of its --revocation-file. `revocations` is then empty.
};

// Blocking access to a cluster for an administrative command. Used from one thread, which is not a
// task of any runtime. Every call fails with ETIMEDOUT if the cluster does not answer.
class AdminConnection {
 public:
  // Fetches the cluster map from any server of `config`.
  [[nodiscard]] static Result<std::unique_ptr<AdminConnection>> create(
      config::ClusterConfig config, const std::filesystem::path& credential_path);
  ~AdminConnection();

  [[nodiscard]] const proto::ClusterMap& get_cluster_map() const { return cluster_map_; }
  // Sends an idempotent request to the shard's leader. Returns a Failure as an error.
  Result<proto::Message> call_shard(ShardId shard_id, proto::Message request);
  // The same, but it waits for as long as the leader answers other requests.
  Result<proto::Message> call_shard_while_connected(ShardId shard_id, proto::Message request);
  Result<ServerCredentialReport> query_credentials(const std::string& server_address,
                                                   Duration timeout = std::chrono::seconds(30));
  // Whether a server has reported any.
  [[nodiscard]] bool has_revocations();
  // See ReplicaSurvey. Adopts the newest cluster map of the replies, and repeats the idempotent
  // `request` with the hosts of that map unless all leaders have replied.
  [[nodiscard]] std::vector<client::ReplicaReply> survey_replicas(const proto::Message& request);
  // A single ReplicaSurvey.
  [[nodiscard]] std::vector<client::ReplicaReply> run_survey(const proto::Message& request,
                                                             bool waits_for_followers);
  // The first map may be from a removed server, which receives no newer ones. Needs no leader.
  void refresh_cluster_map();
  [[nodiscard]] bool is_server_answering(ServerId server_id);
  // Runs `attempt` until it returns anything but kWouldBlock. The first call opens a session.
  Result<void> run_operation(std::function<Result<void>(client::Operation&)> attempt);
  // Fails once a run_operation has timed out because the servers refuse the session. Each later
  // run_operation returns that error immediately.
  [[nodiscard]] Result<void> check_session() const { return session_result_; }

 private:
  AdminConnection(proto::ClusterMap cluster_map, std::unique_ptr<net::NetworkNode> network);

  Result<proto::Message> send_request(client::ShardLinkOptions options, proto::Message request,
                                      Duration timeout, bool waits_while_connected = false);
  Result<client::ShardLinkOptions> make_link_options(ShardId shard_id);

  proto::ClusterMap cluster_map_;
  std::unique_ptr<net::NetworkNode> network_;
  net::ThreadedRuntime& runtime_;
  std::optional<Error> session_refusal_;  // Accessed only in tasks of `runtime_`.
  Result<void> session_result_;
  std::unique_ptr<client::Client> client_;
};

// Omits the removed servers, whose machines may run another file system.
[[nodiscard]] std::vector<std::string> list_unremoved_server_addresses(
    const proto::ClusterMap& map);

}  // namespace epochfs::admin
