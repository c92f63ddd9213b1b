#include <spdlog/spdlog.h>

#include <thread>

#include "scenario/build_group.h"
#include "scenario/live_traffic.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultClientCount = 600;
constexpr uint64_t kDefaultOperationCount = 50'000;
// The clients fill their backlogs one after another. One that finds its edges overloaded flushes.
constexpr double kAccumulatedOperationsPerSecond = 1e6;
constexpr uint64_t kMaxEarlyCommitPercent = 10;
constexpr Duration kStatusInterval = std::chrono::milliseconds(50);

// Returns once the cluster has lost replicas and has all of them again.
Result<void> wait_for_operator(const ScenarioContext& context) {
  spdlog::info("waiting for the operator to kill and restart servers");
  return context.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
    for (const bool is_healthy : {false, true}) {
      while ((client.get_library().get_cluster_status().map(count_healthy_replicas).value_or(0) >=
              context.replica_count) != is_healthy) {
        std::this_thread::sleep_for(kStatusInterval);
      }
    }
    return {};
  });
}

Result<void> restart_servers(const ScenarioContext& context) {
  const std::optional<local_cluster::LocalCluster>& local = context.cluster.local;
  if (!local) {
    return wait_for_operator(context);
  }
  RETURN_IF_ERROR(kill_servers(*local, context.options.restarts_all_servers));
  return start_cluster_from_child_process(context.machines, local->layout);
}

}  // namespace

// The clients hold their operations back until the servers have restarted, then flush together.
Result<void> run_replay_storm(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t client_count = options.client_count.value_or(kDefaultClientCount);
  const uint64_t operation_count = options.operation_count.value_or(kDefaultOperationCount);
  const SharedArray<std::atomic<uint64_t>> early_commit_count;
  BuildGroup group(context, client_count);
  const auto hold_operations = [&](LoadClient& client, BuildMix& mix,
                                   uint32_t index) -> Result<void> {
    const Sequence initial_sequence = client.get_status().committed_sequence;
    std::this_thread::sleep_for(std::chrono::duration<double>(
        static_cast<double>(index * operation_count) / kAccumulatedOperationsPerSecond));
    RETURN_IF_ERROR(mix.add_outputs_until(operation_count));
    group.get_workers().finish_phase();
    early_commit_count[0] += client.get_status().committed_sequence - initial_sequence;
    return {};
  };
  RETURN_IF_ERROR(group.start_builders(
      "storm", hold_operations,
      {.fold_duration = std::chrono::hours(1), .exclusive_idle_timeout = std::chrono::hours(1)}));
  RETURN_IF_ERROR(group.get_workers().run_next_phase());
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());
  live.end_baseline();
  RETURN_IF_ERROR(restart_servers(context));

  live.start_measurement();
  ASSIGN_OR_RETURN(const BuildGroup::Totals totals, group.run_builders());
  RETURN_IF_ERROR(context.machines.merge_arrays(early_commit_count));
  report["clients"] = client_count;
  report["committed_operations"] = totals.mutation_count;
  report["committed_before_storm"] = early_commit_count[0].load();
  if (early_commit_count[0] > totals.mutation_count * kMaxEarlyCommitPercent / 100) {
    RETURN_IF_ERROR(live.finish_measurement(report));
    return make_error(
        std::errc::operation_canceled,
        "{} of {} operations were committed before the storm, above the limit of {}%; "
        "clients commit early if their edges are absent or overloaded",
        early_commit_count[0].load(), totals.mutation_count, kMaxEarlyCommitPercent);
  }
  report["convergence_s"] = totals.seconds;
  report["wan_bytes"] = totals.wan_bytes;
  group.report_server_usage(report);
  RETURN_IF_ERROR(live.finish_measurement(report));
  return group.verify_builds();
}

}  // namespace epochfs::scenario
