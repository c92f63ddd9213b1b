#include <spdlog/spdlog.h>

#include "scenario/build_group.h"
#include "scenario/live_traffic.h"

namespace epochfs {
namespace {

constexpr uint32_t kDefaultClientCount = 200;
// A file takes four mutations, and each directory of 64 one more.
constexpr uint64_t kDefaultTreeOperationCount = 803'125;      // 40 million files in all.
constexpr uint64_t kDefaultDeletionOperationCount = 200'782;  // 10 million.

// Returns the number of files.
Result<uint64_t> load_tree(const ScenarioContext& context, BuildGroup& group, uint32_t client_count,
                           uint64_t default_operation_count, ScenarioReport& report) {
  const auto add_files = [&](LoadClient&, BuildMix& mix, uint32_t) {
    return mix.add_outputs_until(context.options.operation_count.value_or(default_operation_count));
  };
  RETURN_IF_ERROR(group.start_builders("tree", add_files, divide_memory_limit(client_count)));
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
  return totals.file_count;
}

// Works as `rm -r` does, and keeps the directory itself.
Result<void> remove_entries(LoadClient& client, InodeId directory_id) {
  for (uint64_t position = 0;;) {
    std::vector<std::pair<std::string, EntryView>> entries;
    RETURN_IF_ERROR(client.run_attempt([&](Operation& operation) {
      entries.clear();
      return operation.list_entries(directory_id, position, [&](const EntryView& entry) {
        entries.emplace_back(entry.name, entry);
        return true;
      });
    }));
    if (entries.empty()) {
      return {};
    }
    for (const auto& [name, entry] : entries) {
      if (entry.child_type == proto::FILE_TYPE_DIRECTORY) {
        RETURN_IF_ERROR(remove_entries(client, entry.child_id));
        RETURN_IF_ERROR(client.remove_directory(directory_id, name));
      } else {
        RETURN_IF_ERROR(client.unlink_file(directory_id, name));
      }
      position = entry.position;
    }
  }
}

}  // namespace

Result<void> run_load_tree(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t client_count = context.options.client_count.value_or(kDefaultClientCount);
  BuildGroup group(context, client_count);
  RETURN_IF_ERROR(load_tree(context, group, client_count, kDefaultTreeOperationCount, report));
  return {};
}

// New clients, with cold caches, delete the tree all at once.
Result<void> run_mass_deletion(const ScenarioContext& context, ScenarioReport& report) {
  const uint32_t client_count = context.options.client_count.value_or(kDefaultClientCount);
  BuildGroup group(context, client_count);
  ASSIGN_OR_RETURN(const uint64_t file_count,
                   load_tree(context, group, client_count, kDefaultDeletionOperationCount, report));
  LiveTraffic live(context);
  RETURN_IF_ERROR(live.start_traffic());
  spdlog::info("deleting {} files", file_count);
  live.start_measurement();
  const Stopwatch deletion;
  const auto delete_files = [&](LoadClient& client, uint32_t index) {
    return remove_entries(client, group.get_directory_id(index));
  };
  RETURN_IF_ERROR(
      context.run_clients(client_count, delete_files, divide_memory_limit(client_count)));
  report["deletion_s"] = deletion.get_seconds();
  RETURN_IF_ERROR(live.finish_measurement(report));
  return context.run_clients(client_count, [&](LoadClient& client, uint32_t index) {
    return client.verify_entry_count(group.get_directory_id(index), 0);
  });
}

}  // namespace epochfs
