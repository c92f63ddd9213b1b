#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "raft/log_suffix.h"
#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;

using ::testing::ElementsAre;

constexpr Duration kLongOutage = 1h;

// Commits three batches on members 0 and 1 only, crashes all, and starts 1 on `disk`, and 2.
void lose_second_copy(ReplicaGroup& group, ReplicaDisk disk) {
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_all_members();
  group.replace_disk(1, std::move(disk));
  group.start_member(1);
  group.start_member(2);
}

MemoryLogDisk copy_log_suffix(Runtime& runtime, MemoryLogDisk disk, uint64_t skipped_count) {
  MemoryLogDisk suffix;
  MemoryAppendLog destination(runtime, suffix);
  destination.replay_records([](storage::AppendLog::Position, std::string_view) {});
  uint64_t record_count = 0;
  MemoryAppendLog(runtime, disk)
      .replay_records([&](storage::AppendLog::Position, std::string_view record) {
        if (++record_count > skipped_count) {
          destination.append_record(std::string(record));
        }
      });
  return suffix;
}

void expect_recovery_by_member_zero(ReplicaGroup& group) {
  EXPECT_EQ(group.find_leader(), std::nullopt);
  EXPECT_THAT(group.get_replica(1).get_awaited_server_ids(), ElementsAre(0));
  group.start_member(0);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(1), 3);
}

TEST(RaftRecovery, EmptyMajorityDoesNotBootstrapGroup) {
  ReplicaGroup group({});
  group.crash_member(2);
  EXPECT_EQ(group.wait_for_leader(), std::nullopt);
  group.start_member(2);
  EXPECT_TRUE(group.commit_batches(1));
}

// The filter stands for a second process of member 2, which has verified itself with both peers.
TEST(RaftRecovery, SupersededProcessFormsNoMajority) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  ASSERT_EQ(group.find_leader(), 0);
  bool has_reached_leader = false;
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    if (message.sender_id() == 2 && destination == 0 && !std::exchange(has_reached_leader, true)) {
      message.set_incarnation(message.incarnation() + 1);
    }
    return message.sender_id() != 1 && destination != 1;
  });

  // Member 1 and the second process may elect a leader meanwhile.
  group.get_world().run_for(10s);
  EXPECT_FALSE(group.commit_batches(1));

  group.isolate_members({});
  EXPECT_TRUE(group.commit_batches(1));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST(RaftRecovery, EmptyMemberNeverElectsLaggingMember) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  lose_second_copy(group, {});
  group.get_world().run_for(kLongOutage);
  expect_recovery_by_member_zero(group);
}

TEST(RaftRecovery, OldMemberWaitsForUnreachableMember) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  lose_second_copy(group, group.copy_disk(1));
  group.get_world().run_for(kLongOutage);
  expect_recovery_by_member_zero(group);
}

TEST(RaftRecovery, MemberThatIsProvablyOldWaits) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  group.crash_member(1);
  const ReplicaDisk copy = group.copy_disk(1);
  group.start_member(1);
  group.get_world().run_for(1s);
  lose_second_copy(group, copy);
  group.get_world().run_for(kLongOutage);
  expect_recovery_by_member_zero(group);
}

TEST(RaftRecovery, OldMemberThatWasAloneWaits) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  lose_second_copy(group, group.copy_disk(1));
  group.isolate_members({1});
  group.get_world().run_for(kLongOutage);
  group.isolate_members({});
  group.get_world().run_for(kLongOutage);
  expect_recovery_by_member_zero(group);
}

TEST(RaftRecovery, OldMemberAndTwoLaggingMembersOfFiveWait) {
  ReplicaGroup group({.member_count = 5});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(2);
  group.isolate_members({3, 4});
  ASSERT_TRUE(group.commit_batches(3));
  group.isolate_members({0, 1});
  group.crash_member(2);
  group.replace_disk(2, copy);
  group.start_member(2);
  group.get_world().run_for(kLongOutage);
  EXPECT_EQ(group.find_leader(), std::nullopt);
  for (ServerId member_id = 2; member_id < 5; ++member_id) {
    EXPECT_THAT(group.get_replica(member_id).get_awaited_server_ids(), ElementsAre(0, 1));
  }
  group.isolate_members({});
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(2), 3);
  group.get_world().run_for(1s);
  EXPECT_THAT(group.get_replica(2).get_awaited_server_ids(), ElementsAre());
}

