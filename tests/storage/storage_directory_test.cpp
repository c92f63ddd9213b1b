#include <latch>
#include <mutex>
#include <thread>
#include "storage/read_faults.h"

#include "storage/storage_directory.h"

#include <gmock/gmock.h>
#include <xxhash.h>

#include "storage/damage_registry.h"
#include "storage/file.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class StorageDirectoryTest : public StorageFixture {
 protected:
  StorageDirectoryTest() {
    const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
    EXPECT_THAT(replay_payloads(directory->get_log()), IsEmpty());
    directory->get_log().append_record("record");
    sync_log(directory->get_log());
    directory->get_store().apply_batch(make_batch({{"block", block}, {"key", "value"}}));
    directory->get_store().flush_batches();
  }

  Result<std::unique_ptr<StorageDirectory>> open_directory() {
    return open_storage_directory(process, {.path = path});
  }

  std::filesystem::path find_file(std::string_view name_part) {
    return list_files(path / "current", name_part).at(0);
  }

  void expect_original_content() {
    const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
    EXPECT_THAT(replay_payloads(directory->get_log()), ElementsAre("record"));
    EXPECT_EQ(read_range(directory->get_store()), (RecordMap{{"block", block}, {"key", "value"}}));
  }

  // Only the part that holds the file with `name_part` in its name is replaced.
  void expect_empty_with_old_files_kept(std::string_view name_part) {
    const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
    const bool keeps_store = name_part == ".segment";
    const bool keeps_log = !keeps_store;
    EXPECT_EQ(replay_payloads(directory->get_log()).size(), keeps_log ? 1 : 0);
    EXPECT_EQ(read_range(directory->get_store()).size(), keeps_store ? 2 : 0);
    EXPECT_TRUE(directory->has_retired_files());
    EXPECT_TRUE(keeps_store || !list_files(path / "damaged", ".blob").empty());
  }

  const std::filesystem::path path = root_directory / "server" / "shard0";
  const std::string block = make_random_bytes(world.get_random(), 64 * kKiB);
};

TEST_F(StorageDirectoryTest, ContentSurvivesReopening) { expect_original_content(); }

TEST_F(StorageDirectoryTest, OnlyTheOwnerHasAccess) {
  std::filesystem::permissions(path, std::filesystem::perms::all);
  ASSERT_TRUE(open_directory());

  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
}

TEST_F(StorageDirectoryTest, SecondOpenFails) {
  const auto directory = open_directory();

  EXPECT_THAT(open_directory().error().message, HasSubstr("in use"));
}

TEST_F(StorageDirectoryTest, UnknownVersionIsRefusedAndKept) {
  const std::filesystem::path format_path = find_file("FORMAT");
  const std::string original = get_or_abort(read_file(format_path));
  const std::string description = "epochfs replica version 2";
  overwrite_bytes(format_path, 0,
                  fmt::format("{}\n{:016x}\n", description,
                              XXH3_64bits(description.data(), description.size())));

  EXPECT_THAT(open_directory().error().message, HasSubstr(description));
  overwrite_bytes(format_path, 0, original);
  expect_original_content();
}

TEST_F(StorageDirectoryTest, EdgeRefusesTheDirectoryOfAReplica) {
  EXPECT_EQ(open_storage_directory(process, {.path = path, .has_store = false}).error().code,
            std::errc::not_supported);
  expect_original_content();
}

TEST_F(StorageDirectoryTest, InterruptedCreationIsRepeated) {
  std::filesystem::rename(path / "current", path / "new");

  EXPECT_THAT(read_range(get_or_abort(open_directory())->get_store()), IsEmpty());
}

