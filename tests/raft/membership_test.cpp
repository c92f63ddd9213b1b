#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/probe.h"
#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

proto::ShardMembership get_membership(ReplicaGroup& group) {
  return group.get_replica(group.wait_for_leader().value()).make_report().membership();
}

TEST(RaftMembership, GroupMovesToDisjointServersWithItsBatches) {
  ReplicaGroup group({.spare_count = 3, .replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(300));
  group.move_replicas({5, 4, 3});
  ASSERT_TRUE(group.commit_batches(300));
  ASSERT_TRUE(group.wait_for_placement());
  ASSERT_TRUE(group.get_world().run_until([&] { return group.is_serving(5); }));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_THAT(get_membership(group).voter_ids(), UnorderedElementsAre(3, 4, 5));
  EXPECT_EQ(group.get_batch_number(3), 600);
}

TEST(RaftMembership, LearnerThatCannotCatchUpReplacesNoVoter) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.commit_batches(3));
  group.set_message_filter([](ServerId destination, auto& message) {
    return destination != 3 || !is_bulk_message(message);
  });
  group.move_replicas({0, 1, 3});
  group.get_world().run_for(60s);
  EXPECT_THAT(get_membership(group).voter_ids(), ElementsAre(0, 1, 2));
  EXPECT_TRUE(group.is_running(2));
}

TEST(RaftMembership, LearnerDoesNotCountTowardsCommit) {
  ReplicaGroup group({.spare_count = 2});
  ASSERT_TRUE(group.commit_batches(3));
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    if (message.sender_id() > 2 && message.has_append_reply()) {
      message.mutable_append_reply()->set_is_verified(false);
    }
    return true;
  });
  group.move_replicas({0, 3, 4});
  group.get_world().run_for(10s);
  ASSERT_EQ(group.get_batch_number(4), 3);
  group.crash_member(1);
  group.crash_member(2);
  group.propose_batch(0, 10, [] { ADD_FAILURE() << "the batch committed without a majority"; });
  group.get_world().run_for(10s);
}

TEST(RaftMembership, DeadVoterIsReplaced) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.commit_batches(3));
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  group.move_replicas({3, 1, 2});
  group.get_world().run_for(20s);
  EXPECT_THAT(get_membership(group).voter_ids(), ElementsAre(1, 2, 3));
  group.crash_member(1);
  EXPECT_TRUE(group.commit_batches(1));
}

// All peers that the old disk knows answer, and none of them has the batches.
TEST(RaftMembership, OldDiskWaitsForMemberThatJoinedAfterItsBackup) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const ReplicaDisk copy = group.copy_disk(1);
  group.crash_member(0);
  group.move_replicas({3, 1, 2});
  group.get_world().run_for(20s);
  group.isolate_members({2});
  ASSERT_TRUE(group.commit_batches(3));
  group.crash_member(3);
  group.crash_member(1);
  group.isolate_members({});
  group.replace_disk(1, copy);
  group.start_member(0);
  group.start_member(1);
  group.get_world().run_for(10s);
  EXPECT_EQ(group.find_leader(), std::nullopt);
  group.start_member(3);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(1), 3);
}

// The empty member may have formed a quorum with the pending voter, which alone would remember it.
TEST(RaftMembership, EmptyDiskWaitsForVoterOfPendingMembership) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.commit_batches(3));
  ASSERT_TRUE(group.wait_for_convergence());
  bool is_pending = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      is_pending = is_pending || entry.membership().voter_ids_size() == 4;
    }
    return !is_pending || !message.has_append_reply();
  });
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.get_world().run_until([&] { return is_pending && !group.find_leader(); }));
  group.crash_member(2);
  group.crash_member(3);
  group.isolate_members({});
  group.replace_disk(2, {});
  group.start_member(2);
  group.get_world().run_for(10s);
  EXPECT_EQ(group.find_leader(), std::nullopt);
  group.start_member(3);
  ASSERT_TRUE(group.wait_for_placement());
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(3), 3);
}

TEST(RaftMembership, NewLeaderChangesNothingBeforeItHasCommittedInItsTerm) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(0);
  bool has_leader = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    has_leader = has_leader || message.has_append_request();
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      EXPECT_FALSE(entry.has_membership());
    }
    if (message.has_append_reply()) {
      message.mutable_append_reply()->set_durable_index(0);
    }
    return true;
  });
  group.move_replicas({3, 1, 2});
  group.get_world().run_for(10s);
  EXPECT_TRUE(has_leader);
}

TEST(RaftMembership, NextChangeWaitsForCommitOfPreviousOne) {
  ReplicaGroup group({.spare_count = 2});
  ASSERT_TRUE(group.wait_for_convergence());
  std::set<uint64_t> versions;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      versions.insert(entry.membership().version());
    }
    if (message.has_append_reply() && versions.contains(2)) {
      message.mutable_append_reply()->set_durable_index(0);
    }
    return true;
  });
  group.move_replicas({0, 3, 4});
  group.get_world().run_for(10s);
  group.move_replicas({0, 4, 3});
  group.get_world().run_for(10s);
  EXPECT_EQ(*versions.rbegin(), 2);
}

