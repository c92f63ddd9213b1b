#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/local_cluster_options.h"
#include "config/quantity.h"
#include "local_cluster/lifecycle.h"
#include "local_cluster/process.h"
#include "model/cluster_map.h"

namespace epochfs::cli {
namespace {

struct ClusterArguments {
  std::string directory;
  local_cluster::LocalClusterOptions options;
  Duration flush_timeout = std::chrono::minutes(2);
  std::vector<std::string> names;
  bool is_json = false;
};

Result<void> start_cluster(const ClusterArguments& arguments, bool has_options) {
  const local_cluster::ClusterLayout layout =
      local_cluster::make_cluster_layout(arguments.directory);
  if (has_options && std::filesystem::exists(layout.get_settings_path())) {
    fmt::print(stderr, "epochfs: the cluster exists, so the settings saved in {} and {} apply\n",
               layout.get_config_path().string(), layout.get_settings_path().string());
  }
  ASSIGN_OR_RETURN(const local_cluster::LocalCluster cluster,
                   local_cluster::start_local_cluster(layout, arguments.options));
  for (const local_cluster::LocalNode& node : cluster.nodes) {
    if (node.role == proto::ROLE_CLIENT) {
      fmt::print("{} is mounted at {}\n", node.name, node.mount_point.string());
    }
  }
  return {};
}

Result<void> partition_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(
      const local_cluster::LocalCluster cluster,
      local_cluster::load_local_cluster(local_cluster::make_cluster_layout(arguments.directory)));
  const net::LinkTopology& topology = cluster.topology;
  for (const std::string& name : arguments.names) {
    if (std::ranges::count(topology.nodes, name, &net::LinkTopology::Node::name) == 0 &&
        std::ranges::count(topology.sites, name, &net::LinkTopology::Site::name) == 0) {
      return make_error(std::errc::invalid_argument,
                        "the cluster has no node or site {:?} (see `epochfs cluster status`)",
                        name);
    }
  }
  ASSIGN_OR_RETURN(const net::LinkConditions links,
                   net::LinkConditions::open(cluster.layout.get_links_path()));
  for (const std::string& name : arguments.names) {
    RETURN_IF_ERROR(links.set_partition(name));
  }
  return {};
}

Result<void> heal_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(
      const local_cluster::LocalCluster cluster,
      local_cluster::load_local_cluster(local_cluster::make_cluster_layout(arguments.directory)));
  return net::LinkConditions::open(cluster.layout.get_links_path())
      .map([](const net::LinkConditions& links) { links.clear_partitions(); });
}

Result<void> print_cluster_status(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(
      const local_cluster::LocalCluster cluster,
      local_cluster::load_local_cluster(local_cluster::make_cluster_layout(arguments.directory)));
  ASSIGN_OR_RETURN(const net::LinkConditions links,
                   net::LinkConditions::open(cluster.layout.get_links_path()));
  nlohmann::ordered_json json;
  std::string text;
  for (const local_cluster::LocalNode& node : cluster.nodes) {
    const std::optional<local_cluster::Process> process =
        local_cluster::Process::find(node.pid_path);
    json["nodes"][node.name] = {{"running", process.has_value()}};
    if (!node.address.empty()) {
      json["nodes"][node.name]["address"] = node.address;
    }
    text += fmt::format("{:<12}{:<24}{}\n", node.name, node.address,
                        process ? fmt::format("running as PID {}", process->get_pid()) : "stopped");
  }
  for (const net::LinkTopology::Site& site : cluster.topology.sites) {
    ASSIGN_OR_RETURN(const net::WanByteCounts counts, links.get_wan_byte_counts(site.name));
    json["sites"][site.name] = {{"uploaded_bytes", counts.uploaded_bytes},
                                {"downloaded_bytes", counts.downloaded_bytes}};
    text += fmt::format("{:<12}uploaded {}, downloaded {}\n", site.name,
                        config::format_size_bytes(counts.uploaded_bytes),
                        config::format_size_bytes(counts.downloaded_bytes));
  }
  fmt::print("{}", arguments.is_json ? json.dump() + "\n" : text);
  return {};
}

}  // namespace

void add_cluster_command(CLI::App& parent) {
  CLI::App& cluster = *parent.add_subcommand("cluster", "Run a whole cluster on this machine");
  cluster.require_subcommand(1);
  const auto arguments = std::make_shared<ClusterArguments>();
  const auto add_subcommand = [&](const std::string& name, const std::string& description) {
    CLI::App* command = cluster.add_subcommand(name, description);
    command->add_option("DIR", arguments->directory, "The cluster's directory")->required();
    return command;
  };

  CLI::App* up = add_subcommand("up", "Create the cluster, or start its stopped nodes");
  add_local_cluster_options(*up, arguments->options);
  up->add_option("--spare-servers", arguments->options.spare_server_count,
                 "Further servers, for `epochfs admin add-server` in the order of their names")
      ->check(CLI::Range(0U, kMaxServerCount));
  up->add_option("--spare-edges", arguments->options.spare_edge_count,
                 "Further edges in site-0, for `epochfs admin add-edge`")
      ->check(CLI::Range(0U, kMaxEdgesPerSite));
  up->add_option("--rebuild-delay", arguments->options.rebuild_delay,
                 "How long a server may be down before its replicas are rebuilt elsewhere")
      ->type_name("DURATION");
  set_command_action(
      *up, [arguments, up] { return start_cluster(*arguments, up->parse_order().size() > 1); });

  CLI::App* down = add_subcommand("down", "Flush, unmount and stop every node; keep the data");
  add_duration_option(*down, "--timeout", arguments->flush_timeout, "Limit on the flush")
      ->default_str("2min");
  set_command_action(*down, [arguments] {
    return local_cluster::stop_local_cluster(
        local_cluster::make_cluster_layout(arguments->directory), arguments->flush_timeout);
  });

  CLI::App* partition = add_subcommand("partition", "Drop the traffic of nodes or sites");
  partition->add_option("NAME", arguments->names, "server-N, edge-N, mount-N or site-N")
      ->required();
  set_command_action(*partition, [arguments] { return partition_cluster(*arguments); });

  set_command_action(*add_subcommand("heal", "End all partitions"),
                     [arguments] { return heal_cluster(*arguments); });

  CLI::App* status = add_subcommand("status", "List the nodes and each site's WAN traffic");
  status->add_flag("--json", arguments->is_json, "Print one JSON object");
  set_command_action(*status, [arguments] { return print_cluster_status(*arguments); });
}

}  // namespace epochfs::cli