// Member 0 holds an uncommitted membership in which the learner votes, so recovery asks the
// learner.
TEST(RaftRecovery, UncommittedEntriesOfALearnerDoNotBlockRestart) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.commit_batches(3));
  ASSERT_TRUE(group.wait_for_convergence());
  bool is_promotion_proposed = false;
  std::optional<ServerId> leader_id;  // The next one, whose entries reach only the learner.
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      is_promotion_proposed |= entry.membership().voter_ids_size() == 4;
    }
    if (is_promotion_proposed && message.has_append_request() && message.sender_id() != 0) {
      leader_id = message.sender_id();
    }
    return !is_promotion_proposed || (destination != 0 && message.sender_id() != 0 &&
                                      (destination == 3 || !message.has_append_request()));
  });
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.get_world().run_until([&] { return leader_id.has_value(); }));
  group.get_world().run_for(300ms);
  group.crash_all_members();
  group.replace_disk(*leader_id, {});
  group.isolate_members({});
  for (ServerId member_id = 0; member_id < 4; ++member_id) {
    group.start_member(member_id);
  }
  ASSERT_TRUE(group.wait_for_placement());
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(3), 3);
}

// The parameter says whether the one member that remembers the new term can report it.
class RaftForgottenTerm : public ::testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Raft, RaftForgottenTerm, ::testing::Bool());

TEST_P(RaftForgottenTerm, EmptyMemberDoesNotHelpDeposedLeaderCommit) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_process(0).pause_process();
  group.isolate_members({0});
  ASSERT_TRUE(group.get_world().run_until([&] { return group.find_leader() != 0; }));
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_member(1);
  group.replace_disk(1, {});
  group.start_member(1);
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    return (destination != 2 && message.sender_id() != 2) ||
           (GetParam() && (message.has_status_request() || message.has_status_reply()));
  });
  group.get_process(0).resume_process();
  group.propose_batch(0, 10, [] { ADD_FAILURE() << "the deposed leader committed"; });
  group.get_world().run_for(60s);
  group.isolate_members({});
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 3);
}

TEST(RaftRecovery, BatchThatCommitsWithForgottenAcknowledgementSurvives) {
  ReplicaGroup group({.member_count = 5});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(1);
  group.isolate_members({0, 1});
  bool is_applied = false;
  group.propose_batch(0, 10, [&] { is_applied = true; });
  group.get_world().run_for(50ms);
  group.crash_member(1);
  group.replace_disk(1, copy);
  group.isolate_members({0});
  group.start_member(1);
  group.get_world().run_for(50ms);

  group.isolate_members({0, 2});
  ASSERT_TRUE(group.get_world().run_until([&] { return is_applied; }));
  group.get_world().run_for(kLongOutage);
  group.isolate_members({});
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(1), 1);
}

TEST(RaftRecovery, EmptyMemberDoesNotVoteBeforeItHasCaughtUp) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(3));
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(1);
  group.replace_disk(1, {});
  group.set_message_filter([](ServerId destination, proto::RaftMessage& message) {
    EXPECT_FALSE(message.sender_id() == 1 && message.vote_reply().is_granted());
    return destination != 1 || !message.has_append_request();
  });
  group.start_member(1);
  group.get_world().run_for(1s);
  group.crash_member(0);
  EXPECT_EQ(group.wait_for_leader(), std::nullopt);
}

TEST(RaftRecovery, TwoOfFiveDisksMayBeReplacedDuringRestartOfAll) {
  ReplicaGroup group({.member_count = 5, .replica = make_small_replica_options()});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(0);
  group.isolate_members({3, 4});
  ASSERT_TRUE(group.commit_batches(300));
  group.crash_all_members();
  group.isolate_members({});
  group.replace_disk(0, copy);
  group.replace_disk(1, {});
  for (ServerId member_id = 0; member_id < 5; ++member_id) {
    group.start_member(member_id);
  }
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 300);
}

TEST(RaftRecovery, EmptyMemberOfTwoIsRebuilt) {
  ReplicaGroup group({.member_count = 2, .replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(100));
  group.crash_all_members();
  group.replace_disk(0, {});
  group.start_member(0);
  group.start_member(1);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 100);
}

