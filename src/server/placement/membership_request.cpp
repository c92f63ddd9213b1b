#include "server/placement/membership_request.h"

#include <algorithm>
#include <string>
#include <utility>

#include "model/cluster_map.h"

namespace epochfs::server {
namespace {

Result<void> check_unused_address(const proto::ClusterMap& map, const std::string& address) {
  if (!is_valid_address(address)) {
    return make_error(std::errc::invalid_argument,
                      "address={:?} is not HOST:PORT with a port from 1 to 65535", address);
  }
  if (const std::optional<ServerId> server_id = find_server(map, address)) {
    return make_error(std::errc::address_in_use, "address={:?} belongs to server_id={}", address,
                      *server_id);
  }
  for (const proto::Site& site : map.sites()) {
    if (std::ranges::count(site.edge_addresses(), address) != 0) {
      return make_error(std::errc::address_in_use, "address={:?} belongs to an edge of site={:?}",
                        address, site.name());
    }
  }
  return {};
}

Result<void> change_servers(proto::ClusterMap& map, const proto::MembershipRequest& request) {
  for (const ServerId server_id : request.drained_server_ids()) {
    if (std::cmp_greater_equal(server_id, map.server_addresses_size())) {
      return make_error(std::errc::invalid_argument, "server_id={} is not below server_count={}",
                        server_id, map.server_addresses_size());
    }
    if (is_server_active(map, server_id)) {
      map.add_draining_server_ids(server_id);
    }
  }
  for (const std::string& address : request.added_server_addresses()) {
    if (const auto id = find_server(map, address); id && is_server_active(map, *id)) {
      continue;
    }
    RETURN_IF_ERROR(check_unused_address(map, address));
    if (std::cmp_greater_equal(map.server_addresses_size(), kMaxServerCount)) {
      return make_error(std::errc::invalid_argument, "the cluster has used all {} server ids",
                        kMaxServerCount);
    }
    map.add_server_addresses(address);
  }
  const int active_count =
      map.server_addresses_size() - map.draining_server_ids_size() - map.removed_server_ids_size();
  if (const int replica_count = map.shards(0).server_ids_size(); active_count < replica_count) {
    return make_error(std::errc::invalid_argument,
                      "{} servers would remain for replica_count={}; add or replace one instead",
                      active_count, replica_count);
  }
  return {};
}

Result<void> change_edges(proto::ClusterMap& map, const proto::MembershipRequest& request) {
  const std::string& name = request.site_name();
  if (!is_valid_cluster_name(name)) {
    return make_error(std::errc::invalid_argument,
                      "site_name={:?} is not 1 to {} ASCII letters, digits, '-', '_' or '.'", name,
                      kMaxClusterNameLength);
  }
  if (find_site(map, name) == nullptr) {
    if (!request.removed_edge_addresses().empty()) {
      return make_error(std::errc::invalid_argument, "the cluster has no site named {:?}", name);
    }
    map.add_sites()->set_name(name);
  }
  proto::Site& site = *std::ranges::find(*map.mutable_sites(), name, &proto::Site::name);
  site.set_is_administered(true);
  auto& addresses = *site.mutable_edge_addresses();
  for (const std::string& address : request.removed_edge_addresses()) {
    addresses.erase(std::remove(addresses.begin(), addresses.end(), address), addresses.end());
  }
  for (const std::string& address : request.added_edge_addresses()) {
    if (std::ranges::count(addresses, address) == 0) {
      RETURN_IF_ERROR(check_unused_address(map, address));
      site.add_edge_addresses(address);
    }
    if (std::cmp_greater(addresses.size(), kMaxEdgesPerSite)) {
      return make_error(std::errc::invalid_argument, "site={:?} would have more than {} edges",
                        name, kMaxEdgesPerSite);
    }
  }
  return {};
}

}  // namespace

Result<proto::ClusterMap> apply_membership_request(proto::ClusterMap map,
                                                   const proto::MembershipRequest& request) {
  RETURN_IF_ERROR(change_servers(map, request));
  if (!request.site_name().empty() || !request.added_edge_addresses().empty() ||
      !request.removed_edge_addresses().empty()) {
    const std::set<std::string> edge_addresses = list_all_edge_addresses(map);
    RETURN_IF_ERROR(change_edges(map, request));
    retire_removed_edges(map, edge_addresses);
  }
  return map;
}

}  // namespace epochfs::server
