#include "storage/file_append_log.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "storage/binary_struct.h"
#include "storage/file.h"
#include "storage/log_format.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kSegmentBytes = 4 * kKiB;

// The parameter is `is_sync_inline`.
class FileAppendLogTest : public StorageFixture, public testing::WithParamInterface<bool> {
 protected:
  FileAppendLogTest() {
    get_or_abort(create_file_append_log(directory));
    reopen_log();
  }

  Result<std::unique_ptr<AppendLog>> open_log() {
    log.reset();
    return open_file_append_log(process, directory,
                                {.segment_bytes = kSegmentBytes, .is_sync_inline = GetParam()});
  }

  std::vector<std::string> reopen_log() {
    log = get_or_abort(open_log());
    return replay_payloads(*log);
  }

  Error get_open_error() {
    const auto result = open_log();
    return result ? Error{std::errc(), "no error"} : result.error();
  }

  AppendLog::Position append_and_sync(std::string record) {
    const AppendLog::Position position = log->append_record(std::move(record));
    sync_log(*log);
    return position;
  }

  std::vector<std::filesystem::path> list_segments() { return list_files(directory, ".segment"); }

  void fill_three_segments() {
    for (const char letter : {'a', 'b', 'c'}) {
      append_and_sync(std::string(kSegmentBytes, letter));
    }
    ASSERT_EQ(list_segments().size(), 3);
  }

  std::filesystem::path directory = root_directory / "log";
  std::unique_ptr<AppendLog> log;
};

TEST_P(FileAppendLogTest, SyncedRecordsSurviveReopening) {
  log->append_record("first");
  log->append_record("");
  const AppendLog::Position position = append_and_sync("third");

  EXPECT_THAT(reopen_log(), ElementsAre("first", "", "third"));
  EXPECT_EQ(log->read_record(position).value(), "third");
}

// The copy is what a killed process leaves. The sizes move the markers across a block boundary.
TEST_P(FileAppendLogTest, SyncedRecordsSurviveWithoutClosing) {
  std::vector<std::string> expected_records;
  for (size_t size_bytes = 0; size_bytes < 130; ++size_bytes) {
    append_and_sync(expected_records.emplace_back(size_bytes, 'x'));
    if (size_bytes % 3 == 0) {
      const std::filesystem::path copy = root_directory / std::to_string(size_bytes);
      std::filesystem::copy(std::exchange(directory, copy), copy);
      ASSERT_EQ(reopen_log(), expected_records);
    }
  }
}

TEST_P(FileAppendLogTest, SyncCallbacksRunLaterAndInOrder) {
  std::vector<int> completed;
  for (int index = 0; index < 4; ++index) {
    if (index % 2 == 0) {
      log->append_record("record");
    }
    log->sync_records([&, index] { completed.push_back(index); });
    EXPECT_THAT(completed, testing::Not(testing::Contains(index)));
    world.run_for(std::chrono::microseconds(50));
  }
  world.run_for(std::chrono::seconds(1));

  EXPECT_THAT(completed, ElementsAre(0, 1, 2, 3));
}

TEST_P(FileAppendLogTest, CallbackThatDestroysTheLogSuppressesLaterCallbacks) {
  log->append_record("record");
  log->sync_records([&] { log.reset(); });
  log->sync_records([] { FAIL(); });
  world.run_for(std::chrono::seconds(1));

  EXPECT_EQ(log, nullptr);
}

TEST_P(FileAppendLogTest, TornTailIsDroppedAndNeverReappears) {
  append_and_sync("synced");
  const AppendLog::Position torn_position = log->append_record("torn");
  const std::string filler(kFrameHeaderBytes - 4, 'x');
  log->append_record(filler);
  const AppendLog::Position last_position = append_and_sync("intact");
  log.reset();  // Closing may write the last sync marker.
  // The state after a power loss during the second sync: a partial write and no sync marker.
  const std::filesystem::path path = list_segments().front();
  flip_bit(path, kSegmentHeaderBytes + torn_position + kFrameHeaderBytes);
  overwrite_bytes(path, kSegmentHeaderBytes + last_position + kFrameHeaderBytes + 6,
                  std::string(kFrameHeaderBytes, '\0'));

  EXPECT_THAT(reopen_log(), ElementsAre("synced"));
  // The new frames end exactly where the intact one began.
  EXPECT_EQ(append_and_sync("") + (2 * kFrameHeaderBytes), last_position);
  EXPECT_THAT(reopen_log(), ElementsAre("synced", ""));
}

