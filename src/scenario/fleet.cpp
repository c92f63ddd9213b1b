#include <cmath>
#include <random>
#include <thread>

#include "scenario/build_group.h"
#include "scenario/live_traffic.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultClientCount = 1000;
constexpr uint64_t kRetainedFileCount = 8192;
constexpr uint32_t kHeaderCount = 256;
constexpr size_t kBacklogSampleCount = 10;

// Returns weights that fall as `rank ^ -exponent` and add up to 1.
std::vector<double> make_zipf_weights(uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (uint32_t index = 0; index < count; ++index) {
    weights[index] = std::pow(index + 1, -exponent);
  }
  const double sum = std::accumulate(weights.begin(), weights.end(), 0.0);
  std::ranges::transform(weights, weights.begin(), [&](double weight) { return weight / sum; });
  return weights;
}

struct FleetFigures {
  LatencyHistogram save_latencies;
  LatencyHistogram acceptance_durations;
  // The uncommitted mutations of all clients after each tenth of the duration.
  std::array<std::atomic<uint64_t>, kBacklogSampleCount> backlog_counts;
};

class Fleet {
 public:
  Fleet(const ScenarioContext& context, uint32_t client_count)
      : context_(context), rate_shares_(make_zipf_weights(client_count, 0.5)) {}

  Result<void> create_headers() {
    ASSIGN_OR_RETURN(const std::vector<InodeId> parent_ids,
                     context_.create_directories("include", 0));
    RETURN_IF_ERROR(context_.run_clients(1, [&](LoadClient& client, uint32_t) -> Result<void> {
      for (uint32_t index = 0; index < kHeaderCount; ++index) {
        const std::string name = std::to_string(index);
        ASSIGN_OR_RETURN(header_ids_[index], client.create_file(parent_ids[0], name, name));
      }
      return {};
    }));
    return context_.machines.merge_arrays(header_ids_);
  }

  Result<void> run_client(LoadClient& client, BuildMix& mix, uint32_t index) const {
    const ScenarioOptions& options = context_.options;
    const BuildResult& result = mix.get_result();
    const double rate = static_cast<double>(options.mutations_per_second) * rate_shares_[index];
    const std::vector<double> header_weights = make_zipf_weights(kHeaderCount, 1);
    std::discrete_distribution<uint32_t> choose_header(header_weights.begin(),
                                                       header_weights.end());
    std::minstd_rand random(index + 1);
    size_t sample_count = 0;
    const Stopwatch run;
    while (result.mutation_count < options.operation_count.value_or(UINT64_MAX) &&
           run.get_elapsed() < options.duration) {
      RETURN_IF_ERROR(mix.add_output());
      if (result.end_index % options.outputs_per_save != 0) {
        continue;
      }
      const Stopwatch save;
      RETURN_IF_ERROR(client.save_mutations());
      figures->save_latencies.add_sample(save.get_seconds());
      const uint32_t header_index = choose_header(random);
      RETURN_IF_ERROR(
          client.verify_content(header_ids_[header_index], std::to_string(header_index)));
      if (rate > 0) {
        std::this_thread::sleep_for(std::chrono::duration<double>(
            static_cast<double>(result.mutation_count) / rate - run.get_seconds()));
      }
      sample_backlog(client, run.get_elapsed(), sample_count);
    }
    sample_backlog(client, run.get_elapsed(), sample_count);
    figures->acceptance_durations.add_sample(run.get_seconds());
    return {};
  }

  const SharedArray<FleetFigures> figures;

 private:
  void sample_backlog(LoadClient& client, Duration elapsed, size_t& sample_count) const {
    while (sample_count < kBacklogSampleCount &&
           elapsed * kBacklogSampleCount >= context_.options.duration * (sample_count + 1)) {
      const client::ClientStatus status = client.get_status();
      figures->backlog_counts[sample_count++] +=
          status.accepted_sequence - status.committed_sequence;
    }
  }

  const ScenarioContext& context_;
  const std::vector<double> rate_shares_;
  const SharedArray<InodeId> header_ids_{kHeaderCount};
};

void report_throughput(const BuildGroup::Totals& totals, const FleetFigures& figures,
                       ScenarioReport& report) {
  const auto mutation_count = static_cast<double>(totals.mutation_count);
  const uint64_t lasting_count = totals.mutation_count - totals.temporary_mutation_count;
  report["duration_s"] = totals.seconds;
  report["operations"] = totals.mutation_count;
  report["temporary_operations"] = totals.temporary_mutation_count;
  report["accepted_per_s"] =
      std::round(mutation_count /
                 std::min(totals.seconds, figures.acceptance_durations.get_quantile_ms(1) / 1000));
  report["committed_per_s"] = std::round(mutation_count / totals.seconds);
  report["committed_without_temporary_per_s"] =
      std::round(static_cast<double>(lasting_count) / totals.seconds);
  report["backlog_operations"] =
      std::vector<uint64_t>(figures.backlog_counts.begin(), figures.backlog_counts.end());
  report["wan_bytes"] = totals.wan_bytes;
  report["save_p99_ms"] = figures.save_latencies.get_quantile_ms(0.99);
  report["save_max_ms"] = figures.save_latencies.get_quantile_ms(1);
}

}  // namespace

// Every client runs the build mix, and saves as a parallel build would.
Result<void> run_fleet(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t client_count = options.client_count.value_or(kDefaultClientCount);
  Fleet fleet(context, client_count);
  RETURN_IF_ERROR(fleet.create_headers());
  BuildGroup group(context, client_count,
                   {.has_deletions = true, .retained_file_count = kRetainedFileCount});
  RETURN_IF_ERROR(group.start_builders("fleet", std::bind_front(&Fleet::run_client, &fleet),
                                       make_client_options(client_count)));
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());

  std::function<Result<void>()> kill_server;
  if (options.kill_delay > Duration::zero()) {
    kill_server = [&] {
      std::this_thread::sleep_for(options.kill_delay);
      return kill_servers(context.cluster.local.value(), /*kills_all=*/false);
    };
  }
  live.start_measurement();
  ASSIGN_OR_RETURN(const BuildGroup::Totals totals, group.run_builders(kill_server));
  RETURN_IF_ERROR(context.machines.merge_arrays(fleet.figures));
  report["clients"] = client_count;
  report_throughput(totals, fleet.figures[0], report);
  group.report_server_usage(report);
  RETURN_IF_ERROR(live.finish_measurement(report));
  if (kill_server) {
    RETURN_IF_ERROR(
        start_cluster_from_child_process(context.machines, context.cluster.local.value().layout));
  }
  return group.verify_builds();
}

}  // namespace epochfs::scenario
