#pragma once

#include <cstdint>

#include "simulation/stress/stress_run.h"

namespace epochfs {

// Runs the scenario with the index `scenario_number` modulo the number of scenarios.
[[nodiscard]] Result<SimulationSummary> run_stress_scenario(uint64_t scenario_number,
                                                            uint64_t seed);

// A few bytes in each of many blocks cost the servers a bounded amount each, also in a recovery.
Result<void> run_scattered_writes(StressRun& run);
// A batch of thousands of mutations commits in bounded tasks, and causes no election.
Result<void> run_long_batch(StressRun& run);
// A batch of many megabytes reaches the Raft log in proposals of a bounded size.
Result<void> run_large_batch(StressRun& run);
// Neither a failover nor the end of a session takes a time that grows with the lease ranges.
Result<void> run_many_leases(StressRun& run);
// The work for blocked operations grows only linearly with their number, also on the shards.
Result<void> run_blocked_operations(StressRun& run);
// Files that a dead client has only read are writable while a cut interrupts its recovery.
Result<void> run_cut_during_recovery(StressRun& run);
// After all servers are restored from a copy, no mount hangs or serves the lost state.
Result<void> run_cluster_restore(StressRun& run);
// One or many writers can fill 80% of the reported capacity of unequal servers, and sessions spread
// over the shards of such servers.
Result<void> run_unequal_capacities(StressRun& run);
// Removed directories are freed although the upper cache of another client has references to them.
Result<void> run_deleted_directories(StressRun& run);
// Similar files arrive whole although the caches of their bases are small, damaged, stalled or
// down.
Result<void> run_repeated_uploads(StressRun& run);

}  // namespace epochfs
