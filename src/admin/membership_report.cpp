#include "admin/membership_report.h"

#include <fmt/ranges.h>

#include <map>
#include <utility>
#include <vector>

#include "admin/store_report.h"
#include "config/quantity.h"
#include "model/cluster_map.h"

namespace epochfs::admin {
namespace {

using Json = nlohmann::ordered_json;

// A server of an earlier format version supplies no keys for a repair.
constexpr uint32_t kRepairFormatVersion = 4;

std::string_view get_server_state(const proto::MembershipStatus& status, int server_id) {
  if (contains_server(status.cluster_map().removed_server_ids(), server_id)) {
    return "removed";
  }
  if (!is_server_active(status.cluster_map(), server_id)) {
    return "draining";
  }
  if (status.servers(server_id).is_lost()) {
    return "lost";
  }
  return status.servers(server_id).is_reachable() ? "up" : "down";
}

Json describe_server(const proto::MembershipStatus& status, int server_id) {
  const proto::ClusterMap& map = status.cluster_map();
  uint64_t leader_count = 0;
  uint64_t used_bytes = 0;
  for (int shard_id = 0; shard_id < status.shards_size(); ++shard_id) {
    const proto::ShardReport& report = status.shards(shard_id);
    const bool is_leader =
        report.has_leader_server_id() && std::cmp_equal(report.leader_server_id(), server_id);
    leader_count += is_leader ? 1 : 0;
    used_bytes += is_hosted_on(get_placement(map, shard_id), server_id) ? report.used_bytes() : 0;
  }
  return {{"id", server_id},
          {"address", map.server_addresses(server_id)},
          {"state", get_server_state(status, server_id)},
          {"replica_count", count_hosted_replicas(map, server_id)},
          {"leader_count", leader_count},
          {"used_bytes", used_bytes},
          {"capacity_bytes", status.servers(server_id).capacity_bytes()},
          {"max_format_version", status.servers(server_id).max_format_version()}};
}

std::string_view get_shard_state(const proto::MembershipStatus& status, ShardId shard_id) {
  const proto::ShardPlacement& placement = get_placement(status.cluster_map(), shard_id);
  const proto::ShardReport& report = status.shards(static_cast<int>(shard_id));
  if (shard_id >= count_open_shards(status.cluster_map())) {
    return "forming";
  }
  if (!report.has_leader_server_id()) {
    return "leaderless";
  }
  if (is_moving(placement)) {
    return "moving";
  }
  if (std::ranges::any_of(report.stores(), &proto::StoreHealth::damaged_interval_count)) {
    return "damaged";
  }
  return report.healthy_server_ids_size() < placement.server_ids_size() ? "degraded" : "healthy";
}

// A replica with damage cannot replace another one.
std::vector<ServerId> list_healthy_server_ids(const proto::ShardReport& report) {
  std::vector<ServerId> server_ids(report.healthy_server_ids().begin(),
                                   report.healthy_server_ids().end());
  for (const proto::StoreHealth& store : report.stores()) {
    if (store.damaged_interval_count() != 0) {
      std::erase(server_ids, store.server_id());
    }
  }
  return server_ids;
}

Json describe_shard(const proto::MembershipStatus& status, ShardId shard_id) {
  const proto::ShardPlacement& placement = get_placement(status.cluster_map(), shard_id);
  const proto::ShardReport& report = status.shards(static_cast<int>(shard_id));
  return {{"id", shard_id},
          {"state", get_shard_state(status, shard_id)},
          {"leader", report.has_leader_server_id() ? Json(report.leader_server_id()) : Json()},
          {"servers", placement.server_ids()},
          {"leaving_servers", placement.leaving_server_ids()},
          {"absent_servers", report.membership().absent_ids()},
          {"healthy_servers", list_healthy_server_ids(report)},
          {"duplicate_servers", report.duplicate_server_ids()},
          {"session_count", report.session_count()},
          {"used_bytes", report.used_bytes()},
          {"copied_bytes", report.copied_bytes()},
          {"stores", describe_stores(report)}};
}

// An edge that has left its site is retiring while sessions may still depend on it.
Json describe_edges(const proto::MembershipStatus& status) {
  std::map<std::string, uint64_t> session_counts;
  // After a rollback, a leader of 0.2.0 keeps the list of the map without ever clearing it.
  if (std::ranges::any_of(status.shards(), [&](const proto::ShardReport& report) {
        return !report.has_leader_server_id() ||
               report.map_version() != status.cluster_map().version();
      })) {
    for (const std::string& address : status.cluster_map().retiring_edge_addresses()) {
      session_counts[address] = 0;
    }
  }
  for (const proto::ShardReport& report : status.shards()) {
    for (const proto::EdgeUsage& usage : report.edges()) {
      session_counts[usage.address()] += usage.session_count();
    }
  }
  Json edges = Json::array();
  const auto add_edge = [&](const std::string& address, const Json& site, uint64_t session_count) {
    edges.push_back({{"address", address},
                     {"site", site},
                     {"state", site.is_null() ? "retiring" : "member"},
                     {"session_count", session_count}});
  };
  for (const proto::Site& site : status.cluster_map().sites()) {
    for (const std::string& address : site.edge_addresses()) {
      add_edge(address, site.name(), session_counts[address]);
      session_counts.erase(address);
    }
  }
  for (const auto& [address, session_count] : session_counts) {
    add_edge(address, nullptr, session_count);
  }
  return edges;
}

std::string format_value(const Json& value) {
  if (value.is_array()) {
    return fmt::to_string(fmt::join(value.get<std::vector<ServerId>>(), ","));
  }
  if (value.is_string()) {
    return value.get<std::string>();
  }
  return value.is_null() ? "-" : value.dump();
}

std::string format_shard(const Json& shard) {
  std::string replicas = format_value(shard["servers"]);
  if (!shard["leaving_servers"].empty()) {
    replicas += "; leaving " + format_value(shard["leaving_servers"]);
  }
  if (!shard["absent_servers"].empty()) {
    replicas += "; absent " + format_value(shard["absent_servers"]);
  }
  if (shard["copied_bytes"] != 0) {
    replicas += "; copied " + config::format_size_bytes(shard["copied_bytes"]);
  }
  return fmt::format("{:<7}{:<12}{:<8}{:<10}{:<12}{:<18}{}\n", format_value(shard["id"]),
                     format_value(shard["state"]), format_value(shard["leader"]),
                     format_value(shard["session_count"]),
                     config::format_size_bytes(shard["used_bytes"]),
                     format_value(shard["healthy_servers"]), replicas);
}

// Whether a server is down or a replica is not healthy. A lost bootstrap server whose replicas have
// moved away does not count.
bool has_unfinished_server(const proto::MembershipStatus& status) {
  const proto::ClusterMap& map = status.cluster_map();
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    const proto::ServerStatus& server = status.servers(server_id);
    if (is_server_active(map, server_id) && !server.is_reachable() &&
        (!server.is_lost() || std::cmp_greater_equal(server_id, map.bootstrap_server_count()))) {
      return true;
    }
  }
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    const std::vector<ServerId> healthy_ids = list_healthy_server_ids(status.shards(shard_id));
    if (std::ranges::any_of(map.shards(shard_id).server_ids(), [&](ServerId server_id) {
          return !contains_server(healthy_ids, server_id);
        })) {
      return true;
    }
  }
  return false;
}

