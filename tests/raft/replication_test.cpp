#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "base/probe.h"
#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;

// Lets only `leader_id` campaign, only among `member_ids`, and sends its entries only to
// `receiver_ids`. Entries of the leader's own term are removed unless `sends_own_term` is set.
struct ScriptedTerm {
  ServerId leader_id = 0;
  std::set<ServerId> member_ids;
  std::set<ServerId> receiver_ids;
  bool sends_own_term = true;

  bool operator()(ServerId destination, proto::RaftMessage& message) const {
    if (!member_ids.contains(destination) || !member_ids.contains(message.sender_id())) {
      return false;
    }
    if (message.has_append_request()) {
      auto& entries = *message.mutable_append_request()->mutable_entries();
      while (!entries.empty() &&
             (!receiver_ids.contains(destination) ||
              (!sends_own_term && entries.rbegin()->term() == message.term()))) {
        entries.RemoveLast();
      }
    }
    return !message.has_vote_request() || message.sender_id() == leader_id;
  }
};

bool run_scripted_term(ReplicaGroup& group, const ScriptedTerm& term) {
  group.set_message_filter([](ServerId, auto&) { return false; });
  group.get_world().run_for(5s);
  group.set_message_filter(term);
  const bool is_elected = group.get_world().run_until(
      [&] { return group.get_replica(term.leader_id).get_leader_id() == term.leader_id; });
  group.get_world().run_for(1s);
  return is_elected;
}

// Figure 8 of the Raft paper.
TEST(RaftReplication, EntryOfEarlierTermOnMajorityIsNotCommitted) {
  ReplicaGroup group({.member_count = 5});
  ASSERT_TRUE(group.wait_for_convergence());
  group.isolate_members({0, 1});
  group.propose_batch(0, 10);
  group.get_world().run_for(100ms);

  ASSERT_TRUE(run_scripted_term(group, {.leader_id = 4, .member_ids = {2, 3, 4}}));
  ASSERT_TRUE(run_scripted_term(
      group,
      {.leader_id = 0, .member_ids = {0, 1, 2}, .receiver_ids = {1, 2}, .sends_own_term = false}));
  EXPECT_EQ(group.get_history().get_batch_count(), 0);

  ASSERT_TRUE(run_scripted_term(
      group, {.leader_id = 4, .member_ids = {1, 2, 3, 4}, .receiver_ids = {1, 2, 3}}));
  group.isolate_members({});
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_history().get_batch_count(), 1);
}

TEST(RaftReplication, DeposedLeaderFinishesNeitherBatchNorBarrier) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.isolate_members({0});
  group.propose_barrier(0, [] { ADD_FAILURE() << "the barrier finished"; });
  group.propose_batch(0, 10, [] { ADD_FAILURE() << "the batch finished"; });
  ASSERT_TRUE(group.get_world().run_until([&] { return !group.is_serving(0); }));
  ASSERT_TRUE(group.commit_batches(2));
  group.isolate_members({});
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_batch_number(0), 2);
}

TEST(RaftReplication, BarrierWritesNothing) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.wait_for_convergence());
  group.get_world().run_for(1s);
  const uint64_t log_bytes = group.copy_disk(0).log.get_untrimmed_bytes();
  bool is_finished = false;
  group.propose_barrier(0, [&] { is_finished = true; });
  ASSERT_TRUE(group.get_world().run_until([&] { return is_finished; }));
  group.get_world().run_for(1s);
  EXPECT_EQ(group.copy_disk(0).log.get_untrimmed_bytes(), log_bytes);
}

TEST(RaftReplication, SimultaneousProposalsShareOneMessage) {
  ReplicaGroup group({.member_count = 2});
  ASSERT_TRUE(group.wait_for_convergence());
  std::vector<int> entry_counts;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (!message.append_request().entries().empty()) {
      entry_counts.push_back(message.append_request().entries_size());
    }
    return true;
  });
  for (int batch_index = 0; batch_index < 100; ++batch_index) {
    group.propose_batch(0, 10);
    group.propose_barrier(0);
  }
  ASSERT_TRUE(group.get_world().run_until([&] { return group.get_batch_number(1) == 100; }));
  EXPECT_EQ(entry_counts, std::vector{100});
}

