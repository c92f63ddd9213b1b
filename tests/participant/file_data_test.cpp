#include <gtest/gtest.h>

#include <array>
#include <cerrno>
#include <string>

#include "model/block_set.h"
#include "model/limits.h"
#include "participant/change_recorder.h"

namespace epochfs::server {
namespace {

constexpr SessionId kWriter = 1;

class FileData : public testing::Test {
 protected:
  std::string read_content() {
    const proto::Object object =
        shard.acquire_range(kWriter, make_object_range(file_id), kShared).objects().at(0);
    const uint64_t size_bytes = object.status().size_bytes();
    std::string content(size_bytes, '\0');
    const proto::PeerReply reply = shard.read_blocks(kWriter, file_id, 0, UINT32_MAX);
    for (const proto::Block& block : reply.shard().read_blocks().blocks()) {
      content.replace(block.block_index() * kBlockBytes, block.data().size(), block.data());
    }
    EXPECT_EQ(object.has_inline_data(), size_bytes <= kMaxInlineDataBytes);
    EXPECT_TRUE(content.starts_with(object.inline_data()));
    return content;
  }

  size_t count_data_records() const {
    return shard.count_records(RecordPrefix::kBlock) +
           shard.count_records(RecordPrefix::kBlockLength) +
           shard.count_records(RecordPrefix::kBlockPatch);
  }

