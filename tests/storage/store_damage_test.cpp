#include <gmock/gmock.h>

#include <stdexcept>
#include <thread>
#include <tuple>

#include "read_faults.h"
#include "storage/damage_registry.h"
#include "storage/file.h"
#include "storage/rocksdb_store.h"
#include "storage/table_format.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A store with an old and a new table, of about seven blocks each, and a blob file.
class StoreDamage : public StorageFixture {
 protected:
  StoreDamage() {
    get_or_abort(create_rocksdb_store(directory));
    reopen_store();
    write_records("1");
    write_records("2");
    table = list_files(directory, ".sst").back();
    reopen_store();
  }
  ~StoreDamage() override { clear_read_faults(); }

  void write_records(const std::string& position) {
    for (int index = 100; index < 220; ++index) {
      expected[std::to_string(index)] = make_random_bytes(world.get_random(), 900);
    }
    expected["blob"] = make_random_bytes(world.get_random(), 9000);
    expected[std::string(kPositionKey)] = position;
    store->apply_batch(make_batch({expected.begin(), expected.end()}));
    store->flush_batches();
  }

  void reopen_store() {
    store.reset();
    store = get_or_abort(open_rocksdb_store(directory, options));
  }

  uint64_t find_value_offset(const std::filesystem::path& path, const std::string& key) {
    return get_or_abort(read_file(path)).find(expected.at(key));
  }

  // The partitions of the filter follow the data blocks.
  uint64_t find_filter_offset() const {
    const BlockHandle handle =
        get_or_abort(TableFile::open_path(table).and_then(&TableFile::list_data_blocks))
            .back()
            .handle;
    return handle.offset + handle.size_bytes + kTrailerBytes;
  }

  std::vector<KeyInterval> list_intervals() {
    return store->get_damage().get_intervals()->list_intervals();
  }

  void repair_store() {
    for (const KeyInterval& interval : list_intervals()) {
      store->repair_interval(interval, make_batch({expected.lower_bound(interval.begin),
                                                   expected.lower_bound(interval.end)}));
    }
  }

  void collect_garbage() {
    for (int count = 0; count < 5; ++count) {
      store->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = true});
    }
  }

  std::vector<std::string> verify_files() {
    return store->verify_files(UINT64_MAX, UINT64_MAX).damaged_names;
  }

  void expect_intact_store() {
    EXPECT_FALSE(store->get_damage().has_damage());
    reopen_store();
    EXPECT_THAT(verify_files(), IsEmpty());
    ASSERT_FALSE(store->get_damage().has_damage());
    EXPECT_TRUE(read_range(*store) == expected);
  }

  std::filesystem::path directory = root_directory / "store";
  RocksDbStoreOptions options{.on_damage = [] { throw std::runtime_error("restart"); }};
  std::filesystem::path table;  // The new one.
  RecordMap expected;
  std::unique_ptr<DiskStore> store;
};

TEST_F(StoreDamage, RepairRestoresACachedBlock) {
  ASSERT_EQ(store->get_value("150"), expected["150"]);
  flip_bit(table, find_value_offset(table, "150"));
  flip_bit(table, find_value_offset(table, "200"));

  ASSERT_FALSE(store->read_value("200"));
  EXPECT_EQ(list_intervals().size(), 2);
  repair_store();
  expect_intact_store();
}

TEST_F(StoreDamage, BlockThatDiffersAtEachReadIsRepaired) {
  add_read_fault(table, find_value_offset(table, "150"), ReadFault::kChangingByte);

  ASSERT_FALSE(store->read_value("150"));
  repair_store();
  expect_intact_store();
}

TEST_F(StoreDamage, UnreadableSectorNeedsNoReplacement) {
  add_read_fault(table, find_value_offset(table, "150"), ReadFault::kIoError);

  ASSERT_FALSE(store->read_value("150"));
  repair_store();
  collect_garbage();
  EXPECT_FALSE(std::filesystem::exists(table));
  expect_intact_store();
}

TEST_F(StoreDamage, TableIsKeptUnchangedUntilItsRepair) {
  flip_bit(table, find_value_offset(table, "150"));
  const std::string content = get_or_abort(read_file(table));

  ASSERT_FALSE(store->read_value("150"));
  collect_garbage();
  reopen_store();
  collect_garbage();
  EXPECT_TRUE(read_file(table).value_or("") == content);
  EXPECT_FALSE(store->read_value("150"));
}

