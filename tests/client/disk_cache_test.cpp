#include "client/cache/disk_cache.h"

#include <filesystem>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

std::string make_cache_path() { return fmt::format("{}/cache-{}", testing::TempDir(), ::getpid()); }

TEST(DiskCache, NewRecordsOverwriteTheOldest) {
  const std::unique_ptr<DiskCache> cache = DiskCache::create_cache(make_cache_path(), 10).value();
  EXPECT_FALSE(std::filesystem::exists(make_cache_path()));
  const DiskCache::Location first = cache->write_record("aaaa").value();
  const DiskCache::Location second = cache->write_record("bbbb").value();
  const DiskCache::Location third = cache->write_record("cccc").value();

  EXPECT_TRUE(cache->is_overwritten(first));
  EXPECT_EQ(cache->read_record(first), std::nullopt);
  EXPECT_FALSE(cache->is_overwritten(second));
  EXPECT_EQ(cache->read_record(second), "bbbb");
  EXPECT_EQ(cache->read_record(third), "cccc");
}

TEST(DiskCache, ServesDataThatWasEvictedFromMemory) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(
      cluster, "/d",
      {.client = {.memory_limit_bytes = 4 * kMiB, .disk_cache_path = make_cache_path()}});
  const std::string content = make_content(6 * kMiB);
  ASSERT_OK(writer.create_file("/d/a", content));
  EXPECT_TRUE(writer.read_file("/d/a") == content);
  EXPECT_EQ(writer.get_status().block_request_count, 0);
}

}  // namespace
}  // namespace epochfs::client