TEST(RaftMembership, OlderPlacementDoesNotRemoveReturnedVoter) {
  ReplicaGroup group({.spare_count = 1});
  ASSERT_TRUE(group.wait_for_convergence());
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.wait_for_placement());
  const proto::ShardPlacement older_placement = group.get_placement();
  group.move_replicas({0, 1, 2});
  ASSERT_TRUE(group.wait_for_placement());
  group.get_replica(2).set_placement(older_placement);
  EXPECT_FALSE(group.get_replica(2).is_removed());
}

TEST(RaftMembership, SnapshotToLearnerIsThrottled) {
  ReplicaOptions options = make_small_replica_options();
  options.learner_bytes_per_second = 10 * options.fragment_bytes;
  ReplicaGroup group({.spare_count = 1, .replica = options});
  ASSERT_TRUE(group.commit_batches(100, 300));
  std::vector<Duration> chunk_times;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (message.has_snapshot_chunk()) {
      chunk_times.push_back(group.get_world().get_elapsed_time());
    }
    return true;
  });
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.wait_for_placement());
  ASSERT_GE(chunk_times.size(), 5);
  EXPECT_GE(chunk_times.back() - chunk_times.front(), (chunk_times.size() - 3) * 90ms);
}

TEST(RaftMembership, CopyFinishesAlthoughLogTurnsOverSeveralTimes) {
  const ReplicaOptions options = make_small_replica_options();
  ReplicaGroup group({.spare_count = 1, .replica = options});
  ASSERT_TRUE(group.commit_batches(100, 4000));
  std::set<uint64_t> transfer_ids;
  uint64_t chunk_count = 0;
  uint64_t reply_count = 0;
  bool is_finished = false;
  // Lost chunks make the copy slow, and every third delivered one causes a batch.
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (message.has_snapshot_reply()) {
      transfer_ids.insert(message.snapshot_reply().transfer_id());
      is_finished = message.snapshot_reply().is_finished();
      if (++reply_count % 3 == 0) {
        group.get_world().schedule_task(Duration::zero(), [&] { group.propose_batch(0, 4000); });
      }
    }
    return !message.has_snapshot_chunk() || ++chunk_count % 2 == 0;
  });
  group.move_replicas({0, 1, 3});
  uint64_t peak_log_bytes = 0;
  ASSERT_TRUE(group.get_world().run_until([&] {
    peak_log_bytes = std::max(peak_log_bytes, group.copy_disk(0).log.get_untrimmed_bytes());
    return is_finished;
  }));
  EXPECT_GT((group.get_batch_number(0) - 100) * 4000, 2 * options.max_log_bytes);
  ASSERT_TRUE(group.wait_for_placement());
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(transfer_ids.size(), 1);
  EXPECT_LT(peak_log_bytes, options.max_log_bytes + (2 * options.flush_interval_bytes));
}

TEST(RaftMembership, CopyFinishesAlthoughTheShardIsWrittenFasterThanItIsCopied) {
  ReplicaGroup group({.spare_count = 1, .replica = make_small_replica_options()});
  ASSERT_TRUE(group.commit_batches(100, 4000));
  uint64_t chunk_count = 0;
  bool is_finished = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    is_finished = is_finished || message.snapshot_reply().is_finished();
    return !message.has_snapshot_chunk() || ++chunk_count % 32 != 0;
  });
  group.move_replicas({0, 1, 3});
  for (int count = 0; count < 5000 && !is_finished; ++count) {
    ASSERT_TRUE(group.commit_batches(1, 1000));
  }
  EXPECT_TRUE(is_finished);
}

TEST(RaftMembership, RenewedSnapshotReadsOneFragmentOfTheLogPerTask) {
  ReplicaOptions options = make_small_replica_options();
  options.window_bytes = 32 * kKiB;
  ReplicaGroup group({.spare_count = 1, .replica = options});
  ASSERT_TRUE(group.commit_batches(100, 4000));
  bool has_started = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    has_started = has_started || message.has_snapshot_chunk();
    return !message.has_snapshot_chunk();
  });
  group.move_replicas({0, 1, 3});
  ASSERT_TRUE(group.get_world().run_until([&] { return has_started; }));
  ASSERT_TRUE(group.commit_batches(110));
  group.get_world().run_for(1s);

  const uint64_t renewal_count = get_probe_counter("raft.snapshot_renewed");
  uint64_t read_count = get_probe_counter("raft.entry_cache_miss");
  uint64_t max_task_read_count = 0;
  bool is_finished = false;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    is_finished = is_finished || message.snapshot_reply().is_finished();
    return true;
  });
  ASSERT_TRUE(group.get_world().run_until([&] {
    const uint64_t task_read_count = get_probe_counter("raft.entry_cache_miss") - read_count;
    read_count += task_read_count;
    max_task_read_count = std::max(max_task_read_count, task_read_count);
    return is_finished;
  }));
  EXPECT_GT(get_probe_counter("raft.snapshot_renewed"), renewal_count);
  EXPECT_EQ(max_task_read_count, 2);  // Two of these entries exceed fragment_bytes.
  ASSERT_TRUE(group.wait_for_placement());
  EXPECT_TRUE(group.wait_for_convergence());
}

}  // namespace
}  // namespace epochfs::raft