TEST_P(FileAppendLogTest, EveryFlippedBitInSyncedDataIsReportedAsDamage) {
  append_and_sync("first");
  const uint64_t end_offset = kSegmentHeaderBytes + append_and_sync("last") + kFrameHeaderBytes + 4;
  const std::filesystem::path path = list_segments().front();

  for (uint64_t offset = 0; offset < end_offset; ++offset) {
    flip_bit(path, offset);
    ASSERT_EQ(get_open_error().code, kDamageErrorCode) << "offset=" << offset;
    flip_bit(path, offset);
  }
  EXPECT_THAT(reopen_log(), ElementsAre("first", "last"));
}

TEST_P(FileAppendLogTest, ReadReportsAChecksumMismatch) {
  const AppendLog::Position position = append_and_sync("record");
  flip_bit(list_segments().front(), kSegmentHeaderBytes + position + kFrameHeaderBytes);

  EXPECT_EQ(log->read_record(position).error().code, kDamageErrorCode);
}

TEST_P(FileAppendLogTest, MissingSegmentIsReportedAsDamage) {
  fill_three_segments();
  std::filesystem::remove(list_segments()[1]);

  EXPECT_EQ(get_open_error().code, kDamageErrorCode);
}

TEST_P(FileAppendLogTest, TruncatedSegmentIsReportedAsDamage) {
  fill_three_segments();
  std::filesystem::resize_file(list_segments()[1], kSegmentBytes / 2);

  EXPECT_EQ(get_open_error().code, kDamageErrorCode);
}

TEST_P(FileAppendLogTest, UnknownVersionIsRefused) {
  const std::filesystem::path path = list_segments().front();
  overwrite_bytes(path, 4, "\x07");
  const uint64_t checksum = XXH3_64bits(get_or_abort(read_file(path)).data(), 24);
  overwrite_bytes(path, 24, get_struct_bytes(checksum));

  const Error error = get_open_error();
  EXPECT_EQ(error.code, std::errc::not_supported);
  EXPECT_THAT(error.message, HasSubstr("version=7"));
}

TEST_P(FileAppendLogTest, TrimmingFreesWholeSegments) {
  fill_three_segments();
  log->trim_records(append_and_sync("kept"));
  world.run_for(std::chrono::seconds(1));

  EXPECT_EQ(list_segments().size(), 1);
  EXPECT_EQ(list_files(directory, "").size(), 2);
  EXPECT_THAT(reopen_log(), ElementsAre("kept"));
}

// The small segments are recycled many times, and the log is closed at arbitrary moments.
TEST_P(FileAppendLogTest, RandomOperationsKeepAPrefixWithEverySyncedRecord) {
  SeededRandom random(2);
  std::map<AppendLog::Position, std::string> expected;
  AppendLog::Position trim_position = 0;
  AppendLog::Position synced_end = 0;
  for (int step = 0; step < 2000; ++step) {
    const std::string record = make_random_bytes(random, random.draw_below(1500));
    const AppendLog::Position position = log->append_record(record);
    ASSERT_TRUE(expected.empty() || expected.rbegin()->first < position);
    expected[position] = record;
    if (random.draw_chance(40)) {
      log->sync_records([&, position] { synced_end = position + 1; });
    }
    world.run_for(random.draw_duration(Duration(0), std::chrono::milliseconds(1)));

    const auto [sample_position, sample] = random.draw_element(expected);
    ASSERT_EQ(log->read_record(sample_position).value(), sample);
    if (random.draw_chance(10) && sample_position < synced_end) {
      trim_position = sample_position;
      log->trim_records(trim_position);
      expected.erase(expected.begin(), expected.find(trim_position));
    }
    if (random.draw_chance(3)) {
      log = get_or_abort(open_log());
      auto next = expected.begin();
      log->replay_records([&](AppendLog::Position replayed_position, std::string_view replayed) {
        if (replayed_position >= trim_position) {
          ASSERT_NE(next, expected.end());
          EXPECT_EQ(replayed_position, next->first);
          EXPECT_EQ(replayed, next++->second);
        }
      });
      ASSERT_TRUE(next == expected.end() || next->first >= synced_end);
      expected.erase(next, expected.end());
    }
  }
  EXPECT_GT(trim_position, 100 * kSegmentBytes);
}

INSTANTIATE_TEST_SUITE_P(SyncModes, FileAppendLogTest, testing::Bool(), [](const auto& parameter) {
  return parameter.param ? "Inline" : "Background";
});

}  // namespace
}  // namespace epochfs::storage
