#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class RaftHealth : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.commit_batches(1));
    ASSERT_TRUE(group.wait_for_convergence());
    ASSERT_EQ(group.find_leader(), 0);
    group.get_world().run_for(1s);
  }

  void stall_log(ServerId member_id) {
    group.get_log(member_id).set_options({.min_sync_latency = 1h, .max_sync_latency = 1h});
  }

  std::vector<ServerId> confirm_healthy_members() {
    std::optional<std::vector<ServerId>> member_ids;
    group.get_replica(0).confirm_healthy_members([&](const auto& ids) { member_ids = ids; });
    EXPECT_TRUE(group.get_world().run_until([&] { return member_ids.has_value(); }));
    return member_ids.value_or(std::vector<ServerId>());
  }

  // A second process with server_id=1 sends a status request on each tick, and receives nothing.
  void run_duplicate(uint64_t incarnation, int tick_count) {
    proto::RaftMessage message;
    message.set_sender_id(1);
    message.set_process_id(77);
    message.set_incarnation(incarnation);
    message.mutable_status_request();
    for (int index = 0; index < tick_count; ++index) {
      group.get_replica(0).receive_message(message);
      group.get_world().run_for(kRaftTickInterval);
    }
  }

  ReplicaGroup group{{.replica = make_small_replica_options()}};
};

TEST_F(RaftHealth, FollowerWhoseLogHangsIsNotHealthy) {
  stall_log(1);
  ASSERT_TRUE(group.commit_batches(1));
  group.get_world().run_for(2s);
  EXPECT_THAT(group.get_replica(0).get_healthy_member_ids(), ElementsAre(0, 2));
}

TEST_F(RaftHealth, CheckFindsTheHungLogOfAnIdleFollower) {
  EXPECT_THAT(confirm_healthy_members(), ElementsAre(0, 1, 2));
  group.get_world().run_for(1s);
  stall_log(1);
  EXPECT_THAT(confirm_healthy_members(), ElementsAre(0, 2));
}

TEST_F(RaftHealth, CheckFindsTheHungLogOfAnIdleLeader) {
  stall_log(0);
  EXPECT_THAT(confirm_healthy_members(), ElementsAre(1, 2));
}

TEST_F(RaftHealth, LeaderWhoseLogHangsHandsOverOnce) {
  stall_log(0);
  ASSERT_TRUE(group.commit_batches(1));
  group.get_world().run_for(8s);
  EXPECT_TRUE(group.is_serving(0));
  group.get_world().run_for(1min);
  EXPECT_FALSE(group.is_serving(0));
  EXPECT_TRUE(group.commit_batches(1));
  EXPECT_EQ(group.get_leader_term_count(), 2);
}

TEST_F(RaftHealth, GroupWhoseServersCannotStoreTheMapElectsALeader) {
  for (const ServerId member_id : {0, 1, 2}) {
    group.get_replica(member_id).set_placement_outdated(true);
  }
  group.crash_member(0);
  EXPECT_TRUE(group.commit_batches(1));
}

TEST_F(RaftHealth, EmptyReplacementThatReceivesNothingMakesTheMemberUnhealthy) {
  run_duplicate(/*incarnation=*/0, 30);
  EXPECT_THAT(group.get_replica(0).get_healthy_member_ids(), ElementsAre(0, 2));
  group.get_world().run_for(3s);
  EXPECT_THAT(confirm_healthy_members(), ElementsAre(0, 1, 2));
}

TEST_F(RaftHealth, ReplacedMachineIsReportedAndDoesNotRestartTheCopy) {
  group.crash_member(1);
  ASSERT_TRUE(group.commit_batches(300, kKiB));
  group.replace_disk(1, {});
  group.set_network_faults({.delay_percent = 100, .max_delay = 100ms});
  group.start_member(1);
  run_duplicate(/*incarnation=*/1, 600);
  EXPECT_THAT(group.get_replica(0).get_healthy_member_ids(), ElementsAre(0, 1, 2));
  EXPECT_THAT(group.get_replica(0).make_report().duplicate_server_ids(), ElementsAre(1));
  group.get_world().run_for(15s);
  EXPECT_THAT(group.get_replica(0).make_report().duplicate_server_ids(), ElementsAre());
}

}  // namespace
}  // namespace epochfs::raft