TEST_F(StoreDamage, StepsOfARepairAddNoTablesBesideAWriter) {
  flip_bit(table, find_value_offset(table, "150"));
  ASSERT_FALSE(store->read_value("150"));
  const size_t table_count = list_files(directory, ".sst").size();
  const KeyInterval interval = list_intervals().at(0);

  for (auto record = expected.lower_bound(interval.begin); record->first < "150"; ++record) {
    store->apply_batch(make_batch({{"other", expected["other"] = record->first}}));
    store->repair_interval({list_intervals().at(0).begin, record->first + '\0'},
                           make_batch({{record->first, record->second}}));
  }
  EXPECT_EQ(list_files(directory, ".sst").size(), table_count);
  repair_store();

  // This is what a crash would leave.
  const std::filesystem::path copy = root_directory / "copy";
  std::filesystem::copy(directory, copy);
  EXPECT_TRUE(read_range(*get_or_abort(open_rocksdb_store(copy, {}))) == expected);
}

TEST_F(StoreDamage, CompactionWhoseReadErrorHasEndedIsRepeatedOnce) {
  const uint64_t offset = find_value_offset(table, "150");
  for (const bool needs_replacement : {false, true}) {
    // The compaction misreads the byte, and the inspection does not.
    add_read_fault(table, offset, ReadFault::kIntermittent);
    EXPECT_THROW(collect_garbage(), std::runtime_error);
    clear_read_faults();
    reopen_store();
    EXPECT_EQ(store->get_damage().needs_replacement(), needs_replacement);
    EXPECT_EQ(store->get_damage().has_damage(), needs_replacement);
  }
}

TEST_F(StoreDamage, ScanBeyondATableWithAnUnreadableIndexEnds) {
  const std::filesystem::path other_table = table;
  store->apply_batch(make_batch({{"100", "new"}}));
  store.reset();
  table = list_files(directory, ".sst").back();
  // A rebuilt table has a single index block, which follows its data and which every seek reads.
  const uint64_t index_offset = find_filter_offset();
  flip_bit(table, std::filesystem::file_size(table) - 1);
  reopen_store();
  flip_bit(table, index_offset);
  // The mask of another table's block evicts that index from the cache.
  flip_bit(other_table, find_value_offset(other_table, "150"));
  ASSERT_FALSE(store->read_value("150"));
  store->collect_garbage({});

  const auto visit_record = [](std::string_view, std::string_view) { return true; };
  EXPECT_EQ(store->scan_until_damage("200", {}, visit_record).value_or(KeyInterval()).end,
            kKeyLimit);
  EXPECT_FALSE(store->scan_until_damage(kKeyLimit, {}, visit_record));
}

TEST_F(StoreDamage, DamageEndsWithTheReadErrors) {
  for (const bool is_restarted : {false, true}) {
    for (const ReadFault fault : {ReadFault::kWrongByte, ReadFault::kIoError}) {
      for (const bool has_damaged_metadata : {false, true}) {
        table = list_files(directory, ".sst").back();
        const std::filesystem::path blob_file = list_files(directory, ".blob").back();
        const uint64_t filter_offset = find_filter_offset();
        add_read_fault(table, find_value_offset(table, "150"), fault);
        add_read_fault(blob_file, find_value_offset(blob_file, "blob"), fault);
        if (has_damaged_metadata) {
          add_read_fault(table, filter_offset, fault);
        }
        ASSERT_FALSE(store->read_value("150"));
        ASSERT_FALSE(store->read_value("blob"));

        clear_read_faults();
        is_restarted ? reopen_store() : collect_garbage();
        expect_intact_store();
        reopen_store();
      }
    }
  }
}

TEST_F(StoreDamage, IntervalOfADamagedCopyDoesNotEndByItself) {
  store->get_damage().add_interval(make_single_key_interval("absent"));
  collect_garbage();
  reopen_store();

  EXPECT_FALSE(store->read_value("absent"));
}

TEST_F(StoreDamage, DamagedPositionRevertsToThatOfTheLastFlush) {
  store->apply_batch(make_batch({{std::string(kPositionKey), "3"}}));
  store.reset();
  flip_bit(list_files(directory, ".sst").back(), 3);
  reopen_store();

  EXPECT_EQ(store->get_value(kPositionKey), "2");
  EXPECT_EQ(store->get_value("150"), expected["150"]);
}

