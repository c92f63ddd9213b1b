#include <gtest/gtest.h>

#include <string>

#include "model/block_set.h"
#include "model/limits.h"
#include "participant/change_recorder.h"
#include "server/participant/garbage_runs.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;
constexpr SessionId kReader = 2;

class Orphan : public testing::Test {
 protected:
  Orphan() {
    writer.write_data(file_id, 0, std::string(5000, 'x'));
    writer.commit_changes();
  }

  // Leaves kReader with a referenced lease, and kWriter with an exclusive one.
  void open_file_on_reader() {
    shard.acquire_range(kReader, make_object_range(file_id), kShared);
    shard.relinquish_range(kReader, make_object_range(file_id), {file_id});
    writer.acquire_object(file_id);
  }

  void delete_file() {
    writer.unlink_object(kRootInodeId, "file", file_id);
    writer.mark_unreferenced(file_id);
    writer.commit_changes();
  }

  void expect_only_root() {
    EXPECT_EQ(shard.count_records(RecordPrefix::kObject), 1);
    EXPECT_EQ(shard.count_records(RecordPrefix::kOrphan), 0);
    EXPECT_EQ(shard.count_records(RecordPrefix::kGarbage), 0);
    EXPECT_EQ(shard.count_records(RecordPrefix::kBlockLength), 0);
    EXPECT_EQ(shard.ledger.used, get_object_cost({}));
    EXPECT_EQ(shard.measure_stored_space(), get_object_cost({}));
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kWriter};
  InodeId file_id = writer.create_object(kRootInodeId, "file");
};

TEST_F(Orphan, UnreferencedFileIsDestroyedAtOnceAndLeavesTheLeaseRangeWhole) {
  const size_t run_count = shard.count_lease_runs(kWriter);
  delete_file();
  expect_only_root();
  EXPECT_EQ(shard.count_lease_runs(kWriter), run_count);
  EXPECT_EQ(shard.acquire_range(kReader, make_object_range(file_id), kShared).objects_size(), 0);
}

// The record checker of release 0.1.0 reports each block for which contains_block is false.
TEST_F(Orphan, GarbageRunsOfADeletedFileAreDisjointBeforeAllServersAreUpgraded) {
  constexpr uint64_t kBlockCount = 64;
  shard.set_format_version(1);
  writer.write_data(file_id, 0, std::string(kBlockCount * kBlockBytes, 'x'));
  writer.commit_changes();
  writer.write_data(file_id, 0, "y");
  proto::ChangeSet punch = writer.take_part();
  insert_blocks(*punch.mutable_objects(0)->mutable_punched_blocks(), {30, 50});
  shard.apply_part(kWriter, punch);
  writer.unlink_object(kRootInodeId, "file", file_id);
  writer.mark_unreferenced(file_id);
  shard.apply_part(kWriter, writer.take_part());

  EXPECT_EQ(shard.count_records(RecordPrefix::kGarbage), 1);
  EXPECT_TRUE(GarbageRuns(shard.get_records()).contains_block(file_id, 20));
  shard.run_for();
  expect_only_root();
}

TEST_F(Orphan, StaysWritableUntilItsWriterMarksItUnreferenced) {
  writer.unlink_object(kRootInodeId, "file", file_id);
  writer.commit_changes();
  shard.start_next_term();
  shard.run_for();
  writer.write_data(file_id, 0, "y");
  writer.change_access(file_id).set_mode(0600);
  writer.commit_changes();
  writer.mark_unreferenced(file_id);
  writer.commit_changes();
  expect_only_root();
}

TEST_F(Orphan, StaysReadableUntilAnotherSessionDropsItsReference) {
  open_file_on_reader();
  delete_file();
  shard.start_next_term();
  shard.acquire_range(kReader, make_key_range(file_id, kStatusPosition), kShared);
  EXPECT_EQ(shard.read_blocks(kReader, file_id, 0, 1).shard().read_blocks().blocks().at(0).data(),
            std::string(5000, 'x'));
  shard.relinquish_range(kReader, make_object_range(file_id));
  expect_only_root();
}

