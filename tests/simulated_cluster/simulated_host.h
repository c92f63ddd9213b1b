#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "edge/edge_node.h"
#include "server/shard_node.h"
#include "support/memory_append_log.h"
#include "support/memory_key_value_store.h"
#include "support/simulated_world.h"

namespace epochfs {

// What runs under one service id of a host: a shard replica or an edge.
struct HostedService {
  std::unique_ptr<MemoryAppendLog> log;
  std::unique_ptr<MemoryKeyValueStore> store;
  std::unique_ptr<ShardNode> shard_node;
  std::unique_ptr<EdgeNode> edge_node;
};

// A server or an edge with its disk. Its services fail together.
class SimulatedHost {
 public:
  struct ServiceDisk {
    MemoryLogDisk log;
    MemoryStoreDisk store;
  };
  using Disk = std::map<uint32_t, ServiceDisk>;  // By service id. A missing one is empty.
  // Creates the node of `service`, whose log and store are open.
  using NodeFactory = std::function<void(SimulatedProcess& process, HostedService& service)>;

  // Starts one process per element of `service_ids`, which replace `options.service_id`.
  SimulatedHost(SimulatedWorld& world, ProcessOptions options,
                const std::vector<uint32_t>& service_ids, MemoryLogOptions log_options,
                NodeFactory node_factory);
  SimulatedHost(const SimulatedHost&) = delete;
  SimulatedHost& operator=(const SimulatedHost&) = delete;
  ~SimulatedHost();

  // Each of these does nothing if the host is already in the resulting state. Both kinds of crash
  // lose a random suffix of the unsynced writes.
  void crash_host(CrashKind kind = CrashKind::kKill);
  void restart_host();
  void pause_host();
  void resume_host();
  void step_wall_clock(Duration step);

  // Returns what a power loss could leave now.
  [[nodiscard]] Disk back_up_disk();
  // The host must be down. An empty `disk` wipes it.
  void replace_disk(Disk disk);

  [[nodiscard]] const std::string& get_address() const { return address_; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  // Returns null if the host is down or does not run `service_id`.
  [[nodiscard]] const HostedService* find_service(uint32_t service_id) const;

 private:
  SimulatedWorld& world_;
  std::string address_;
  MemoryLogOptions log_options_;
  NodeFactory node_factory_;
  std::vector<SimulatedProcess*> processes_;
  Disk disk_;
  std::map<uint32_t, HostedService> services_;
  bool is_running_ = false;
};

}  // namespace epochfs