TEST_F(StorageDirectoryTest, DamagedValueStaysUnreadableUntilItsRepair) {
  const std::filesystem::path blob_path = find_file(".blob");
  flip_bit(blob_path, std::filesystem::file_size(blob_path) / 2);

  std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
  EXPECT_DEATH((void)directory->get_store().get_value("block"), "");
  directory.reset();

  directory = get_or_abort(open_directory());
  DiskStore& store = directory->get_store();
  EXPECT_TRUE(store.get_damage().lacks_required_key());
  EXPECT_EQ(store.read_value("block").error().code, kRepairPendingErrorCode);
  EXPECT_EQ(store.get_value("key"), "value");
  store.repair_interval(make_single_key_interval("block"), make_batch({{"block", block}}));
  EXPECT_FALSE(directory->has_retired_files());
  directory.reset();
  expect_original_content();
}

TEST_F(StorageDirectoryTest, DamagedDamageRecordMakesEveryKeyUnreadable) {
  get_or_abort(open_directory())->get_store().get_damage().add_interval({"a", "b"});
  flip_bit(find_file("DAMAGED"), 12);

  EXPECT_FALSE(get_or_abort(open_directory())->get_store().read_value("key"));
}

TEST_F(StorageDirectoryTest, InterruptedErasureIsNoDamage) {
  ASSERT_TRUE(create_rocksdb_store(path / "current/store.new"));
  std::filesystem::rename(path / "current/store", path / "current/store.old");

  EXPECT_FALSE(get_or_abort(open_directory())->has_retired_files());
  EXPECT_THAT(list_files(path, ".blob"), IsEmpty());
}

TEST_F(StorageDirectoryTest, ErasureKeepsTheFilesOfADamagedStore) {
  std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
  directory->get_store().get_damage().require_replacement();
  directory->get_store().erase_all();
  EXPECT_FALSE(directory->get_store().get_damage().has_damage());
  directory.reset();
  expect_empty_with_old_files_kept(".blob");
}

TEST_F(StorageDirectoryTest, OriginShowsAnOldRepairAndACopy) {
  const auto get_origin = [&] {
    return get_or_abort(open_directory())->get_store().get_damage().get_origin();
  };
  EXPECT_EQ(get_origin(), proto::STORE_ORIGIN_LOG);
  ASSERT_TRUE(write_file_durably(path / "current/store/damaged-block-000008-0", "bytes"));
  EXPECT_EQ(get_origin(), proto::STORE_ORIGIN_OLD_REPAIR);

  get_or_abort(open_directory())->get_store().erase_all();
  EXPECT_EQ(get_origin(), proto::STORE_ORIGIN_UNKNOWN);
  expect_empty_with_old_files_kept(".blob");
}

TEST_F(StorageDirectoryTest, SuspectCopyKeepsItsMarkUntilItIsRetired) {
  const auto get_origin = [&] {
    return get_or_abort(open_directory())->get_store().get_damage().get_origin();
  };
  get_or_abort(open_directory())->get_store().get_damage().mark_as_suspect_copy();
  EXPECT_EQ(get_origin(), proto::STORE_ORIGIN_SUSPECT_COPY);

  get_or_abort(open_directory())->get_store().erase_all();
  EXPECT_EQ(get_origin(), proto::STORE_ORIGIN_UNKNOWN);
  expect_empty_with_old_files_kept(".blob");
}

TEST_F(StorageDirectoryTest, OriginStaysForgotten) {
  get_or_abort(open_directory())->get_store().get_damage().forget_origin();

  EXPECT_EQ(get_or_abort(open_directory())->get_store().get_damage().get_origin(),
            proto::STORE_ORIGIN_UNKNOWN);
}

TEST_F(StorageDirectoryTest, OriginOfABackupWithoutItsTimesIsUnknown) {
  last_write_time(find_file("FORMAT"),
                  std::filesystem::file_time_type::clock::now() + std::chrono::hours(1));

  EXPECT_EQ(get_or_abort(open_directory())->get_store().get_damage().get_origin(),
            proto::STORE_ORIGIN_UNKNOWN);
}

