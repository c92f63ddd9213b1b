#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs {

inline constexpr uint32_t kMaxServerCount = 256;
inline constexpr uint32_t kMaxShardCount = 1024;
inline constexpr uint32_t kMaxEdgesPerSite = 9;
inline constexpr size_t kMaxClusterNameLength = 63;
// The newest version of the stored formats that this program reads and writes.
inline constexpr uint32_t kLatestFormatVersion = 5;
// That of 0.3.0, the oldest release that runs beside this one. No older process is admitted.
inline constexpr uint32_t kPreviousFormatVersion = 3;

[[nodiscard]] inline uint32_t get_format_version(const proto::ClusterMap& map) {
  return std::max(map.format_version(), 1U);
}
// The version that a server must support in order to start with `map`.
[[nodiscard]] inline uint32_t get_announced_format_version(const proto::ClusterMap& map) {
  return std::max(map.announced_format_version(), get_format_version(map));
}
// Whether every server of the cluster reads the records and log entries of `format_version`.
[[nodiscard]] inline bool has_format_version(const proto::ClusterMap& map,
                                             uint32_t format_version) {
  return get_format_version(map) >= format_version;
}
// The version that a mount or an edge must support.
[[nodiscard]] inline uint32_t get_min_peer_format_version(const proto::ClusterMap& map) {
  return std::max(map.min_peer_format_version(), kPreviousFormatVersion);
}

// The names of clusters and sites consist of ASCII letters, digits, '-', '_' and '.'.
[[nodiscard]] bool is_valid_cluster_name(std::string_view name);
// HOST:PORT with a port from 1 to 65535.
[[nodiscard]] bool is_valid_address(std::string_view address);

// Lists the edges of `previous_addresses` that are in no site of `map` as retiring.
void retire_removed_edges(proto::ClusterMap& map, const std::set<std::string>& previous_addresses);
// Whether it has shards and a lease duration, and each placement lists distinct, known servers.
[[nodiscard]] bool is_valid_cluster_map(const proto::ClusterMap& map);

[[nodiscard]] bool contains_server(const auto& server_ids, ServerId server_id) {
  return std::ranges::find(server_ids, server_id) != server_ids.end();
}

// Includes the forming shards.
[[nodiscard]] uint32_t count_placements(const proto::ClusterMap& map);
// `shard_id` is below count_placements(map).
[[nodiscard]] const proto::ShardPlacement& get_placement(const proto::ClusterMap& map,
                                                         ShardId shard_id);
// The shards below this id serve clients.
[[nodiscard]] uint32_t count_open_shards(const proto::ClusterMap& map);

// Whether the shard's group has yet to confirm `placement`.
[[nodiscard]] inline bool is_moving(const proto::ShardPlacement& placement) {
  return placement.membership().placement_version() != placement.version();
}
// The servers that keep a replica: the targets, and then the leaving ones.
[[nodiscard]] std::vector<ServerId> list_host_ids(const proto::ShardPlacement& placement);
[[nodiscard]] bool is_hosted_on(const proto::ShardPlacement& placement, ServerId server_id);
[[nodiscard]] size_t count_hosted_replicas(const proto::ClusterMap& map, ServerId server_id);
// Whether the server is neither draining nor removed.
[[nodiscard]] bool is_server_active(const proto::ClusterMap& map, ServerId server_id);

// Ignores the removed servers, whose addresses may be used again.
[[nodiscard]] std::optional<ServerId> find_server(const proto::ClusterMap& map,
                                                  std::string_view address);
// Returns null if there is no such site.
[[nodiscard]] const proto::Site* find_site(const proto::ClusterMap& map, std::string_view name);

// Empty if there is no such site.
[[nodiscard]] std::vector<std::string> list_edge_addresses(const proto::ClusterMap& map,
                                                           std::string_view site_name);
// How many edges of the site each session must use.
[[nodiscard]] size_t count_edge_replicas(const proto::ClusterMap& map, std::string_view site_name);
// The edges that a session uses, in the site's order. Adding or removing an edge changes the result
// only for the sessions that use that edge.
[[nodiscard]] std::vector<std::string> select_session_edges(const proto::ClusterMap& map,
                                                            std::string_view site_name,
                                                            SessionId session_id);
[[nodiscard]] std::set<std::string> list_all_edge_addresses(const proto::ClusterMap& map);

// Whether both stem from cluster files with the same placement.
[[nodiscard]] bool have_same_bootstrap(const proto::ClusterMap& map,
                                       const proto::ClusterMap& other);
// Returns `map` with everything that the cluster file still decides taken from `file_map`: the
// settings, the addresses of the bootstrap servers, and the sites that were never administered.
[[nodiscard]] proto::ClusterMap apply_cluster_file(proto::ClusterMap map,
                                                   const proto::ClusterMap& file_map);

}  // namespace epochfs
