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

TEST(RaftSlowStore, MembersWithStalledStoresVoteAndAcknowledge) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_process(2).stall_background_work(1h);
  ASSERT_TRUE(group.commit_batches(1));
  group.crash_member(0);
  EXPECT_TRUE(group.get_world().run_until([&] { return group.is_serving(1); }, 4s));
  EXPECT_TRUE(group.commit_batches(1));
}

TEST(RaftSlowStore, FollowersWithStalledStoresAcknowledgeABoundedLog) {
  ReplicaOptions options;
  options.window_bytes = 100 * kKiB;
  ReplicaGroup group({.replica = options});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_process(1).stall_background_work(1min);
  group.get_process(2).stall_background_work(1min);
  for (int count = 0; count < 100; ++count) {
    group.propose_batch(0, 10 * kKiB);
  }
  group.get_world().run_for(50s);
  EXPECT_LE(group.get_batch_number(0), 30);
  ASSERT_TRUE(group.get_world().run_until([&] { return group.get_batch_number(2) == 100; }));
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftSlowStore, LeaderDoesNotHandOverToAMemberWhoseStoreAlsoLags) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_process(0).stall_background_work(13s);
  group.propose_batch(0, 10);
  group.get_world().run_for(6s);
  group.get_process(1).stall_background_work(9s);
  group.get_process(2).stall_background_work(9s);
  group.propose_batch(0, 10);
  group.get_world().run_for(1min);
  EXPECT_TRUE(group.is_serving(0));
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftSlowStore, LeaderWhoseStoreHasFailedHandsOver) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_process(0).stall_background_work(1h);
  group.propose_batch(0, 10);
  group.get_world().run_for(8s);
  EXPECT_TRUE(group.is_serving(0));
  group.get_world().run_for(1min);
  EXPECT_FALSE(group.is_serving(0));
  EXPECT_TRUE(group.commit_batches(1));
  EXPECT_EQ(group.get_leader_term_count(), 2);
}

}  // namespace
}  // namespace epochfs::raft