TEST_F(StorageDirectoryTest, OriginOfABackupWithTimesInWholeSecondsIsUnknown) {
  const auto time = std::chrono::floor<std::chrono::seconds>(last_write_time(find_file("FORMAT")));
  last_write_time(find_file("FORMAT"), time);
  last_write_time(find_file("IDENTITY"), time);

  EXPECT_EQ(get_or_abort(open_directory())->get_store().get_damage().get_origin(),
            proto::STORE_ORIGIN_UNKNOWN);
}

TEST_F(StorageDirectoryTest, DamageFoundByALogReadIsReportedAndOnlyLaterRecordsRemain) {
  int damage_count = 0;
  std::unique_ptr<StorageDirectory> directory = get_or_abort(
      open_storage_directory(process, {.path = path, .on_damage = [&] { ++damage_count; }}));
  const AppendLog::Position position = directory->get_log().append_record(block);
  directory->get_log().append_record("later");
  sync_log(directory->get_log());
  const std::filesystem::path segment_path = list_files(path / "current" / "log", "").back();
  flip_bit(segment_path, block.size() / 2);

  EXPECT_EQ(directory->get_log().read_record(position).error().code, kDamageErrorCode);
  EXPECT_EQ(damage_count, 1);
  directory.reset();
  directory = get_or_abort(open_directory());
  EXPECT_THAT(replay_payloads(directory->get_log()), ElementsAre("later"));
  EXPECT_EQ(directory->get_store().get_value("key"), "value");
  EXPECT_FALSE(list_files(path / "damaged", ".segment").empty());
}

TEST_F(StorageDirectoryTest, UnreadableLogSectorIsDamageAndOnlyLaterRecordsRemain) {
  int damage_count = 0;
  std::unique_ptr<StorageDirectory> directory = get_or_abort(
      open_storage_directory(process, {.path = path, .on_damage = [&] { ++damage_count; }}));
  const AppendLog::Position position = directory->get_log().append_record(block);
  directory->get_log().append_record("later");
  sync_log(directory->get_log());
  add_read_fault(find_file(".segment"), block.size() / 2, ReadFault::kIoError);

  EXPECT_EQ(directory->get_log().read_record(position).error().code, kDamageErrorCode);
  EXPECT_EQ(damage_count, 1);
  directory.reset();
  directory = get_or_abort(open_directory());
  clear_read_faults();
  EXPECT_THAT(replay_payloads(directory->get_log()), ElementsAre("later"));
  EXPECT_EQ(directory->get_store().get_value("key"), "value");
}

TEST_F(StorageDirectoryTest, UnreadableEndOfTheLogIsNoTornWrite) {
  std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
  const AppendLog::Position position = directory->get_log().append_record(block.substr(0, 5000));
  sync_log(directory->get_log());
  directory.reset();
  add_read_fault(find_file(".segment"), position + 5000, ReadFault::kIoError);
  expect_empty_with_old_files_kept(".segment");
  clear_read_faults();
}

TEST_F(StorageDirectoryTest, ReadErrorOfTheLogThatEndsIsNoDamage) {
  add_read_fault(find_file(".segment"), 0, ReadFault::kIoError);
  const std::jthread thread([] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    clear_read_faults();
  });
  expect_original_content();
}

TEST_F(StorageDirectoryTest, OutageOfTheDiskFailsTheStartAndRetiresNothing) {
  add_disk_outage(path);
  const auto directory = open_directory();
  clear_read_faults();

  EXPECT_EQ(directory.error().code, std::errc::io_error);
  EXPECT_FALSE(std::filesystem::exists(path / "damaged"));
  expect_original_content();
}

TEST_F(StorageDirectoryTest, UnreadableFormatFileRetiresNothing) {
  add_read_fault(find_file("FORMAT"), 0, ReadFault::kIoError);
  expect_original_content();
  clear_read_faults();
}

