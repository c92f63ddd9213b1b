// An operation gets ENOSPC exactly if the servers lack its space.
#include "client/client_fixture.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

TEST(SpaceRequest, ManyConcurrentWritesFillTheCapacity) {
  constexpr uint64_t kWriteCount = 250;
  SimulatedCluster cluster(
      {.server_count = 1, .shard_count = 20, .edge_count = 0, .capacity_bytes = 256 * kBlockBytes});
  TestClient& client = add_writer(cluster, "/d");
  const InodeId inode_id = client.create_file("/d/file").value();
  const std::string data(kBlockBytes, 'x');
  uint64_t success_count = 0;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    client.get_client().run_operation([&, index](Operation& operation) {
      success_count += operation.write_data(inode_id, index * kBlockBytes, data, {}) ? 1 : 0;
    });
  }
  cluster.run_for(60s);
  EXPECT_EQ(success_count, kWriteCount);
}

// Returns the number of blocks that `client` writes back without a reservation before ENOSPC.
uint64_t write_back_until_refusal(TestClient& client, InodeId inode_id) {
  uint64_t block_count = 0;
  while (client.run_attempt([&](Operation& operation) {
    return operation.write_data(inode_id, ((block_count + 1) * kBlockBytes) - 1, "x",
                                {.is_write_back = true});
  })) {
    ++block_count;
  }
  return block_count;
}

TEST(StoreOverdraft, CreditOutlastsOtherSessionsStoresAndALeaderChange) {
  constexpr uint64_t kCreditBlockCount = kStoreOverdraftBytes / get_block_cost(kBlockBytes).bytes;
  SimulatedCluster cluster({.shard_count = 1, .edge_count = 0, .capacity_bytes = 60 * kKiB});
  std::vector<std::pair<TestClient*, InodeId>> files;
  for (const std::string path : {"/a", "/b", "/c"}) {
    TestClient& client = cluster.add_client();
    files.emplace_back(&client, client.create_file(path).value());
    ASSERT_OK(client.set_attributes(path, {.size_bytes = kGiB}));
  }
  for (const auto& [client, inode_id] : files) {
    if (client == files.back().first) {
      cluster.wait_for_leader(kRootShardId).crash_host();
    }
    const uint64_t block_count = write_back_until_refusal(*client, inode_id);
    EXPECT_GE(block_count, kCreditBlockCount);
    EXPECT_LE(block_count,
              kCreditBlockCount + (client == files.front().first ? kCreditBlockCount + 1 : 0));
    EXPECT_EQ(client->get_client().get_overdraft_state(inode_id), proto::OVERDRAFT_EXHAUSTED);
    if (client != files.back().first) {
      EXPECT_THAT(client->check_file_system().value().defects, testing::IsEmpty());
    }
  }
  EXPECT_THAT(cluster.add_client().run_attempt([&](Operation& operation) {
    return operation.write_data(files.front().second, kGiB - 1, "x", {.is_write_back = true});
  }),
              FailsWith(std::errc::no_space_on_device));
}

// The overdraft can cover the bytes of a request that waits, and so leave only its inode.
TEST(StoreOverdraft, WriteBacksBesideARefusedCreationEnd) {
  for (Duration delay = 0ms; delay < 400ms; delay += 5ms) {
    SimulatedCluster cluster({.shard_count = 1, .edge_count = 0, .capacity_bytes = 60 * kKiB});
    TestClient& client = cluster.add_client();
    const InodeId inode_id = client.create_file("/file").value();
    ASSERT_OK(client.set_attributes("/file", {.size_bytes = kGiB}));
    const auto write_back = [&](Operation& operation, uint64_t offset) {
      return operation.write_data(inode_id, offset, "x", {.is_write_back = true});
    };
    ASSERT_OK(client.run_attempt(
        [&](Operation& operation) { return write_back(operation, kBlockBytes - 1); }));
    // This refusal returns the granted inodes.
    ASSERT_THAT(client.write_file("/file", kMiB, "x"), FailsWith(std::errc::no_space_on_device));
    ASSERT_OK(client.flush_mutations());
    const auto large_write = client.start_attempt(
        [&](Operation& operation) { return write_back(operation, (2 * kBlockBytes) - 1); });
    cluster.run_for(delay);
    // The request of the second operation includes the cost of the first.
    const auto creation = client.start_attempt([](Operation& operation) {
      return operation.create_object(kRootInodeId, "new", {.type = proto::FILE_TYPE_REGULAR})
          .map([](const auto&) {});
    });
    const auto small_write = client.start_attempt(
        [&](Operation& operation) { return write_back(operation, 2 * kBlockBytes); });
    cluster.run_for(10s);
    SCOPED_TRACE(fmt::format("delay_ns={}", delay.count()));
    ASSERT_TRUE(*large_write && *small_write && *creation);
    ASSERT_OK(**large_write);
    ASSERT_OK(**small_write);
    EXPECT_THAT(**creation, FailsWith(std::errc::no_space_on_device));
  }
}

