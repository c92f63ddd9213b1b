#include "server/space/capacity_plan.h"

#include <algorithm>
#include <numeric>

#include "base/units.h"

namespace epochfs::server {
namespace {

// A shard with this much space is not excluded merely because larger servers have more.
constexpr uint64_t kSufficientAvailableBytes = kGiB;

struct ServerBudget {
  uint64_t unassigned_bytes = 0;
  std::vector<int> unassigned_shard_ids;

  [[nodiscard]] uint64_t get_equal_share_bytes() const {
    return unassigned_shard_ids.empty() ? UINT64_MAX
                                        : unassigned_bytes / unassigned_shard_ids.size();
  }
};

double get_unused_share_fraction(const ShardFill& shard) {
  return shard.allowance_bytes >= shard.share_bytes
             ? 0
             : 1 - (static_cast<double>(shard.allowance_bytes) /
                    static_cast<double>(shard.share_bytes));
}

}  // namespace

std::vector<uint64_t> compute_shard_shares(const proto::ClusterMap& map,
                                           absl::Span<const uint64_t> server_capacity_bytes,
                                           absl::Span<const uint64_t> used_bytes) {
  std::vector<ServerBudget> servers;
  for (const uint64_t capacity_bytes : server_capacity_bytes) {
    servers.push_back({capacity_bytes == 0 ? kUnlimitedCapacityBytes
                                           : std::min(capacity_bytes, kUnlimitedCapacityBytes)});
  }
  std::vector<uint64_t> share_bytes(used_bytes.begin(), used_bytes.end());
  share_bytes.resize(map.shards_size());
  for (int shard_id = 0; shard_id < map.shards_size(); ++shard_id) {
    for (const ServerId server_id : map.shards(shard_id).server_ids()) {
      ServerBudget& server = servers[server_id];
      server.unassigned_bytes -= std::min(server.unassigned_bytes, share_bytes[shard_id]);
      server.unassigned_shard_ids.push_back(shard_id);
    }
  }
  for (int step = 0; step < map.shards_size(); ++step) {
    const ServerBudget& fullest =
        *std::ranges::min_element(servers, {}, &ServerBudget::get_equal_share_bytes);
    const int shard_id = fullest.unassigned_shard_ids.back();
    const uint64_t added_bytes = fullest.get_equal_share_bytes();
    share_bytes[shard_id] += added_bytes;
    for (const ServerId server_id : map.shards(shard_id).server_ids()) {
      servers[server_id].unassigned_bytes -= added_bytes;
      std::erase(servers[server_id].unassigned_shard_ids, shard_id);
    }
  }
  return share_bytes;
}

std::vector<ShardId> select_creation_shards(std::span<const ShardFill> shards) {
  std::vector<ShardId> shard_ids(shards.size());
  std::iota(shard_ids.begin(), shard_ids.end(), 0);

  const uint64_t min_available_bytes =
      std::min(kSufficientAvailableBytes,
               std::ranges::max(shards, {}, &ShardFill::available_bytes).available_bytes / 2);
  std::erase_if(shard_ids, [&](ShardId shard_id) {
    return shards[shard_id].available_bytes < min_available_bytes;
  });

  const auto get_fraction = [&](ShardId id) { return get_unused_share_fraction(shards[id]); };
  const double min_fraction = get_fraction(std::ranges::max(shard_ids, {}, get_fraction)) / 2;
  std::erase_if(shard_ids, [&](ShardId shard_id) { return get_fraction(shard_id) < min_fraction; });
  return shard_ids;
}

bool ReclaimSchedule::update_fill(std::span<const ShardFill> shards) {
  uint64_t lent_bytes = 0;
  uint64_t available_bytes = 0;
  for (const ShardFill& shard : shards) {
    lent_bytes += shard.allowance_bytes;
    available_bytes += shard.available_bytes / shards.size();
  }
  // The grants that follow a recall take much less than seven eighths, so they cannot repeat it.
  threshold_bytes_ = std::max(threshold_bytes_, available_bytes / 8);
  // While the same limit applies to all shards, it does not matter where an object is created.
  const auto [fullest, emptiest] = std::ranges::minmax(shards, {}, &ShardFill::available_bytes);
  if (fullest.available_bytes == emptiest.available_bytes ||
      available_bytes >= std::min(threshold_bytes_, lent_bytes / 2)) {
    return false;
  }
  threshold_bytes_ = available_bytes / 2;
  return true;
}

}  // namespace epochfs::server
