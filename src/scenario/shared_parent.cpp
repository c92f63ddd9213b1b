#include <thread>

#include "scenario/build_group.h"
#include "scenario/live_traffic.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultClientCount = 600;
constexpr uint64_t kDefaultOperationCount = 4000;
// The builds start one after another, so that most run while others create their directories.
constexpr Duration kStartInterval = std::chrono::milliseconds(5);
constexpr Duration kCompileDuration = std::chrono::milliseconds(100);

struct Figures {
  RoundTripHistogram directory_creations;
  LatencyHistogram step_latencies;
  LatencyHistogram build_durations;
};

// Each step walks the path from the parent, writes some outputs, and saves them.
Result<void> run_build(const ScenarioOptions& options, LoadClient& client, BuildMix& mix,
                       InodeId parent_id, const std::string& name, Figures& figures) {
  const Stopwatch build;
  RETURN_IF_ERROR(mix.create_root_directory(parent_id, name));
  figures.directory_creations.add_sample(build.get_seconds(), client.get_round_trip_seconds());
  while (mix.get_result().mutation_count <
         options.operation_count.value_or(kDefaultOperationCount)) {
    std::this_thread::sleep_for(kCompileDuration);
    const Stopwatch step;
    RETURN_IF_ERROR(client.look_up_entry(parent_id, name));
    for (uint64_t index = 0; index < options.outputs_per_save; ++index) {
      RETURN_IF_ERROR(mix.add_output());
    }
    RETURN_IF_ERROR(client.save_mutations());
    figures.step_latencies.add_sample(step.get_seconds());
  }
  figures.build_durations.add_sample(build.get_seconds());
  return {};
}

}  // namespace

// The same builds run twice: each under a parent of its own, and then all under the parent of the
// mounts' projects. The first run is the baseline of the live traffic.
Result<void> run_shared_parent(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t client_count = context.options.client_count.value_or(kDefaultClientCount);
  ASSIGN_OR_RETURN(const std::vector<InodeId> private_ids,
                   context.create_directories("private", client_count));
  const SharedArray<Figures> figures(2);
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());
  report["clients"] = client_count;
  for (const bool is_shared : {false, true}) {
    BuildGroup group(context, client_count);
    RETURN_IF_ERROR(
        group.start_builders({}, [&](LoadClient& client, BuildMix& mix, uint32_t index) {
          std::this_thread::sleep_for(kStartInterval * index);
          return run_build(context.options, client, mix,
                           is_shared ? live.get_directory_id() : private_ids[index],
                           fmt::format("client-{}", index), figures[is_shared ? 1 : 0]);
        }));
    is_shared ? live.start_measurement() : live.restart_baseline();
    RETURN_IF_ERROR(group.run_builders());
    if (is_shared) {
      RETURN_IF_ERROR(live.finish_measurement(report));
    } else {
      live.end_baseline();
    }
    RETURN_IF_ERROR(group.verify_builds());
  }
  RETURN_IF_ERROR(context.machines.merge_arrays(figures));
  for (const auto& [name, run] : {std::pair{"private", &figures[0]}, {"shared", &figures[1]}}) {
    report[fmt::format("{}_mkdir_p99_round_trips", name)] =
        run->directory_creations.get_quantile(0.99);
    report[fmt::format("{}_step_p99_ms", name)] = run->step_latencies.get_quantile_ms(0.99);
    report[fmt::format("{}_build_median_ms", name)] = run->build_durations.get_quantile_ms(0.5);
  }
  for (const auto& [name, quantile] :
       {std::pair{"slowdown_ratio", 0.5}, {"p99_slowdown_ratio", 0.99}}) {
    report[name] = figures[1].build_durations.get_quantile_ms(quantile) /
                   figures[0].build_durations.get_quantile_ms(quantile);
  }
  return {};
}

}  // namespace epochfs::scenario
