#include <gtest/gtest.h>

#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;

// Each group of store writes takes up to twice this long, which is several election timeouts.
constexpr Duration kStoreDelay = 4s;

TEST(RaftSlowStore, SlowWritesCauseNoElection) {
  ReplicaGroup group({.max_background_delay = kStoreDelay});
  ASSERT_TRUE(group.commit_batches(20));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftSlowStore, CommitsStayWithinAWindowOfTheStore) {
  ReplicaOptions options;
  options.window_bytes = 100 * kKiB;
  constexpr uint64_t kValueBytes = 10 * kKiB;
  constexpr uint64_t kBatchCount = 100;
  ReplicaGroup group({.replica = options, .max_background_delay = kStoreDelay});
  ASSERT_EQ(group.wait_for_leader(), 0);
  BatchHistory history;
  uint64_t committed_count = 0;
  uint64_t max_lead_count = 0;
  for (uint64_t number = 1; number <= kBatchCount; ++number) {
    group.get_replica(0).propose_batch(
        history.make_batch(number, kValueBytes),
        [&] {
          ++committed_count;
          max_lead_count =
              std::max(max_lead_count,
                       committed_count - std::min(committed_count, group.get_batch_number(0)));
        },
        nullptr);
  }
  ASSERT_TRUE(group.get_world().run_until([&] { return committed_count == kBatchCount; }, 10min));
  EXPECT_GT(max_lead_count, 1) << "commits waited for the store";
  EXPECT_LE(max_lead_count, options.window_bytes / kValueBytes);
}

}  // namespace
}  // namespace epochfs::raft
