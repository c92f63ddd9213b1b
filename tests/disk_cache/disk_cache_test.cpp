#include "disk_cache/disk_cache.h"

#include <gtest/gtest.h>

#include "support/file_damage.h"
#include "support/simulated_world.h"
#include "support/temporary_directory.h"

namespace epochfs::disk_cache {
namespace {

constexpr RecordName kName = {1};
constexpr RecordName kOtherName = {2};

std::string make_value(uint64_t index) { return fmt::format("{:1000}", index); }

class DiskCacheRecords : public testing::Test {
 protected:
  DiskCacheRecords() { cache = DiskCache::open_cache(process, options).value(); }

  void flush_writes() {
    bool is_done = false;
    cache->flush_writes([&] { is_done = true; });
    ASSERT_TRUE(world.run_until([&] { return is_done; }));
  }

  void reopen_cache() {
    flush_writes();
    cache = DiskCache::open_cache(process, options).value();
  }

  bool put_value(uint64_t index, Retention retention = Retention::kPersistent) const {
    return cache->put_record({kName, index}, make_value(index), retention);
  }

  std::optional<std::string> read_record(const RecordKey& key) {
    std::vector<std::optional<std::string>> values;
    cache->read_records({key}, [&](auto result) { values = std::move(result); });
    EXPECT_TRUE(world.run_until([&] { return !values.empty(); }));
    return values.at(0);
  }

  [[nodiscard]] uint64_t measure_file_bytes() const {
    uint64_t size_bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(options.path)) {
      size_bytes += entry.path().has_extension() ? entry.file_size() : 0;
    }
    return size_bytes;
  }

