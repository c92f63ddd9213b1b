#pragma once

#include <array>
#include <cstdint>

#include "base/result.h"

namespace epochfs::kernel_model {

// Each has failed once; see journal/resizes.md, journal/restarted-calls.md and bug 701.
inline constexpr auto kRecordedSeeds = std::to_array<uint64_t>(
    {2404974,    2607392,    3035800,    3056844,    3410028,    3412969,    1003104795, 1003209375,
     1003309341, 1003315097, 1003315973, 4003009413, 4003043751, 4003214960, 6003327686, 1003507876,
     6003517131, 1003530818, 1003741283, 3931229,    4110343,    4119461,    1003949781, 1004101714,
     1004107098, 6003729388, 4004708906, 91077752,   95978369,   6000008880});

// From this seed on, a run also has a read-only mount without OPEN requests.
inline constexpr uint64_t kFirstReadOnlySeed = 1'000'000'000;
// From this seed on, the programs also set the times of a file.
inline constexpr uint64_t kFirstHotFileSeed = 4'000'000'000;
// From this seed on, all programs resize and use one small file.
inline constexpr uint64_t kFirstResizeSeed = 6'000'000'000;
// From this seed on, the programs mostly link one file and replace one name.
inline constexpr uint64_t kFirstHotLinkSeed = 20'000'000'000;
// Added to any of these seeds, it makes all mounts use FUSE over io_uring.
inline constexpr uint64_t kRingSeedOffset = 1'000'000'000'000;
// Added to any of those, it makes two of three programs 32-bit ones or workers of io_uring.
inline constexpr uint64_t kForeignCallerSeedOffset = 2 * kRingSeedOffset;

// Runs random programs and faults on two or three mounts of a simulated cluster, and checks every
// result. Returns a hash of all events, which depends only on `seed`, or the first violation.
[[nodiscard]] Result<uint64_t> run_mount_simulation(uint64_t seed);

}  // namespace epochfs::kernel_model
