#include "storage/rocksdb_store.h"

#include <thread>

#include "storage/file.h"
#include "storage_fixture.h"

namespace epochfs::storage {
namespace {

class RocksDbStoreTest : public StorageFixture {
 protected:
  RocksDbStoreTest() {
    get_or_abort(create_rocksdb_store(directory));
    store = get_or_abort(open_rocksdb_store(directory, {.memory_bytes = 16 * kMiB}));
  }

  // Returns what a process would find after a crash at this moment.
  RecordMap read_crash_image() {
    const std::filesystem::path copy = root_directory / "copy";
    std::filesystem::copy(directory, copy);
    return read_range(*get_or_abort(open_rocksdb_store(copy, {})));
  }

  std::filesystem::path directory = root_directory / "store";
  std::unique_ptr<DiskStore> store;
};

TEST_F(RocksDbStoreTest, WritesOfABatchApplyInOrder) {
  store->apply_batch(make_batch({{"a", "1"}, {"b", "2"}, {"a", std::nullopt}, {"b", ""}}));

  EXPECT_EQ(store->get_value("a"), std::nullopt);
  EXPECT_EQ(store->get_value("b"), "");
}

TEST_F(RocksDbStoreTest, ScanHonorsBoundsAndStopsOnRequest) {
  store->apply_batch(make_batch({{"a", "1"}, {"b", "2"}, {"c", "3"}, {"\xff", "4"}}));

  EXPECT_EQ(read_range(*store, "b", "c"), (RecordMap{{"b", "2"}}));
  EXPECT_EQ(read_range(*store, "c"), (RecordMap{{"c", "3"}, {"\xff", "4"}}));
  int visit_count = 0;
  store->scan_range("", "", [&](std::string_view, std::string_view) { return ++visit_count < 2; });
  EXPECT_EQ(visit_count, 2);
}

TEST_F(RocksDbStoreTest, FlushedBatchesSurviveACrash) {
  const std::string block = make_random_bytes(world.get_random(), 64 * kKiB);
  store->apply_batch(make_batch({{"block", block}, {"small", "1"}}));
  store->flush_batches();
  store->apply_batch(make_batch({{"small", "2"}}));

  EXPECT_EQ(read_crash_image(), (RecordMap{{"block", block}, {"small", "1"}}));
}

TEST_F(RocksDbStoreTest, SnapshotIgnoresLaterChanges) {
  store->apply_batch(make_batch({{"a", "old"}}));
  const std::shared_ptr<const KeyValueReader> snapshot = store->create_snapshot();
  store->apply_batch(make_batch({{"a", std::nullopt}, {"b", "new"}}));
  store->flush_batches();

  EXPECT_EQ(snapshot->get_value("a"), "old");
  EXPECT_EQ(read_range(*snapshot), (RecordMap{{"a", "old"}}));

  store->erase_all();
  EXPECT_FALSE(snapshot->read_value("a"));
}

TEST_F(RocksDbStoreTest, EraseAllRemovesEveryEarlierKey) {
  store->erase_all();
  store->apply_batch(make_batch({{std::string(1, '\0'), "1"}, {"\xff\xff\xff", "2"}}));
  store->flush_batches();
  store->erase_all();
  store->apply_batch(make_batch({{"later", "3"}}));
  store->flush_batches();

  EXPECT_EQ(read_crash_image(), (RecordMap{{"later", "3"}}));
}

// One block of each flush stays, so no blob file can be freed without copying.
TEST_F(RocksDbStoreTest, SpaceOfDeletedBlocksIsReclaimed) {
  constexpr uint64_t kBlocksPerFlush = 8;
  const std::string block = make_random_bytes(world.get_random(), 64 * kKiB);
  constexpr uint64_t kMaxFlushCount = 400;
  const auto is_mostly_reclaimed = [&](uint64_t flush_count) {
    uint64_t blob_bytes = 0;
    for (const std::filesystem::path& path : list_files(directory, ".blob")) {
      std::error_code error;  // A compaction may have removed the file.
      const uint64_t size_bytes = std::filesystem::file_size(path, error);
      blob_bytes += error ? 0 : size_bytes;
    }
    return blob_bytes < flush_count * kBlocksPerFlush * block.size() / 3;
  };
  for (uint64_t flush_count = 1; flush_count <= kMaxFlushCount; ++flush_count) {
    store->apply_batch(make_batch({{fmt::format("0/{}", flush_count), block}}));
    for (uint64_t index = 1; index < kBlocksPerFlush; ++index) {
      store->apply_batch(make_batch({{fmt::format("{}/{}", index, flush_count - 1), std::nullopt},
                                     {fmt::format("{}/{}", index, flush_count), block}}));
    }
    store->flush_batches();
    if (is_mostly_reclaimed(flush_count)) {
      return;
    }
  }
  // Compactions have a low CPU priority, so on a busy machine they fall behind the writes.
  // RocksDB starts no further one without new tables, so small writes continue.
  for (int poll_count = 0; poll_count < 3000; ++poll_count) {
    store->apply_batch(make_batch({{"0", ""}, {"9", ""}}));
    store->flush_batches();
    if (is_mostly_reclaimed(kMaxFlushCount)) {
      return;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
  FAIL() << "the blob files hold more than a third of the written bytes";
}

}  // namespace
}  // namespace epochfs::storage
