#pragma once

#include <cstdint>

#include "base/result.h"

namespace epochfs {

// The last of each run of this many seeds runs a stress scenario instead of the random workload.
inline constexpr uint64_t kStressSeedInterval = 10;

// From this seed on, the simulations also take snapshots.
inline constexpr uint64_t kFirstSnapshotSeed = 1'000'000'000;

struct SimulationSummary {
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  uint64_t history_length = 0;

  friend bool operator==(const SimulationSummary&, const SimulationSummary&) = default;
};

// Runs the random workload and faults of `seed`, ends the faults, and checks the promises. Returns
// the first violation. It logs faults and calls at the debug level and messages at the trace level.
[[nodiscard]] Result<SimulationSummary> run_simulation(uint64_t seed);

}  // namespace epochfs
