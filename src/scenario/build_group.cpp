#include "scenario/build_group.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>

namespace epochfs::scenario {
namespace {

constexpr uint32_t kVerifiersPerMachine = 16;
constexpr uint64_t kTotalClientMemoryBytes = 32 * kGiB;

uint64_t get_peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<uint64_t>(usage.ru_maxrss) * kKiB;
}

// Works as `rm -r` does, and keeps the directory itself.
Result<void> remove_entries(LoadClient& client, InodeId directory_id) {
  for (uint64_t position = 0;;) {
    std::vector<std::pair<std::string, client::EntryView>> entries;
    RETURN_IF_ERROR(client.run_attempt([&](client::Operation& operation) {
      entries.clear();
      return operation.list_entries(directory_id, position, [&](const client::EntryView& entry) {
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

Result<void> BuildGroup::start_builders(std::string_view name, const Body& body,
                                        const client::ClientOptions& options) {
  spdlog::info("starting {} builders", client_count_);
  std::vector<InodeId> parent_ids;
  if (!name.empty()) {
    ASSIGN_OR_RETURN(parent_ids, context_.create_directories(name, client_count_));
  }
  const auto run_client = [&](LoadClient& client, uint32_t index) -> Result<void> {
    BuildMix mix(client, get_mix_options(index));
    RETURN_IF_ERROR(name.empty() ? client.access_root()
                                 : mix.create_root_directory(parent_ids[index], "output"));
    return run_builder(client, mix, index, body);
  };
  RETURN_IF_ERROR(context_.start_clients(workers_, client_count_, run_client, options));
  return workers_.wait_for_phase_end();
}

Result<void> BuildGroup::run_builder(LoadClient& client, BuildMix& mix, uint32_t index,
                                     const Body& body) {
  RETURN_IF_ERROR(client.flush_mutations());
  workers_.finish_phase();

  const client::ClientStatus initial_status = client.get_status();
  RETURN_IF_ERROR(body(client, mix, index));
  RETURN_IF_ERROR(client.flush_mutations());
  const client::ClientStatus status = client.get_status();
  if (status.session_id != initial_status.session_id) {
    return make_error(std::errc::timed_out, "session_id={} expired", initial_status.session_id);
  }
  builders_[index] = {mix.get_result(), status.wan_sent_bytes - initial_status.wan_sent_bytes,
                      get_peak_resident_bytes()};
  workers_.finish_phase();
  return {};
}

Result<BuildGroup::Totals> BuildGroup::run_builders(
    const std::function<Result<void>()>& on_started) {
  spdlog::info("running the builders");
  const std::optional<local_cluster::LocalCluster>& local = context_.cluster.local;
  const ServerUsage initial_usage = local ? get_server_usage(*local) : ServerUsage();
  const auto start_time = std::chrono::system_clock::now().time_since_epoch();
  const Stopwatch run;
  workers_.start_next_phase();
  RETURN_IF_ERROR(on_started ? on_started() : Result<void>());
  RETURN_IF_ERROR(workers_.wait_for_phase_end());
  Totals totals{.seconds = run.get_seconds()};

  RETURN_IF_ERROR(context_.machines.merge_arrays(builders_));
  for (const Builder& builder : builders_.get_elements()) {
    totals.file_count += builder.result.end_index - builder.result.first_index;
    totals.mutation_count += builder.result.mutation_count;
    totals.temporary_mutation_count += builder.result.temporary_mutation_count;
    totals.wan_bytes += builder.wan_bytes;
    totals.max_resident_bytes = std::max(totals.max_resident_bytes, builder.peak_resident_bytes);
  }
  spdlog::info("committed {} mutations in {:.1f} s", totals.mutation_count, totals.seconds);
  usage_report_["start_unix_s"] = std::chrono::duration<double>(start_time).count();
  // A killed server takes its CPU time with it.
  if (local && !on_started) {
    const ServerUsage usage = get_server_usage(*local);
    usage_report_["server_cpu_us_per_operation"] = (usage.cpu_seconds - initial_usage.cpu_seconds) *
                                                   1e6 / static_cast<double>(totals.mutation_count);
    usage_report_["server_peak_rss_bytes"] = usage.peak_resident_bytes;
  }
  return totals;
}

void BuildGroup::report_server_usage(ScenarioReport& report) const { report.update(usage_report_); }

Result<void> BuildGroup::verify_builds() {
  RETURN_IF_ERROR(workers_.run_until_exit());
  spdlog::info("reading the results back");
  const uint32_t verifier_count =
      std::min(client_count_, kVerifiersPerMachine * context_.machines.get_machine_count());
  const auto verify_directories = [&](LoadClient& client, uint32_t first_index) -> Result<void> {
    for (uint32_t index = first_index; index < client_count_; index += verifier_count) {
      RETURN_IF_ERROR(verify_build(client, get_mix_options(index), builders_[index].result));
    }
    return {};
  };
  RETURN_IF_ERROR(context_.run_clients(verifier_count, verify_directories));
  return context_.options.removes_files ? remove_builds() : Result<void>();
}

Result<void> BuildGroup::remove_builds() const {
  spdlog::info("deleting the results");
  const auto remove_files = [&](LoadClient& client, uint32_t index) {
    return remove_entries(client, get_directory_id(index));
  };
  return context_.run_clients(client_count_, remove_files, make_client_options(client_count_));
}

BuildMixOptions BuildGroup::get_mix_options(uint32_t index) const {
  BuildMixOptions options = mix_options_;
  options.seed = index;
  options.file_bytes = context_.options.file_bytes;
  return options;
}

client::ClientOptions make_client_options(uint32_t client_count) {
  return {.memory_limit_bytes = std::clamp(kTotalClientMemoryBytes / client_count, 32 * kMiB,
                                           client::ClientOptions().memory_limit_bytes)};
}

}  // namespace epochfs::scenario
