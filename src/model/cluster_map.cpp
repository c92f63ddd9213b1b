#include "model/cluster_map.h"

#include <xxhash.h>

#include <cctype>
#include <charconv>
#include <set>
#include <utility>

namespace epochfs {
namespace {

bool is_name_character(char character) {
  return std::isalnum(static_cast<unsigned char>(character)) != 0 || character == '-' ||
         character == '_' || character == '.';
}

bool is_valid_host(std::string_view host) {
  if (host.starts_with('[') && host.ends_with(']')) {
    return host.size() > 2 &&
           host.find_first_not_of("0123456789abcdefABCDEF:.", 1) == host.size() - 1;
  }
  return !host.empty() && std::ranges::all_of(host, is_name_character);
}

bool are_distinct_servers(const auto& server_ids, const proto::ClusterMap& map) {
  const std::set<ServerId> distinct_ids(server_ids.begin(), server_ids.end());
  return !distinct_ids.empty() && std::cmp_equal(distinct_ids.size(), server_ids.size()) &&
         std::cmp_less(*distinct_ids.rbegin(), map.server_addresses_size());
}

bool is_valid_placement(const proto::ShardPlacement& placement, const proto::ClusterMap& map) {
  return !placement.server_ids().empty() && are_distinct_servers(list_host_ids(placement), map) &&
         (!placement.has_membership() ||
          (are_distinct_servers(placement.membership().voter_ids(), map) &&
           are_distinct_servers(placement.membership().target_ids(), map)));
}

}  // namespace

bool is_valid_cluster_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxClusterNameLength &&
         std::ranges::all_of(name, is_name_character);
}

bool is_valid_address(std::string_view address) {
  const size_t separator_index = address.rfind(':');
  if (separator_index == std::string_view::npos) {
    return false;
  }
  uint16_t port = 0;
  const auto [end, error] =
      std::from_chars(address.begin() + separator_index + 1, address.end(), port);
  return error == std::errc() && end == address.end() && port != 0 &&
         is_valid_host(address.substr(0, separator_index));
}

bool is_valid_cluster_map(const proto::ClusterMap& map) {
  const auto is_valid = [&](const auto& placement) { return is_valid_placement(placement, map); };
  return map.lease_duration_ms() > 0 && map.bootstrap_server_count() > 0 &&
         std::cmp_less(map.unopened_shard_count(), map.shards_size()) &&
         count_placements(map) <= kMaxShardCount && std::ranges::all_of(map.shards(), is_valid) &&
         std::ranges::all_of(map.forming_shards(), is_valid);
}

uint32_t count_placements(const proto::ClusterMap& map) {
  return map.shards_size() + map.forming_shards_size();
}

const proto::ShardPlacement& get_placement(const proto::ClusterMap& map, ShardId shard_id) {
  const int index = static_cast<int>(shard_id);
  return index < map.shards_size() ? map.shards(index)
                                   : map.forming_shards(index - map.shards_size());
}

uint32_t count_open_shards(const proto::ClusterMap& map) {
  return map.shards_size() - map.unopened_shard_count();
}

std::vector<ServerId> list_host_ids(const proto::ShardPlacement& placement) {
  std::vector<ServerId> host_ids(placement.server_ids().begin(), placement.server_ids().end());
  host_ids.insert(host_ids.end(), placement.leaving_server_ids().begin(),
                  placement.leaving_server_ids().end());
  return host_ids;
}

bool is_hosted_on(const proto::ShardPlacement& placement, ServerId server_id) {
  return contains_server(placement.server_ids(), server_id) ||
         contains_server(placement.leaving_server_ids(), server_id);
}

size_t count_hosted_replicas(const proto::ClusterMap& map, ServerId server_id) {
  const auto is_host = [&](const auto& placement) { return is_hosted_on(placement, server_id); };
  return static_cast<size_t>(std::ranges::count_if(map.shards(), is_host) +
                             std::ranges::count_if(map.forming_shards(), is_host));
}

bool is_server_active(const proto::ClusterMap& map, ServerId server_id) {
  return !contains_server(map.draining_server_ids(), server_id) &&
         !contains_server(map.removed_server_ids(), server_id);
}

