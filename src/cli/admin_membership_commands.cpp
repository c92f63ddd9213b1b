// The subcommands of `epochfs admin` that show and change the servers and edges.
#include <fmt/ranges.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "admin/lost_server.h"
#include "admin/membership_report.h"
#include "admin/node_bundle.h"
#include "admin/revocation.h"
#include "admin/store_survey.h"
#include "cli/admin_command.h"
#include "client/link/replica_reply.h"
#include "model/cluster_map.h"
#include "server/placement/placement_progress.h"

namespace epochfs::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(500);
constexpr Duration kElectionPollInterval = std::chrono::milliseconds(100);
constexpr Duration kElectionTimeout = std::chrono::seconds(10);
// Servers are probed, and sessions are counted, once a second.
constexpr int kSettledPollCount = 4;

struct MembershipOptions {
  std::filesystem::path config_path;
  std::filesystem::path credential_path;
  std::filesystem::path setup_directory;
  std::vector<std::string> added_server_addresses;
  std::vector<ServerId> drained_server_ids;
  std::string site_name;
  std::vector<std::string> added_edge_addresses;
  std::vector<std::string> removed_edge_addresses;
  std::vector<ServerId> lost_server_ids;
  Duration wait_timeout{0};
  Duration declaration_timeout = std::chrono::minutes(1);
  bool is_json = false;
};

Result<proto::MembershipStatus> send_request(admin::AdminConnection& connection,
                                             const proto::MembershipRequest& request) {
  proto::Message message;
  *message.mutable_membership_request() = request;
  ASSIGN_OR_RETURN(message, connection.call_shard(kRootShardId, std::move(message)));
  const proto::MembershipStatus& status = message.membership_status();
  if (!is_valid_cluster_map(status.cluster_map()) ||
      status.servers_size() != status.cluster_map().server_addresses_size() ||
      std::cmp_not_equal(status.shards_size(), count_placements(status.cluster_map()))) {
    return make_error(std::errc::protocol_error, "the server sent an invalid membership status");
  }
  return status;
}

bool is_root_shard_waiting(const std::vector<client::AwaitedServer>& servers) {
  return std::ranges::any_of(servers, [](const client::AwaitedServer& server) {
    return server.shard_ids.front() == kRootShardId;
  });
}

// A restore can bring back a server whose credential was revoked after the backup. Once that is
// known, the connection refuses the server until it has another credential.
void explain_outage(admin::AdminConnection& connection, std::vector<client::ReplicaReply> replies,
                    admin::Outage& outage) {
  const proto::ClusterMap& map = connection.get_cluster_map();
  std::set<ServerId> server_ids;
  for (const client::ReplicaReply& reply : replies) {
    server_ids.insert(reply.server_id);
    outage.revoked_server_ids.erase(reply.server_id);
  }
  bool may_await_revoked_server = false;
  for (const client::AwaitedServer& server : client::list_awaited_servers(map, replies)) {
    if (server.is_answering || connection.has_revocations()) {
      may_await_revoked_server = true;
      server_ids.insert(server.server_id);
    }
  }
  if (may_await_revoked_server) {
    outage.revoked_server_ids.merge(admin::find_revoked_servers(connection, server_ids));
  }
  std::erase_if(replies, [&](const client::ReplicaReply& reply) {
    return outage.revoked_server_ids.contains(reply.server_id);
  });
  outage.awaited_servers = client::list_awaited_servers(map, replies);
}

// Replicas name the servers that they wait for only after some seconds without a leader.
void update_outage(admin::AdminConnection& connection, admin::Outage& outage) {
  proto::Message request;
  request.mutable_leader_request();
  const auto deadline = std::chrono::steady_clock::now() + kElectionTimeout;
  for (;; std::this_thread::sleep_for(kElectionPollInterval)) {
    const std::vector<client::ReplicaReply> replies = connection.survey_replicas(request);
    explain_outage(connection, replies, outage);
    if (client::has_leader_replied(replies, kRootShardId) ||
        is_root_shard_waiting(outage.awaited_servers) ||
        std::chrono::steady_clock::now() >= deadline) {
      return;
    }
  }
}

