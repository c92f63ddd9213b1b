#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "edge/edge_node.h"
#include "server/host/server_host.h"
#include "shared_cache/cache_service.h"
#include "support/memory_append_log.h"
#include "support/memory_key_value_store.h"
#include "support/memory_pack_store.h"
#include "support/simulated_world.h"

namespace epochfs {

// The open storage of a shard replica or an edge.
struct HostedService {
  std::unique_ptr<MemoryAppendLog> log;
  std::unique_ptr<MemoryKeyValueStore> store;
  std::shared_ptr<MemoryPackStore> packs;
};

// A server or an edge with its disk. Its services fail together.
class SimulatedHost final : private server::ServerPlatform {
 public:
  struct ServiceDisk {
    MemoryLogDisk log;
    MemoryStoreDisk store;
    MemoryPackDisk packs;
  };
  struct Disk {
    std::map<uint32_t, ServiceDisk> services;  // By service id.
    std::optional<proto::ClusterMap> cluster_map;
  };
  using NodeOptions = std::variant<server::ShardNodeOptions, edge::EdgeNodeOptions>;

  // Starts a server or an edge, with one process per service id.
  SimulatedHost(SimulatedWorld& world, ProcessOptions options, MemoryLogOptions log_options,
                NodeOptions node_options);
  SimulatedHost(const SimulatedHost&) = delete;
  SimulatedHost& operator=(const SimulatedHost&) = delete;
  ~SimulatedHost() override;

  // Each of these does nothing if the host is already in the resulting state. Both kinds of crash
  // lose a random suffix of the unsynced writes.
  void crash_host(CrashKind kind = CrashKind::kKill);
  void restart_host();
  void pause_host();
  void resume_host();
  void step_wall_clock(Duration step);
  // See SimulatedProcess::occupy_thread.
  void occupy_threads(Duration duration);
  void stall_background_work(ShardId shard_id, Duration duration) {
    get_process(shard_id).stall_background_work(duration);
  }

  // The host must be running. The service then restarts with it.
  void start_cache_service(shared_cache::CacheServiceOptions options);

  // Returns what a power loss could leave now.
  [[nodiscard]] Disk back_up_disk();
  // The host must be down. An empty `disk` wipes it.
  void replace_disk(Disk disk);
  // Does what `epochfs restore` does. This must be a server that is down.
  void apply_restore_plan(const proto::RestorePlan& plan);

  // This must be a server. A change takes effect at its next start.
  [[nodiscard]] server::ShardNodeOptions& get_server_options() {
    return std::get<server::ShardNodeOptions>(node_options_);
  }
  // The same for an edge.
  [[nodiscard]] edge::EdgeNodeOptions& get_edge_options() {
    return std::get<edge::EdgeNodeOptions>(node_options_);
  }

  [[nodiscard]] uint64_t get_disk_replacement_count() const { return disk_replacement_count_; }
  [[nodiscard]] const std::string& get_address() const { return options_.address; }
  [[nodiscard]] uint64_t get_credential_id() const { return options_.credential.credential_id(); }
  [[nodiscard]] bool is_running() const { return is_running_; }
  // Returns null if the host is down or has no storage for `service_id`.
  [[nodiscard]] const HostedService* find_service(uint32_t service_id) const;
  // Returns null unless this is a running server with a replica of the shard.
  [[nodiscard]] server::ShardNode* find_replica(ShardId shard_id) const;
  // This must be a running edge.
  [[nodiscard]] const edge::EdgeNode& get_edge_node() const { return *edge_; }

 private:
  void post_task(Task task, Duration delay) override;
  void run_on_shard(ShardId shard_id, absl::FunctionRef<void(Runtime&)> function) override;
  Result<void> store_map(const proto::ClusterMap& map) override;
  [[nodiscard]] bool has_storage(ShardId shard_id) const override;
  Result<Storage> open_storage(server::ShardNodeOptions& options) override;
  Result<void> erase_storage(ShardId shard_id) override;

  SimulatedProcess& get_process(uint32_t service_id);
  HostedService& open_service(uint32_t service_id);

  SimulatedWorld& world_;
  ProcessOptions options_;
  MemoryLogOptions log_options_;
  NodeOptions node_options_;
  std::map<uint32_t, SimulatedProcess*> processes_;
  Disk disk_;
  std::map<uint32_t, HostedService> services_;
  std::unique_ptr<server::ServerHost> server_;
  std::unique_ptr<edge::EdgeNode> edge_;
  shared_cache::CacheServiceOptions cache_options_;
  std::optional<shared_cache::CacheService> cache_;
  uint64_t disk_replacement_count_ = 0;
  bool is_running_ = false;
};

}  // namespace epochfs
