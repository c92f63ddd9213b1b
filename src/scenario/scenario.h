#pragma once

#include <cstdint>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "local_cluster/local_cluster.h"
#include "scenario/load_client.h"

namespace epochfs {

// An absent value takes the scenario's full size.
struct ScenarioOptions {
  std::optional<uint32_t> client_count;
  std::optional<uint64_t> operation_count;
  uint64_t file_bytes = 256;
  // fleet: the time limit, and the outputs per save, as of that many threads that close files.
  Duration duration = std::chrono::minutes(20);
  uint64_t outputs_per_save = 16;
  bool restarts_all_servers = false;         // replay-storm
  bool has_waiting_writers = false;          // hot-recall
  uint64_t memory_limit_bytes = 256 * kMiB;  // memory-pressure
};

struct ScenarioContext {
  const ScenarioOptions& options;
  const LocalCluster& cluster;
  // One new directory for each of `count` clients.
  std::function<Result<std::vector<InodeId>>(uint32_t count)> create_directories;
};

using ScenarioReport = nlohmann::ordered_json;
// Adds its figures to the report, and fails if a client fails or reads a wrong result.
using Scenario = Result<void> (*)(const ScenarioContext&, ScenarioReport&);

Result<void> run_fleet(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_hot_recall(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_memory_pressure(const ScenarioContext& context, ScenarioReport& report);
Result<void> run_replay_storm(const ScenarioContext& context, ScenarioReport& report);

// Runs `scenario` and then fsck, and sets the report's `verified` field.
Result<void> run_scenario(Scenario scenario, const ScenarioOptions& options,
                          const LocalCluster& cluster, ScenarioReport& report);

// start_local_cluster, for a process that forks workers and must therefore start no thread.
Result<void> start_cluster_from_child_process(const ClusterLayout& layout,
                                              const LocalClusterOptions& options);

// Runs `body` with a client, which it then shuts down.
Result<void> run_with_client(const LocalCluster& cluster, uint32_t index,
                             const std::function<Result<void>(LoadClient&)>& body,
                             const ClientOptions& options = {});

}  // namespace epochfs
