#include <array>
#include <thread>

#include "scenario/build_group.h"
#include "scenario/latency_histogram.h"

namespace epochfs {
namespace {

// Two million files of four mutations each.
constexpr uint64_t kDefaultOperationCount = 8'000'000;
constexpr uint64_t kUnlimitedBytes = 1024 * kGiB;
constexpr Duration kObservationInterval = std::chrono::seconds(2);
constexpr uint64_t kOutputsPerMarkerStep = 16;

// The builder cycles the secret file through: mode 0600, content, no content, mode 0644. It then
// counts the step in the size of the first marker, and then in that of the second.
struct Markers {
  InodeId secret_id = 0;
  InodeId first_id = 0;
  InodeId second_id = 0;
};

Result<void> advance_markers(LoadClient& client, const Markers& markers, uint64_t step) {
  const std::array<AttributeChanges, 4> cycle = {
      {{.mode = 0600}, {.size_bytes = 1}, {.size_bytes = 0}, {.mode = 0644}}};
  RETURN_IF_ERROR(client.set_attributes(markers.secret_id, cycle[step % cycle.size()]));
  RETURN_IF_ERROR(client.set_attributes(markers.first_id, {.size_bytes = step}));
  return client.set_attributes(markers.second_id, {.size_bytes = step});
}

Result<void> observe_markers(Operation& operation, const Markers& markers) {
  ASSIGN_OR_RETURN(const InodeView second, operation.get_attributes(markers.second_id));
  ASSIGN_OR_RETURN(const InodeView first, operation.get_attributes(markers.first_id));
  ASSIGN_OR_RETURN(const InodeView secret, operation.get_attributes(markers.secret_id));
  if (first.get_size_bytes() - second.get_size_bytes() > 1) {
    return make_error(std::errc::bad_message, "order violated: the markers are at steps {} and {}",
                      first.get_size_bytes(), second.get_size_bytes());
  }
  if (secret.get_size_bytes() > 0 && secret.access->mode() != 0600) {
    return make_error(std::errc::bad_message, "the secret has content under mode {:o}",
                      secret.access->mode());
  }
  return {};
}

struct BuildFigures {
  double seconds = 0;
  uint64_t peak_resident_bytes = 0;
  uint64_t observation_count = 0;
};

Result<BuildFigures> run_observed_build(const ScenarioContext& context, uint64_t limit_bytes) {
  ASSIGN_OR_RETURN(const std::vector<InodeId> directory_ids, context.create_directories(1));
  const SharedArray<Markers> markers;
  const SharedArray<BuildFigures> figures;
  WorkerGroup observer;
  RETURN_IF_ERROR(observer.start_workers(1, [&](uint32_t) {
    return run_with_client(context.cluster, 1, [&](LoadClient& client) -> Result<void> {
      ASSIGN_OR_RETURN(markers->secret_id, client.create_file(directory_ids[0], "secret", {}));
      ASSIGN_OR_RETURN(markers->first_id, client.create_file(directory_ids[0], "first", {}));
      ASSIGN_OR_RETURN(markers->second_id, client.create_file(directory_ids[0], "second", {}));
      observer.finish_phase();
      do {
        std::this_thread::sleep_for(kObservationInterval);
        RETURN_IF_ERROR(client.run_attempt(
            [&](Operation& operation) { return observe_markers(operation, markers[0]); }));
        ++figures->observation_count;
      } while (!observer.is_phase_over());
      return {};
    });
  }));
  RETURN_IF_ERROR(observer.wait_for_phase_end());

  BuildGroup group(context, 1, {});
  RETURN_IF_ERROR(group.start_builders(
      [&](LoadClient& client, BuildMix& mix) -> Result<void> {
        const BuildResult& result = mix.get_result();
        while (result.mutation_count <
               context.options.operation_count.value_or(kDefaultOperationCount)) {
          if (result.end_index % kOutputsPerMarkerStep == 0) {
            RETURN_IF_ERROR(
                advance_markers(client, markers[0], result.end_index / kOutputsPerMarkerStep));
          }
          RETURN_IF_ERROR(mix.add_output());
        }
        return {};
      },
      {.memory_limit_bytes = limit_bytes}));
  const Stopwatch build;
  observer.start_next_phase();
  group.get_workers().start_next_phase();
  RETURN_IF_ERROR(group.get_workers().wait_for_phase_end());
  figures->seconds = build.get_seconds();
  figures->peak_resident_bytes = group.get_totals().max_resident_bytes;
  observer.start_next_phase();
  RETURN_IF_ERROR(observer.wait_for_exit());
  RETURN_IF_ERROR(group.verify_builds());
  return figures[0];
}

}  // namespace

// One build with the memory limit, and the same build without.
Result<void> run_memory_pressure(const ScenarioContext& context, ScenarioReport& report) {
  const uint64_t limit_bytes = context.options.memory_limit_bytes;
  // As in a mount, the client leaves a quarter of the limit to the rest of the process.
  ASSIGN_OR_RETURN(const BuildFigures limited, run_observed_build(context, limit_bytes / 4 * 3));
  ASSIGN_OR_RETURN(const BuildFigures unlimited, run_observed_build(context, kUnlimitedBytes));
  report["memory_limit_bytes"] = limit_bytes;
  report["peak_rss_bytes"] = limited.peak_resident_bytes;
  report["unlimited_peak_rss_bytes"] = unlimited.peak_resident_bytes;
  report["limited_s"] = limited.seconds;
  report["unlimited_s"] = unlimited.seconds;
  report["slowdown_ratio"] = limited.seconds / unlimited.seconds;
  report["observations"] = limited.observation_count;
  return {};
}

}  // namespace epochfs