TEST_F(StorageDirectoryTest, RetiredLogReturnsOnceItIsReadable) {
  std::latch restart(1);
  std::once_flag flag;
  add_read_fault(find_file(".segment"), 0, ReadFault::kIoError);
  std::unique_ptr<StorageDirectory> directory = get_or_abort(open_storage_directory(
      process,
      {.path = path, .on_damage = [&] { std::call_once(flag, [&] { restart.count_down(); }); }}));
  ASSERT_THAT(replay_payloads(directory->get_log()), IsEmpty());
  directory->get_log().append_record("of a replica that awaits its peers");
  sync_log(directory->get_log());

  clear_read_faults();
  restart.wait();
  directory.reset();

  expect_original_content();
  EXPECT_FALSE(get_or_abort(open_directory())->has_retired_files());
}

TEST_F(StorageDirectoryTest, UnreadableMetadataOfATableIsRebuilt) {
  // The data blocks end just before the last page.
  RecordMap records;
  for (const char* key : {"a", "b", "c", "d"}) {
    records[key] = block.substr(0, 950);
  }
  {
    const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
    directory->get_store().apply_batch(make_batch({records.begin(), records.end()}));
    directory->get_store().flush_batches();
  }
  const std::filesystem::path table_path = list_files(path, ".sst").back();
  add_read_fault(table_path, std::filesystem::file_size(table_path) - 1, ReadFault::kIoError);

  const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
  clear_read_faults();
  EXPECT_FALSE(directory->has_retired_files());
  EXPECT_EQ(directory->get_store().get_value("b"), records.at("b"));
}

TEST_F(StorageDirectoryTest, StoreWithAnUnreadableFileIsRetiredUntilThatIsReadable) {
  get_or_abort(open_directory())->get_store().get_damage().add_interval({"x", "y"});
  for (const std::string_view name_part : {"CURRENT", "MANIFEST", ".sst"}) {
    add_read_fault(find_file(name_part), std::filesystem::file_size(find_file(name_part)) - 1,
                   ReadFault::kIoError);
    expect_empty_with_old_files_kept(name_part);
    clear_read_faults();

    const std::unique_ptr<StorageDirectory> directory = get_or_abort(open_directory());
    EXPECT_EQ(directory->get_store().get_value("block"), block) << name_part;
    EXPECT_FALSE(directory->get_store().read_value("x")) << name_part;
    EXPECT_FALSE(directory->has_retired_files()) << name_part;
  }
}

TEST_F(StorageDirectoryTest, AbandonedLogDoesNotReturn) {
  add_read_fault(find_file(".segment"), 0, ReadFault::kIoError);
  get_or_abort(open_directory())->abandon_retired_log();
  clear_read_faults();

  expect_empty_with_old_files_kept(".segment");
}

TEST_F(StorageDirectoryTest, RetiredLogDoesNotReplaceACompleteOne) {
  add_read_fault(find_file(".segment"), 0, ReadFault::kIoError);
  ASSERT_TRUE(open_directory());
  clear_read_faults();

  ASSERT_TRUE(open_storage_directory(
      process, {.path = path, .is_log_complete = [](AppendLog&) { return true; }}));
  expect_empty_with_old_files_kept(".segment");
}

TEST_F(StorageDirectoryTest, DamagedOrMissingFormatFileRetiresNothing) {
  flip_bit(find_file("FORMAT"), 20);
  expect_original_content();
  std::filesystem::remove(find_file("FORMAT"));
  expect_original_content();

  EXPECT_FALSE(get_or_abort(open_directory())->has_retired_files());
}

TEST_F(StorageDirectoryTest, ReplacedFormatFileKeepsTheOrigin) {
  add_read_fault(find_file("FORMAT"), 0, ReadFault::kIoError);

  EXPECT_EQ(get_or_abort(open_directory())->get_store().get_damage().get_origin(),
            proto::STORE_ORIGIN_LOG);
  clear_read_faults();
}