TEST(RaftRecovery, RestartOfAllSucceedsWithOneMemberDeclaredLostAndOneEmpty) {
  ReplicaGroup group({.member_count = 5, .absence_delay = 5min});
  ASSERT_TRUE(group.wait_for_convergence());
  ASSERT_TRUE(group.commit_batches(3));
  group.get_world().run_for(1s);
  group.crash_all_members();
  group.replace_disk(1, {});
  for (ServerId member_id = 1; member_id < 5; ++member_id) {
    group.start_member(member_id);
  }
  group.get_world().run_for(kLongOutage);
  EXPECT_EQ(group.find_leader(), std::nullopt);
  ASSERT_TRUE(group.declare_members_lost({0}));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(1), 3);
}

TEST(RaftRecovery, RestartedMemberDoesNotWaitWhileVerifiedMajorityRuns) {
  ReplicaGroup group({.member_count = 5});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(4);
  group.crash_member(3);
  ASSERT_TRUE(group.commit_batches(3));
  group.start_member(3);
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  EXPECT_TRUE(group.commit_batches(1));
}

TEST(RaftRecovery, MemberWhoseFirstLogRecordsAreMissingCatchesUp) {
  const uint64_t loss_count = get_probe_counter("raft.log_prefix_lost");
  for (uint64_t seed = 0; seed < 20; ++seed) {
    ReplicaGroup group({.seed = seed});
    ASSERT_TRUE(group.commit_batches(20));
    ASSERT_TRUE(group.wait_for_convergence());
    group.crash_member(0);
    ReplicaDisk disk = group.copy_disk(0);
    disk.log = copy_log_suffix(group.get_process(1), disk.log, 10 + (seed / 2));
    group.replace_disk(0, disk);
    group.start_member(0);
    ASSERT_TRUE(group.get_world().run_until([&] { return group.is_serving(0); }));
    ASSERT_TRUE(group.wait_for_convergence()) << "seed=" << seed;
    EXPECT_EQ(group.get_batch_number(0), 20);
  }
  EXPECT_EQ(get_probe_counter("raft.log_prefix_lost"), loss_count + 20);
}

// Restarts all members, after `damage` has changed the disks of the first `damaged_count`.
void restart_with_damage(ReplicaGroup& group, ServerId damaged_count,
                         const std::function<void(ReplicaDisk&)>& damage) {
  group.crash_all_members();
  for (ServerId member_id = 0; member_id < 3; ++member_id) {
    if (ReplicaDisk disk = group.copy_disk(member_id); member_id < damaged_count) {
      disk.has_retired_files = true;
      damage(disk);
      group.replace_disk(member_id, disk);
    }
    group.start_member(member_id);
  }
}

TEST(RaftRecovery, OneMemberWithRetiredFilesPreventsASecondBootstrap) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(3));
  int disk_count = 0;
  restart_with_damage(group, 3,
                      [&](ReplicaDisk& disk) { disk = {.has_retired_files = ++disk_count == 3}; });
  EXPECT_FALSE(group.wait_for_leader());
}

TEST(RaftRecovery, MembersThatAllLostTheirStoresRebuildThemFromWholeLogs) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(3));
  restart_with_damage(group, 3, [](ReplicaDisk& disk) { disk.store = {}; });
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 3);
}

TEST(RaftRecovery, MajorityThatLostItsStoresCopiesTheRemainingOne) {
  ReplicaGroup group({.replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(50, 1000));
  ASSERT_TRUE(group.wait_for_convergence());
  restart_with_damage(group, 2, [](ReplicaDisk& disk) { disk.store = {}; });
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 50);
}

TEST(RaftRecovery, OnlyMemberWithAStoreCatchesUpFromTheLogsOfTheOthers) {
  for (const bool is_second_log_lost : {false, true}) {
    ReplicaGroup group({.replica = make_small_replica_options()});
    ASSERT_TRUE(group.commit_batches(50, 1000));
    ASSERT_TRUE(group.wait_for_convergence());
    group.crash_member(2);
    ASSERT_TRUE(group.commit_batches(2));
    int disk_count = 0;
    restart_with_damage(group, 2, [&](ReplicaDisk& disk) {
      if (++disk_count == 2 && is_second_log_lost) {
        disk.log = {};
      }
      disk.store = {};
    });
    ASSERT_TRUE(group.wait_for_convergence());
    EXPECT_EQ(group.get_batch_number(2), 52);
  }
}

TEST(RaftRecovery, MajorityThatLostItsLogsWaitsUntilTheRetiredFilesAreRemoved) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(3));
  ASSERT_TRUE(group.wait_for_convergence());
  restart_with_damage(group, 2, [](ReplicaDisk& disk) { disk.log = {}; });
  EXPECT_FALSE(group.wait_for_leader());

  restart_with_damage(group, 2, [](ReplicaDisk& disk) { disk.has_retired_files = false; });
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 4);
}

