#include "packs/pack_fixture.h"

#include <algorithm>
#include <cstring>

#include "proto/message.pb.h"
#include "server/packs/pack_records.h"
#include "simulated_cluster/snapshot_content.h"

namespace epochfs {

SimulatedClusterOptions make_pack_cluster_options(uint32_t shard_count) {
  return {.server_count = 5,
          .shard_count = shard_count,
          .edge_count = 0,
          .pack_options = {.is_enabled = true,
                           .min_pack_bytes = 1,
                           .max_slot_count = 4,
                           .migration_interval = std::chrono::seconds(1)},
          .wan_link = {.latency = std::chrono::milliseconds(1)}};
}

std::string make_random_content(uint64_t seed, uint64_t size_bytes) {
  SeededRandom random(seed);
  std::string content(size_bytes, '\0');
  for (uint64_t offset = 0; offset < size_bytes; offset += sizeof(uint64_t)) {
    const uint64_t word = random.draw_number();
    std::memcpy(&content[offset], &word, std::min(sizeof(word), size_bytes - offset));
  }
  return content;
}

std::vector<proto::PackRecord> list_recorded_packs(SimulatedCluster& cluster, ShardId shard_id) {
  const HostedService& service = *cluster.wait_for_leader(shard_id).find_service(shard_id);
  return server::list_packs(*storage::make_record_store(*service.store, kMiB), 0, SIZE_MAX);
}

MemoryPackDisk& get_pack_disk(SimulatedCluster& cluster, ServerId server_id, ShardId shard_id) {
  return cluster.get_server(server_id).find_service(shard_id)->packs->get_disk();
}

uint64_t count_pack_bytes(SimulatedCluster& cluster) {
  uint64_t total_bytes = 0;
  for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
    for (ShardId shard_id = 0; shard_id < cluster.get_options().shard_count; ++shard_id) {
      if (cluster.get_server(server_id).find_service(shard_id) == nullptr) {
        continue;
      }
      for (const auto& [pack_id, pack] : get_pack_disk(cluster, server_id, shard_id).packs) {
        for (const auto& [offset, data] : pack) {
          total_bytes += data->size();
        }
      }
    }
  }
  return total_bytes;
}

void damage_stored_range(MemoryPackDisk::Pack& pack, size_t range_index) {
  auto& stored = std::next(pack.begin(), static_cast<int64_t>(range_index))->second;
  std::string data = *stored;
  ++data.back();
  stored = std::make_shared<std::string>(std::move(data));
}

Result<void> wait_until_healthy(SimulatedCluster& cluster) {
  proto::MembershipStatus status;
  for (int poll_count = 0; poll_count < 600; ++poll_count) {
    ASSIGN_OR_RETURN(status, cluster.change_membership({}));
    bool is_healthy = status.cluster_map().draining_server_ids().empty();
    for (int shard_id = 0; shard_id < status.cluster_map().shards_size(); ++shard_id) {
      const proto::ShardPlacement& placement = status.cluster_map().shards(shard_id);
      const proto::ShardReport& report = status.shards(shard_id);
      is_healthy =
          is_healthy && !is_moving(placement) &&
          std::ranges::is_permutation(placement.server_ids(), report.healthy_server_ids()) &&
          std::ranges::none_of(report.stores(), &proto::StoreHealth::damaged_interval_count);
    }
    if (is_healthy) {
      return {};
    }
    cluster.run_for(std::chrono::milliseconds(100));
  }
  return make_error(std::errc::timed_out, "the cluster stays at {}", status.ShortDebugString());
}

Result<uint64_t> take_snapshot(SimulatedCluster& cluster, const std::string& name) {
  proto::Message request;
  request.mutable_snapshot_request()->mutable_create()->set_name(name);
  request.mutable_snapshot_request()->mutable_create()->set_request_id(
      std::hash<std::string>()(name));
  ASSIGN_OR_RETURN(const proto::Message reply, cluster.send_request(kRootShardId, request));
  return reply.snapshot_catalog().snapshots(0).number();
}

Result<void> remove_snapshot(SimulatedCluster& cluster, uint64_t number) {
  proto::Message request;
  request.mutable_snapshot_request()->set_deleted_number(number);
  RETURN_IF_ERROR(cluster.send_request(kRootShardId, request));
  return {};
}

Result<void> check_file_content(SimulatedCluster& cluster, const std::string& path,
                                const std::string& expected) {
  TestClient& reader = cluster.add_client();
  const Result<std::string> content = reader.read_file(path);
  RETURN_IF_ERROR(reader.shut_down());
  RETURN_IF_ERROR(content);
  if (content != expected) {
    return make_error(std::errc::bad_message, "path={:?} has another content", path);
  }
  return {};
}

Result<void> check_snapshot_file(SimulatedCluster& cluster, uint64_t number, InodeId inode_id,
                                 const std::string& expected) {
  TestClient& reader = cluster.add_client();
  ASSIGN_OR_RETURN(const SnapshotContent content, read_snapshot_content(cluster, reader, number));
  if (content.at(inode_id).inline_data() != expected) {
    return make_error(std::errc::bad_message, "inode_id={} has another content in snapshot {}",
                      inode_id, number);
  }
  return reader.shut_down();
}

}  // namespace epochfs