TEST_F(Orphan, IsDestroyedAfterTheRevocationOfItsLastReader) {
  shard.acquire_range(kReader, make_object_range(file_id), kShared);
  shard.send_acquire(kWriter, make_object_range(file_id), kExclusive);
  shard.revoke_recall(kReader, shard.take_recalls(kReader).at(0).generation());
  delete_file();
  expect_only_root();
}

TEST_F(Orphan, SurvivesARevocationAndIsDestroyedWhenTheSessionEnds) {
  writer.unlink_object(kRootInodeId, "file", file_id);
  writer.commit_changes();
  // The writer keeps the status, so its edge logs may still change the orphan.
  const KeyRange access_range = make_key_range(file_id, kAccessPosition);
  shard.relinquish_range(kWriter, access_range, {file_id});
  shard.acquire_range(kWriter, access_range, kShared);
  const PendingReply reply = shard.send_acquire(kReader, access_range, kExclusive);
  shard.revoke_recall(kWriter, shard.take_recalls(kWriter).at(0).generation());
  EXPECT_TRUE(*reply);
  shard.end_session(kReader);
  shard.run_for();
  EXPECT_EQ(shard.count_records(RecordPrefix::kOrphan), 1);
  shard.end_session(kWriter);
  expect_only_root();
}

TEST_F(Orphan, IsDestroyedAfterTheExpiryOfItsLastReference) {
  open_file_on_reader();
  delete_file();
  shard.run_for(std::chrono::seconds(5));
  EXPECT_EQ(shard.count_records(RecordPrefix::kOrphan), 1);
  shard.expired_session_ids = {kReader};
  shard.run_for(std::chrono::seconds(5));
  expect_only_root();
}

TEST_F(Orphan, StaysWritableForTheRecoveryOfAnExpiredSession) {
  writer.unlink_object(kRootInodeId, "file", file_id);
  writer.commit_changes();
  shard.relinquish_range(kWriter, make_key_range(file_id, kAccessPosition), {file_id});
  shard.expired_session_ids = {kWriter};
  shard.run_for(std::chrono::seconds(5));
  EXPECT_EQ(shard.count_records(RecordPrefix::kOrphan), 1);
  writer.write_data(file_id, 0, "y");
  writer.commit_changes();
}

TEST_F(Orphan, RevocationKeepsTheReferenceToADirectory) {
  const KeyRange access_range = make_key_range(kRootInodeId, kAccessPosition);
  shard.acquire_range(kReader, access_range, kShared);
  const PendingReply reply = shard.send_acquire(kWriter, access_range, kExclusive);
  shard.revoke_recall(kReader, shard.take_recalls(kReader).at(0).generation());
  EXPECT_TRUE(*reply);
  EXPECT_EQ(shard.count_lease_runs(kReader), 1);
}

TEST_F(Orphan, LinkingItAgainPreventsItsDestruction) {
  writer.unlink_object(kRootInodeId, "file", file_id);
  writer.commit_changes();
  writer.link_object(kRootInodeId, "again", file_id);
  writer.commit_changes();
  shard.end_session(kWriter);
  EXPECT_EQ(shard.acquire_range(kReader, make_object_range(file_id), kShared).objects_size(), 1);
}

TEST_F(Orphan, DestructionBetweenValidationAndApplicationDropsTheChange) {
  open_file_on_reader();
  delete_file();
  writer.write_data(file_id, 0, "late");
  const proto::ChangeSet part = writer.take_part();
  ASSERT_EQ(shard.validate_part(kWriter, part).rejection(), "");
  shard.end_session(kReader);
  shard.apply_part(kWriter, part);
  expect_only_root();
}

TEST_F(Orphan, BlocksOfALargeFileAreDeletedInStepsAcrossTerms) {
  for (uint64_t block_index = 1; block_index < 5000; ++block_index) {
    writer.write_data(file_id, block_index * kBlockBytes, "x");
  }
  writer.commit_changes();
  delete_file();
  EXPECT_GT(shard.count_records(RecordPrefix::kBlock), 4000);
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
  shard.start_next_term();
  shard.run_for();
  expect_only_root();
}

}  // namespace
}  // namespace epochfs::server