Json describe_cluster(const proto::MembershipStatus& status) {
  Json report = {{"map_version", status.cluster_map().version()},
                 {"format_version", get_format_version(status.cluster_map())},
                 {"min_peer_format_version", get_min_peer_format_version(status.cluster_map())},
                 {"settled", status.is_settled() && !has_unfinished_server(status)},
                 {"edges", describe_edges(status)}};
  for (const Json& edge : report["edges"]) {
    report["settled"] = report["settled"] && !edge["site"].is_null();
  }
  for (int server_id = 0; server_id < status.servers_size(); ++server_id) {
    report["servers"].push_back(describe_server(status, server_id));
  }
  for (int shard_id = 0; shard_id < status.shards_size(); ++shard_id) {
    report["shards"].push_back(describe_shard(status, shard_id));
  }
  return report;
}

std::string format_replica_warnings(const Json& report) {
  std::string text;
  std::set<ServerId> duplicate_ids;
  const auto supplies_keys = [&](const Json& server_id) {
    return report["servers"].at(server_id.get<size_t>())["max_format_version"] >=
           kRepairFormatVersion;
  };
  for (const Json& shard : report["shards"]) {
    duplicate_ids.merge(shard["duplicate_servers"].get<std::set<ServerId>>());
    const Json& healthy_ids = shard["healthy_servers"];
    if (shard["state"] == "damaged" && !healthy_ids.empty() &&
        std::ranges::none_of(healthy_ids, supplies_keys)) {
      text +=
          fmt::format("\nOnly an upgraded replica can repair shard {}. Upgrade server {} next.\n",
                      format_value(shard["id"]), format_value(healthy_ids.front()));
    }
  }
  for (const ServerId server_id : duplicate_ids) {
    text += fmt::format(
        "\nTwo processes run as server {}. Stop the one that is not at its address.\n", server_id);
  }
  return text;
}

