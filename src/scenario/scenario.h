#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "scenario/latency_histogram.h"
#include "scenario/load_client.h"
#include "scenario/worker_group.h"

namespace epochfs::scenario {

// An absent value takes the scenario's full size. docs/commands.md describes each option.
struct ScenarioOptions {
  std::optional<uint32_t> client_count;
  std::optional<uint64_t> operation_count;
  uint64_t file_bytes = 256;
  Duration duration = std::chrono::minutes(20);
  uint64_t outputs_per_save = 16;  // As of that many threads that close files.
  uint64_t mutations_per_second = 0;
  Duration kill_delay{};
  Duration baseline_duration = std::chrono::seconds(5);
  Duration fault_duration = std::chrono::seconds(40);
  std::string cut_site_name;
  bool restarts_all_servers = false;
  bool removes_files = false;
  bool has_waiting_writers = false;
  uint64_t memory_limit_bytes = 256 * kMiB;
};

using ScenarioReport = nlohmann::ordered_json;
using ClientBody = std::function<Result<void>(LoadClient&, uint32_t index)>;

// With the default sites and the recommended order of load machines, this client is in the site
// with the longest round trip.
inline constexpr uint32_t kFarthestClientIndex = 2;

// Every load machine makes the same calls on its context.
struct ScenarioContext {
  const ScenarioOptions& options;
  const TargetCluster& cluster;
  MachineGroup& machines;
  std::string directory_prefix;  // Unique to the run.
  uint32_t shard_count = 0;
  uint32_t replica_count = 0;  // The healthy ones of all shards, at the start.

  // Runs `body` with client `index` in this process, and then shuts the client down.
  Result<void> run_client(uint32_t index, const ClientBody& body,
                          const client::ClientOptions& client_options = {}) const;
  // Runs each of `count` clients in a process of `workers`.
  Result<void> start_clients(WorkerGroup& workers, uint32_t count, const ClientBody& body,
                             const client::ClientOptions& client_options = {},
                             uint32_t first_index = 0) const;
  // The same, but returns once they have exited.
  Result<void> run_clients(uint32_t count, const ClientBody& body,
                           const client::ClientOptions& client_options = {}) const;
  // Creates the directory `directory_prefix + name` in the root with `count` subdirectories, which
  // are named by their index. Returns their ids, and then its own.
  [[nodiscard]] Result<std::vector<InodeId>> create_directories(std::string_view name,
                                                                uint32_t count) const;
};

// Adds its figures to the report, and fails if a client fails or reads a wrong result.
using Scenario = Result<void> (*)(const ScenarioContext&, ScenarioReport&);

Result<void> run_fleet(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_hot_file(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_hot_recall(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_load_tree(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_mass_deletion(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_memory_pressure(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_replay_storm(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_shared_directory(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_shared_parent(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_shared_tree(const ScenarioContext& context, ScenarioReport& report);

// Runs `scenario` and then fsck, and sets the report's `verified` field.
Result<void> run_scenario(Scenario scenario, const ScenarioOptions& options,
                          const TargetCluster& cluster, MachineGroup& machines,
                          ScenarioReport& report);

// Returns the number of healthy replicas of all shards, or 0 if a shard has no leader.
[[nodiscard]] uint32_t count_healthy_replicas(const proto::ClusterStatusReply& status);

// start_local_cluster, for a process that forks workers and must therefore start no thread.
Result<void> start_cluster_from_child_process(
    MachineGroup& machines, const local_cluster::ClusterLayout& layout,
    const local_cluster::LocalClusterOptions& options = {});

}  // namespace epochfs::scenario
