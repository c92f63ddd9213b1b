// Voters that the log records as absent, and those that an administrator declares lost.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr Duration kAbsenceDelay = 30s;
constexpr Duration kLongOutage = 1h;

void make_members_absent(ReplicaGroup& group, const std::vector<ServerId>& member_ids) {
  ASSERT_TRUE(group.wait_for_convergence());
  for (const ServerId member_id : member_ids) {
    group.crash_member(member_id);
  }
  ASSERT_TRUE(group.wait_for_absent_members(member_ids));
}

void start_members(ReplicaGroup& group, const std::vector<ServerId>& member_ids) {
  for (const ServerId member_id : member_ids) {
    group.start_member(member_id);
  }
}

void expect_outage(ReplicaGroup& group, ServerId member_id, ServerId awaited_id) {
  group.get_world().run_for(kLongOutage);
  EXPECT_EQ(group.find_leader(), std::nullopt);
  EXPECT_THAT(group.get_replica(member_id).get_awaited_server_ids(), ElementsAre(awaited_id));
}

TEST(RaftAbsence, RestartDoesNotWaitForAbsentMembers) {
  ReplicaGroup group({.member_count = 5, .absence_delay = kAbsenceDelay});
  make_members_absent(group, {0, 4});
  group.crash_all_members();
  start_members(group, {1, 2, 3});
  group.get_world().run_for(2s);
  EXPECT_TRUE(group.find_leader().has_value());
  EXPECT_TRUE(group.commit_batches(1));
}

TEST(RaftAbsence, AbsentMemberLeavesToleranceOfOldDisksUnchanged) {
  ReplicaGroup group({.member_count = 5, .absence_delay = kAbsenceDelay});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(0);
  make_members_absent(group, {4});
  group.crash_member(3);
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_all_members();
  group.replace_disk(0, copy);
  group.replace_disk(1, {});
  start_members(group, {0, 1, 3});
  expect_outage(group, 0, 2);
  group.start_member(2);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 3);
}

TEST(RaftAbsence, CommitNeedsMajorityOfAllVoters) {
  ReplicaGroup group({.member_count = 5, .absence_delay = kAbsenceDelay});
  make_members_absent(group, {3, 4});
  group.crash_member(2);
  group.propose_batch(0, 10, [] { ADD_FAILURE() << "two of five voters committed a batch"; });
  expect_outage(group, 0, 2);
}

TEST(RaftAbsence, OldDiskThatPredatesReturnWaitsForReturnedMember) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  make_members_absent(group, {2});
  const ReplicaDisk copy = group.copy_disk(0);
  group.start_member(2);
  // Member 1 has the entry of the return, but does not learn that it is committed.
  ASSERT_TRUE(group.get_world().run_until(
      [&] { return group.get_replica(0).get_committed_membership().absent_ids().empty(); }));
  group.crash_member(1);
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_all_members();
  group.replace_disk(0, copy);
  start_members(group, {0, 1});
  expect_outage(group, 0, 2);
  group.start_member(2);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(1), 3);
}

// Otherwise an old disk of member 0 and the disk of member 1 would both say that member 2 is
// absent.
TEST(RaftAbsence, MemberDoesNotHelpCommitItsOwnReturn) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  make_members_absent(group, {2});
  bool has_return_entry = false;
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      has_return_entry |= entry.has_membership() && entry.membership().absent_ids().empty();
    }
    return !has_return_entry || (destination != 1 && message.sender_id() != 1);
  });
  group.start_member(2);
  ASSERT_TRUE(group.get_world().run_until([&] { return has_return_entry; }));
  group.propose_batch(0, 10, [] { ADD_FAILURE() << "the batch committed without member 1"; });
  expect_outage(group, 0, 1);
}

TEST(RaftAbsence, ReturnedMemberCountsAgain) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  make_members_absent(group, {2});
  group.replace_disk(2, {});
  group.start_member(2);
  ASSERT_TRUE(group.wait_for_absent_members({}));
  group.crash_member(0);
  EXPECT_TRUE(group.commit_batches(1));
}

TEST(RaftAbsence, AbsentMemberIsReplaced) {
  ReplicaGroup group({.spare_count = 1, .absence_delay = kAbsenceDelay});
  make_members_absent(group, {2});
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.wait_for_absent_members({}));
  EXPECT_THAT(group.get_replica(0).get_committed_membership().voter_ids(), ElementsAre(0, 1, 3));
}

// Restarts five members, of which the absent member 4 has the longest log.
void restart_with_longest_log_absent(ReplicaGroup& group) {
  make_members_absent(group, {4});
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    if (message.sender_id() == 4 && message.has_append_reply()) {
      message.mutable_append_reply()->set_is_verified(false);
    }
    return true;
  });
  group.start_member(4);
  group.get_world().run_for(5s);
  group.isolate_members({0, 4});
  group.propose_batch(0, 10);
  group.get_world().run_for(100ms);
  group.crash_all_members();
  group.replace_disk(0, {});
  // Nobody waits for member 4, so its reply must be the first.
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    return message.sender_id() == 4 || !message.has_status_reply();
  });
  start_members(group, {4, 0, 1, 2, 3});
  group.get_world().run_for(300ms);
}

TEST(RaftAbsence, AbsentLeaderCommitsOnlyConfirmedAcknowledgements) {
  ReplicaGroup group({.member_count = 5, .absence_delay = kAbsenceDelay});
  restart_with_longest_log_absent(group);
  // The followers acknowledge entries, but answer no later round.
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    if (message.has_append_reply()) {
      message.mutable_append_reply()->set_round(0);
    }
    return true;
  });
  ASSERT_TRUE(
      group.get_world().run_until([&] { return group.get_replica(1).get_leader_id() == 4; }));
  group.get_world().run_for(1s);
  EXPECT_FALSE(group.is_serving(4));
  group.isolate_members({});
  EXPECT_TRUE(group.commit_batches(1));
  EXPECT_TRUE(group.wait_for_absent_members({}));
}

TEST(RaftLostMember, DeclarationEndsOutageAndOutlastsRestart) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  ASSERT_TRUE(group.wait_for_convergence());
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_all_members();
  start_members(group, {1, 2});
  expect_outage(group, 1, 0);
  ASSERT_TRUE(group.declare_members_lost({0}));
  group.get_world().run_for(1s);
  group.crash_all_members();
  start_members(group, {1, 2});
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(2), 3);
}

TEST(RaftLostMember, AbsentMemberTakesPlaceOfLostMember) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  make_members_absent(group, {2});
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_member(0);
  group.start_member(2);
  expect_outage(group, 1, 0);
  ASSERT_TRUE(group.declare_members_lost({0}));
  group.get_world().run_for(1min);
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(2), 4);
}

TEST(RaftLostMember, MajorityCannotBeDeclaredLost) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  EXPECT_FALSE(group.get_replica(0).declare_servers_lost({1, 2}));
}

TEST(RaftLostMember, DeclarationOfMemberThatAnswersHasNoEffect) {
  ReplicaGroup group({.absence_delay = kAbsenceDelay});
  ASSERT_TRUE(group.wait_for_convergence());
  for (int repetition = 0; repetition < 100; ++repetition) {
    ASSERT_TRUE(group.get_replica(0).declare_servers_lost({2}));
    group.get_world().run_for(50ms);
  }
  EXPECT_EQ(group.get_replica(0).get_committed_membership().version(), 0);
}

}  // namespace
}  // namespace epochfs::raft