  TemporaryDirectory directory;
  SimulatedWorld world{1};
  SimulatedProcess& process = world.add_process({.address = "host"});
  DiskCacheOptions options{.path = directory.get_path(), .identity = "first"};
  std::unique_ptr<DiskCache> cache;
};

TEST_F(DiskCacheRecords, OnlyPersistentRecordsSurviveARestart) {
  ASSERT_TRUE(cache->put_record({kOtherName}, "", Retention::kPersistent));
  ASSERT_TRUE(put_value(0));
  ASSERT_TRUE(put_value(1, Retention::kTemporary));
  EXPECT_EQ(measure_file_bytes(), 0);
  EXPECT_EQ(read_record({kName, 1}), make_value(1));

  reopen_cache();
  EXPECT_EQ(read_record({kOtherName}), "");
  EXPECT_EQ(read_record({kName, 0}), make_value(0));
  EXPECT_EQ(read_record({kName, 1}), std::nullopt);
}

TEST_F(DiskCacheRecords, ASynchronousReadNeedsAnOpenSegmentAndAnIntactRecord) {
  options.synchronous_reads = SynchronousReads::kAll;
  put_value(0);
  put_value(1);
  reopen_cache();
  put_value(2);
  EXPECT_EQ(cache->try_read_record({kName, 2}), make_value(2));
  EXPECT_EQ(cache->try_read_record({kName, 1}), std::nullopt);
  EXPECT_EQ(read_record({kName, 0}), make_value(0));
  EXPECT_EQ(cache->try_read_record({kName, 1}), make_value(1));
  EXPECT_EQ(cache->try_read_record({kOtherName, 1}), std::nullopt);

  for (const auto& entry : std::filesystem::directory_iterator(options.path)) {
    std::filesystem::resize_file(entry.path(), 1999);
    std::filesystem::resize_file(entry.path(), 2000);
  }
  EXPECT_EQ(cache->try_read_record({kName, 0}), make_value(0));
  EXPECT_EQ(cache->try_read_record({kName, 1}), std::nullopt);
}

TEST_F(DiskCacheRecords, RenamePersistsTheRecordsThatWereNotErased) {
  put_value(0, Retention::kTemporary);
  put_value(1, Retention::kTemporary);
  flush_writes();
  cache->erase_records(kName, 1, UINT64_MAX);
  cache->rename_records(kName, kOtherName, Retention::kPersistent);

  reopen_cache();
  EXPECT_EQ(read_record({kOtherName, 0}), make_value(0));
  EXPECT_FALSE(cache->has_record({kOtherName, 1}));
  EXPECT_FALSE(cache->has_record({kName, 0}));
}

TEST_F(DiskCacheRecords, AnotherIdentityRemovesAllSegments) {
  put_value(0);
  options.identity = "second";
  reopen_cache();
  EXPECT_FALSE(cache->has_record({kName, 0}));
  EXPECT_EQ(measure_file_bytes(), 0);
}

TEST_F(DiskCacheRecords, EvictionKeepsTheCapacityAndTheRecordsInUse) {
  options.capacity_bytes = 100'000;
  reopen_cache();
  for (uint64_t index = 0; index < 500; ++index) {
    put_value(index);
    ASSERT_EQ(read_record({kName, 0}), make_value(0)) << index;
    flush_writes();
    ASSERT_LE(measure_file_bytes(), options.capacity_bytes);
  }
  EXPECT_FALSE(cache->has_record({kName, 1}));
  EXPECT_TRUE(cache->has_record({kName, 430}));

  options.max_record_count = 32;
  reopen_cache();
  EXPECT_FALSE(cache->has_record({kName, 430}));
  EXPECT_TRUE(cache->has_record({kName, 499}));
}

TEST_F(DiskCacheRecords, DamageIsAMiss) {
  SeededRandom random(1);
  uint64_t miss_count = 0;
  for (int round = 0; round < 200; ++round) {
    put_value(random.draw_below(8));
    reopen_cache();
    damage_random_file(options.path, random);
    for (uint64_t index = 0; index < 8; ++index) {
      const bool was_indexed = cache->has_record({kName, index});
      const std::optional<std::string> value = read_record({kName, index});
      ASSERT_EQ(value.value_or(make_value(index)), make_value(index));
      ASSERT_EQ(cache->has_record({kName, index}), value.has_value());
      miss_count += was_indexed && !value ? 1 : 0;
    }
  }
  EXPECT_GT(miss_count, 0);
}

TEST_F(DiskCacheRecords, StalledDiskBoundsTheWriteQueue) {
  options.write_queue_bytes = 10'000;
  reopen_cache();
  process.stall_background_work(std::chrono::seconds(1));
  for (uint64_t index = 0; index < 20; ++index) {
    EXPECT_EQ(put_value(index), index <= 10) << index;
  }
  flush_writes();
  EXPECT_TRUE(put_value(20));
}

TEST_F(DiskCacheRecords, ShrinksBelowTheMinimumFreeSpace) {
  put_value(0);
  options.min_free_bytes = UINT64_MAX;
  reopen_cache();
  put_value(1);
  flush_writes();
  EXPECT_FALSE(cache->has_record({kName, 1}));
  EXPECT_EQ(measure_file_bytes(), 0);
}

TEST_F(DiskCacheRecords, AnIdleCacheYieldsItsSpace) {
  ASSERT_TRUE(put_value(0));
  cache->restore_free_space();
  options.min_free_bytes = UINT64_MAX;
  reopen_cache();
  ASSERT_GT(measure_file_bytes(), 0);
  cache->restore_free_space();
  flush_writes();
  EXPECT_EQ(measure_file_bytes(), 0);
}

TEST_F(DiskCacheRecords, RenamesDoNotGrowAnIndexFileWithoutBound) {
  for (uint64_t index = 0; index < 1000; ++index) {
    ASSERT_TRUE(put_value(index));
  }
  for (uint64_t version = 1; version < 1000; ++version) {
    cache->rename_records({version}, {version + 1}, Retention::kPersistent);
  }
  flush_writes();
  EXPECT_LT(measure_file_bytes(), 6 * kMiB);
}

}  // namespace
}  // namespace epochfs::disk_cache