TEST_F(StoreDamage, VerificationFindsDamageInEachByteOfATable) {
  ASSERT_TRUE(read_range(*store) == expected);
  const uint64_t filter_offset = find_filter_offset();
  for (uint64_t offset = filter_offset - 100; offset < std::filesystem::file_size(table);
       offset += 41) {
    add_read_fault(table, offset, ReadFault::kWrongByte);
    EXPECT_EQ(verify_files().size(), offset < filter_offset ? 0 : 1) << offset;
    EXPECT_TRUE(store->get_damage().has_damage()) << offset;
    clear_read_faults();
    for (int count = 0; count < 16 && store->get_damage().has_damage(); ++count) {
      store->collect_garbage({});
    }
    ASSERT_FALSE(store->get_damage().has_damage());
    store->collect_garbage({});
  }
}

TEST_F(StoreDamage, VerificationRewritesTheHeaderAndFooterOfABlobFile) {
  const std::filesystem::path path = list_files(directory, ".blob").back();
  flip_bit(path, 0);
  flip_bit(path, std::filesystem::file_size(path) - 1);

  EXPECT_THAT(verify_files(), ElementsAre(path.filename()));
  expect_intact_store();
}

TEST_F(StoreDamage, VerificationRewritesEachByteOfTheManifest) {
  write_records("3");
  const std::filesystem::path path = list_files(directory, "MANIFEST").back();
  const std::string content = get_or_abort(read_file(path));
  for (uint64_t offset = 0; offset < content.size(); offset += 20) {
    flip_bit(path, offset);
    EXPECT_THAT(verify_files(), ElementsAre(path.filename())) << offset;
    ASSERT_EQ(get_or_abort(read_file(path)), content) << offset;
  }
  write_records("4");
  expect_intact_store();
}

TEST_F(StoreDamage, MissingManifestNeedsAReplacement) {
  const std::filesystem::path path = list_files(directory, "MANIFEST").back();
  std::filesystem::remove(path);

  EXPECT_THAT(verify_files(), ElementsAre(path.filename()));
  EXPECT_TRUE(store->get_damage().needs_replacement());
}

TEST_F(StoreDamage, ReadOfADamagedBlockDoesNotWaitForALongCompaction) {
  add_read_fault(table, find_value_offset(table, "210"), ReadFault::kBlocking);
  for (int index = 0; index < 6; ++index) {  // Eight tables start a compaction.
    store->apply_batch(make_batch({{"100", expected["100"]}, {"219", expected["219"]}}));
    store->flush_batches();
  }
  while (!has_blocked_read()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  add_read_fault(table, find_value_offset(table, "150"), ReadFault::kWrongByte);

  EXPECT_THROW(std::ignore = store->read_value("150"), std::runtime_error);
  EXPECT_THAT(store->get_damage().list_damaged_files(), ElementsAre(table.filename()));
  clear_read_faults();
}

TEST_F(StoreDamage, DamagedFilterIsRebuiltAtTheNextStart) {
  flip_bit(table, find_filter_offset());
  EXPECT_THAT(verify_files(), ElementsAre(table.filename()));

  reopen_store();
  expect_intact_store();
}

TEST_F(StoreDamage, NoChangeOfTheManifestDeletesATable) {
  write_records("3");
  store.reset();
  const std::filesystem::path path = list_files(directory, "MANIFEST").back();
  const std::string content = get_or_abort(read_file(path));
  const auto tables = list_files(directory, ".sst");
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string flipped = content;
    flipped[offset] ^= 0x40;
    for (const std::string& damaged :
         {flipped, content.substr(0, offset), content.substr(0, offset) + std::string(7, '\0')}) {
      if (!damaged.starts_with(content)) {
        std::filesystem::resize_file(path, damaged.size());
        overwrite_bytes(path, 0, damaged);
        ASSERT_FALSE(open_rocksdb_store(directory, options)) << offset;
      }
    }
  }
  EXPECT_EQ(list_files(directory, ".sst"), tables);
}

TEST_F(StoreDamage, TornRecordOfTheManifestIsNoDamage) {
  store.reset();
  const std::filesystem::path path = list_files(directory, "MANIFEST").back();
  overwrite_bytes(path, std::filesystem::file_size(path), {"crc.\x50\x00\x01part", 11});

  reopen_store();
  expect_intact_store();
}

TEST_F(StoreDamage, WriteDoesNotWaitForStoppedCompactions) {
  options.compaction_bytes = 100 * kKiB;
  options.get_temporary_bytes = [] { return kMiB; };
  store->get_damage().require_replacement();
  reopen_store();

  for (int count = 0; count < 30; ++count) {
    write_records("3");
  }
  EXPECT_GE(list_files(directory, ".sst").size(), 30);
}

}  // namespace
}  // namespace epochfs::storage
