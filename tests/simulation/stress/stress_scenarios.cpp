#include "simulation/stress/stress_scenarios.h"

#include <array>
#include <string_view>

#include "base/probe.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

struct StressScenario {
  std::string_view name;
  Result<void> (*run)(StressRun&);
};

constexpr std::array<StressScenario, 10> kScenarios = {{
    {"scattered_writes", run_scattered_writes},
    {"long_batch", run_long_batch},
    {"many_leases", run_many_leases},
    {"blocked_operations", run_blocked_operations},
    {"cut_during_recovery", run_cut_during_recovery},
    {"cluster_restore", run_cluster_restore},
    {"unequal_capacities", run_unequal_capacities},
    {"deleted_directories", run_deleted_directories},
    {"large_batch", run_large_batch},
    {"repeated_uploads", run_repeated_uploads},
}};

}  // namespace

Result<SimulationSummary> run_stress_scenario(uint64_t scenario_number, uint64_t seed) {
  const StressScenario& scenario = kScenarios.at(scenario_number % kScenarios.size());
  ++get_probe_counter(fmt::format("simulation.stress.{}", scenario.name));
  StressRun run(seed);
  Result<SimulationSummary> summary = run.finish_run(scenario.run(run));
  if (!summary) {
    return make_violation("{}: {}", scenario.name, summary.error().message);
  }
  return summary;
}

}  // namespace epochfs
