#include <gtest/gtest.h>

#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

constexpr SessionId kHolder = make_id(3, 1);
constexpr SessionId kReader = 11;
constexpr SessionId kLateReader = 12;

class StatusRead : public testing::Test {
 protected:
  Sequence commit_write(std::string_view data) {
    writer.write_data(file_id, 0, data);
    const proto::ChangeSet part = writer.take_part();
    EXPECT_EQ(shard.commit_part(kHolder, part), "");
    return part.last_sequence();
  }

  [[nodiscard]] proto::AcquireRequest make_status_read() const {
    proto::AcquireRequest request;
    *request.add_required() = make_lease(make_attribute_range(file_id), kShared);
    request.add_status_read_ids(file_id);
    return request;
  }

  void send_barrier() {
    proto::ShardRequest request;
    request.mutable_release()->set_generation(shard.take_recalls(kHolder).at(0).generation());
    request.mutable_release()->add_kept_status_ids(file_id);
    request.mutable_release()->set_barrier_sequence(barrier_sequence);
    shard.send_request(kHolder, request);
  }

  [[nodiscard]] LeaseMode get_status_mode(const PendingReply& reply) const {
    return find_mode(reply->value().shard().acquire().leases(), {file_id, kStatusPosition});
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kHolder};
  InodeId file_id = writer.create_object(kRootInodeId, "file");
  Sequence barrier_sequence = commit_write("a");
};

TEST_F(StatusRead, ABarrierAnswersOnlyEarlierRequestsAndKeepsTheLease) {
  const PendingReply reply = shard.send_acquire(kReader, make_status_read());
  const PendingReply late_reply = shard.send_acquire(kLateReader, make_status_read());
  send_barrier();

  EXPECT_EQ(reply->value().shard().acquire().snapshots().at(0).status().size_bytes(), 1);
  EXPECT_EQ(get_status_mode(reply), kNone);
  EXPECT_FALSE(*late_reply);

  barrier_sequence = commit_write("ab");
  send_barrier();
  EXPECT_EQ(late_reply->value().shard().acquire().snapshots().at(0).status().size_bytes(), 2);
}

TEST_F(StatusRead, AChangeAfterTheBarrierMakesTheReaderTakeTheLease) {
  const PendingReply reply = shard.send_acquire(kReader, make_status_read());
  commit_write("ab");
  send_barrier();
  EXPECT_FALSE(*reply);

  send_barrier();  // The second recall does not let the holder keep the status.
  EXPECT_EQ(get_status_mode(reply), kShared);
  EXPECT_TRUE(reply->value().shard().acquire().snapshots().empty());
}

TEST_F(StatusRead, TheHolderKeepsTheNamesIfALaterReleaseOvertakesItsBarrier) {
  const KeyRange status_range = make_key_range(kRootInodeId, kStatusPosition);
  shard.acquire_range(kHolder, make_object_range(kRootInodeId, kStatusPosition), kEdgeBacked);
  proto::AcquireRequest read = make_acquire(make_attribute_range(kRootInodeId), kShared, 2);
  *read.add_desired() = make_lease(make_object_range(kRootInodeId), kShared);
  read.add_status_read_ids(kRootInodeId);
  shard.send_acquire(kReader, read);
  shard.send_acquire(kReader, status_range, kExclusive, 1);
  const std::vector<proto::Recall> recalls = shard.take_recalls(kHolder);
  ASSERT_LT(recalls.front().generation(), recalls.back().generation());

  shard.send_release(kHolder, recalls.back().generation());
  proto::ShardRequest barrier;
  barrier.mutable_release()->set_generation(recalls.front().generation());
  barrier.mutable_release()->add_kept_status_ids(kRootInodeId);
  shard.send_request(kHolder, barrier);

  const KeyRange name_range = make_key_range(kRootInodeId, get_entry_position("absent"));
  EXPECT_FALSE(*shard.send_acquire(kLateReader, name_range, kShared));
  EXPECT_EQ(shard.take_recalls(kHolder).size(), 1);
}

}  // namespace
}  // namespace epochfs::server
