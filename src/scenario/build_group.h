#pragma once

#include <functional>
#include <vector>

#include "scenario/build_mix.h"
#include "scenario/scenario.h"

namespace epochfs::scenario {

// Client processes that each run a BuildMix in a directory of their own, and whose results other
// clients read back.
class BuildGroup {
 public:
  // Runs between the two phases of a builder's process: ready, and flushed.
  using Body = std::function<Result<void>(LoadClient&, BuildMix&, uint32_t index)>;

  BuildGroup(const ScenarioContext& context, uint32_t client_count,
             BuildMixOptions mix_options = {})
      : context_(context),
        client_count_(client_count),
        mix_options_(mix_options),
        builders_(client_count),
        workers_(context.machines) {}

  // Returns once all builders have a session. Their root directories are below a new directory
  // `name`. If that is empty, `body` creates them.
  Result<void> start_builders(std::string_view name, const Body& body,
                              const client::ClientOptions& options = {});
  [[nodiscard]] WorkerGroup& get_workers() { return workers_; }

  struct Totals {
    double seconds = 0;
    uint64_t file_count = 0;  // Those that remain.
    uint64_t mutation_count = 0;
    uint64_t temporary_mutation_count = 0;
    uint64_t wan_bytes = 0;
    uint64_t max_resident_bytes = 0;
  };
  // Runs the last phase of the bodies, until everything is committed. Calls `on_started` meanwhile.
  Result<Totals> run_builders(const std::function<Result<void>()>& on_started = {});
  // Adds the start time of run_builders and, for a local cluster, what it cost the servers.
  void report_server_usage(ScenarioReport& report) const;

  // Ends the builders and verifies their directories. Then applies ScenarioOptions::removes_files.
  Result<void> verify_builds();
  // Empties those directories, each with a new client.
  Result<void> remove_builds() const;
  [[nodiscard]] InodeId get_directory_id(uint32_t index) const {
    return builders_[index].result.directory_id;
  }

 private:
  struct Builder {
    BuildResult result;
    uint64_t wan_bytes = 0;
    uint64_t peak_resident_bytes = 0;
  };

  Result<void> run_builder(LoadClient& client, BuildMix& mix, uint32_t index, const Body& body);
  [[nodiscard]] BuildMixOptions get_mix_options(uint32_t index) const;

  const ScenarioContext& context_;
  uint32_t client_count_;
  BuildMixOptions mix_options_;
  SharedArray<Builder> builders_;
  WorkerGroup workers_;
  ScenarioReport usage_report_;
};

// The options for each of `client_count` clients that write faster than the servers commit, so that
// their backlogs fit in the memory of a few load machines.
[[nodiscard]] client::ClientOptions make_client_options(uint32_t client_count);

}  // namespace epochfs::scenario