// Member 2 lacks the last two batches, and all members have crashed.
class RaftRecoveryWithAnOutdatedMember : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.commit_batches(50, 1000));
    ASSERT_TRUE(group.wait_for_convergence());
    group.crash_member(2);
    group.get_store(1).flush_batches();
    earlier_disk = group.copy_disk(1);
    ASSERT_TRUE(group.commit_batches(2));
    group.crash_all_members();
    intact_disk = group.copy_disk(0);
  }

  void start_members(const ReplicaDisk& first_disk, const std::optional<ReplicaDisk>& second_disk) {
    group.replace_disk(0, first_disk);
    group.start_member(0);
    group.start_member(2);
    if (second_disk) {
      group.replace_disk(1, *second_disk);
      group.start_member(1);
    }
  }

  void expect_all_batches() {
    ASSERT_TRUE(group.wait_for_convergence());
    EXPECT_EQ(group.get_batch_number(2), 52);
  }

  void move_retired_log_back() {
    group.crash_member(0);
    group.replace_disk(0, intact_disk);
    group.start_member(0);
  }

  ReplicaGroup group{
      {.seed = GetParam(), .replica = make_small_replica_options(), .absence_delay = 5min}};
  ReplicaDisk earlier_disk;
  ReplicaDisk intact_disk;
};

INSTANTIATE_TEST_SUITE_P(, RaftRecoveryWithAnOutdatedMember, testing::Range<uint64_t>(0, 5));

TEST_P(RaftRecoveryWithAnOutdatedMember, RetiredLogBesideAnEmptyDiskIsAwaited) {
  start_members({.store = intact_disk.store, .has_retired_files = true}, ReplicaDisk());
  ASSERT_FALSE(group.wait_for_leader());
  move_retired_log_back();
  expect_all_batches();
}

TEST(RaftRecovery, RetiredLogBesideAnOldDiskThatOnlyTheLastMemberDetectsIsAwaited) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(1);
  const ReplicaDisk old_disk = group.copy_disk(1);
  group.start_member(1);
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_all_members();
  const ReplicaDisk intact_disk = group.copy_disk(0);
  group.replace_disk(0, {.has_retired_files = true});
  group.replace_disk(1, old_disk);
  group.isolate_members({2});
  for (const ServerId member_id : {0, 1, 2}) {
    group.start_member(member_id);
  }
  group.get_world().run_for(2s);
  group.set_message_filter([](ServerId destination, proto::RaftMessage& message) {
    return destination != 1 || message.sender_id() != 2;
  });
  group.get_world().run_for(2s);
  group.set_message_filter({});
  ASSERT_FALSE(group.wait_for_leader());

  group.crash_member(0);
  group.replace_disk(0, intact_disk);
  group.start_member(0);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(2), 4);
}

TEST_P(RaftRecoveryWithAnOutdatedMember, RetiredLogBesideALostMemberIsAwaited) {
  start_members({.store = intact_disk.store, .has_retired_files = true}, std::nullopt);
  ASSERT_FALSE(group.declare_members_lost({1}));
  move_retired_log_back();
  ASSERT_TRUE(group.declare_members_lost({1}));
  expect_all_batches();
}

TEST_P(RaftRecoveryWithAnOutdatedMember, LogWithoutAStoreBesideAnEmptyDiskIsPassedOn) {
  start_members({.log = intact_disk.log, .has_retired_files = true}, ReplicaDisk());
  expect_all_batches();
}

TEST_P(RaftRecoveryWithAnOutdatedMember, LogWithoutAStoreBesideATruncatedLogIsPassedOn) {
  start_members({.log = intact_disk.log, .has_retired_files = true}, earlier_disk);
  expect_all_batches();
}

// Member 2 is far behind. Member 0 loses its log, and member 1 its store.
class RaftRecoveryWithoutALogAndAStore : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(group.wait_for_convergence());
    group.crash_member(2);
    ASSERT_TRUE(group.commit_batches(50, 1000));
    group.get_world().run_for(1s);
    group.get_store(0).flush_batches();
    flushed_store = group.copy_disk(0).store;
  }

  // Returns the intact disk of member 0.
  ReplicaDisk restart_members() {
    group.get_world().run_for(1s);
    std::vector<ReplicaDisk> disks;
    restart_with_damage(group, 2, [&](ReplicaDisk& disk) {
      disks.push_back(disk);
      if (disks.size() == 1) {
        disk.log = {};
        disk.store = flushed_store;
      } else {
        disk.store = {};
      }
    });
    return disks[0];
  }

  uint64_t participation_count = 0;
  ReplicaGroup group{{.replica = [this] {
    ReplicaOptions options = make_small_replica_options();
    options.on_participation = [this] { ++participation_count; };
    return options;
  }()}};
  MemoryStoreDisk flushed_store;
};

