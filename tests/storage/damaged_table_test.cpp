#include <rocksdb/db.h>

#include "storage/file.h"
#include "storage/rocksdb_store.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

struct DamageReport : std::exception {};

// A store with several small tables in one level, as a large shard has.
class DamagedTable : public StorageFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.target_file_size_base = 8 * kKiB;
    rocksdb::DB* handle = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory, &handle).ok());
    const std::unique_ptr<rocksdb::DB> database(handle);
    for (int index = 10; index < 70; ++index) {
      const std::string key = std::to_string(index);
      expected[key] = make_random_bytes(world.get_random(), kKiB);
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

  // Returns std::nullopt if the store reports damage.
  static std::optional<RecordMap> scan_store(const std::filesystem::path& path) {
    try {
      const auto store = open_rocksdb_store(path, {.on_damage = [] { throw DamageReport(); }});
      return store ? std::optional(read_range(**store)) : std::nullopt;
    } catch (const DamageReport&) {
      return std::nullopt;
    }
  }

  std::filesystem::path directory = root_directory / "store";
  RecordMap expected;
};
INSTANTIATE_TEST_SUITE_P(WithoutAndWithRangeTombstone, DamagedTable, testing::Bool());

TEST_P(DamagedTable, ScanIsCompleteOrReportsTheDamage) {
  const std::vector<std::filesystem::path> tables = list_files(directory, ".sst");
  const std::filesystem::path copy = root_directory / "copy";
  for (const std::filesystem::path& table : {tables[1], tables.back()}) {
    // The metadata blocks at the end of a table are small.
    const uint64_t size_bytes = std::filesystem::file_size(table);
    for (uint64_t offset = 0; offset < size_bytes;
         offset += size_bytes - offset > 1200 ? 1000 : 40) {
      std::filesystem::remove_all(copy);
      std::filesystem::copy(directory, copy);
      flip_bit(copy / table.filename(), offset);
      EXPECT_TRUE(scan_store(copy).value_or(expected) == expected) << table << " offset=" << offset;
    }
  }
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
