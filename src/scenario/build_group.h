#pragma once

#include <functional>
#include <vector>

#include "scenario/build_mix.h"
#include "scenario/scenario.h"
#include "scenario/worker_group.h"

namespace epochfs {

// Client processes that each run a BuildMix in a directory of their own, and whose results other
// clients read back.
class BuildGroup {
 public:
  // Runs between the two phases of a builder's process: ready, and flushed.
  using Body = std::function<Result<void>(LoadClient&, BuildMix&)>;

  BuildGroup(const ScenarioContext& context, uint32_t client_count, BuildMixOptions mix_options)
      : context_(context), mix_options_(mix_options), builders_(client_count) {}

  // Returns once all builders have a session and their leases. start_next_phase starts their
  // bodies.
  Result<void> start_builders(const Body& body, const ClientOptions& options = {});
  [[nodiscard]] WorkerGroup& get_workers() { return workers_; }
  // After the last phase: ends the builders and verifies their directories.
  Result<void> verify_builds();

  struct Totals {
    uint64_t mutation_count = 0;
    uint64_t temporary_mutation_count = 0;
    uint64_t wan_bytes = 0;
    uint64_t max_resident_bytes = 0;
  };
  // Valid after the last phase.
  [[nodiscard]] Totals get_totals() const;

 private:
  struct Builder {
    BuildResult result;
    uint64_t wan_bytes = 0;
    uint64_t peak_resident_bytes = 0;
  };

  Result<void> run_builder(LoadClient& client, uint32_t index, InodeId parent_id, const Body& body);
  [[nodiscard]] BuildMixOptions get_mix_options(uint32_t index) const;

  const ScenarioContext& context_;
  BuildMixOptions mix_options_;
  SharedArray<Builder> builders_;
  WorkerGroup workers_;
};

}  // namespace epochfs