std::optional<ServerId> find_server(const proto::ClusterMap& map, std::string_view address) {
  for (int server_id = 0; server_id < map.server_addresses_size(); ++server_id) {
    if (map.server_addresses(server_id) == address &&
        !contains_server(map.removed_server_ids(), server_id)) {
      return server_id;
    }
  }
  return std::nullopt;
}

const proto::Site* find_site(const proto::ClusterMap& map, std::string_view name) {
  const auto site = std::ranges::find(map.sites(), name, &proto::Site::name);
  return site == map.sites().end() ? nullptr : &*site;
}

std::vector<std::string> list_edge_addresses(const proto::ClusterMap& map,
                                             std::string_view site_name) {
  const proto::Site* site = find_site(map, site_name);
  return site == nullptr
             ? std::vector<std::string>()
             : std::vector(site->edge_addresses().begin(), site->edge_addresses().end());
}

size_t count_edge_replicas(const proto::ClusterMap& map, std::string_view site_name) {
  const proto::Site* site = find_site(map, site_name);
  if (site == nullptr) {
    return 0;
  }
  // A server of format version 1 accepts only the whole list.
  const size_t edge_count = site->edge_addresses_size();
  return site->edge_replica_count() == 0 || !has_format_version(map, 2)
             ? edge_count
             : std::min<size_t>(edge_count, site->edge_replica_count());
}

std::vector<std::string> select_session_edges(const proto::ClusterMap& map,
                                              std::string_view site_name, SessionId session_id) {
  std::vector<std::string> addresses = list_edge_addresses(map, site_name);
  while (addresses.size() > count_edge_replicas(map, site_name)) {
    addresses.erase(std::ranges::min_element(addresses, {}, [&](const std::string& address) {
      return XXH64(address.data(), address.size(), session_id);  // Rendezvous hashing.
    }));
  }
  return addresses;
}

std::set<std::string> list_all_edge_addresses(const proto::ClusterMap& map) {
  std::set<std::string> addresses;
  for (const proto::Site& site : map.sites()) {
    addresses.insert(site.edge_addresses().begin(), site.edge_addresses().end());
  }
  return addresses;
}

void retire_removed_edges(proto::ClusterMap& map, const std::set<std::string>& previous_addresses) {
  std::set<std::string> addresses = previous_addresses;
  addresses.insert(map.retiring_edge_addresses().begin(), map.retiring_edge_addresses().end());
  for (const std::string& address : list_all_edge_addresses(map)) {
    addresses.erase(address);
  }
  map.mutable_retiring_edge_addresses()->Assign(addresses.begin(), addresses.end());
}

bool have_same_bootstrap(const proto::ClusterMap& map, const proto::ClusterMap& other) {
  return map.bootstrap_server_count() == other.bootstrap_server_count() &&
         map.bootstrap_shard_count() == other.bootstrap_shard_count() &&
         map.shards(0).server_ids_size() == other.shards(0).server_ids_size();
}

proto::ClusterMap apply_cluster_file(proto::ClusterMap map, const proto::ClusterMap& file_map) {
  map.set_lease_duration_ms(file_map.lease_duration_ms());
  map.set_capacity_bytes(file_map.capacity_bytes());
  map.set_rebuild_delay_ms(file_map.rebuild_delay_ms());
  const int count = std::min(map.server_addresses_size(), file_map.server_addresses_size());
  for (int server_id = 0; server_id < count; ++server_id) {
    map.set_server_addresses(server_id, file_map.server_addresses(server_id));
  }
  const std::set<std::string> edge_addresses = list_all_edge_addresses(map);
  for (const proto::Site& file_site : file_map.sites()) {
    auto& sites = *map.mutable_sites();
    const auto site = std::ranges::find(sites, file_site.name(), &proto::Site::name);
    if (site == sites.end()) {
      *sites.Add() = file_site;
    } else if (!site->is_administered()) {
      *site = file_site;
    } else {
      site->set_edge_replica_count(file_site.edge_replica_count());
    }
  }
  retire_removed_edges(map, edge_addresses);
  return map;
}

}  // namespace epochfs
