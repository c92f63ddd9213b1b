#include <cmath>

#include "scenario/build_group.h"
#include "scenario/latency_histogram.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultClientCount = 1000;
constexpr uint64_t kRetainedFileCount = 8192;

}  // namespace

// Every client runs the build mix as fast as it can, and saves as a parallel build would.
Result<void> run_fleet(const ScenarioContext& context, ScenarioReport& report) {
  const ScenarioOptions& options = context.options;
  const uint32_t client_count = options.client_count.value_or(kDefaultClientCount);
  const SharedArray<LatencyHistogram> save_latencies;
  const SharedArray<LatencyHistogram> acceptance_durations;
  BuildGroup group(context, client_count,
                   {.has_deletions = true, .retained_file_count = kRetainedFileCount});
  RETURN_IF_ERROR(group.start_builders([&](LoadClient& client, BuildMix& mix) -> Result<void> {
    const Stopwatch run;
    while (mix.get_result().mutation_count < options.operation_count.value_or(UINT64_MAX) &&
           run.get_elapsed() < options.duration) {
      RETURN_IF_ERROR(mix.add_output());
      if (mix.get_result().end_index % options.outputs_per_save == 0) {
        const Stopwatch save;
        RETURN_IF_ERROR(client.save_mutations());
        save_latencies->add_sample(save.get_elapsed());
      }
    }
    acceptance_durations->add_sample(run.get_elapsed());
    return {};
  }));
  const Stopwatch run;
  group.get_workers().start_next_phase();
  RETURN_IF_ERROR(group.get_workers().wait_for_phase_end());
  const double commit_seconds = run.get_seconds();

  const BuildGroup::Totals totals = group.get_totals();
  const auto mutation_count = static_cast<double>(totals.mutation_count);
  report["clients"] = client_count;
  report["operations"] = totals.mutation_count;
  report["temporary_operations"] = totals.temporary_mutation_count;
  report["accepted_per_s"] =
      std::round(mutation_count * 1000 / acceptance_durations->get_quantile_ms(1));
  report["committed_per_s"] = std::round(mutation_count / commit_seconds);
  report["wan_bytes"] = totals.wan_bytes;
  report["save_p99_ms"] = save_latencies->get_quantile_ms(0.99);
  return group.verify_builds();
}

}  // namespace epochfs
