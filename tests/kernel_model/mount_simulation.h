#pragma once

#include <cstdint>

#include "base/result.h"

namespace epochfs::kernel_model {

// From this seed on, a run also has a read-only mount without OPEN requests.
inline constexpr uint64_t kFirstReadOnlySeed = 1'000'000'000;
// From this seed on, the programs also set the times of a file.
inline constexpr uint64_t kFirstHotFileSeed = 4'000'000'000;
// From this seed on, all programs resize and use one small file.
inline constexpr uint64_t kFirstResizeSeed = 6'000'000'000;
// From this seed on, the programs mostly link one file and replace one name.
inline constexpr uint64_t kFirstHotLinkSeed = 20'000'000'000;

// Runs random programs and faults on two or three mounts of a simulated cluster, and checks every
// result. Returns a hash of all events, which depends only on `seed`, or the first violation.
[[nodiscard]] Result<uint64_t> run_mount_simulation(uint64_t seed);

}  // namespace epochfs::kernel_model
