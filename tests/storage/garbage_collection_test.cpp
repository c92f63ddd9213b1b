#include <fmt/format.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/directory_size.h"
#include "storage/damage_registry.h"
#include "storage/disk_budget.h"
#include "storage/file.h"
#include "storage/rocksdb_store.h"
#include "storage/storage_fixture.h"

namespace epochfs::storage {
namespace {

// A store with 16 MiB of values in blob files of 1 MiB.
class GarbageCollection : public StorageFixture {
 protected:
  GarbageCollection() {
    get_or_abort(create_rocksdb_store(directory_));
    store_ = get_or_abort(
        open_rocksdb_store(directory_, {.blob_file_bytes = kMiB, .compaction_bytes = kMiB}));
    for (int index = 0; index < 256; ++index) {
      const std::string key = fmt::format("{:03}", index);
      records_[key] = make_random_bytes(world.get_random(), 64 * kKiB);
      store_->apply_batch(make_batch({{key, records_[key]}}));
    }
    store_->flush_batches();
  }

  void erase_all_but_every_fourth_value() {
    for (int index = 0; index < 256; ++index) {
      if (const std::string key = fmt::format("{:03}", index); index % 4 != 0) {
        records_.erase(key);
        store_->apply_batch(make_batch({{key, std::nullopt}}));
      }
    }
  }

  // Returns the size of the blob files after enough collections for all of them.
  uint64_t collect_garbage(uint64_t temporary_bytes, bool is_space_scarce = false) {
    for (int count = 0; count < 32; ++count) {
      store_->collect_garbage(
          {.temporary_bytes = temporary_bytes, .is_space_scarce = is_space_scarce});
    }
    EXPECT_TRUE(read_range(*store_) == records_);
    store_.reset();  // Waits for the deletion of obsolete files.
    uint64_t size_bytes = 0;
    for (const std::filesystem::path& path : list_files(directory_, ".blob")) {
      size_bytes += std::filesystem::file_size(path);
    }
    return size_bytes;
  }

  std::filesystem::path directory_ = root_directory / "store";
  std::unique_ptr<DiskStore> store_;
  RecordMap records_;
};

TEST_F(GarbageCollection, FreesInterleavedValuesWithoutFurtherWrites) {
  erase_all_but_every_fourth_value();
  EXPECT_LT(collect_garbage(kMiB), 6 * kMiB);
}

TEST_F(GarbageCollection, FreesValuesThatWereErasedBeforeARestart) {
  erase_all_but_every_fourth_value();
  store_->flush_batches();
  store_.reset();
  store_ = get_or_abort(open_rocksdb_store(directory_, {.blob_file_bytes = kMiB}));
  EXPECT_LT(collect_garbage(kMiB), 6 * kMiB);
}

TEST_F(GarbageCollection, FailsOnceAtADamagedValueAndResumesAfterItsRepair) {
  erase_all_but_every_fourth_value();
  store_.reset();
  const std::filesystem::path blob_path = list_files(directory_, ".blob").front();
  flip_bit(blob_path, 1000);
  const RocksDbStoreOptions options{.on_damage = [] { throw std::runtime_error("restart"); },
                                    .blob_file_bytes = kMiB};
  const CollectionLimits limits{.temporary_bytes = kGiB};
  EXPECT_THROW(get_or_abort(open_rocksdb_store(directory_, options))->collect_garbage(limits),
               std::runtime_error);

  store_ = get_or_abort(open_rocksdb_store(directory_, options));
  EXPECT_TRUE(store_->get_damage().needs_scrub());
  store_->collect_garbage(limits);
  EXPECT_FALSE(store_->read_value("000"));
  store_->get_damage().set_needs_scrub(false);
  store_->repair_interval(make_single_key_interval("000"), make_batch({{"000", records_["000"]}}));
  EXPECT_LT(collect_garbage(kMiB), 6 * kMiB);
}

TEST_F(GarbageCollection, RepeatsACancelledCollection) {
  erase_all_but_every_fourth_value();
  const std::stop_source stop_source;
  stop_source.request_stop();
  store_->collect_garbage({.temporary_bytes = kMiB, .stop_token = stop_source.get_token()});
  EXPECT_LT(collect_garbage(kMiB), 6 * kMiB);
}

TEST_F(GarbageCollection, CopiesNoFileThatExceedsTheTemporarySpace) {
  erase_all_but_every_fourth_value();
  EXPECT_GT(collect_garbage(128 * kKiB), 15 * kMiB);
}

TEST_F(GarbageCollection, FreesValuesAlthoughTheTablesExceedTheTemporarySpace) {
  for (int index = 0; index < 4096; ++index) {
    const std::string key = fmt::format("{:03}/{}", index % 256, index);
    records_[key] = make_random_bytes(world.get_random(), 4 * kKiB);
    store_->apply_batch(make_batch({{key, records_[key]}}));
  }
  store_->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = true});
  erase_all_but_every_fourth_value();
  EXPECT_LT(collect_garbage(4 * kMiB, /*is_space_scarce=*/true), 6 * kMiB);
}

