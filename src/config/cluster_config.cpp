#include "config/cluster_config.h"

#include <algorithm>
#include <limits>
#include <set>
#include <string_view>
#include <vector>

#include "base/whole_file.h"
#include "config/config_table.h"
#include "config/quantity.h"

namespace epochfs::config {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr uint64_t kDefaultReplicaCount = 5;
constexpr uint64_t kMinDefaultShardCount = 4;
constexpr uint64_t kMaxUserOrGroupId = std::numeric_limits<uint32_t>::max() - 1;

Result<std::string> read_name(const ConfigTable& table) {
  ASSIGN_OR_RETURN(std::string name, table.get_string("name"));
  if (!is_valid_cluster_name(name)) {
    return table.make_value_error(
        "name", fmt::format("expected 1 to {} ASCII letters, digits, '-', '_' or '.'",
                            kMaxClusterNameLength));
  }
  return name;
}

// Adds the result to `used_addresses`, which must contain none of it.
Result<std::vector<std::string>> read_addresses(const ConfigTable& table, std::string_view key,
                                                size_t minimum_count, size_t maximum_count,
                                                std::set<std::string>& used_addresses) {
  ASSIGN_OR_RETURN(std::vector<std::string> addresses, table.get_strings(key));
  if (addresses.size() < minimum_count || addresses.size() > maximum_count) {
    return table.make_value_error(
        key, fmt::format("expected {} to {} addresses", minimum_count, maximum_count));
  }
  for (const std::string& address : addresses) {
    if (!is_valid_address(address)) {
      return table.make_value_error(
          key, fmt::format("{:?} is not HOST:PORT with a port from 1 to 65535", address));
    }
    if (!used_addresses.insert(address).second) {
      return table.make_value_error(key, fmt::format("{:?} is listed twice", address));
    }
  }
  return addresses;
}

Result<void> read_nodes(const ConfigTable& table, proto::ClusterMap& map) {
  std::set<std::string> used_addresses;
  ASSIGN_OR_RETURN(const std::vector<std::string> servers,
                   read_addresses(table, "servers", 1, kMaxServerCount, used_addresses));
  map.mutable_server_addresses()->Assign(servers.begin(), servers.end());

  std::set<std::string> site_names;
  ASSIGN_OR_RETURN(const std::vector<ConfigTable> site_tables, table.get_tables("site"));
  for (const ConfigTable& site_table : site_tables) {
    RETURN_IF_ERROR(site_table.check_keys({"name", "edges", "edge_replica_count"}));
    proto::Site& site = *map.add_sites();
    ASSIGN_OR_RETURN(*site.mutable_name(), read_name(site_table));
    if (!site_names.insert(site.name()).second) {
      return site_table.make_value_error("name", "another site has this name");
    }
    ASSIGN_OR_RETURN(const std::vector<std::string> edges,
                     read_addresses(site_table, "edges", 0, kMaxEdgesPerSite, used_addresses));
    site.mutable_edge_addresses()->Assign(edges.begin(), edges.end());
    ASSIGN_OR_RETURN(const uint64_t edge_replica_count,
                     site_table.get_integer("edge_replica_count", 0, kMaxEdgesPerSite, 0));
    site.set_edge_replica_count(edge_replica_count);
  }
  return {};
}

// Shard N is on consecutive servers from N, so leaders and replicas spread evenly if the shard
// count is a multiple of the server count, as it is by default.
Result<void> place_shards(const ConfigTable& table, proto::ClusterMap& map) {
  const uint64_t server_count = map.server_addresses_size();
  const uint64_t leaders_per_server = (kMinDefaultShardCount + server_count - 1) / server_count;
  ASSIGN_OR_RETURN(
      const uint64_t shard_count,
      table.get_integer("shard_count", 1, kMaxShardCount, leaders_per_server * server_count));
  ASSIGN_OR_RETURN(const uint64_t replica_count,
                   table.get_integer("replica_count", 1, server_count,
                                     std::min(kDefaultReplicaCount, server_count)));
  map.set_bootstrap_server_count(server_count);
  map.set_bootstrap_shard_count(shard_count);
  for (uint64_t shard_id = 0; shard_id < shard_count; ++shard_id) {
    proto::ShardPlacement& placement = *map.add_shards();
    for (uint64_t index = 0; index < replica_count; ++index) {
      placement.add_server_ids((shard_id + index) % server_count);
    }
  }
  return {};
}

Result<void> read_file_system_settings(const ConfigTable& table, proto::ClusterMap& map) {
  ASSIGN_OR_RETURN(const Duration lease, table.get_quantity("lease", parse_duration, "20s"));
  if (lease < std::chrono::seconds(1) || lease > std::chrono::hours(1)) {
    return table.make_value_error("lease", "expected a duration from 1s to 1h");
  }
  map.set_lease_duration_ms(std::chrono::round<std::chrono::milliseconds>(lease).count());

  ASSIGN_OR_RETURN(const Duration rebuild_delay,
                   table.get_quantity("rebuild_delay", parse_duration, "10min"));
  if (rebuild_delay < std::chrono::seconds(1)) {
    return table.make_value_error("rebuild_delay", "expected at least 1s");
  }
  map.set_rebuild_delay_ms(rebuild_delay / std::chrono::milliseconds(1));

  ASSIGN_OR_RETURN(const uint64_t capacity_bytes,
                   table.get_quantity("capacity", parse_size_bytes, "0"));
  if (capacity_bytes != 0 && capacity_bytes < kMiB) {
    return table.make_value_error("capacity", "expected at least 1MiB, or 0 for no limit");
  }
  map.set_capacity_bytes(capacity_bytes);

  ASSIGN_OR_RETURN(const uint64_t user_id, table.get_integer("root_uid", 0, kMaxUserOrGroupId, 0));
  ASSIGN_OR_RETURN(const uint64_t group_id, table.get_integer("root_gid", 0, kMaxUserOrGroupId, 0));
  map.set_root_user_id(user_id);
  map.set_root_group_id(group_id);
  return {};
}

}  // namespace

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const ConfigTable table, ConfigTable::load(path));
  RETURN_IF_ERROR(table.check_format_version(kFormatVersion));
  RETURN_IF_ERROR(table.check_keys({"format_version", "name", "servers", "previous_servers",
                                    "backup_test", "shard_count", "replica_count", "lease",
                                    "rebuild_delay", "capacity", "root_uid", "root_gid", "site"}));
  ClusterConfig config;
  ASSIGN_OR_RETURN(config.name, read_name(table));
  RETURN_IF_ERROR(read_nodes(table, config.cluster_map));
  ASSIGN_OR_RETURN(config.previous_server_addresses, table.get_strings("previous_servers"));
  ASSIGN_OR_RETURN(config.is_backup_test, table.get_boolean("backup_test"));
  RETURN_IF_ERROR(place_shards(table, config.cluster_map));
  RETURN_IF_ERROR(read_file_system_settings(table, config.cluster_map));
  return config;
}

Result<void> mark_backup_test(const std::filesystem::path& path) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  ASSIGN_OR_RETURN(std::string text, read_whole_file(path));
  text.insert(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0, "backup_test = true\n");
  if (!ConfigTable::parse(text, path)) {
    return make_error(std::errc::invalid_argument, "path={:?} has `backup_test = false`",
                      path.string());
  }
  return rewrite_file(path, text);
}

}  // namespace epochfs::config
