#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "participant/change_recorder.h"
#include "server/participant/marker_set.h"

namespace epochfs::server {
namespace {

using testing::HasSubstr;

constexpr SessionId kCreator = 1;
constexpr SessionId kWriter = 4;
constexpr SessionId kReader = 5;

// Holds /file, with mode 0644 and owned by user 0.
class HotFileLeases : public testing::Test {
 protected:
  HotFileLeases() {
    creator.write_data(file_id, 0, "content");
    creator.commit_changes();
  }

  proto::AcquireRequest make_read_request() const {
    return make_acquire(make_attribute_range(file_id), kShared);
  }

  proto::Object read_file(SessionId session_id) {
    return shard.await_acquire(session_id, make_read_request()).shard().acquire().objects().at(0);
  }

  // Stores what a leader of release 0.2.0 leaves behind. Sessions 2 to kWriter hold the status.
  void store_hot_state() {
    for (SessionId session_id = 2; session_id <= kWriter; ++session_id) {
      read_file(session_id);
    }
    MarkerSet(shard.get_records(), RecordPrefix::kHotObject).set_marker(file_id, true);
    shard.start_next_term();
  }

  // Sessions 2 to kWriter ask to change the times.
  void request_time_changes() {
    proto::AcquireRequest request = make_read_request();
    *request.add_required() = make_lease(make_key_range(file_id, kStatusPosition), kExclusive);
    request.add_mergeable_inode_ids(file_id);
    for (SessionId session_id = 2; session_id <= kWriter; ++session_id) {
      read_file(session_id);
      shard.await_acquire(session_id, request);
    }
  }

  proto::ChangeSet make_time_change(SessionId session_id) const {
    proto::ChangeSet part;
    part.set_first_sequence(1);
    part.set_last_sequence(1);
    proto::ObjectChange& change = *part.add_objects();
    change.set_inode_id(file_id);
    change.mutable_expected_version()->set_session_id(kCreator);
    change.mutable_expected_version()->set_sequence(1);
    proto::Status& status = *change.mutable_status();
    status.mutable_version()->set_session_id(session_id);
    status.mutable_version()->set_sequence(1);
    status.set_modification_time_ns(7);
    status.set_modification_time_update(proto::TIME_UPDATE_GIVEN);
    return part;
  }

  FakeShard shard;
  ChangeRecorder creator{shard, kCreator};
  InodeId file_id = creator.create_object(kRootInodeId, "file");
};

TEST_F(HotFileLeases, ASharedLeaseChangesOnlyTheTimes) {
  const proto::Access access = read_file(kWriter).access();
  store_hot_state();
  proto::ChangeSet part = make_time_change(kWriter);
  proto::ObjectChange& change = *part.mutable_objects(0);
  change.set_truncation_offset(0);
  change.mutable_status()->set_size_bytes(1);
  change.add_writes()->set_data("x");
  *change.mutable_access() = access;
  EXPECT_THAT(shard.commit_part(kWriter, part), HasSubstr("no exclusive lease"));
  change.clear_access();
  ASSERT_EQ(shard.commit_part(kWriter, part), "");
  const proto::Object file = read_file(kReader);
  EXPECT_EQ(file.inline_data(), "content");
  EXPECT_EQ(file.status().size_bytes(), 7);
  EXPECT_EQ(file.status().modification_time_ns(), 7);
  EXPECT_EQ(file.status().modification_time_update(), proto::TIME_UPDATE_NONE);
}

TEST_F(HotFileLeases, AReadWaitsForAValidatedChangeUntilItsWriterReleasesTheStatus) {
  store_hot_state();
  ASSERT_FALSE(shard.validate_part(kWriter, make_time_change(kWriter)).has_rejection());
  shard.start_next_term();
  const PendingReply reply = shard.send_acquire(kReader, make_read_request());
  shard.run_for(std::chrono::seconds(2));
  ASSERT_FALSE(reply->has_value());
  shard.release_recalled_leases();
  shard.run_for(std::chrono::seconds(1));
  EXPECT_TRUE(reply->has_value());
}

TEST_F(HotFileLeases, AChangeNeedsTheLeaseAndWritePermission) {
  store_hot_state();
  shard.credentials[kReader].add_user_ids(100);
  EXPECT_THAT(shard.commit_part(kReader, make_time_change(kReader)),
              HasSubstr("no exclusive lease"));
  shard.credentials[kWriter].add_user_ids(100);
  proto::ChangeSet part = make_time_change(kWriter);
  EXPECT_THAT(shard.commit_part(kWriter, part), HasSubstr("may not write"));
  part.mutable_objects(0)->mutable_status()->clear_modification_time_update();
  EXPECT_THAT(shard.commit_part(kWriter, part), HasSubstr("may not write"));
}

TEST_F(HotFileLeases, NoFileBecomesHot) {
  request_time_changes();
  EXPECT_THAT(shard.commit_part(kWriter, make_time_change(kWriter)),
              HasSubstr("a time update requires a hot file"));
  EXPECT_FALSE(read_file(kReader).is_hot());
}

TEST_F(HotFileLeases, AReaderGetsAnExactStatus) {
  store_hot_state();
  ASSERT_EQ(shard.commit_part(kWriter, make_time_change(kWriter)), "");
  EXPECT_THAT(
      shard.acquire_range(kReader, make_key_range(file_id, kAccessPosition), kShared).snapshots(),
      testing::IsEmpty());
  const PendingReply reply = shard.send_acquire(kReader, make_object_range(file_id), kShared);
  ASSERT_FALSE(reply->has_value());
  shard.release_recalled_leases();
  const proto::AcquireReply& grant = reply->value().shard().acquire();
  EXPECT_THAT(grant.snapshots(), testing::IsEmpty());
  EXPECT_FALSE(grant.objects().at(0).is_hot());
  EXPECT_EQ(grant.objects().at(0).status().modification_time_ns(), 7);
}

TEST_F(HotFileLeases, AStatusReadDuringTheCoolingPassesTheBarrierOfTheNextWriter) {
  store_hot_state();
  shard.send_acquire(kCreator, make_key_range(file_id, kStatusPosition), kExclusive);
  proto::AcquireRequest request = make_read_request();
  request.add_status_read_ids(file_id);
  const PendingReply reply = shard.send_acquire(kReader, request);
  for (SessionId session_id = kCreator; session_id <= kWriter; ++session_id) {
    for (const proto::Recall& recall : shard.take_recalls(session_id)) {
      shard.send_release(session_id, recall.generation());
    }
  }

  proto::ShardRequest barrier;
  barrier.mutable_release()->set_generation(shard.take_recalls(kCreator).at(0).generation());
  barrier.mutable_release()->add_kept_status_ids(file_id);
  barrier.mutable_release()->set_barrier_sequence(UINT64_MAX);
  shard.send_request(kCreator, barrier);
  EXPECT_TRUE(reply->has_value());
}

}  // namespace
}  // namespace epochfs::server
