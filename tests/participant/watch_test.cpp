#include <gtest/gtest.h>

#include "model/watch_update.h"
#include "participant/change_recorder.h"
#include "participant/fake_shard.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWatcher = make_id(3, 1);
constexpr SessionId kWriter = 11;
constexpr KeyRange kRoot = make_object_range(kRootInodeId);
constexpr uint64_t kWatchNumber = 5;

class Watch : public testing::Test {
 protected:
  // Returns the grant of the writer.
  proto::AcquireReply start_watch() {
    shard.acquire_range(kWatcher, kRoot, kShared);
    const PendingReply reply = shard.send_acquire(kWriter, kRoot, kExclusive);
    proto::ShardRequest request;
    request.mutable_release()->set_generation(shard.take_recalls(kWatcher).at(0).generation());
    request.mutable_release()->add_watched_inode_ids(kRootInodeId);
    request.mutable_release()->set_watch_number(kWatchNumber);
    shard.send_request(kWatcher, request);
    return reply->value().shard().acquire();
  }

  void stop_watch(uint64_t watch_number) {
    proto::ShardRequest request;
    request.mutable_relinquish()->add_unwatched_inode_ids(kRootInodeId);
    request.mutable_relinquish()->set_watch_number(watch_number);
    shard.send_request(kWatcher, request);
  }

  PendingReply await_update() {
    proto::ShardRequest request;
    *request.mutable_relinquish()->mutable_awaited_update() =
        make_watch_update(kRootInodeId, proto::WatchUpdate::KIND_ACCESS);
    return shard.send_request(kWriter, request);
  }

  void change_owner() {
    ChangeRecorder writer(shard, kWriter);
    writer.acquire_object(kRootInodeId);
    writer.change_access(kRootInodeId).set_user_id(7);
    writer.commit_changes();
  }

  FakeShard shard;
};

TEST_F(Watch, DelaysTheWriterUntilTheAnswerAcrossTerms) {
  EXPECT_EQ(start_watch().watched_inode_ids_size(), 1);
  shard.start_next_term();
  const PendingReply reply = await_update();
  const proto::Recall recall = shard.take_recalls(kWatcher).at(0);
  EXPECT_EQ(recall.update().kind(), proto::WatchUpdate::KIND_ACCESS);
  EXPECT_FALSE(*reply);
  shard.send_release(kWatcher, recall.generation());
  EXPECT_TRUE(*reply);
}

TEST_F(Watch, EndsOnlyByALaterRequestWhichNotifiesTheWriter) {
  start_watch();
  stop_watch(kWatchNumber - 1);
  EXPECT_EQ(shard.count_records(RecordPrefix::kWatch), 1);
  stop_watch(kWatchNumber + 1);
  EXPECT_EQ(shard.take_recalls(kWriter).at(0).update().kind(), proto::WatchUpdate::KIND_UNWATCHED);
  EXPECT_TRUE(*await_update());
}

TEST_F(Watch, EndsWithTheExpiryOfItsSession) {
  start_watch();
  const PendingReply reply = await_update();
  shard.revoke_recall(kWatcher, shard.take_recalls(kWatcher).at(0).generation());
  EXPECT_TRUE(*reply);
  EXPECT_TRUE(*await_update());
}

TEST_F(Watch, ReleasesTheWriterWhenItsSessionEnds) {
  start_watch();
  const PendingReply reply = await_update();
  shard.end_session(kWatcher);
  EXPECT_TRUE(*reply);
}

TEST_F(Watch, GetsTheChangeOfAnEndedWriterAcrossTerms) {
  start_watch();
  change_owner();
  shard.start_next_term();
  EXPECT_TRUE(shard.take_recalls(kWatcher).empty());
  shard.end_session(kWriter);
  EXPECT_EQ(shard.take_recalls(kWatcher).size(), 1);
  shard.start_next_term();
  shard.run_for(std::chrono::milliseconds(1));
  const proto::Recall recall = shard.take_recalls(kWatcher).at(0);
  EXPECT_EQ(recall.update().kind(), proto::WatchUpdate::KIND_ACCESS);
  shard.send_release(kWatcher, recall.generation());
  EXPECT_EQ(shard.count_records(RecordPrefix::kPendingUpdate), 0);
}

TEST_F(Watch, GetsNoAnsweredUpdateAgainWhenTheWriterEnds) {
  start_watch();
  change_owner();
  const PendingReply reply = await_update();
  shard.send_release(kWatcher, shard.take_recalls(kWatcher).at(0).generation());
  shard.end_session(kWriter);
  EXPECT_TRUE(shard.take_recalls(kWatcher).empty());
}

TEST_F(Watch, LeavesNoRecordAfterItsSession) {
  start_watch();
  shard.end_session(kWatcher);
  shard.run_for(std::chrono::seconds(1));
  EXPECT_EQ(shard.count_records(RecordPrefix::kWatch), 0);
}

TEST_F(Watch, IsNotStoredBeforeFormatVersion3) {
  shard.set_format_version(2);
  EXPECT_EQ(start_watch().watched_inode_ids_size(), 0);
  EXPECT_EQ(shard.count_records(RecordPrefix::kWatch), 0);
}

}  // namespace
}  // namespace epochfs::server
