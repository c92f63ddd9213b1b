#include "scenario/build_group.h"
#include "scenario/live_traffic.h"

namespace epochfs::scenario {
namespace {

constexpr uint32_t kDefaultClientCount = 200;
// A file takes four mutations, and each directory of 64 one more.
constexpr uint64_t kDefaultTreeOperationCount = 803'125;      // 40 million files in all.
constexpr uint64_t kDefaultDeletionOperationCount = 200'782;  // 10 million.

Result<void> load_tree(const ScenarioContext& context, BuildGroup& group, uint32_t client_count,
                       uint64_t default_operation_count, ScenarioReport& report) {
  const auto add_files = [&](LoadClient&, BuildMix& mix, uint32_t) {
    return mix.add_outputs_until(context.options.operation_count.value_or(default_operation_count));
  };
  RETURN_IF_ERROR(group.start_builders("tree", add_files, make_client_options(client_count)));
  ASSIGN_OR_RETURN(const BuildGroup::Totals totals, group.run_builders());
  report["clients"] = client_count;
  report["files"] = totals.file_count;
  report["load_s"] = totals.seconds;
  report["committed_per_s"] =
      std::round(static_cast<double>(totals.mutation_count) / totals.seconds);
  report["wan_bytes"] = totals.wan_bytes;
  group.report_server_usage(report);
  const Stopwatch verification;
  RETURN_IF_ERROR(group.verify_builds());
  report["read_back_s"] = verification.get_seconds();
  return {};
}

}  // namespace

Result<void> run_load_tree(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t client_count = context.options.client_count.value_or(kDefaultClientCount);
  BuildGroup group(context, client_count);
  return load_tree(context, group, client_count, kDefaultTreeOperationCount, report);
}

// New clients, with cold caches, delete the tree all at once.
Result<void> run_mass_deletion(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t client_count = context.options.client_count.value_or(kDefaultClientCount);
  BuildGroup group(context, client_count);
  RETURN_IF_ERROR(load_tree(context, group, client_count, kDefaultDeletionOperationCount, report));
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());
  live.start_measurement();
  const Stopwatch deletion;
  RETURN_IF_ERROR(group.remove_builds());
  report["deletion_s"] = deletion.get_seconds();
  RETURN_IF_ERROR(live.finish_measurement(report));
  return context.run_clients(client_count, [&](LoadClient& client, uint32_t index) {
    return client.verify_entry_count(group.get_directory_id(index), 0);
  });
}

}  // namespace epochfs::scenario