TEST_F(RaftRecoveryWithoutALogAndAStore, RemainingStoreCatchesUpFromTheRemainingLog) {
  ASSERT_TRUE(group.commit_batches(2));
  restart_members();
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 52);
}

TEST_F(RaftRecoveryWithoutALogAndAStore, RetiredLogIsKeptIfTheRemainingLogContinuesNoStore) {
  ASSERT_TRUE(group.commit_batches(50, 1000));
  participation_count = 0;
  const ReplicaDisk intact_disk = restart_members();
  EXPECT_FALSE(group.wait_for_leader());
  EXPECT_EQ(participation_count, 2);

  group.crash_member(0);
  group.replace_disk(0, intact_disk);
  group.start_member(0);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 100);
}

TEST_F(RaftRecoveryWithoutALogAndAStore, UnreportedLogOfAnEarlierReleaseIsAwaited) {
  ASSERT_TRUE(group.commit_batches(2));
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    if (message.has_status_reply()) {
      message.mutable_status_reply()->clear_storeless_last_position();
      message.mutable_status_reply()->clear_storeless_base_index();
    }
    return true;
  });
  restart_members();
  EXPECT_FALSE(group.wait_for_leader());

  group.set_message_filter([](ServerId, proto::RaftMessage&) { return true; });
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 52);
}

// The damage hits the last entry of each log, and only the record of a later compaction follows it.
TEST(RaftRecovery, MajorityThatLostTheEntriesAfterItsBaseElectsNoLeader) {
  ReplicaGroup group({.replica = make_small_replica_options()});
  const uint64_t compaction_count = get_probe_counter("raft.log_compacted");
  while (get_probe_counter("raft.log_compacted") == compaction_count) {
    ASSERT_TRUE(group.commit_batches(1, 1000));
    group.get_world().run_for(1s);
  }
  restart_with_damage(group, 3, [&](ReplicaDisk& disk) {
    disk.log = copy_records_after_last_entry(group.get_process(0), disk.log);
  });
  EXPECT_FALSE(group.wait_for_leader());
}

// Release 0.4.0 leaves both `is_complete` and `has_lost_entries` set in a refilled log.
TEST(RaftRecovery, MajorityWithCompleteLogsAndStaleLossFlagsElectsALeader) {
  ReplicaGroup group({.replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(3));
  group.get_world().run_for(1s);
  restart_with_damage(group, 2, [&](ReplicaDisk& disk) {
    MemoryAppendLog log(group.get_process(0), disk.log);
    proto::RaftLogRecord stale_record;
    log.replay_records([&](storage::AppendLog::Position, std::string_view bytes) {
      if (proto::RaftLogRecord record;
          record.ParseFromString(std::string(bytes)) && record.has_hard_state()) {
        stale_record.set_format_version(record.format_version());
        *stale_record.mutable_hard_state() = record.hard_state();
      }
    });
    ASSERT_TRUE(stale_record.hard_state().is_complete());
    stale_record.mutable_hard_state()->set_has_lost_entries(true);
    log.append_record(stale_record.SerializeAsString());
  });
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 3);
}

// One old disk and one member that is wrongly declared lost are a majority of three.
TEST(RaftRecovery, MemberWhoseCommittedBatchesTheGroupLostStopsAndKeepsThem) {
  ReplicaGroup group({.replica = make_small_replica_options(), .absence_delay = 5min});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(1);
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(3));
  group.get_process(0).pause_process();
  group.crash_member(1);
  group.replace_disk(1, copy);
  group.start_member(1);
  group.start_member(2);
  ASSERT_TRUE(group.declare_members_lost({0}));

  const uint64_t halt_count = get_probe_counter("raft.member_halted");
  group.get_process(0).resume_process();
  group.get_world().run_for(10s);
  EXPECT_EQ(get_probe_counter("raft.member_halted"), halt_count + 1);
  EXPECT_FALSE(group.is_serving(0));
  EXPECT_EQ(group.get_batch_number(0), 3);
}

}  // namespace
}  // namespace epochfs::raft
