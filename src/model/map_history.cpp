#include "model/map_history.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "model/restore_plan.h"

namespace epochfs {
namespace {

constexpr int kMaxOriginCount = 128;

// Returns 0 if the origin of `version` was dropped, and nothing if it precedes the first.
std::optional<uint64_t> find_origin_id(const proto::ClusterMap& map, uint64_t version) {
  const auto next =
      std::ranges::upper_bound(map.origins(), version, {}, &proto::MapOrigin::first_version);
  return next == map.origins().begin() ? std::nullopt : std::optional(std::prev(next)->origin_id());
}

// No release reuses a server id, changes the address of an added server, or undoes a removal.
bool extends_server_list(const proto::ClusterMap& newer, const proto::ClusterMap& older) {
  if (newer.server_addresses_size() < older.server_addresses_size()) {
    return false;
  }
  // The cluster file can change the address of a bootstrap server.
  for (int server_id = older.server_addresses_size() - 1;
       std::cmp_greater_equal(server_id, newer.bootstrap_server_count()); --server_id) {
    if (newer.server_addresses(server_id) != older.server_addresses(server_id)) {
      return false;
    }
  }
  return std::ranges::all_of(older.removed_server_ids(), [&](uint32_t server_id) {
    return std::ranges::count(newer.removed_server_ids(), server_id) != 0;
  });
}

}  // namespace

void add_map_origin(proto::ClusterMap& map, uint64_t random_number) {
  map.set_version(map.version() + 1);
  proto::MapOrigin& origin = *map.add_origins();
  origin.set_first_version(map.version());
  origin.set_origin_id(random_number | 1U);
}

bool drop_old_origins(proto::ClusterMap& map, uint64_t min_version) {
  const int origin_count = map.origins_size();
  while (map.origins_size() > kMaxOriginCount && map.origins(3).first_version() <= min_version) {
    map.mutable_origins(1)->clear_origin_id();
    map.mutable_origins()->DeleteSubrange(2, 1);
  }
  return map.origins_size() != origin_count;
}

bool has_had_leader(const proto::ClusterMap& map, ShardId shard_id) {
  return map.version() != 0 && std::cmp_less(shard_id, map.shards_size()) &&
         (shard_id == kRootShardId || shard_id >= map.bootstrap_shard_count() ||
          map.shards(static_cast<int>(shard_id)).has_had_leader());
}

uint64_t get_origin_id(const proto::ClusterMap& map) {
  return map.origins().empty() ? 0 : map.origins().rbegin()->origin_id();
}

bool may_follow_from(const proto::ClusterMap& map, uint64_t version, uint64_t origin_id) {
  const std::optional<uint64_t> expected_id = find_origin_id(map, version);
  return origin_id == 0 || expected_id == 0U || expected_id == origin_id;
}

bool have_diverged(const proto::ClusterMap& map, const proto::ClusterMap& other) {
  if (has_cluster_id(map) && has_cluster_id(other) &&
      get_cluster_id(map) != get_cluster_id(other)) {
    return true;
  }
  const proto::ClusterMap& older = map.version() < other.version() ? map : other;
  const proto::ClusterMap& newer = map.version() < other.version() ? other : map;
  if (older.origins().empty() && older.version() != 0 && !extends_server_list(newer, older)) {
    return true;  // A release before 0.3.0 has written `older`.
  }
  return find_origin_id(newer, older.version()).value_or(0) != get_origin_id(older) ||
         (!older.origins().empty() &&
          find_origin_id(newer, older.origins(0).first_version()) != older.origins(0).origin_id());
}

uint64_t find_diverged_version(const proto::ClusterMap& map, const proto::ClusterMap& other) {
  const auto find_own_version = [](const proto::ClusterMap& left, const proto::ClusterMap& right) {
    const auto origin = std::ranges::find_if(left.origins(), [&](const proto::MapOrigin& entry) {
      return !may_follow_from(right, entry.first_version(), entry.origin_id());
    });
    return origin == left.origins().end() ? UINT64_MAX : origin->first_version();
  };
  return have_diverged(map, other)
             ? std::min(find_own_version(map, other), find_own_version(other, map))
             : 0;
}

}  // namespace epochfs