TEST(RaftReplication, BatchLargerThanMessageLimitIsReplicated) {
  ReplicaGroup group({.member_count = 2});
  ASSERT_TRUE(group.commit_batches(1, kMaxMessageBytes + kMiB));
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST(RaftReplication, PartlyReplicatedBatchIsDiscarded) {
  ReplicaGroup group({.replica = make_small_replica_options()});
  ASSERT_TRUE(group.wait_for_convergence());
  group.set_message_filter([](ServerId, proto::RaftMessage& message) {
    return std::ranges::all_of(message.append_request().entries(), &proto::RaftEntry::is_continued);
  });
  group.propose_batch(0, 1000);
  group.get_world().run_for(50ms);
  group.crash_member(0);
  group.isolate_members({});
  const uint64_t discard_count = get_probe_counter("raft.partial_batch_discarded");
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_history().get_batch_count(), 1);
  EXPECT_GT(get_probe_counter("raft.partial_batch_discarded"), discard_count);
}

TEST(RaftReplication, SilentFollowerReceivesAtMostOneWindow) {
  const ReplicaOptions options = make_small_replica_options();
  ReplicaGroup group({.replica = options});
  ASSERT_TRUE(group.wait_for_convergence());
  uint64_t sent_bytes = 0;
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      sent_bytes += destination == 2 ? entry.data().size() : 0;
    }
    return destination != 2;
  });
  ASSERT_TRUE(group.commit_batches(2000, 200));
  EXPECT_GT(sent_bytes, 0);
  EXPECT_LE(sent_bytes, options.window_bytes + options.fragment_bytes);
}

TEST(RaftReplication, LaggingFollowerReceivesOneFragmentPerTaskWithoutAcknowledgements) {
  const ReplicaOptions options{.fragment_bytes = 4 * kKiB};
  constexpr uint64_t kBatchCount = 500;
  constexpr uint64_t kValueBytes = 200;
  ReplicaGroup group({.replica = options});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(kBatchCount, kValueBytes));
  std::map<uint64_t, uint64_t> sent_bytes_by_task;
  uint64_t total_bytes = 0;
  group.set_message_filter([&](ServerId destination, proto::RaftMessage& message) {
    for (const proto::RaftEntry& entry : message.append_request().entries()) {
      const uint64_t size_bytes = destination == 2 ? entry.data().size() : 0;
      sent_bytes_by_task[group.get_world().get_scheduler().get_event_count()] += size_bytes;
      total_bytes += size_bytes;
    }
    return total_bytes == 0;
  });
  group.start_member(2);
  ASSERT_TRUE(group.get_world().run_until([&] { return total_bytes != 0; }));
  group.get_world().run_for(1ms);
  EXPECT_GE(total_bytes, kBatchCount * kValueBytes);
  for (const auto& [event_number, sent_bytes] : sent_bytes_by_task) {
    EXPECT_LE(sent_bytes, options.fragment_bytes);
  }
}

TEST(RaftReplication, LogStaysBoundedWhileFollowerIsDown) {
  const ReplicaOptions options = make_small_replica_options();
  ReplicaGroup group({.replica = options});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(1000, 200));
  EXPECT_LT(group.copy_disk(0).log.get_untrimmed_bytes(), options.max_log_bytes);
  EXPECT_LT(group.copy_disk(1).log.get_untrimmed_bytes(), options.max_log_bytes);
  group.start_member(2);
  EXPECT_TRUE(group.wait_for_convergence());
}

TEST(RaftReplication, FollowerThatCrashesDuringSnapshotCatchesUpWithoutOldLeader) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    ReplicaGroup group(
        {.seed = seed, .replica = make_small_replica_options(), .absence_delay = 5min});
    ASSERT_TRUE(group.commit_batches(50, 200));
    ASSERT_TRUE(group.wait_for_convergence());
    group.crash_member(2);
    ASSERT_TRUE(group.commit_batches(300, 200));
    uint64_t sequence = 0;
    group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
      sequence = std::max(sequence, message.snapshot_reply().next_sequence());
      return true;
    });
    group.start_member(2);
    ASSERT_TRUE(group.get_world().run_until([&] { return sequence > seed; }));
    group.crash_all_members();
    group.start_member(1);
    group.start_member(2);
    ASSERT_TRUE(group.declare_members_lost({0})) << "seed=" << seed;
    ASSERT_TRUE(group.wait_for_convergence()) << "seed=" << seed;
    EXPECT_EQ(group.get_batch_number(2), 350);
  }
}

