#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class GroupSize : public ::testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Raft, GroupSize, ::testing::Values(1, 2, 3, 4, 5));

TEST_P(GroupSize, NewGroupElectsPreferredLeaderAndCommits) {
  ReplicaGroup group({.member_count = GetParam()});
  ASSERT_TRUE(group.commit_batches(5));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_leader_term_count(), 1);
  EXPECT_EQ(group.get_replica(GetParam() - 1).get_leader_id(), 0);
  EXPECT_EQ(group.get_batch_number(GetParam() - 1), 5);
}

TEST_P(GroupSize, RestartOfAllMembersKeepsCommittedBatches) {
  ReplicaGroup group({.member_count = GetParam(), .replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(100));
  group.crash_all_members();
  for (ServerId member_id = 0; member_id < GetParam(); ++member_id) {
    group.start_member(member_id);
  }
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 100);
}

TEST(RaftElection, NewLeaderHoldsCommittedBatches) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_member(0);
  const std::optional<ServerId> leader_id = group.wait_for_leader();
  ASSERT_TRUE(leader_id);
  EXPECT_EQ(group.get_batch_number(*leader_id), 3);
}

TEST(RaftElection, IsolatedFollowerDoesNotDeposeLeaderOnReturn) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.isolate_members({2});
  group.get_world().run_for(30s);
  EXPECT_THAT(group.get_replica(0).get_healthy_member_ids(), ElementsAre(0, 1));
  group.isolate_members({});
  group.get_world().run_for(10s);
  EXPECT_THAT(group.get_replica(0).get_healthy_member_ids(), ElementsAre(0, 1, 2));
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftElection, FollowerThatCannotHearLeaderDoesNotDeposeIt) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.set_message_filter([](ServerId destination, proto::RaftMessage& message) {
    return destination != 2 || message.sender_id() != 0;
  });
  group.get_world().run_for(30s);
  EXPECT_EQ(group.find_leader(), 0);
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftElection, LeaderThatHearsNoMajorityIsReplaced) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.set_message_filter([](ServerId destination, auto&) { return destination != 0; });
  ASSERT_TRUE(group.get_world().run_until([&] { return !group.is_serving(0); }));
  EXPECT_TRUE(group.commit_batches(1));
}

TEST(RaftElection, StallsOfHalfASecondCauseNoElection) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  for (ServerId stall_index = 0; stall_index < 60; ++stall_index) {
    group.get_process(stall_index % 3).pause_process();
    group.get_world().run_for(500ms);
    group.get_process(stall_index % 3).resume_process();
    ASSERT_TRUE(group.commit_batches(1));
  }
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftElection, SlowDisksStillElectLeader) {
  ReplicaGroup group(
      {.member_count = 5, .log = {.min_sync_latency = 500ms, .max_sync_latency = 1500ms}});
  ASSERT_TRUE(group.commit_batches(2));
  group.crash_member(*group.find_leader());
  EXPECT_TRUE(group.commit_batches(2));
}

TEST(RaftElection, SyncsThatOutlastEveryElectionTimeoutStillElectLeader) {
  for (const Duration latency : {3s, 5s, 8s}) {
    ReplicaGroup group({.log = {.min_sync_latency = latency, .max_sync_latency = latency}});
    EXPECT_TRUE(group.get_world().run_until([&] { return group.find_leader().has_value(); }, 10min))
        << latency / 1s;
  }
}

TEST(RaftElection, VoteOfProcessThatRestartedBeforeConfirmationDoesNotCount) {
  ReplicaGroup group({});
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    if (message.vote_reply().phase() == proto::RAFT_VOTE_PHASE_CONFIRMATION) {
      message.set_process_id(message.process_id() + 1);
    }
    return true;
  });
  group.get_world().run_for(30s);
  EXPECT_EQ(group.get_leader_term_count(), 0);
}

TEST(RaftElection, PreferredLeaderTakesOverUnderLoad) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  ASSERT_TRUE(group.commit_batches(10));
  group.start_member(0);
  for (int batch_index = 0; batch_index < 20000 && !group.is_serving(0); ++batch_index) {
    ASSERT_TRUE(group.commit_batches(1));
  }
  EXPECT_EQ(group.find_leader(), 0);
  EXPECT_EQ(group.get_leader_term_count(), 3);
}

TEST(RaftElection, PreferredLeaderWaitsForTheEndOfHeavyWrites) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  ASSERT_TRUE(group.commit_batches(10));
  group.start_member(0);
  for (int tick_count = 0; tick_count < 60; ++tick_count) {
    ASSERT_TRUE(group.commit_batches(1, 256 * kKiB));
    group.get_world().run_for(kRaftTickInterval);
  }
  EXPECT_FALSE(group.is_serving(0));
  group.get_world().run_for(3s);
  EXPECT_EQ(group.find_leader(), 0);
}

TEST(RaftElection, ClosedConnectionsReplaceLeaderBeforeElectionTimeout) {
  ReplicaGroup group({.member_count = 5});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  group.get_world().run_for(1ms);
  for (ServerId member_id = 1; member_id < 5; ++member_id) {
    group.get_replica(member_id).suspect_peer(0);
  }
  group.get_world().run_for(2 * kRaftTickInterval);
  EXPECT_EQ(group.find_leader(), 1);
}

TEST(RaftElection, OneFollowerThatSuspectsLeaderDoesNotDeposeIt) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  for (int count = 0; count < 100; ++count) {
    group.get_replica(1).suspect_peer(0);
    group.get_world().run_for(73ms);
  }
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftElection, StoppingLeaderHandsOverToMemberThatIsNotStopping) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_replica(1).begin_shutdown();
  group.get_replica(0).begin_shutdown();
  group.get_world().run_for(3 * kRaftTickInterval);
  EXPECT_EQ(group.find_leader(), 2);
  group.get_world().run_for(30s);
  EXPECT_EQ(group.get_leader_term_count(), 2);
}

TEST(RaftElection, StoppingLeaderWithoutSuccessorStartsNoTransfer) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  for (ServerId member_id = 0; member_id < 3; ++member_id) {
    group.get_replica(member_id).begin_shutdown();
  }
  group.get_world().run_for(3 * kRaftTickInterval);
  EXPECT_FALSE(group.get_replica(0).is_transferring_leadership());
}

TEST(RaftElection, StalledBulkMessagesCauseNoElection) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.set_message_filter([](ServerId, auto& message) { return !is_bulk_message(message); });
  group.propose_batch(0, 10);
  group.get_world().run_for(10s);
  group.set_message_filter(nullptr);
  ASSERT_TRUE(group.commit_batches(1));
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftElection, LeaderResumesProposalsAfterFailedTransfer) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  ASSERT_TRUE(group.commit_batches(1));
  group.start_member(0);
  bool was_requested = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    was_requested = was_requested || message.has_transfer_request();
    return !message.has_transfer_request();
  });
  ASSERT_TRUE(group.get_world().run_until([&] { return was_requested; }));
  EXPECT_TRUE(group.commit_batches(1));
  EXPECT_EQ(group.get_leader_term_count(), 2);
}

}  // namespace
}  // namespace epochfs::raft