Result<void> print_status(admin::AdminConnection& connection, const MembershipOptions& options) {
  const auto deadline = std::chrono::steady_clock::now() + options.wait_timeout;
  nlohmann::ordered_json report;
  admin::Outage outage;
  for (int settled_count = 0;; std::this_thread::sleep_for(kPollInterval)) {
    update_outage(connection, outage);
    std::optional<proto::MembershipStatus> status;
    if (!is_root_shard_waiting(outage.awaited_servers)) {
      ASSIGN_OR_RETURN(status, send_request(connection, {}));
      admin::add_missing_stores(connection, *status);
      status->set_is_settled(status->is_settled() || server::is_settled_beside_old_repair(*status));
    }
    report = admin::make_membership_report(status, outage);
    settled_count = report["settled"] ? settled_count + 1 : 0;
    if (settled_count == kSettledPollCount || std::chrono::steady_clock::now() >= deadline) {
      break;
    }
  }
  fmt::print("{}",
             options.is_json ? report.dump() + "\n" : admin::format_membership_report(report));
  if (!report.contains("shards")) {
    return make_error(std::errc::timed_out, "shard_id={} has no leader", kRootShardId);
  }
  if (options.wait_timeout != Duration::zero() && !report["settled"]) {
    return make_error(std::errc::timed_out, "changes are still in progress after --wait");
  }
  return {};
}

// Those of the options' added nodes that `map` lists.
std::vector<admin::NodeBundle> list_added_bundles(const proto::ClusterMap& map,
                                                  const MembershipOptions& options) {
  std::vector<admin::NodeBundle> bundles;
  for (const std::string& address : options.added_server_addresses) {
    if (const std::optional<ServerId> server_id = find_server(map, address)) {
      bundles.push_back(admin::make_server_bundle(*server_id, address, /*is_added=*/true));
    }
  }
  const std::vector<std::string> addresses = list_edge_addresses(map, options.site_name);
  for (uint32_t index = 0; index < addresses.size(); ++index) {
    if (std::ranges::count(options.added_edge_addresses, addresses[index]) != 0) {
      bundles.push_back(
          admin::make_edge_bundle(options.site_name, index, addresses[index], /*is_added=*/true));
    }
  }
  return bundles;
}

// The servers accept an unknown address, so that a request can be repeated. Here it is a typo.
Result<void> check_removed_edges(admin::AdminConnection& connection,
                                 const MembershipOptions& options) {
  ASSIGN_OR_RETURN(const proto::MembershipStatus status, send_request(connection, {}));
  const auto addresses = list_edge_addresses(status.cluster_map(), options.site_name);
  for (const std::string& address : options.removed_edge_addresses) {
    if (std::ranges::count(addresses, address) == 0) {
      return make_error(std::errc::invalid_argument, "{:?} is not an edge of site {:?}", address,
                        options.site_name);
    }
  }
  return {};
}

Result<void> change_membership(admin::AdminConnection& connection,
                               const MembershipOptions& options) {
  const std::filesystem::path& directory = options.setup_directory;
  if (!directory.empty() && !std::filesystem::is_directory(directory / "authority")) {
    return make_error(std::errc::invalid_argument,
                      "--setup {:?} is not a directory from `epochfs init`", directory.string());
  }
  RETURN_IF_ERROR(check_removed_edges(connection, options));
  proto::MembershipRequest request;
  const auto assign = [](auto* field, const auto& values) {
    field->Assign(values.begin(), values.end());
  };
  assign(request.mutable_added_server_addresses(), options.added_server_addresses);
  assign(request.mutable_drained_server_ids(), options.drained_server_ids);
  assign(request.mutable_added_edge_addresses(), options.added_edge_addresses);
  assign(request.mutable_removed_edge_addresses(), options.removed_edge_addresses);
  request.set_site_name(options.site_name);
  ASSIGN_OR_RETURN(const proto::MembershipStatus status, send_request(connection, request));
  const std::vector<admin::NodeBundle> bundles = list_added_bundles(status.cluster_map(), options);
  for (const admin::NodeBundle& bundle : bundles) {
    fmt::print("Added {}. It runs with: {}\n", bundle.address, bundle.arguments);
  }
  if (!directory.empty()) {
    RETURN_IF_ERROR(admin::write_node_bundles(directory, options.config_path, bundles));
  }
  fmt::print("The cluster map has version {}. `epochfs admin status` shows the progress.\n",
             status.cluster_map().version());
  return {};
}

