#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "kernel_model/recording_process.h"

namespace epochfs::kernel_model {

// One run uses a random subset of the actions on few objects, so that they collide often.
struct WorkloadOptions {
  std::vector<size_t> action_indexes;
  size_t directory_count = 1;
  size_t file_count = 1;  // Of the files that always exist.
  uint64_t cell_count = 0;
  bool uses_replaceable_files = false;  // Descriptors also refer to files whose names change.
  uint64_t call_count = 0;              // Per program.
  Duration max_short_delay{};           // Between two calls.
  Duration max_long_delay{};            // After one call in ten.
};

[[nodiscard]] WorkloadOptions draw_workload_options(SeededRandom& random);
// Makes half of the actions set the times of one file, which then becomes hot.
void add_time_changes(WorkloadOptions& options);
// Replaces the actions by those that change or use the size of one small file.
void concentrate_on_resizes(WorkloadOptions& options, SeededRandom& random);
// Replaces the actions by those that change or use a few names of one directory.
void concentrate_on_links(WorkloadOptions& options, SeededRandom& random);
// Keeps the actions that the kernel can answer from its caches, if there are any. Such a program
// continues while the daemon does not answer.
[[nodiscard]] WorkloadOptions make_reader_options(WorkloadOptions options);
[[nodiscard]] std::string describe_workload(const WorkloadOptions& options);

// Each function runs on a thread of `mount`.

// Creates and saves the objects that the programs expect.
void create_initial_objects(SimulatedMount& mount, SharedState& state,
                            const WorkloadOptions& options);
// Makes random calls. A fatal signal closes its descriptors, after which it continues.
void run_program(SimulatedMount& mount, SharedState& state, const WorkloadOptions& options);
// Reads every name and file.
void read_all_objects(SimulatedMount& mount, SharedState& state);

}  // namespace epochfs::kernel_model
