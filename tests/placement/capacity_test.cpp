// Changes of the servers on a cluster whose space is lent or used.
#include "placement/placement_fixture.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

// Creates files of decreasing sizes in the root directory until ENOSPC. Returns their total size.
uint64_t fill_root_directory(TestClient& client, std::string_view name_prefix) {
  uint64_t total_bytes = 0;
  int file_count = 0;
  for (const uint64_t size_bytes : {64 * kKiB, 2 * kKiB, uint64_t{0}}) {
    Result<InodeId> result;
    while ((result = client.create_file(fmt::format("/{}{}", name_prefix, file_count++),
                                        std::string(size_bytes, 'x')))) {
      total_bytes += size_bytes;
    }
    EXPECT_EQ(result.error().code, std::errc::no_space_on_device);
  }
  EXPECT_TRUE(client.flush_mutations());
  return total_bytes;
}

TEST(ServerCapacity, AddedServerTakesNewFilesOfADirectoryOnAFullServer) {
  SimulatedCluster cluster(
      {.shard_count = 3, .spare_server_count = 1, .server_capacity_bytes = 6 * kMiB});
  TestClient& client = cluster.add_client();
  EXPECT_GT(fill_root_directory(client, "old"), 5 * kMiB);
  change_servers(cluster, {3});
  ASSERT_EQ(count_open_shards(wait_for_settled_map(cluster)), 4);
  cluster.run_for(10s);
  EXPECT_GT(fill_root_directory(client, "new"), kMiB);
  expect_clean_check(client, 12);
}

TEST(ServerCapacity, IdleGrantOfALiveSessionDoesNotBlockADrain) {
  SimulatedCluster cluster(
      {.shard_count = 1, .spare_server_count = 1, .server_capacity_overrides = {{3, kMiB}}});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/file", "content"));
  ASSERT_TRUE(client.flush_mutations());
  change_servers(cluster, {3}, {0});
  EXPECT_THAT(wait_for_settled_map(cluster).removed_server_ids(), testing::ElementsAre(0));
  EXPECT_EQ(cluster.add_client().read_file("/file"), "content");
}

TEST(ServerCapacity, ActiveWriterDoesNotBlockADrain) {
  SimulatedCluster cluster(
      {.shard_count = 1, .spare_server_count = 1, .server_capacity_overrides = {{3, 4 * kMiB}}});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/file"));
  change_servers(cluster, {3}, {0});
  for (uint64_t offset = 0; offset < 3000; ++offset) {
    ASSERT_TRUE(client.write_file("/file", offset, "x"));
    cluster.run_for(10ms);
  }
  EXPECT_THAT(cluster.change_membership({})->cluster_map().removed_server_ids(),
              testing::ElementsAre(0));
}

}  // namespace
}  // namespace epochfs
