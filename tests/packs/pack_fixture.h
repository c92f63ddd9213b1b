#pragma once

#include <string>
#include <vector>

#include "client/client_fixture.h"
#include "proto/pack_records.pb.h"
#include "simulated_cluster/simulated_cluster.h"

namespace epochfs {

// Five servers without edges, which pack every block that they may.
[[nodiscard]] SimulatedClusterOptions make_pack_cluster_options(uint32_t shard_count = 1);
[[nodiscard]] std::string make_random_content(uint64_t seed, uint64_t size_bytes);

// From the store of the shard's leader.
[[nodiscard]] std::vector<proto::PackRecord> list_recorded_packs(SimulatedCluster& cluster,
                                                                 ShardId shard_id = kRootShardId);
[[nodiscard]] MemoryPackDisk& get_pack_disk(SimulatedCluster& cluster, ServerId server_id,
                                            ShardId shard_id = kRootShardId);
// Of the synced packs of all running servers.
[[nodiscard]] uint64_t count_pack_bytes(SimulatedCluster& cluster);
// `range_index` counts the slots that the copy still stores.
void damage_stored_range(MemoryPackDisk::Pack& pack, size_t range_index);

// Runs the world until each shard reports all its intended replicas as healthy and undamaged.
Result<void> wait_until_healthy(SimulatedCluster& cluster);
Result<uint64_t> take_snapshot(SimulatedCluster& cluster, const std::string& name);
Result<void> remove_snapshot(SimulatedCluster& cluster, uint64_t number);
// Both read with a new client.
Result<void> check_file_content(SimulatedCluster& cluster, const std::string& path,
                                const std::string& expected);
Result<void> check_snapshot_file(SimulatedCluster& cluster, uint64_t number, InodeId inode_id,
                                 const std::string& expected);

}  // namespace epochfs