TEST_F(GarbageCollection, RewritesNoTablesBetweenTwoDistantKeys) {
  for (int index = 0; index < 8192; ++index) {
    store_->apply_batch(make_batch(
        {{fmt::format("table/{:04}", index), make_random_bytes(world.get_random(), 4 * kKiB)}}));
  }
  store_->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = true});
  const auto old_paths = list_files(directory_, ".sst");
  store_->apply_batch(make_batch({{"table/0000", std::nullopt}, {"table/8191", std::nullopt}}));
  store_->collect_garbage({.temporary_bytes = 4 * kMiB, .is_space_scarce = true});
  store_.reset();  // Waits for the deletion of obsolete files.
  uint64_t rewritten_bytes = 0;
  for (const std::filesystem::path& path : list_files(directory_, ".sst")) {
    rewritten_bytes += std::ranges::count(old_paths, path) == 0 ? file_size(path) : 0;
  }
  EXPECT_GT(rewritten_bytes, 0U);
  EXPECT_LT(rewritten_bytes, 4 * kMiB);
}

TEST_F(GarbageCollection, SplitsAnOversizedTableOnceItFitsInTheTemporarySpace) {
  for (int index = 0; index < 2048; ++index) {
    const std::string key = fmt::format("table/{:04}", index);
    records_[key] = make_random_bytes(world.get_random(), 4 * kKiB);
    store_->apply_batch(make_batch({{key, records_[key]}}));
  }
  store_->flush_batches();
  const std::filesystem::path oversized_path = list_files(directory_, ".sst").back();
  store_->collect_garbage({.temporary_bytes = 9 * kMiB, .is_space_scarce = true});
  EXPECT_GT(file_size(oversized_path), 8 * kMiB);
  collect_garbage(kGiB);
  for (const std::filesystem::path& path : list_files(directory_, ".sst")) {
    EXPECT_LT(file_size(path), kMiB) << path;
  }
}

// The store has 16 MiB more than its live and retained values need, and its writer must collect
// when half of that is left.
class OverwriteCollection : public GarbageCollection {
 protected:
  OverwriteCollection() {
    store_.reset();
    store_ = get_or_abort(open_rocksdb_store(
        directory_, {.memory_bytes = 4 * kMiB,
                     .blob_file_bytes = kMiB,
                     .compaction_bytes = kMiB,
                     .get_temporary_bytes = [] { return 8 * kMiB; },
                     .check_space_shortage =
                         [this] {
                           return is_short_ = measure_allocated_bytes(directory_) + (8 * kMiB) >
                                              limit_bytes_;
                         }}));
  }

  void overwrite_values() {
    for (int count = 0; count < 768; ++count) {
      const std::string key = fmt::format("{:03}", world.get_random().draw_below(256));
      records_[key] = make_random_bytes(world.get_random(), 64 * kKiB);
      store_->apply_batch(make_batch({{key, records_[key]}}));
      ASSERT_LE(measure_allocated_bytes(directory_), limit_bytes_) << count;
    }
    EXPECT_TRUE(read_range(*store_) == records_);
  }

  uint64_t limit_bytes_ = 48 * kMiB;
  std::atomic<bool> is_short_ = false;
};

TEST_F(OverwriteCollection, BoundsTheGarbageBesideASnapshot) {
  const auto snapshot = store_->create_snapshot();
  const RecordMap old_records = records_;
  overwrite_values();
  EXPECT_TRUE(read_range(*snapshot) == old_records);
}

TEST_F(OverwriteCollection, WaitsForAScanThatKeepsTheFiles) {
  limit_bytes_ = 32 * kMiB;
  std::latch scan_start(1);
  const std::jthread scanner(
      [&, snapshot = store_->create_snapshot()](const std::stop_token& token) {
        snapshot->scan_range("", "", [&](std::string_view, std::string_view) {
          scan_start.count_down();
          while (!is_short_ && !token.stop_requested()) {
            std::this_thread::sleep_for(std::chrono::milliseconds(10));
          }
          std::this_thread::sleep_for(std::chrono::seconds(1));
          return false;
        });
      });
  scan_start.wait();
  overwrite_values();
}

TEST_F(OverwriteCollection, BoundsTheGarbageIfTheTablesExceedTheBlobs) {
  limit_bytes_ = 72 * kMiB;
  for (int index = 0; index < 10240; ++index) {
    const std::string key = fmt::format("table/{:05}", index);
    records_[key] = make_random_bytes(world.get_random(), 4 * kKiB);
    store_->apply_batch(make_batch({{key, records_[key]}}));
  }
  store_->collect_garbage({.temporary_bytes = kGiB, .is_space_scarce = true});
  overwrite_values();
}

TEST_F(OverwriteCollection, FreesAnErasedStoreBeforeTheNextWrite) {
  store_->erase_all();
  store_.reset();  // Waits for the deletion of obsolete files.
  EXPECT_LT(measure_allocated_bytes(directory_), kMiB);
}

TEST(DiskBudget, LogsFitInTheReserve) {
  for (const uint64_t disk_bytes : {400 * kMiB, 10 * kGiB, 4096 * kGiB}) {
    for (const size_t replica_count : {1, 10, 40}) {
      const DiskBudget budget = make_disk_budget(disk_bytes, replica_count);
      // A log can keep a trimmed segment, and a spare file of two segments.
      const uint64_t log_bytes = budget.max_log_bytes + (3 * budget.segment_bytes);
      EXPECT_GE(budget.capacity_bytes, disk_bytes / 2);
      EXPECT_LE(replica_count * log_bytes, (disk_bytes - budget.capacity_bytes) / 2);
    }
  }
}

}  // namespace
}  // namespace epochfs::storage
