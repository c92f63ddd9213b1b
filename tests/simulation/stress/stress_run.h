#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulated_cluster/simulated_cluster.h"
#include "simulation/invariants/invariant_monitor.h"
#include "simulation/simulation.h"

namespace epochfs {

// The state of one stress scenario: a scripted workload with random sizes, topology and timing, for
// what the random workload cannot reach. A scenario adjusts the options, then starts the cluster.
class StressRun {
 public:
  explicit StressRun(uint64_t seed);

  SimulatedCluster& start_cluster();
  // Returns a client that has created `directory`, and is attached to its edges if it has any.
  Result<TestClient*> add_writer(const std::string& directory, TestClientOptions options = {});
  // Kills the leader of `shard_id`, and restarts it after `downtime`.
  void crash_leader(ShardId shard_id, Duration downtime);
  // Ends the checks of invariants, before a fault that is beyond the limits of the promises.
  Result<void> stop_monitor();
  // A violated invariant takes precedence over `result`, because it is closer to the cause.
  Result<SimulationSummary> finish_run(const Result<void>& result);

  [[nodiscard]] SeededRandom& get_random() { return random_; }
  [[nodiscard]] SimulatedClusterOptions& get_cluster_options() { return cluster_options_; }
  [[nodiscard]] InvariantOptions& get_invariant_options() { return invariant_options_; }
  [[nodiscard]] const RaftChecker& get_raft_checker() const { return monitor_->get_raft_checker(); }
  [[nodiscard]] const InvariantMonitor& get_monitor() const { return *monitor_; }

 private:
  SeededRandom random_;
  SimulatedClusterOptions cluster_options_;
  InvariantOptions invariant_options_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<InvariantMonitor> monitor_;
};

// Fails unless `client` finds `expected` at `offset` of the file.
Result<void> check_file_range(TestClient& client, const std::string& path, uint64_t offset,
                              const std::string& expected);

}  // namespace epochfs
