#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <string>

#include "base/probe.h"
#include "model/range_map.h"
#include "participant/change_recorder.h"
#include "server/participant/marker_set.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;
constexpr SessionId kReader = 2;
constexpr int kFileCount = 200;

// kReader holds every second file, in many segments.
class ScatteredLeases : public testing::Test {
 protected:
  explicit ScatteredLeases(uint32_t format_version = kLatestFormatVersion)
      : shard({.segment_run_count = 8, .step_segment_count = 2}, format_version) {
    ChangeRecorder writer(shard, kWriter);
    for (int index = 0; index < kFileCount; ++index) {
      last_file_id = writer.create_object(kRootInodeId, std::to_string(index));
    }
    writer.commit_changes();
    for (int index = 0; index < kFileCount; index += 2) {
      shard.acquire_range(kReader, make_object_range(last_file_id - index), kShared);
    }
  }

  // Returns the generation of the recall.
  uint64_t relinquish_all_leases() {
    proto::ShardRequest request;
    *request.mutable_relinquish()->add_limits() = make_lease(kAllKeys, kNone);
    shard.send_request(kReader, request);
    return shard.take_recalls(kReader).at(0).generation();
  }

  // Runs no task afterwards.
  void handle_request(const proto::ShardRequest& request, PeerResponder responder) {
    proto::RelayedRequest relayed;
    *relayed.mutable_request() = request;
    relayed.mutable_request()->set_session_id(kReader);
    relayed.mutable_credential()->set_may_act_as_root(true);
    shard.get_participant().handle_relayed_request(relayed, std::move(responder));
  }

  FakeShard shard;
  InodeId last_file_id = 0;
};

TEST_F(ScatteredLeases, NextLeaderFinishesAReleaseBeforeItGrantsItsKeysAgain) {
  proto::ShardRequest release;
  release.mutable_release()->set_generation(relinquish_all_leases());
  handle_request(release, [](const proto::PeerReply&) {});
  ASSERT_GT(shard.count_lease_runs(kReader), kFileCount / 4);

  shard.start_next_term();
  proto::ShardRequest acquire;
  *acquire.mutable_acquire() = make_acquire(make_object_range(last_file_id), kShared);
  bool is_granted = false;
  handle_request(acquire, [&](const proto::PeerReply&) { is_granted = true; });
  EXPECT_FALSE(is_granted);
  shard.run_for();
  EXPECT_TRUE(is_granted);
  EXPECT_EQ(shard.count_lease_runs(kReader), 1);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLeaseRelease), 0);
}

TEST_F(ScatteredLeases, NextLeaderErasesTheLeasesOfAnEndedSession) {
  shard.get_participant().end_session(kReader);
  shard.start_next_term();
  ASSERT_EQ(shard.count_records(RecordPrefix::kEndedLeases), 1);
  shard.run_for();
  EXPECT_EQ(shard.count_records(RecordPrefix::kEndedLeases), 0);
  EXPECT_EQ(shard.count_lease_runs(kReader), 0);
}

TEST_F(ScatteredLeases, RevocationTakesOnlyTheKeysThatAWaiterNeedsFromAVoluntaryRecall) {
  const uint64_t generation = relinquish_all_leases();
  const PendingReply reply =
      shard.send_acquire(kWriter, make_object_range(last_file_id, kStatusPosition), kExclusive);
  shard.take_recalls(kReader);
  shard.revoke_recall(kReader, generation);
  shard.revoke_recall(kReader, shard.take_recalls(kReader).at(0).generation());
  EXPECT_TRUE(*reply);
  EXPECT_EQ(shard.count_lease_runs(kReader), kFileCount / 2);
}

class ScatteredVersion1Leases : public ScatteredLeases {
 protected:
  ScatteredVersion1Leases() : ScatteredLeases(1) {}
};

TEST_F(ScatteredVersion1Leases, AreMigratedOnlyOnceEveryServerReadsVersion2) {
  shard.start_next_term();
  shard.run_for();
  EXPECT_EQ(shard.count_records(RecordPrefix::kLeaseSegment), 0);

  shard.set_format_version(2);
  const PendingReply reply =
      shard.send_acquire(kWriter, make_object_range(last_file_id), kExclusive);
  EXPECT_EQ(shard.count_records(RecordPrefix::kLeaseBoundary), 0);
  EXPECT_EQ(shard.count_lease_runs(kReader), kFileCount / 2);
  EXPECT_FALSE(*reply);
  shard.release_recalled_leases();
  EXPECT_TRUE(*reply);
}

TEST(AcquireScheduler, AReleaseEvaluatesOnlyTheWaitersForItsKeys) {
  constexpr InodeId kWaiterCount = 500;
  FakeShard shard;
  const InodeId first_id = ChangeRecorder(shard, kWriter).create_object(kRootInodeId, "file");
  const std::atomic<uint64_t>& evaluation_count = get_probe_counter("participant.waiter_evaluated");
  const uint64_t initial_count = evaluation_count;
  std::vector<PendingReply> replies;
  replies.reserve(kWaiterCount);
  for (InodeId index = 0; index < kWaiterCount; ++index) {
    replies.push_back(shard.send_acquire(kReader, make_object_range(first_id + index), kShared));
  }
  shard.release_recalled_leases();
  for (const PendingReply& reply : replies) {
    ASSERT_TRUE(*reply);
  }
  EXPECT_EQ(evaluation_count - initial_count, 2 * kWaiterCount);
}

TEST(MarkerSet, MatchesASetThatExceedsItsCache) {
  constexpr size_t kCacheIdCount = 8;
  FakeShard shard;
  std::optional<MarkerSet> markers;
  std::set<InodeId> expected_ids;
  SeededRandom random(1);
  for (int step = 0; step < 5000; ++step) {
    if (step % 100 == 0) {
      markers.emplace(shard.get_records(), RecordPrefix::kHotObject, kCacheIdCount);
    }
    const InodeId inode_id = random.draw_between(1, 60);
    ASSERT_EQ(markers->contains(inode_id), expected_ids.contains(inode_id));
    const auto next = expected_ids.lower_bound(inode_id);
    ASSERT_EQ(markers->find_next_marker(inode_id),
              next == expected_ids.end() ? std::nullopt : std::optional(*next));
    const bool is_marked = random.draw_chance((step / 300) % 2 == 0 ? 70 : 5);
    markers->set_marker(inode_id, is_marked);
    if (is_marked) {
      expected_ids.insert(inode_id);
    } else {
      expected_ids.erase(inode_id);
    }
  }
}

}  // namespace
}  // namespace epochfs::server
