#include "base/probe.h"
#include "simulation/simulation.h"
#include "support/seed_runner.h"

int main(int argument_count, char** arguments) {
  return epochfs::run_seeds_from_command_line(
      argument_count, arguments,
      "Runs random workloads and faults on a simulated cluster and checks the promises.",
      [](uint64_t seed) {
        return epochfs::run_simulation(seed).map([](const epochfs::SimulationSummary& summary) {
          epochfs::get_probe_counter("simulation.scheduler_event") += summary.event_count;
          epochfs::get_probe_counter("simulation.history_event") += summary.history_length;
        });
      });
}
