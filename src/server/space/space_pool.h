#pragma once

#include <cstdint>
#include <vector>

#include "base/units.h"
#include "model/identifiers.h"
#include "model/space.h"
#include "proto/cluster.pb.h"
#include "proto/coordinator_records.pb.h"
#include "proto/peer.pb.h"
#include "server/space/capacity_plan.h"
#include "storage/record_store.h"

namespace epochfs::server {

inline constexpr uint64_t kBytesPerInode = kKiB;

// The bytes and inodes that `capacity_bytes` of storage provide.
constexpr Space make_capacity(uint64_t capacity_bytes) {
  return {capacity_bytes, capacity_bytes / kBytesPerInode};
}

// The most that one request may take of `available` beyond what it requires. Grants and allowances
// therefore shrink as the file system fills.
constexpr Space get_speculative_share(const Space& available) {
  return {available.bytes / 4, available.inodes / 4};
}

// Lends allowances to shards. Their sum never exceeds the cluster's capacity, nor on any server the
// capacity that the server has reported. A moving shard counts on its old and its new servers.
// The exception is a small overdraft on a full server while another shard has space, because a new
// object needs an entry on the shard of its directory.
class SpacePool {
 public:
  // Both references must outlive this object.
  SpacePool(storage::RecordStore& records, const proto::ClusterMap& cluster_map);

  [[nodiscard]] proto::PeerReply handle_request(const proto::AllowanceRequest& request);
  // Must follow each change of the cluster map.
  void handle_map_change();
  // 0 leaves the known capacity as it is.
  void set_server_capacity(int server_id, uint64_t capacity_bytes);
  void set_used_bytes(ShardId shard_id, uint64_t used_bytes) { used_bytes_[shard_id] = used_bytes; }
  // Whether the server could hold the shard's allowance beside those of the shards that it hosts.
  [[nodiscard]] bool has_capacity(ServerId server_id, ShardId shard_id) const;
  // Whether has_capacity may become true once the shards have returned their unused allowances.
  [[nodiscard]] bool has_capacity_for_used_bytes(ServerId server_id, ShardId shard_id) const;
  // The open shards on which new objects should be created, in ascending order.
  [[nodiscard]] std::vector<ShardId> list_creation_shards() const;
  // The size that the shards reach if new objects are created on list_creation_shards(). It
  // exceeds the sum of the shares if the stored data leaves less server capacity unusable.
  [[nodiscard]] Space get_capacity() const;

 private:
  [[nodiscard]] uint64_t get_configured_capacity_bytes() const;
  [[nodiscard]] Space get_allowance(int shard_id) const;
  // Of the open shards.
  [[nodiscard]] std::vector<ShardFill> list_shard_fills() const;
  // Indexed by server_id.
  [[nodiscard]] std::vector<Space> list_unlent_spaces(bool includes_overdraft = false) const;
  // What the pool could still lend to each shard, if it lent nothing to the others.
  [[nodiscard]] std::vector<Space> list_available_spaces(bool includes_overdraft = false) const;
  // The largest loan that the shard can require now.
  [[nodiscard]] Space get_loan_limit(int shard_id) const;

  storage::RecordStore& records_;
  const proto::ClusterMap& cluster_map_;
  proto::SpacePoolRecord record_;
  ReclaimSchedule reclaim_schedule_;
  // These are indexed by shard_id.
  std::vector<uint64_t> share_bytes_;
  std::vector<uint64_t> used_bytes_;
  std::vector<uint64_t> disk_headroom_bytes_;
};

}  // namespace epochfs::server