Result<void> declare_lost(admin::AdminConnection& connection, const MembershipOptions& options) {
  RETURN_IF_ERROR(admin::declare_servers_lost(connection, options.lost_server_ids,
                                              options.declaration_timeout));
  fmt::print(
      "The shards run without servers {}. Replace them with `epochfs admin replace-server`.\n",
      options.lost_server_ids);
  return {};
}

Result<void> finalize_upgrade(admin::AdminConnection& connection,
                              const MembershipOptions& /*options*/) {
  // A leader of an older release would finalize the upgrade to its own version.
  proto::Message request;
  request.mutable_format_version_request()->set_min_format_version(kLatestFormatVersion);
  ASSIGN_OR_RETURN(const proto::Message reply, connection.call_shard(kRootShardId, request));
  if (!reply.format_version_reply().has_cluster_map()) {
    return make_error(std::errc::device_or_resource_busy, "{}",
                      reply.format_version_reply().wait_reason());
  }
  request.mutable_finalize_upgrade();
  RETURN_IF_ERROR(connection.call_shard(kRootShardId, std::move(request)));
  fmt::print("The upgrade is final. Mounts and edges of older releases are refused.\n");
  return {};
}

}  // namespace

void add_membership_commands(CLI::App& admin) {
  const auto options = std::make_shared<MembershipOptions>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) -> CLI::App& {
    return add_admin_subcommand(
        admin, name, description, options->config_path, options->credential_path,
        [options, action](auto& connection) { return action(connection, *options); });
  };
  const auto add_setup_option = [&](CLI::App& command) {
    command
        .add_option("--setup", options->setup_directory,
                    "The directory of `epochfs init`, which gets each new node's files")
        ->type_name("DIR");
  };
  const auto add_edge_command = [&](const std::string& name, const std::string& text) -> CLI::App& {
    CLI::App& command = add_command(name, text, change_membership);
    command.add_option("--site", options->site_name, "The site")->type_name("NAME")->required();
    return command;
  };
  const auto add_single = [](CLI::App& command, const std::string& name, auto& values,
                             const std::string& description) {
    command.add_option(name, values, description)->expected(1)->allow_extra_args(false)->required();
  };

  CLI::App& status = add_command("status", "Show the servers, shards and edges", print_status);
  status.add_flag("--json", options->is_json, "Print one JSON object");
  add_duration_option(status, "--wait", options->wait_timeout,
                      "First wait up to this long for all changes to finish");

  CLI::App& add_server = add_command("add-server", "Add servers", change_membership);
  add_server.add_option("ADDRESS", options->added_server_addresses, "HOST:PORT")->required();
  add_setup_option(add_server);

  add_command("drain-server", "Move all replicas off servers and remove them", change_membership)
      .add_option("ID", options->drained_server_ids, "As `admin status` prints it")
      ->required();

  CLI::App& replace_server =
      add_command("replace-server", "Add a server and drain another", change_membership);
  add_single(replace_server, "ID", options->drained_server_ids, "The old server, up or not");
  add_single(replace_server, "ADDRESS", options->added_server_addresses, "The new server");
  add_setup_option(replace_server);

  CLI::App& lost =
      add_command("declare-lost", "Stop waiting for servers that are gone for good", declare_lost);
  lost.add_option("ID", options->lost_server_ids, "As `admin status` prints it")->required();
  add_duration_option(lost, "--timeout", options->declaration_timeout,
                      "Fail if a shard has not recorded the loss after this long")
      ->default_str("1min");

  add_command("finalize-upgrade", "Refuse mounts and edges of older releases", finalize_upgrade);

  CLI::App& add_edge = add_edge_command("add-edge", "Add edges to a site, which may be new");
  add_edge.add_option("ADDRESS", options->added_edge_addresses, "HOST:PORT");
  add_setup_option(add_edge);

  add_edge_command("remove-edge", "Remove edges from a site")
      .add_option("ADDRESS", options->removed_edge_addresses, "As `admin status` prints it")
      ->required();

  CLI::App& replace_edge = add_edge_command("replace-edge", "Add an edge and remove another");
  add_single(replace_edge, "OLD", options->removed_edge_addresses, "The old edge, up or not");
  add_single(replace_edge, "NEW", options->added_edge_addresses, "The new edge");
  add_setup_option(replace_edge);
}

}  // namespace epochfs::cli
