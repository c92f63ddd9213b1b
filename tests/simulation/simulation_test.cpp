#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

namespace epochfs {
namespace {

constexpr uint64_t kSeedsPerGroup = EPOCHFS_SEEDS_PER_GROUP;
constexpr uint64_t kGroupCount = 8;

class Simulation : public testing::TestWithParam<uint64_t> {
 protected:
  Simulation() { spdlog::set_level(spdlog::level::critical); }
};

TEST_P(Simulation, KeepsAllPromises) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerGroup; ++seed) {
    const Result<SimulationSummary> summary = run_simulation(seed);
    EXPECT_TRUE(summary) << summary.error().message << "\nReplay it with: simulate -v " << seed;
  }
}

TEST_P(Simulation, ReplaysExactlyFromItsSeed) {
  const SimulationSummary expected = run_simulation(GetParam()).value();
  // Another run in between changes the addresses that the allocator returns.
  EXPECT_NE(run_simulation(GetParam() + 1).value(), expected);
  EXPECT_EQ(run_simulation(GetParam()).value(), expected);
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, Simulation,
                         testing::Range<uint64_t>(0, kGroupCount* kSeedsPerGroup, kSeedsPerGroup));

}  // namespace
}  // namespace epochfs
