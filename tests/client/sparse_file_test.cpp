#include <algorithm>
#include <array>
#include <string>

#include "client/client_fixture.h"
#include "model/file_allocation.h"
#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

Result<void> allocate_range(TestClient& client, InodeId inode_id, const ByteRange& range,
                            const AllocationOptions& options) {
  return client.run_attempt([=](Operation& operation) {
    return operation.allocate_range(inode_id, range.begin, range.end - range.begin, options);
  });
}

// Applies one random mutation to /d/file and to `expected`.
Result<void> change_file(TestClient& client, InodeId inode_id, SeededRandom& random,
                         std::string& expected) {
  constexpr std::array<uint64_t, 5> kBlockOffsets = {0, 0, 700, 1500, kBlockBytes - 1};
  const auto draw_offset = [&] {
    return (random.draw_below(3) * kBlockBytes) + random.draw_element(kBlockOffsets);
  };
  const uint64_t offset = draw_offset();
  const uint64_t size_bytes = 1 + draw_offset();
  if (random.draw_chance(15)) {
    expected.resize(offset);
    return client.set_attributes("/d/file", {.size_bytes = offset});
  }
  if (random.draw_chance(50)) {
    const std::string data = make_content(size_bytes, random.draw_number());
    expected.resize(std::max(expected.size(), offset + size_bytes));
    expected.replace(offset, size_bytes, data);
    return client.write_file("/d/file", offset, data);
  }
  const AllocationOptions options{random.draw_chance(70), random.draw_chance(50),
                                  random.draw_chance(60)};
  const uint64_t old_size_bytes = expected.size();
  expected.resize(std::max(old_size_bytes, offset + size_bytes));
  if (options.is_zeroing) {
    expected.replace(offset, size_bytes, size_bytes, '\0');
  }
  if (options.keeps_size) {
    expected.resize(old_size_bytes);
  }
  return allocate_range(client, inode_id, {offset, offset + size_bytes}, options);
}

TEST(SparseFile, FoldedWritesPunchesAndReservationsMatchAStringAndAreAccountedExactly) {
  SimulatedCluster cluster;
  const std::array clients = {&add_writer(cluster, "/d"), &cluster.add_client()};
  const InodeId inode_id = clients[0]->create_file("/d/file").value();
  SeededRandom random(1);
  std::string expected;
  for (int round = 0; round < 150; ++round) {
    TestClient& writer = *random.draw_element(clients);
    for (uint64_t count = random.draw_between(1, 8); count > 0; --count) {
      ASSERT_OK(change_file(writer, inode_id, random, expected));
      if (random.draw_chance(50)) {
        ASSERT_OK(writer.save_mutations());
      }
    }
    ASSERT_TRUE(random.draw_element(clients)->read_file("/d/file") == expected) << round;
  }
  ASSERT_OK(allocate_range(*clients[0], inode_id, {0, kMiB}, {}));
  ASSERT_OK(clients[0]->flush_mutations());
  EXPECT_THAT(clients[0]->check_file_system().value().defects, testing::IsEmpty());
  ASSERT_OK(clients[0]->unlink_file("/d/file"));
  ASSERT_OK(clients[0]->flush_mutations());
  EXPECT_LT(clients[0]->check_file_system().value().used.bytes, kKiB);
}

TEST(SparseFile, ZeroingCompletesAlthoughItsTwoPartialBlocksExceedTheCache) {
  SimulatedCluster cluster;
  std::string expected = make_content(4 * kBlockBytes);
  const InodeId inode_id = add_writer(cluster, "/d").create_file("/d/file", expected).value();
  TestClient& client = cluster.add_client({.client = {.memory_limit_bytes = 16 * kKiB}});

  ASSERT_OK(allocate_range(client, inode_id, {100, 100 + (3 * kBlockBytes)}, {.is_zeroing = true}));

  expected.replace(100, 3 * kBlockBytes, 3 * kBlockBytes, '\0');
  EXPECT_TRUE(client.read_file("/d/file") == expected);
}

TEST(SparseFile, AnUnlistedHoleReadsAsZerosBeforeItsCommit) {
  constexpr uint64_t kBlockCount = 2 * (uint64_t{kMaxHoleCount} + 4);
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const InodeId inode_id = writer.create_file("/d/file").value();
  std::string expected = make_content(kBlockCount * kBlockBytes);
  for (uint64_t offset = 0; offset < expected.size(); offset += kBlockBytes) {
    ASSERT_OK(writer.write_file("/d/file", offset, expected.substr(offset, kBlockBytes)));
  }
  TestClient& puncher = cluster.add_client();
  for (uint64_t offset = 0; offset < expected.size(); offset += 2 * kBlockBytes) {
    ASSERT_OK(allocate_range(puncher, inode_id, {offset, offset + kBlockBytes},
                             {.is_zeroing = true, .is_reserving = false}));
    expected.replace(offset, kBlockBytes, kBlockBytes, '\0');
  }
  EXPECT_TRUE(puncher.read_file("/d/file") == expected);
  EXPECT_TRUE(writer.read_file("/d/file") == expected);
}

}  // namespace
}  // namespace epochfs::client
