#include <array>
#include <thread>

#include "scenario/build_group.h"

namespace epochfs::scenario {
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
  const std::array<client::AttributeChanges, 4> cycle = {
      {{.mode = 0600}, {.size_bytes = 1}, {.size_bytes = 0}, {.mode = 0644}}};
  RETURN_IF_ERROR(client.set_attributes(markers.secret_id, cycle[step % cycle.size()]));
  RETURN_IF_ERROR(client.set_attributes(markers.first_id, {.size_bytes = step}));
  return client.set_attributes(markers.second_id, {.size_bytes = step});
}

Result<void> observe_markers(client::Operation& operation, const Markers& markers) {
  ASSIGN_OR_RETURN(const client::InodeView second, operation.get_attributes(markers.second_id));
  ASSIGN_OR_RETURN(const client::InodeView first, operation.get_attributes(markers.first_id));
  ASSIGN_OR_RETURN(const client::InodeView secret, operation.get_attributes(markers.secret_id));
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

Result<void> run_observer(LoadClient& client, WorkerGroup& observer, InodeId directory_id,
                          Markers& markers, uint64_t& observation_count) {
  ASSIGN_OR_RETURN(markers.secret_id, client.create_file(directory_id, "secret", {}));
  ASSIGN_OR_RETURN(markers.first_id, client.create_file(directory_id, "first", {}));
  ASSIGN_OR_RETURN(markers.second_id, client.create_file(directory_id, "second", {}));
  observer.finish_phase();
  do {
    std::this_thread::sleep_for(kObservationInterval);
    RETURN_IF_ERROR(client.run_attempt(
        [&](client::Operation& operation) { return observe_markers(operation, markers); }));
    ++observation_count;
  } while (!observer.is_phase_over());
  return {};
}

struct BuildFigures {
  BuildGroup::Totals totals;
  uint64_t observation_count = 0;
};

Result<BuildFigures> run_observed_build(const ScenarioContext& context, const std::string& name,
                                        uint64_t limit_bytes) {
  ASSIGN_OR_RETURN(const std::vector<InodeId> parent_ids,
                   context.create_directories(name + "-markers", 0));
  const SharedArray<Markers> markers;
  const SharedArray<uint64_t> observation_count;
  WorkerGroup observer(context.machines);
  const auto observe = [&](LoadClient& client, uint32_t) {
    return run_observer(client, observer, parent_ids[0], markers[0], observation_count[0]);
  };
  RETURN_IF_ERROR(context.start_clients(observer, 1, observe, {}, /*first_index=*/1));
  RETURN_IF_ERROR(observer.wait_for_phase_end());
  RETURN_IF_ERROR(context.machines.merge_arrays(markers));

  BuildGroup group(context, 1);
  const auto build = [&](LoadClient& client, BuildMix& mix, uint32_t) -> Result<void> {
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
  };
  RETURN_IF_ERROR(group.start_builders(name, build, {.memory_limit_bytes = limit_bytes}));
  observer.start_next_phase();
  ASSIGN_OR_RETURN(const BuildGroup::Totals totals, group.run_builders());
  RETURN_IF_ERROR(observer.run_until_exit());
  RETURN_IF_ERROR(context.machines.merge_arrays(observation_count));
  RETURN_IF_ERROR(group.verify_builds());
  return BuildFigures{totals, observation_count[0]};
}

}  // namespace

// One build with the memory limit, and the same build without. Both end with a flush, so the
// second takes as long as the slower of the link and an unlimited client.
Result<void> run_memory_pressure(const ScenarioContext& context, ScenarioReport& report) {
  const uint64_t limit_bytes = context.options.memory_limit_bytes;
  // As in a mount, the client leaves a quarter of the limit to the rest of the process.
  ASSIGN_OR_RETURN(const BuildFigures limited,
                   run_observed_build(context, "limited", limit_bytes / 4 * 3));
  ASSIGN_OR_RETURN(const BuildFigures unlimited,
                   run_observed_build(context, "unlimited", kUnlimitedBytes));
  report["memory_limit_bytes"] = limit_bytes;
  report["peak_rss_bytes"] = limited.totals.max_resident_bytes;
  report["unlimited_peak_rss_bytes"] = unlimited.totals.max_resident_bytes;
  report["limited_s"] = limited.totals.seconds;
  report["unlimited_s"] = unlimited.totals.seconds;
  report["slowdown_ratio"] = limited.totals.seconds / unlimited.totals.seconds;
  report["wan_bytes"] = limited.totals.wan_bytes;
  report["observations"] = limited.observation_count;
  return {};
}

}  // namespace epochfs::scenario
