#include <rocksdb/db.h>

#include "storage/damage_registry.h"
#include "storage/file.h"
#include "storage/rocksdb_database.h"
#include "storage/rocksdb_store.h"
#include "storage/table_format.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

// A store with several small tables in one level, as a large shard has.
class DamagedTable : public StorageFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    rocksdb::Options options = make_database_options(16 * kMiB);
    options.create_if_missing = true;
    options.target_file_size_base = 24 * kKiB;
    const std::unique_ptr<rocksdb::DB> database = get_or_abort(open_database(directory, options));
    for (int index = 10; index < 70; ++index) {
      const std::string key = std::to_string(index);
      expected[key] = make_random_bytes(world.get_random(), 2 * kKiB);
      ASSERT_TRUE(database->Put({}, key, expected[key]).ok());
    }
    rocksdb::CompactRangeOptions compaction;
    compaction.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    ASSERT_TRUE(database->CompactRange(compaction, nullptr, nullptr).ok());
    ASSERT_TRUE(database->CompactRange(compaction, nullptr, nullptr).ok());
    ASSERT_GE(list_files(directory, ".sst").size(), 3);
    if (GetParam()) {
      ASSERT_TRUE(database->DeleteRange({}, database->DefaultColumnFamily(), "12", "40").ok());
      ASSERT_TRUE(database->Flush({}).ok());
      expected.erase(expected.find("12"), expected.find("40"));
    }
  }

  // Returns the records outside the damaged intervals.
  static RecordMap scan_intact_records(const KeyValueReader& reader) {
    RecordMap records;
    const auto add_record = [&](std::string_view key, std::string_view value) {
      return records.emplace(key, value).second;
    };
    for (auto interval = reader.scan_until_damage({}, {}, add_record); interval;) {
      interval = reader.scan_until_damage(interval->end, {}, add_record);
    }
    return records;
  }

  // Returns whether the store had damage that a repair could remove.
  bool check_and_repair_store(DiskStore& store) {
    const RecordMap records = scan_intact_records(store);
    const std::vector<KeyInterval> intervals = store.get_damage().get_intervals()->list_intervals();
    RecordMap restored = records;
    for (const KeyInterval& interval : intervals) {
      const RecordMap copy(expected.lower_bound(interval.begin),
                           expected.lower_bound(interval.end));
      restored.insert(copy.begin(), copy.end());
      if (!store.get_damage().needs_replacement()) {
        store.repair_interval(interval, make_batch({copy.begin(), copy.end()}));
      }
    }
    EXPECT_TRUE(restored == expected);
    if (intervals.empty() || store.get_damage().needs_replacement()) {
      return false;
    }
    EXPECT_FALSE(store.get_damage().has_damage());
    store.collect_garbage({.temporary_bytes = kGiB});
    EXPECT_TRUE(read_range(store) == expected);
    return true;
  }

  std::filesystem::path directory = root_directory / "store";
  RecordMap expected;
};
INSTANTIATE_TEST_SUITE_P(WithoutAndWithRangeTombstone, DamagedTable, testing::Bool());

TEST_P(DamagedTable, ScanOmitsOnlyTheIntervalsThatItReports) {
  const std::vector<std::filesystem::path> tables = list_files(directory, ".sst");
  const std::filesystem::path copy = root_directory / "copy";
  int repair_count = 0;
  for (const std::filesystem::path& table : {tables[1], tables.back()}) {
    // The metadata blocks at the end of a table are small.
    const uint64_t size_bytes = std::filesystem::file_size(table);
    for (uint64_t offset = 0; offset < size_bytes;
         offset += size_bytes - offset > 1200 ? 3000 : 40) {
      std::filesystem::remove_all(copy);
      std::filesystem::copy(directory, copy);
      flip_bit(copy / table.filename(), offset);
      SCOPED_TRACE(fmt::format("{} offset={}", table.string(), offset));
      std::filesystem::remove(get_damage_path(copy));
      const auto store = open_rocksdb_store(copy, {});
      repair_count += store && check_and_repair_store(**store) ? 1 : 0;
    }
  }
  EXPECT_TRUE(GetParam() || repair_count >= 3);
}

