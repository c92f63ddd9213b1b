#include "local_cluster/local_cluster.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "config/cluster_config.h"
#include "config/config_table.h"
#include "config/quantity.h"
#include "config/stored_cluster_map.h"

namespace epochfs::local_cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kFormatVersion = 1;

struct Settings {
  uint64_t mount_count = 0;
  std::vector<std::string> mount_options;
  std::vector<Duration> round_trip_times;  // The sites take them in turn.
  uint64_t bandwidth_bits_per_second = 0;
  uint64_t disk_limit_bytes = 0;
  std::vector<std::string> spare_server_addresses;
  std::vector<std::string> spare_edge_addresses;
};

Result<Settings> load_settings(const fs::path& path) {
  ASSIGN_OR_RETURN(const config::ConfigTable table, config::ConfigTable::load(path));
  RETURN_IF_ERROR(table.check_format_version(kFormatVersion));
  RETURN_IF_ERROR(table.check_keys({"format_version", "mounts", "mount_options", "rtt", "bandwidth",
                                    "disk_limit", "spare_servers", "spare_edges"}));
  Settings settings;
  ASSIGN_OR_RETURN(settings.mount_count, table.get_integer("mounts", 0, kMaxLocalMountCount));
  ASSIGN_OR_RETURN(settings.mount_options, table.get_strings("mount_options"));
  ASSIGN_OR_RETURN(settings.round_trip_times,
                   table.get_quantity("rtt", config::parse_duration_list));
  ASSIGN_OR_RETURN(settings.bandwidth_bits_per_second,
                   table.get_quantity("bandwidth", config::parse_bits_per_second));
  ASSIGN_OR_RETURN(settings.disk_limit_bytes,
                   table.get_quantity("disk_limit", config::parse_size_bytes));
  ASSIGN_OR_RETURN(settings.spare_server_addresses, table.get_strings("spare_servers"));
  ASSIGN_OR_RETURN(settings.spare_edge_addresses, table.get_strings("spare_edges"));
  return settings;
}

void append_option(LocalNode& node, const std::string& name, const std::string& value) {
  node.arguments.insert(node.arguments.end(), {name, value});
}

// `subcommand` is also the prefix of the node's name.
LocalNode& add_node(LocalCluster& cluster, proto::Role role, const std::string& subcommand,
                    size_t index, const std::string& address, const std::string& site_name) {
  const fs::path& directory = cluster.layout.directory;
  const std::string name = fmt::format("{}-{}", subcommand, index);
  LocalNode node{.name = name,
                 .role = role,
                 .address = address,
                 .arguments = {subcommand},
                 .data_directory = directory / "data" / name,
                 .log_path = directory / "log" / (name + ".log"),
                 .pid_path = directory / "run" / (name + ".pid")};
  append_option(node, "--name", name);
  append_option(node, "--credential", cluster.layout.get_credential_path(name));
  append_option(node, "--link-conditions", cluster.layout.get_links_path());
  if (!site_name.empty()) {
    append_option(node, "--site", site_name);
  }
  cluster.topology.nodes.push_back({name, address, site_name});
  return cluster.nodes.emplace_back(std::move(node));
}

void append_daemon_options(LocalNode& node, int id, const ClusterLayout& layout,
                           const Settings& settings) {
  append_option(node, "--id", std::to_string(id));
  append_option(node, "--config", layout.get_config_path());
  append_option(node, "--data-directory", node.data_directory);
  // The edges fit in the reserves of the servers.
  const uint64_t divisor = node.role == proto::ROLE_EDGE ? 4 : 1;
  append_option(node, "--disk-limit", std::to_string(settings.disk_limit_bytes / divisor));
}

