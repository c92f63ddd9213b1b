#include <fmt/format.h>

#include <csignal>

#include "local_cluster/process.h"
#include "scenario/build_group.h"
#include "scenario/latency_histogram.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultClientCount = 600;
constexpr uint64_t kDefaultOperationCount = 50'000;
constexpr uint32_t kLiveClientCount = 6;

Result<void> restart_servers(const LocalCluster& cluster, bool restarts_all) {
  for (const LocalNode& node : cluster.nodes) {
    const std::optional<Process> process = Process::find(node.pid_path);
    if (node.role == proto::ROLE_SERVER && process) {
      process->send_signal(SIGKILL);
      if (!process->wait_for_exit(std::chrono::minutes(1))) {
        return make_error(std::errc::timed_out, "{} did not exit", node.name);
      }
      if (!restarts_all) {
        break;
      }
    }
  }
  return start_cluster_from_child_process(cluster.layout, {});
}

// Creates a file and waits for its commit, again and again.
Result<void> run_live_client(LoadClient& client, InodeId directory_id, WorkerGroup& workers,
                             LatencyHistogram& latencies) {
  RETURN_IF_ERROR(client.create_file(directory_id, "first", "live"));
  workers.finish_phase();
  for (uint64_t index = 0; index == 0 || !workers.is_phase_over(); ++index) {
    const Stopwatch operation;
    RETURN_IF_ERROR(client.create_file(directory_id, fmt::to_string(index), "live"));
    RETURN_IF_ERROR(client.flush_mutations());
    latencies.add_sample(operation.get_elapsed());
  }
  return {};
}

}  // namespace

// The clients hold their operations back until the servers have restarted, then flush together.
Result<void> run_replay_storm(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t client_count = options.client_count.value_or(kDefaultClientCount);
  const SharedArray<LatencyHistogram> live_latencies;
  const SharedArray<std::atomic<uint64_t>> early_commit_count;
  ASSIGN_OR_RETURN(const std::vector<InodeId> live_ids,
                   context.create_directories(kLiveClientCount));
  WorkerGroup live;
  RETURN_IF_ERROR(live.start_workers(kLiveClientCount, [&](uint32_t index) {
    return run_with_client(context.cluster, index, [&](LoadClient& client) {
      return run_live_client(client, live_ids[index], live, live_latencies[0]);
    });
  }));
  RETURN_IF_ERROR(live.wait_for_phase_end());

  BuildGroup group(context, client_count, {});
  WorkerGroup& builders = group.get_workers();
  RETURN_IF_ERROR(group.start_builders(
      [&](LoadClient& client, BuildMix& mix) -> Result<void> {
        const Sequence initial_sequence = client.get_status().committed_sequence;
        while (mix.get_result().mutation_count <
               options.operation_count.value_or(kDefaultOperationCount)) {
          RETURN_IF_ERROR(mix.add_output());
        }
        builders.finish_phase();
        early_commit_count[0] += client.get_status().committed_sequence - initial_sequence;
        return {};
      },
      {.fold_duration = std::chrono::hours(1), .exclusive_idle_timeout = std::chrono::hours(1)}));
  builders.start_next_phase();
  RETURN_IF_ERROR(builders.wait_for_phase_end());
  RETURN_IF_ERROR(restart_servers(context.cluster, options.restarts_all_servers));

  const Stopwatch storm;
  live.start_next_phase();
  builders.start_next_phase();
  RETURN_IF_ERROR(builders.wait_for_phase_end());
  report["clients"] = client_count;
  report["committed_operations"] = group.get_totals().mutation_count;
  report["committed_before_storm"] = early_commit_count[0].load();
  report["convergence_s"] = storm.get_seconds();
  live.start_next_phase();
  RETURN_IF_ERROR(live.wait_for_exit());
  report["live_p99_ms"] = live_latencies->get_quantile_ms(0.99);
  report["live_operations"] = live_latencies->get_sample_count();
  return group.verify_builds();
}

}  // namespace epochfs