TEST_P(DamagedTable, MetadataThatPreventsTheOpenIsRebuilt) {
  ASSERT_TRUE(open_rocksdb_store(directory, {}));
  // The second round damages the rebuilt tables.
  for (const uint64_t damaged_bytes : {800, 20}) {
    for (const std::filesystem::path& table : list_files(directory, ".sst")) {
      overwrite_bytes(table, std::filesystem::file_size(table) - damaged_bytes,
                      make_random_bytes(world.get_random(), damaged_bytes));
    }
    const auto store = get_or_abort(open_rocksdb_store(directory, {}));
    EXPECT_TRUE(read_range(*store) == expected);
    for (const auto& [key, value] : expected) {
      EXPECT_TRUE(store->get_value(key) == value) << key;
    }
    EXPECT_FALSE(store->get_damage().has_damage());
  }
  const auto store = get_or_abort(open_rocksdb_store(directory, {}));
  store->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = true});
  EXPECT_TRUE(read_range(*store) == expected);
}

TEST_P(DamagedTable, TableWithADamagedDataBlockIsNotRebuilt) {
  ASSERT_TRUE(open_rocksdb_store(directory, {}));
  const std::filesystem::path table = list_files(directory, ".sst").front();
  const uint64_t size_bytes = std::filesystem::file_size(table);
  flip_bit(table, size_bytes - 1);
  flip_bit(table, size_bytes - (2 * kKiB));

  EXPECT_EQ(open_rocksdb_store(directory, {}).error().code, kDamageErrorCode);
}

TEST_P(DamagedTable, FlippedBitInTheFormatVersionIsNoLaterFormat) {
  ASSERT_TRUE(open_rocksdb_store(directory, {}));
  for (unsigned bit = 1; bit <= UINT8_MAX; bit *= 2) {
    const std::filesystem::path table = list_files(directory, ".sst").front();
    overwrite_bytes(table, std::filesystem::file_size(table) - 12,
                    std::string(1, static_cast<char>(kTableFormatVersion ^ bit)));
    const auto store = open_rocksdb_store(directory, {});
    ASSERT_TRUE(store) << store.error().message;
    EXPECT_TRUE(read_range(**store) == expected);
  }
}

TEST_P(DamagedTable, RepairRemovesTheRecordsThatADroppedBlockHadDeleted) {
  auto store = get_or_abort(open_rocksdb_store(directory, {}));
  store->apply_batch(make_batch({{"50", std::nullopt}, {"60", expected["60"] = "new"}}));
  expected.erase("50");
  store.reset();
  flip_bit(list_files(directory, ".sst").back(), 5);

  EXPECT_TRUE(check_and_repair_store(*get_or_abort(open_rocksdb_store(directory, {}))));
}

TEST_P(DamagedTable, CompactionThatFindsDamageFailsOnlyOnce) {
  ASSERT_TRUE(open_rocksdb_store(directory, {}));
  flip_bit(list_files(directory, ".sst").back(), 5);
  const RocksDbStoreOptions options{.on_damage = [] { throw std::runtime_error("restart"); }};
  const CollectionLimits limits{.temporary_bytes = kGiB, .is_space_scarce = true};
  EXPECT_THROW(get_or_abort(open_rocksdb_store(directory, options))->collect_garbage(limits),
               std::runtime_error);

  const auto store = get_or_abort(open_rocksdb_store(directory, options));
  store->collect_garbage(limits);
  EXPECT_TRUE(check_and_repair_store(*store));
}

TEST_P(DamagedTable, IntactStoreHasTheSameRecordsAfterGarbageCollection) {
  const auto store = get_or_abort(open_rocksdb_store(directory, {}));
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(read_range(*store) == expected);
    store->collect_garbage({.temporary_bytes = kGiB});
  }
  store->erase_all();
  EXPECT_EQ(read_range(*store).size(), 0);
}

}  // namespace
}  // namespace epochfs::storage