  FakeShard shard;
  ChangeRecorder writer{shard, kWriter};
  InodeId file_id = writer.create_object(kRootInodeId, "file");
};

TEST_F(FileData, RandomWritesAndTruncationsMatchAStringAndAreAccountedExactly) {
  constexpr std::array<uint64_t, 6> kOffsets = {
      0, 500, kMaxInlineDataBytes - 1, kBlockBytes - 1, (2 * kBlockBytes) - 1, 200000};
  SeededRandom random(1);
  const auto draw_offset = [&] { return random.draw_element(kOffsets) + random.draw_below(3); };
  std::string expected;
  for (int step = 0; step < 1500; ++step) {
    if (random.draw_chance(50)) {
      expected.resize(draw_offset());
      writer.truncate_file(file_id, expected.size());
    }
    uint64_t offset = 0;
    for (uint64_t write_count = random.draw_below(3); write_count > 0; --write_count) {
      offset += draw_offset();
      const std::string data(1 + draw_offset() / random.draw_between(1, 2),
                             static_cast<char>('a' + (step % 26)));
      expected.resize(std::max(expected.size(), offset + data.size()));
      expected.replace(offset, data.size(), data);
      writer.write_data(file_id, offset, data);
      offset += data.size();
    }
    writer.commit_changes();
    if (random.draw_chance(5)) {
      shard.start_next_term();
    }
    ASSERT_TRUE(read_content() == expected) << "step=" << step;
    ASSERT_EQ(shard.ledger.used, shard.measure_stored_space()) << "step=" << step;
    ASSERT_EQ(shard.count_blocks_with_data(), shard.count_records(RecordPrefix::kBlockLength));
  }
  writer.truncate_file(file_id, 0);
  writer.commit_changes();
  shard.run_for();
  EXPECT_EQ(count_data_records(), 0);
}

TEST_F(FileData, SparseFileOfTheMaximumSizeStoresOneBlock) {
  writer.write_data(file_id, kMaxFileBytes - 1, "x");
  writer.commit_changes();
  const proto::PeerReply reply =
      shard.read_blocks(kWriter, file_id, kMaxFileBytes / kBlockBytes, 9);
  EXPECT_EQ(reply.shard().read_blocks().blocks().at(0).data(),
            std::string(kBlockBytes - 2, '\0') + "x");
  EXPECT_EQ(shard.count_records(RecordPrefix::kBlockLength), 1);
  EXPECT_EQ(count_data_records(), 2);
  writer.truncate_file(file_id, 0);
  writer.commit_changes();
  EXPECT_EQ(count_data_records(), 0);
}

TEST_F(FileData, TruncationOfALargeFileErasesItsBlocksInLaterSteps) {
  for (uint64_t block_index = 0; block_index < 5000; ++block_index) {
    writer.write_data(file_id, block_index * kBlockBytes, "secret");
  }
  writer.commit_changes();
  writer.truncate_file(file_id, 3);
  writer.write_data(file_id, (20 * kBlockBytes) + 6, "new");
  writer.commit_changes();
  EXPECT_GT(shard.count_records(RecordPrefix::kBlock), 4000);
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
  shard.start_next_term();
  EXPECT_TRUE(read_content() == "sec" + std::string((20 * kBlockBytes) + 3, '\0') + "new");
  EXPECT_EQ(shard.count_records(RecordPrefix::kBlock), 2);
  EXPECT_EQ(shard.count_records(RecordPrefix::kGarbage), 0);
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
}

TEST_F(FileData, SmallWritesAreNotPatchesBeforeAllServersAreUpgraded) {
  shard.set_format_version(1);
  writer.write_data(file_id, kBlockBytes - 1, "a");
  writer.commit_changes();
  EXPECT_EQ(shard.count_records(RecordPrefix::kBlockPatch), 0);

  shard.set_format_version(kSlicedFormatVersion);
  writer.write_data(file_id, 0, "b");
  writer.commit_changes();
  EXPECT_EQ(shard.count_records(RecordPrefix::kBlockPatch), 1);
  EXPECT_TRUE(read_content() == "b" + std::string(kBlockBytes - 2, '\0') + "a");
}

TEST_F(FileData, PartThatOldServersCouldNotReplicateIsRejectedBeforeTheUpgrade) {
  for (uint64_t block_index = 1; block_index <= 20'000; ++block_index) {
    writer.write_data(file_id, (block_index * kBlockBytes) - 1, "x");
  }
  proto::ChangeSet part = writer.take_part();
  part.mutable_charges(0)->mutable_space()->set_bytes(2 * kGiB);
  EXPECT_EQ(shard.validate_part(kWriter, part).rejection(), "");
  shard.set_format_version(1);
  EXPECT_NE(shard.validate_part(kWriter, part).rejection().find("until all servers are upgraded"),
            std::string::npos);
}

TEST_F(FileData, LaterTermsContinueAPartWhoseGrantCoversItUntilTheLastSlice) {
  constexpr int kWriteCount = 20;
  writer.write_data(file_id, 0, std::string(4 * kBlockBytes, 'a'));
  writer.commit_changes();
  const Space initial_used = shard.ledger.used;
  shard.ledger.consumed = {};
  writer.truncate_file(file_id, 0);
  std::string expected;
  for (int index = 0; index < kWriteCount; ++index) {
    expected += std::string(9'999, '\0') + "b";
    writer.write_data(file_id, expected.size() - 1, "b");
  }
  const proto::ChangeSet part = writer.take_part();
  int slice_count = 1;
  for (proto::ChangeSet copy = part;
       !shard.get_participant().apply_slice(kWriter, copy, {.record_count = 1});
       copy = part, ++slice_count) {
    ASSERT_EQ(shard.ledger.used, initial_used + shard.ledger.consumed);
    shard.start_next_term();
  }
  EXPECT_EQ(slice_count, 1 + kWriteCount);
  EXPECT_TRUE(read_content() == expected);
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
  EXPECT_EQ(shard.ledger.consumed, decode_space(part.charges(0).space()));
  EXPECT_EQ(shard.count_records(RecordPrefix::kPartCursor), 0);
}

// The parameter says how the blocks are removed.
class RemovalOfPunchedRuns : public FileData, public testing::WithParamInterface<std::string> {
 protected:
  static constexpr uint64_t kRunCount = 40;
  static constexpr uint64_t kStride = 12;  // Blocks, of which all but the first are punched.

  // Leaves the runs unerased, because no task of the shard runs afterwards.
  RemovalOfPunchedRuns() {
    for (uint64_t index = 0; index < kRunCount * kStride; ++index) {
      writer.write_data(file_id, index * kBlockBytes, "ab");
    }
    writer.commit_changes();
    writer.write_data(file_id, 0, "a");
    proto::ChangeSet part = writer.take_part();
    for (uint64_t index = 0; index < kRunCount * kStride; index += kStride) {
      insert_blocks(*part.mutable_objects(0)->mutable_punched_blocks(),
                    {index + 1, index + kStride});
    }
    EXPECT_TRUE(shard.get_participant().apply_slice(kWriter, part, {}));
    EXPECT_EQ(shard.count_records(RecordPrefix::kGarbage), kRunCount);
  }
};

TEST_P(RemovalOfPunchedRuns, AbsorbsFewOfThemInEachTask) {
  if (GetParam() == "deletion") {
    writer.unlink_object(kRootInodeId, "file", file_id);
    writer.mark_unreferenced(file_id);
  } else if (GetParam() == "truncation") {
    writer.truncate_file(file_id, kBlockBytes);
  } else {
    writer.write_data(file_id, 0, "a");
  }
  proto::ChangeSet part = writer.take_part();
  if (GetParam() == "punch") {
    insert_blocks(*part.mutable_objects(0)->mutable_punched_blocks(), {1, kRunCount * kStride});
  }
  for (bool is_finished = false; !is_finished;) {
    const size_t run_count = shard.count_records(RecordPrefix::kGarbage);
    is_finished = shard.get_participant().apply_slice(kWriter, part, {.record_count = 4});
    ASSERT_GE(shard.count_records(RecordPrefix::kGarbage) + 4, run_count);
  }
  if (GetParam() != "deletion") {
    const std::string content = read_content();
    EXPECT_TRUE(content == "ab" + std::string(content.size() - 2, '\0'));
  }
  shard.run_for();
  EXPECT_EQ(count_data_records(), GetParam() == "deletion" ? 0 : 2);
  EXPECT_EQ(shard.count_records(RecordPrefix::kGarbage), 0);
  EXPECT_EQ(shard.ledger.used, shard.measure_stored_space());
}

INSTANTIATE_TEST_SUITE_P(Kinds, RemovalOfPunchedRuns,
                         testing::Values("deletion", "truncation", "punch"));

TEST_F(FileData, ReadingRequiresALeaseOnTheStatusKey) {
  writer.write_data(file_id, 0, "secret");
  writer.commit_changes();
  const proto::ReadBlocksReply reply = shard.read_blocks(2, file_id, 0, 1).shard().read_blocks();
  EXPECT_EQ(reply.blocks_size(), 0);
  EXPECT_EQ(reply.unleased_inode_ids().at(0), file_id);
}

TEST_F(FileData, ReadAboveTheLimitFails) {
  constexpr uint32_t kBlockCount = kMaxReadBytes / kBlockBytes;
  writer.write_data(file_id, 0, std::string(kMaxReadBytes + 1, 'x'));
  writer.commit_changes();
  EXPECT_EQ(shard.read_blocks(kWriter, file_id, 0, kBlockCount).shard().read_blocks().blocks_size(),
            kBlockCount);
  EXPECT_EQ(shard.read_blocks(kWriter, file_id, 0, kBlockCount + 1).failure().error_number(),
            E2BIG);
}

}  // namespace
}  // namespace epochfs::server
