#include "kernel_model/mount_simulation.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <initializer_list>

#include "base/probe.h"

namespace epochfs::kernel_model {
namespace {

#ifdef EPOCHFS_HAS_SANITIZERS
constexpr uint64_t kSeedsPerGroup = 10;  // Sanitizers make each seed much slower.
#else
constexpr uint64_t kSeedsPerGroup = 250;
#endif
constexpr uint64_t kGroupCount = 8;

class MountSimulation : public testing::TestWithParam<uint64_t> {
 protected:
  MountSimulation() { spdlog::set_level(spdlog::level::critical); }
};

void check_seed_group(uint64_t first_seed) {
  for (uint64_t seed = first_seed; seed < first_seed + kSeedsPerGroup; ++seed) {
    const Result<uint64_t> result = run_mount_simulation(seed);
    EXPECT_TRUE(result) << result.error().message << "\nReplay it with: simulate_mounts -v "
                        << seed;
  }
}

TEST_P(MountSimulation, GivesOnlyRightAnswersWithoutOpenRequests) {
  check_seed_group(kFirstReadOnlySeed + GetParam());
  EXPECT_NE(get_probe_counter("kernel.open_without_request"), 0);
}

TEST_P(MountSimulation, GivesOnlyRightAnswers) {
  check_seed_group(GetParam());
#ifndef EPOCHFS_HAS_SANITIZERS
  for (const std::string name : {"check.locked_section",
                                 "error.ENOSPC",
                                 "fault.daemon_pause",
                                 "fault.isolation",
                                 "fault.mount_crash",
                                 "fault.server_crash",
                                 "fault.suspend",
                                 "fuse.attribute_refresh_ignored",
                                 "fuse.create_found_existing",
                                 "fuse.directory_moved",
                                 "fuse.fence_passed",
                                 "fuse.inode_missing",
                                 "fuse.lease_lapsed",
                                 "fuse.lock_holder_probed",
                                 "fuse.name_fence",
                                 "fuse.page_job_replaced",
                                 "fuse.page_reservation_refused",
                                 "fuse.request_interrupted",
                                 "fuse.reservation_lost",
                                 "fuse.snapshot_listed",
                                 "fuse.truncation_raises_size",
                                 "kernel.attributes_ignored",
                                 "kernel.daemon_waited_for_directory",
                                 "kernel.daemon_waited_for_page",
                                 "kernel.daemon_waited_for_thread",
                                 "kernel.page_laundered",
                                 "kernel.refresh_stalled",
                                 "mount.loss_acknowledged"}) {
    // Some paths occur in 1% of the seeds, so any change of the schedules can move them out of a
    // group.
    for (uint64_t round = 1; round < 8 && get_probe_counter(name) == 0; ++round) {
      check_seed_group(GetParam() + (round * kGroupCount * kSeedsPerGroup));
    }
    EXPECT_NE(get_probe_counter(name), 0) << "no seed has reached probe " << name;
  }
#endif
}

TEST_P(MountSimulation, GivesOnlyRightAnswersForAHotFile) {
  const uint64_t first_seed = kFirstHotFileSeed + GetParam();
  for (uint64_t seed = first_seed; seed < first_seed + (kSeedsPerGroup / 10) + 10; ++seed) {
    const Result<uint64_t> result = run_mount_simulation(seed);
    EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
  }
}

TEST_P(MountSimulation, GivesOnlyRightAnswersForContendedLinks) {
  const uint64_t first_seed = kFirstHotLinkSeed + GetParam();
  for (uint64_t seed = first_seed; seed < first_seed + (kSeedsPerGroup / 5); ++seed) {
    const Result<uint64_t> result = run_mount_simulation(seed);
    EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
  }
}

TEST_P(MountSimulation, GivesOnlyRightAnswersDuringResizes) {
  check_seed_group(kFirstResizeSeed + GetParam());
#ifndef EPOCHFS_HAS_SANITIZERS
  for (const std::string name :
       {"fuse.drain_restarted", "fuse.extension_waits_for_refresh",
        "fuse.reply_overtakes_direct_write", "kernel.size_raised_by_store"}) {
    EXPECT_NE(get_probe_counter(name), 0) << "no seed has reached probe " << name;
  }
#endif
}

TEST_P(MountSimulation, GivesOnlyRightAnswersOverIoUring) {
  for (const uint64_t first_seed : {uint64_t{0}, kFirstReadOnlySeed, kFirstResizeSeed}) {
    for (uint64_t index = 0; index < kSeedsPerGroup / 10; ++index) {
      const uint64_t seed = kRingSeedOffset + first_seed + GetParam() + index;
      const Result<uint64_t> result = run_mount_simulation(seed);
      EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
    }
  }
}

TEST_P(MountSimulation, GivesOnlyRightAnswersToForeignCallers) {
  for (const uint64_t first_seed : {uint64_t{0}, kFirstResizeSeed}) {
    for (uint64_t index = 0; index < kSeedsPerGroup / 10; ++index) {
      const uint64_t seed = kForeignCallerSeedOffset + first_seed + GetParam() + index;
      const Result<uint64_t> result = run_mount_simulation(seed);
      EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
    }
  }
}

TEST(MountSimulationRegression, GivesOnlyRightAnswers) {
  spdlog::set_level(spdlog::level::critical);
  for (const uint64_t seed : kRecordedSeeds) {
    const Result<uint64_t> result = run_mount_simulation(seed);
    EXPECT_TRUE(result) << "seed=" << seed << ": " << result.error().message;
  }
}

TEST_P(MountSimulation, ReplaysExactlyFromItsSeed) {
  const uint64_t expected = run_mount_simulation(GetParam()).value();
  // Another run in between changes the addresses that the allocator returns.
  EXPECT_NE(run_mount_simulation(GetParam() + 1).value(), expected);
  EXPECT_EQ(run_mount_simulation(GetParam()).value(), expected);
}

INSTANTIATE_TEST_SUITE_P(FirstSeed, MountSimulation,
                         testing::Range<uint64_t>(0, kGroupCount* kSeedsPerGroup, kSeedsPerGroup));

}  // namespace
}  // namespace epochfs::kernel_model
