#pragma once

#include <absl/types/span.h>

#include <cstdint>
#include <span>
#include <vector>

#include "model/identifiers.h"
#include "proto/cluster.pb.h"

namespace epochfs::server {

// Stands for the capacity of a server or a cluster that has no limit.
inline constexpr uint64_t kUnlimitedCapacityBytes = uint64_t{1} << 56U;

// Divides the servers' capacities among the shards of `map`, and returns the share of each shard.
// All shares grow equally, and each stops growing when one of its servers is full. The shards can
// therefore hold their shares at the same time, and no shard can then take more.
// `server_capacity_bytes` is indexed by server_id, and 0 where the capacity is unknown. The shares
// start at `used_bytes`, which is empty or indexed by shard_id.
[[nodiscard]] std::vector<uint64_t> compute_shard_shares(
    const proto::ClusterMap& map, absl::Span<const uint64_t> server_capacity_bytes,
    absl::Span<const uint64_t> used_bytes = {});

struct ShardFill {
  uint64_t share_bytes = 0;      // From compute_shard_shares.
  uint64_t allowance_bytes = 0;  // What the shard has borrowed.
  uint64_t available_bytes = 0;  // What it could still borrow, even beyond its share.
};

// Returns the shards on which new objects should be created, in ascending order. `shards` is
// indexed by shard_id and not empty. A file cannot leave its shard, so a shard is excluded long
// before it is full: once a file could grow much further on another one, or once it has used much
// more of its share.
[[nodiscard]] std::vector<ShardId> select_creation_shards(std::span<const ShardFill> shards);

// Decides when a filling cluster recalls its idle grants. They count as used, so they would hide
// the shards that have space, and files would fail on the others. The recall is due once half as
// much is available as is lent, and again each time that the available space has halved.
class ReclaimSchedule {
 public:
  // Returns whether a recall is due, and then regards it as started.
  [[nodiscard]] bool update_fill(std::span<const ShardFill> shards);

 private:
  uint64_t threshold_bytes_ = UINT64_MAX;
};

}  // namespace epochfs::server