TEST_F(StorageDirectoryTest, EdgeKeepsItsFirstRetiredLogWhenTheNextOneIsDamaged) {
  const StorageDirectoryOptions options{.path = root_directory / "edge", .has_store = false};
  const auto open_edge = [&] { return get_or_abort(open_storage_directory(process, options)); };
  const auto find_segment = [&] { return list_files(options.path / "current/log", ".segment")[0]; };
  std::unique_ptr<StorageDirectory> directory = open_edge();
  directory->get_log().append_record("saved");
  sync_log(directory->get_log());
  directory.reset();
  add_read_fault(find_segment(), 0, ReadFault::kIoError);
  for (int round = 0; round < 3; ++round) {
    open_edge();
    flip_bit(find_segment(), 0);
  }
  clear_read_faults();
  open_edge();

  EXPECT_THAT(replay_payloads(open_edge()->get_log()), ElementsAre("saved"));
  EXPECT_EQ(list_files(options.path / "damaged", ".segment").size(), 1);
}

TEST_F(StorageDirectoryTest, EdgeMovesItsLatestRetiredLogBackBesideOlderDamagedOnes) {
  const StorageDirectoryOptions options{.path = root_directory / "edge", .has_store = false};
  const auto open_edge = [&] { return get_or_abort(open_storage_directory(process, options)); };
  const auto find_segment = [&] { return list_files(options.path / "current/log", ".segment")[0]; };
  for (int round = 0; round < 2; ++round) {
    open_edge();
    flip_bit(find_segment(), 0);
  }
  for (int round = 1; round <= 2; ++round) {
    std::unique_ptr<StorageDirectory> directory = open_edge();
    directory->get_log().append_record("saved");
    sync_log(directory->get_log());
    directory.reset();
    add_read_fault(find_segment(), 0, ReadFault::kIoError);
    EXPECT_THAT(replay_payloads(open_edge()->get_log()), IsEmpty());
    clear_read_faults();

    EXPECT_EQ(replay_payloads(open_edge()->get_log()).size(), round);
  }
}

TEST_F(StorageDirectoryTest, EdgeMovesAnEarlierLogBackOnlyAfterTheLaterOne) {
  const StorageDirectoryOptions options{.path = root_directory / "edge", .has_store = false};
  const auto open_edge = [&] { return get_or_abort(open_storage_directory(process, options)); };
  for (const char* record : {"earlier", "later"}) {
    std::unique_ptr<StorageDirectory> directory = open_edge();
    directory->get_log().append_record(record);
    sync_log(directory->get_log());
    directory.reset();
    add_read_fault(list_files(options.path / "current/log", ".segment")[0], 0, ReadFault::kIoError);
  }
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), IsEmpty());

  clear_read_faults();
  add_read_fault(list_files(options.path / "damaged/log-1", ".segment")[0], 0, ReadFault::kIoError);
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), IsEmpty());

  clear_read_faults();
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), ElementsAre("earlier", "later"));
}

TEST_F(StorageDirectoryTest, EdgeKeepsEachRetiredLogWithReadErrors) {
  const StorageDirectoryOptions options{.path = root_directory / "edge", .has_store = false};
  const auto open_edge = [&] { return get_or_abort(open_storage_directory(process, options)); };
  const auto find_segment = [&](const char* name) {
    return list_files(options.path / name, ".segment").at(0);
  };
  for (const std::string record : {"first", "second", "corrupt", "last"}) {
    std::unique_ptr<StorageDirectory> directory = open_edge();
    directory->get_log().append_record(record);
    sync_log(directory->get_log());
    directory.reset();
    if (record == "corrupt") {
      flip_bit(find_segment("current/log"), 0);
    } else {
      add_read_fault(find_segment("current/log"), 0, ReadFault::kIoError);
    }
  }
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), IsEmpty());
  EXPECT_EQ(list_files(options.path / "damaged", ".segment").size(), 3);

  clear_read_faults();
  add_read_fault(find_segment("damaged/log-1"), 0, ReadFault::kIoError);
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), ElementsAre("last"));

  clear_read_faults();
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), ElementsAre("first", "second", "last"));
  EXPECT_FALSE(open_edge()->has_retired_files());
}