std::string format_warnings(const Json& report) {
  std::string text = format_replica_warnings(report);
  for (const Json& server : report["servers"]) {
    if (server["max_format_version"] != 0 &&
        server["max_format_version"] < report["format_version"]) {
      text += fmt::format("\nServer {} does not support format version {}. Upgrade it.\n",
                          format_value(server["id"]), format_value(report["format_version"]));
    }
  }
  if (report["min_peer_format_version"] < report["format_version"]) {
    text +=
        "\nThe upgrade is not finalized, so mounts of older releases are admitted with weaker "
        "permission checks.\nUpgrade all edges and mounts, and run `epochfs admin "
        "finalize-upgrade`.\n";
  }
  if (!report["edges"].empty() && std::ranges::any_of(report["shards"], [](const Json& shard) {
        return shard["state"] == "leaderless";
      })) {
    text += "\nThe sessions of leaderless shards are not counted. Keep the data of all edges.\n";
  }
  return text;
}

std::string format_cluster(const Json& report) {
  std::string text = "SERVER STATE     REPLICAS LEADERS USED        CAPACITY    ADDRESS\n";
  for (const Json& server : report["servers"]) {
    text += fmt::format(
        "{:<7}{:<10}{:<9}{:<8}{:<12}{:<12}{}\n", format_value(server["id"]),
        format_value(server["state"]), format_value(server["replica_count"]),
        format_value(server["leader_count"]), config::format_size_bytes(server["used_bytes"]),
        config::format_size_bytes(server["capacity_bytes"]), format_value(server["address"]));
  }
  text += "\nSHARD  STATE       LEADER  SESSIONS  USED        HEALTHY           REPLICAS\n";
  for (const Json& shard : report["shards"]) {
    text += format_shard(shard);
  }
  text += format_stores(report["shards"]);
  text += report["edges"].empty() ? "" : "\nSITE            STATE     SESSIONS  EDGE\n";
  for (const Json& edge : report["edges"]) {
    text += fmt::format("{:<15} {:<10}{:<10}{}\n", format_value(edge["site"]),
                        format_value(edge["state"]), format_value(edge["session_count"]),
                        format_value(edge["address"]));
  }
  text += format_warnings(report);
  return text + fmt::format("\nMap version {}: {}\n", format_value(report["map_version"]),
                            report["settled"] ? "settled" : "changes are in progress");
}

}  // namespace

Json make_membership_report(const std::optional<proto::MembershipStatus>& status,
                            const Outage& outage) {
  Json report = status ? describe_cluster(*status) : Json{{"settled", false}};
  report["awaited_servers"] = Json::array();
  for (const client::AwaitedServer& server : outage.awaited_servers) {
    report["awaited_servers"].push_back({{"id", server.server_id},
                                         {"address", server.address},
                                         {"shards", server.shard_ids},
                                         {"is_answering", server.is_answering}});
  }
  report["revoked_server_ids"] = outage.revoked_server_ids;
  return report;
}

std::string format_membership_report(const Json& report) {
  std::string text = report.contains("shards") ? format_cluster(report) : "";
  const std::set<ServerId> revoked_ids = report["revoked_server_ids"];
  for (const Json& entry : report["awaited_servers"]) {
    const client::AwaitedServer server{.server_id = entry["id"],
                                       .address = entry["address"],
                                       .shard_ids = entry["shards"],
                                       .is_answering = entry["is_answering"]};
    text += revoked_ids.contains(server.server_id)
                ? fmt::format(
                      "Outage: {}. Its credential is revoked. Restart it with a new one from "
                      "`epochfs credential issue --role server`\n",
                      client::describe_awaited_server(server))
                : fmt::format("Outage: {}\n", client::advise_on_awaited_server(server));
  }
  return text;
}

}  // namespace epochfs::admin
