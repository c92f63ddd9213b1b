#include "simulation/stress/stress_run.h"

#include <utility>

#include "simulation/final_audit.h"
#include "simulation/scenario.h"
#include "simulation/trace.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

constexpr Duration kAttachTimeout = std::chrono::seconds(10);

}  // namespace

StressRun::StressRun(uint64_t seed)
    : random_(seed), cluster_options_(draw_cluster_options(random_)) {
  // The tiny limits of the random workload would only make large sizes slow to simulate.
  const SimulatedClusterOptions defaults;
  cluster_options_.server_count = cluster_options_.replica_count = 3;
  cluster_options_.capacity_bytes = 0;
  cluster_options_.shard_cache_bytes = defaults.shard_cache_bytes;
  cluster_options_.slice_record_count = defaults.slice_record_count;
  cluster_options_.edge_options = {};
  cluster_options_.replica_options = {};
  cluster_options_.work_costs = kNominalWorkCosts;
}

SimulatedCluster& StressRun::start_cluster() {
  SimulatedCluster& cluster = cluster_.emplace(cluster_options_);
  monitor_.emplace(cluster, invariant_options_);
  TRACE_SIMULATION(spdlog::level::debug, cluster.get_world(), "{}",
                   describe_cluster_options(cluster_options_));
  return cluster;
}

Result<TestClient*> StressRun::add_writer(const std::string& directory, TestClientOptions options) {
  TestClient& writer = cluster_->add_client(std::move(options));
  RETURN_IF_ERROR(writer.create_directory(directory));
  RETURN_IF_ERROR(writer.flush_mutations());
  RETURN_IF_ERROR(poll_until_success(*cluster_, kAttachTimeout, [&]() -> Result<void> {
    if (cluster_options_.edge_count > 0 && !writer.get_status().is_attached_to_edges) {
      return make_violation("{} does not attach to its edges", writer.get_address());
    }
    return {};
  }));
  return &writer;
}

void StressRun::crash_leader(ShardId shard_id, Duration downtime) {
  SimulatedHost& leader = cluster_->wait_for_leader(shard_id);
  TRACE_SIMULATION(spdlog::level::debug, cluster_->get_world(), "{} crashes", leader.get_address());
  leader.crash_host();
  cluster_->get_world().schedule_task(downtime, [&leader] { leader.restart_host(); });
}

Result<void> StressRun::stop_monitor() {
  const Result<void> result = monitor_ ? monitor_->get_result() : Result<void>();
  monitor_.reset();
  return result;
}

Result<SimulationSummary> StressRun::finish_run(const Result<void>& result) {
  RETURN_IF_ERROR(stop_monitor());
  RETURN_IF_ERROR(result);
  const EventScheduler& scheduler = cluster_->get_world().get_scheduler();
  return SimulationSummary{scheduler.get_trace_hash(), scheduler.get_event_count()};
}

Result<void> check_file_range(TestClient& client, const std::string& path, uint64_t offset,
                              const std::string& expected) {
  ASSIGN_OR_RETURN(const std::string data,
                   client.run_attempt([&](client::Operation& operation) -> Result<std::string> {
                     ASSIGN_OR_RETURN(const InodeId inode_id, resolve_path(operation, path));
                     return operation.read_data(inode_id, offset, expected.size());
                   }));
  if (data != expected) {
    return make_violation("expected {:?} at offset={} of path={:?}, got {:?}", expected, offset,
                          path, data);
  }
  return {};
}

}  // namespace epochfs
