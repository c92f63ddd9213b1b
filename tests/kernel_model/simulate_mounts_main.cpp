#include "kernel_model/mount_simulation.h"
#include "support/seed_runner.h"

int main(int argument_count, char** arguments) {
  return epochfs::run_seeds_from_command_line(
      argument_count, arguments,
      "Runs random programs and faults on mounts with a modeled kernel and checks every result.",
      [](uint64_t seed) {
        return epochfs::kernel_model::run_mount_simulation(seed).map(
            [](uint64_t /*trace_hash*/) {});
      });
}