// The edges save the write-backs, and the shard's next leader applies them without a request.
TEST(StoreOverdraft, CreditCoversWriteBacksThroughoutACut) {
  constexpr uint64_t kBlockCount = kStoreOverdraftBytes / 2 / kBlockBytes;
  SimulatedCluster cluster({.shard_count = 1, .capacity_bytes = 60 * kKiB});
  TestClient& client = add_writer(cluster, "/d");
  const InodeId inode_id = client.create_file("/d/file").value();
  ASSERT_OK(client.set_attributes("/d/file", {.size_bytes = kBlockCount * kBlockBytes}));
  ASSERT_OK(client.run_attempt(
      [&](Operation& operation) { return operation.reserve_pages(inode_id, 0, 0); }));
  cluster.run_for(1s);
  cluster.cut_site(0);
  for (uint64_t index = 1; index <= kBlockCount; ++index) {
    ASSERT_OK(client.run_attempt([&](Operation& operation) {
      return operation.write_data(inode_id, (index * kBlockBytes) - 1, "x",
                                  {.is_write_back = true});
    }));
  }
  EXPECT_EQ(client.get_client().get_overdraft_state(inode_id), proto::OVERDRAFT_EXHAUSTED);
  ASSERT_OK(client.run_attempt([](Operation& operation) { return operation.save_mutations(); }));
  cluster.wait_for_leader(kRootShardId).crash_host();
  cluster.run_for(120s);
  cluster.restart_all_servers();
  cluster.heal_all_cuts();
  TestClient& reader = cluster.add_client();
  EXPECT_EQ(std::ranges::count(reader.read_file("/d/file").value(), 'x'), kBlockCount);
  EXPECT_THAT(reader.check_file_system().value().defects, testing::IsEmpty());
}

// The kernel writes back no page of the file while this call waits.
TEST(StoreOverdraft, CreditCoversTheLastPageOfAnExtendingTruncationInACut) {
  SimulatedCluster cluster({.shard_count = 1, .capacity_bytes = 60 * kKiB});
  TestClient& client = add_writer(cluster, "/d");
  const InodeId inode_id = client.create_file("/d/file", "x").value();
  ASSERT_OK(client.run_attempt(
      [&](Operation& operation) { return operation.reserve_pages(inode_id, 0, 1); }));
  cluster.run_for(1s);
  cluster.cut_site(0);
  ASSERT_OK(client.run_attempt([&](Operation& operation) {
    return operation.set_attributes(inode_id, {.size_bytes = kMiB}).map([](const auto&) {});
  }));
  ASSERT_OK(client.run_attempt([](Operation& operation) { return operation.save_mutations(); }));
  cluster.run_for(120s);
  cluster.heal_all_cuts();
  EXPECT_EQ(cluster.add_client().read_file("/d/file").value().size(), kMiB);
}

// The object and its entry are on different shards. The parameter varies the final remainder.
class TwoShardCreation : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(FreedBytes, TwoShardCreation, testing::Values(130, 176, 177, 180, 400));

TEST_P(TwoShardCreation, SucceedsExactlyIfBothCostsFit) {
  SimulatedCluster cluster({.server_count = 1, .edge_count = 0, .capacity_bytes = 32 * kKiB});
  TestClient& client = cluster.add_client({.client = {.home_shard_id = 1}});
  ASSERT_EQ(get_shard_id(client.create_file("/filler").value()), 1);
  uint64_t size_bytes = 0;
  for (uint64_t step_bytes = 16 * kKiB; step_bytes != 0; step_bytes /= 2) {
    size_bytes +=
        client.write_file("/filler", size_bytes, std::string(step_bytes, 'x')) ? step_bytes : 0;
  }
  ASSERT_OK(client.set_attributes("/filler", {.size_bytes = size_bytes - GetParam()}));
  const Space cost = get_object_cost(proto::Access()) + get_entry_cost("0");
  for (uint64_t index = 0; index < GetParam() / cost.bytes; ++index) {
    ASSERT_OK(client.create_file(fmt::format("/{}", index)));
  }
  EXPECT_THAT(client.create_file("/x"), FailsWith(std::errc::no_space_on_device));
}

}  // namespace
}  // namespace epochfs::client
