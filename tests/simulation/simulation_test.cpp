#include "simulation/simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <array>

#include "base/probe.h"
#include "simulation/scenario.h"

namespace epochfs {
namespace {

constexpr uint64_t kSeedsPerGroup = EPOCHFS_SEEDS_PER_GROUP;
constexpr uint64_t kGroupCount = 8;
constexpr uint64_t kMinSeedCountForCoverage = 50;
// At least one seed in six reaches each of these.
constexpr std::array kExpectedProbeNames = {"coordinator.epochs_recovered",
                                            "coordinator.recall_revoked", "raft.snapshot_installed",
                                            "simulation.stale_majority", "simulation.edge_save"};

class Simulation : public testing::TestWithParam<uint64_t> {
 protected:
  Simulation() { spdlog::set_level(spdlog::level::critical); }
};

TEST_P(Simulation, KeepsAllPromises) {
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerGroup; ++seed) {
    const Result<SimulationSummary> summary = run_simulation(seed);
    EXPECT_TRUE(summary) << summary.error().message << "\nReplay it with: simulate -v " << seed;
  }
  // A changed timeout can make a fault harmless, and the seeds would then pass without testing it.
  if (kSeedsPerGroup >= kMinSeedCountForCoverage) {
    for (const char* name : kExpectedProbeNames) {
      EXPECT_GT(get_probe_counter(name), 0) << "no seed reached the probe " << name;
    }
  }
}

TEST_P(Simulation, SnapshotsEqualTheReferenceModel) {
  const uint64_t first_seed = kFirstSnapshotSeed + GetParam();
  for (uint64_t seed = first_seed; seed < first_seed + (kSeedsPerGroup / 5); ++seed) {
    const Result<SimulationSummary> summary = run_simulation(seed);
    EXPECT_TRUE(summary) << summary.error().message << "\nReplay it with: simulate -v " << seed;
  }
}

TEST_P(Simulation, SuspendsChangeNoAnswer) {
  const uint64_t first_seed = kFirstSuspendSeed + GetParam();
  for (uint64_t seed = first_seed; seed < first_seed + (kSeedsPerGroup / 10); ++seed) {
    const Result<SimulationSummary> summary = run_simulation(seed);
    EXPECT_TRUE(summary) << summary.error().message << "\nReplay it with: simulate -v " << seed;
  }
}

TEST(SimulationRegression, ReleaseThatOvertakesItsRetentionLeavesNoInode) {
  const Result<SimulationSummary> summary = run_simulation(900'117'645);
  EXPECT_TRUE(summary) << summary.error().message;
}

TEST_P(Simulation, ReplaysExactlyFromItsSeed) {
  const SimulationSummary expected = run_simulation(GetParam()).value();
  // Another run in between changes the addresses that the allocator returns.
  EXPECT_NE(run_simulation(GetParam() + 1).value(), expected);
  EXPECT_EQ(run_simulation(GetParam()).value(), expected);
}

TEST_P(Simulation, ReplaysAStressScenarioExactly) {
  const uint64_t seed =
      (GetParam() / kStressSeedInterval * kStressSeedInterval) + kStressSeedInterval - 1;
  EXPECT_EQ(run_simulation(seed).value(), run_simulation(seed).value());
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, Simulation,
                         testing::Range<uint64_t>(0, kGroupCount* kSeedsPerGroup, kSeedsPerGroup));

}  // namespace
}  // namespace epochfs