void add_servers_and_edges(LocalCluster& cluster, const Settings& settings) {
  const proto::ClusterMap& map = cluster.cluster_map;
  for (int id = 0; id < map.server_addresses_size(); ++id) {
    LocalNode& node =
        add_node(cluster, proto::ROLE_SERVER, "server", id, map.server_addresses(id), "");
    append_daemon_options(node, id, cluster.layout, settings);
  }
  for (const std::string& address : settings.spare_server_addresses) {
    const int id = static_cast<int>(cluster.nodes.size());
    LocalNode& node = add_node(cluster, proto::ROLE_SERVER, "server", id, address, "");
    append_daemon_options(node, id, cluster.layout, settings);
    append_option(node, "--listen", address);
  }
  size_t edge_count = 0;
  for (const proto::Site& site : map.sites()) {
    const size_t time_index = cluster.topology.sites.size() % settings.round_trip_times.size();
    cluster.topology.sites.push_back(
        {site.name(), settings.round_trip_times[time_index], settings.bandwidth_bits_per_second});
    for (int id = 0; id < site.edge_addresses_size(); ++id) {
      LocalNode& node = add_node(cluster, proto::ROLE_EDGE, "edge", edge_count++,
                                 site.edge_addresses(id), site.name());
      append_daemon_options(node, id, cluster.layout, settings);
    }
  }
  for (const std::string& address : settings.spare_edge_addresses) {
    const int id = static_cast<int>(edge_count++);
    LocalNode& node = add_node(cluster, proto::ROLE_EDGE, "edge", id, address,
                               map.sites().empty() ? "" : map.sites(0).name());
    append_daemon_options(node, id, cluster.layout, settings);
    append_option(node, "--listen", address);
  }
}

// A server that cannot read its own map reports that when it starts.
void adopt_newest_stored_map(LocalCluster& cluster) {
  const proto::ClusterMap file_map = cluster.cluster_map;
  for (const LocalNode& node : cluster.nodes) {
    const auto map = config::load_stored_cluster_map(node.data_directory).value_or(std::nullopt);
    if (map && map->version() > cluster.cluster_map.version()) {
      cluster.cluster_map = apply_cluster_file(*map, file_map);
    }
  }
}

void add_mounts(LocalCluster& cluster, const Settings& settings) {
  const proto::ClusterMap& map = cluster.cluster_map;
  for (size_t index = 0; index < settings.mount_count; ++index) {
    const std::string site_name =
        map.sites().empty() ? "" : map.sites(index % map.sites_size()).name();
    LocalNode& node = add_node(cluster, proto::ROLE_CLIENT, "mount", index, "", site_name);
    node.mount_point = cluster.layout.directory / "mnt" / std::to_string(index);
    node.arguments.insert(node.arguments.end(), {node.mount_point, "--foreground"});
    append_option(node, "--state-directory", node.data_directory);
    for (const std::string& address : map.server_addresses()) {
      append_option(node, "--server", address);
    }
    append_option(node, "-o", "allow_other");
    // The caches of all mounts fit in the reserve of one server.
    const uint64_t cache_bytes = settings.disk_limit_bytes / 4 / settings.mount_count;
    append_option(node, "-o", fmt::format("disk_cache={}", std::min(cache_bytes, 8 * kGiB)));
    for (const std::string& mount_option : settings.mount_options) {
      append_option(node, "-o", mount_option);
    }
  }
}

}  // namespace

ClusterLayout make_cluster_layout(const fs::path& directory) {
  return {fs::weakly_canonical(fs::absolute(directory))};
}

Result<LocalCluster> load_local_cluster(const ClusterLayout& layout) {
  if (!fs::exists(layout.get_settings_path())) {
    return make_error(std::errc::no_such_file_or_directory,
                      "{:?} is not the directory of a local cluster: it has no {}",
                      layout.directory.string(), layout.get_settings_path().filename().string());
  }
  ASSIGN_OR_RETURN(const Settings settings, load_settings(layout.get_settings_path()));
  ASSIGN_OR_RETURN(config::ClusterConfig config,
                   config::load_cluster_config(layout.get_config_path()));
  LocalCluster cluster{.layout = layout, .cluster_map = std::move(config.cluster_map)};
  add_servers_and_edges(cluster, settings);
  adopt_newest_stored_map(cluster);
  add_mounts(cluster, settings);
  return cluster;
}

}  // namespace epochfs::local_cluster