TEST(RaftReplication, SnapshotHasOneBoundedChunkInFlight) {
  constexpr uint64_t kValueBytes = 200;
  const ReplicaOptions options = make_small_replica_options();
  const uint64_t max_chunk_bytes =
      std::max(options.fragment_bytes, options.window_bytes / 4) + (2 * kValueBytes);
  ReplicaGroup group({.replica = options});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(1000, kValueBytes));
  uint64_t acknowledged_count = 0;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    acknowledged_count = std::max(acknowledged_count, message.snapshot_reply().next_sequence());
    EXPECT_LE(message.snapshot_chunk().sequence(), acknowledged_count);
    EXPECT_LE(message.snapshot_chunk().batch().ByteSizeLong(), max_chunk_bytes);
    return true;
  });
  group.start_member(2);
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_GT(acknowledged_count, 10);
}

TEST(RaftReplication, SnapshotResumesAfterFollowerWasSilentForSeconds) {
  ReplicaGroup group({.replica = make_small_replica_options()});
  ASSERT_TRUE(group.wait_for_convergence());
  group.crash_member(2);
  ASSERT_TRUE(group.commit_batches(300, 200));
  std::set<uint64_t> transfer_ids;
  uint64_t sequence = 0;
  group.set_message_filter([&](ServerId, proto::RaftMessage& message) {
    if (message.has_snapshot_chunk()) {
      transfer_ids.insert(message.snapshot_chunk().transfer_id());
      sequence = message.snapshot_chunk().sequence();
    }
    return true;
  });
  group.start_member(2);
  ASSERT_TRUE(group.get_world().run_until([&] { return sequence == 5; }));
  group.get_process(2).pause_process();
  group.get_world().run_for(10s);
  ASSERT_TRUE(group.commit_batches(50, 200));
  group.get_process(2).resume_process();
  ASSERT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(transfer_ids.size(), 1);
}

TEST(RaftReplication, InvalidMessagesAreIgnored) {
  ReplicaGroup group({});
  ASSERT_TRUE(group.commit_batches(1));
  ASSERT_TRUE(group.wait_for_convergence());
  proto::RaftMessage message;
  message.set_sender_id(77);
  message.set_term(9);
  group.get_replica(0).receive_message(message);

  message.set_sender_id(1);
  message.set_term(1);
  message.mutable_append_reply()->set_matched_index(1000);
  message.mutable_append_reply()->set_durable_index(1000);
  group.get_replica(0).receive_message(message);

  message.set_sender_id(0);
  message.mutable_append_request()->add_entries()->set_term(5);
  group.get_replica(1).receive_message(message);
  message.mutable_snapshot_chunk()->mutable_position()->set_index(1000);
  message.mutable_snapshot_chunk()->mutable_batch()->add_writes()->set_key("");
  group.get_replica(1).receive_message(message);

  ASSERT_TRUE(group.commit_batches(1));
  EXPECT_TRUE(group.wait_for_convergence());
  EXPECT_EQ(group.get_leader_term_count(), 1);
}

TEST(RaftReplicationDeathTest, UnknownLogFormatIsRefused) {
  ReplicaGroup group({.member_count = 1});
  group.crash_member(0);
  group.get_process(0).restart_process();
  ReplicaDisk disk;
  {
    MemoryAppendLog log(group.get_process(0), disk.log);
    log.replay_records([](storage::AppendLog::Position, std::string_view) {});
    proto::RaftLogRecord record;
    record.set_format_version(99);
    log.append_record(record.SerializeAsString());
  }
  group.replace_disk(0, disk);
  EXPECT_DEATH(group.start_member(0), "format_version=99");
}

}  // namespace
}  // namespace epochfs::raft