TEST_F(StorageDirectoryTest, EdgeAwaitsItsLaterLogAfterTheDeletionOfTheEarlierOne) {
  const StorageDirectoryOptions options{.path = root_directory / "edge", .has_store = false};
  const auto open_edge = [&] { return get_or_abort(open_storage_directory(process, options)); };
  const auto find_segment = [&] { return list_files(options.path / "current/log", ".segment")[0]; };
  open_edge();
  flip_bit(find_segment(), 0);
  std::unique_ptr<StorageDirectory> directory = open_edge();
  directory->get_log().append_record("saved");
  sync_log(directory->get_log());
  directory.reset();
  add_read_fault(find_segment(), 0, ReadFault::kIoError);
  open_edge();
  std::filesystem::remove_all(options.path / "damaged/log-0");
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), IsEmpty());

  clear_read_faults();
  EXPECT_THAT(replay_payloads(open_edge()->get_log()), ElementsAre("saved"));
}

TEST_F(StorageDirectoryTest, EdgeKeepsTheRecordsOfBothLogs) {
  const StorageDirectoryOptions options{
      .path = root_directory / "edge", .has_store = false, .segment_bytes = 1};
  const auto append_records = [&](const std::vector<std::string>& records) {
    const auto directory = get_or_abort(open_storage_directory(process, options));
    std::vector<std::string> payloads = replay_payloads(directory->get_log());
    for (const std::string& record : records) {
      directory->get_log().append_record(record);
      sync_log(directory->get_log());
    }
    return payloads;
  };
  append_records({"1", "2"});
  add_read_fault(list_files(options.path, ".segment").front(), 0, ReadFault::kIoError);
  EXPECT_THAT(append_records({"3", "4"}), IsEmpty());
  clear_read_faults();

  EXPECT_THAT(append_records({"5"}), ElementsAre("1", "2", "3", "4"));
  EXPECT_THAT(append_records({}), ElementsAre("1", "2", "3", "4", "5"));
}

TEST_F(StorageDirectoryTest, TableOfALaterRocksDbIsRefusedAndKept) {
  const std::filesystem::path table_path = find_file(".sst");
  const uint64_t version_offset = std::filesystem::file_size(table_path) - 12;
  overwrite_bytes(table_path, version_offset, "\x70");

  EXPECT_EQ(open_directory().error().code, std::errc::not_supported);
  overwrite_bytes(table_path, version_offset, "\x05");
  expect_original_content();
}

TEST_F(StorageDirectoryTest, LaterFormatIsRefusedEvenIfItsVersionDiffersInOneBit) {
  const std::filesystem::path table_path = find_file(".sst");
  const uint64_t size_bytes = std::filesystem::file_size(table_path);
  overwrite_bytes(table_path, size_bytes - 52, {"\x3e\x00\x7a\x00", 4});
  overwrite_bytes(table_path, size_bytes - 12, "\x45");

  EXPECT_EQ(open_directory().error().code, std::errc::not_supported);
}

TEST_F(StorageDirectoryTest, SecondDamageKeepsTheFilesOfTheFirst) {
  for (int round = 0; round < 2; ++round) {
    std::filesystem::remove(find_file("CURRENT"));
    expect_empty_with_old_files_kept("CURRENT");
  }
}

// The parameter is part of a file name.
class DamagedFileTest : public StorageDirectoryTest,
                        public testing::WithParamInterface<const char*> {};

TEST_P(DamagedFileTest, MissingFileEmptiesOnlyItsPart) {
  std::filesystem::remove(find_file(GetParam()));

  expect_empty_with_old_files_kept(GetParam());
}

TEST_P(DamagedFileTest, OverwrittenFileEmptiesOnlyItsPart) {
  const std::filesystem::path file_path = find_file(GetParam());
  overwrite_bytes(file_path, 0,
                  make_random_bytes(world.get_random(), std::filesystem::file_size(file_path)));

  expect_empty_with_old_files_kept(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Files, DamagedFileTest,
                         testing::Values(".segment", "CURRENT", ".sst", "MANIFEST"));

}  // namespace
}  // namespace epochfs::storage
