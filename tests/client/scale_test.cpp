#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <string>

#include "client/client_fixture.h"
#include "model/limits.h"
#include "support/seeded_random.h"
#include "support/temporary_directory.h"

namespace epochfs::client {
namespace {

TEST(Scale, ARecallDoesNotExpireASessionWhoseBatchTakesLongerThanALeasePeriod) {
  SimulatedCluster cluster({.wan_link = {.latency = 20ms, .bytes_per_second = 125'000}});
  TestClient& writer = add_writer(cluster, "/d");
  TestClient& reader = cluster.add_client();
  const SessionId session_id = writer.get_status().session_id;
  ASSERT_OK(writer.create_file("/d/a", make_content(6 * kMiB)));

  ASSERT_OK(reader.get_attributes("/d/a"));

  ASSERT_OK(writer.flush_mutations());
  cluster.run_for(cluster.get_options().lease_duration);
  EXPECT_EQ(writer.get_status().session_id, session_id);
}

TEST(Scale, AReadCompletesWhileAppendedBlocksOfItsFileAreEvicted) {
  SimulatedCluster cluster;
  const std::string content = make_content(2 * kMiB);
  TestClient& client = add_writer(cluster, "/d", {.client = {.memory_limit_bytes = 8 * kMiB}});
  const InodeId inode_id = client.create_file("/d/a", content).value();
  ASSERT_OK(client.flush_mutations());

  const auto data = client.start_attempt(
      [&](Operation& operation) { return operation.read_data(inode_id, 0, kBlockBytes); });
  for (uint64_t index = 0; index < 100 && !data->has_value(); ++index) {
    ASSERT_OK(client.write_file("/d/a", content.size() + (index * kBlockBytes),
                                content.substr(0, kBlockBytes)));
    cluster.run_for(10ms);
  }

  ASSERT_TRUE(data->has_value());
  EXPECT_TRUE(**data == content.substr(0, kBlockBytes));
}

TEST(Scale, ConcurrentReadsAndWritesMatchAStringWhileBothCachesOverflow) {
  for (const uint64_t disk_cache_bytes : {uint64_t{0}, 300 * kKiB}) {
    const TemporaryDirectory directory;
    SimulatedCluster cluster;
    TestClient& client = add_writer(
        cluster, "/d",
        {.client = {
             .memory_limit_bytes = 2 * kMiB,
             .disk_cache = {.path = directory.get_path(), .capacity_bytes = disk_cache_bytes}}});
    std::string expected = make_content(32 * kBlockBytes);
    const InodeId inode_id = client.create_file("/d/a", expected).value();
    SeededRandom random(1);
    for (int round = 0; round < 300; ++round) {
      client.start_attempt([&, offset = random.draw_below(expected.size() - (4 * kBlockBytes))](
                               Operation& operation) {
        Result<std::string> data = operation.read_data(inode_id, offset, 4 * kBlockBytes);
        EXPECT_TRUE(!data || *data == expected.substr(offset, 4 * kBlockBytes)) << offset;
        return data;
      });
      const uint64_t offset = random.draw_below(26) * kBlockBytes;
      const std::string data = make_content(
          (random.draw_between(1, 6) * kBlockBytes) - (random.draw_chance(20) ? 1 : 0), round);
      ASSERT_OK(client.run_attempt([&](Operation& operation) {
        Result<uint64_t> result = operation.write_data(inode_id, offset, data, {});
        if (result) {
          expected.replace(offset, data.size(), data);
        }
        return result;
      }));
      cluster.run_for(std::chrono::milliseconds(random.draw_below(30)));
    }
    EXPECT_TRUE(client.read_file("/d/a") == expected);
    client.crash_client();
  }
}

TEST(Scale, EachOfManyWritersOnAnEmptyFileSystemKeepsAGrant) {
  SimulatedCluster cluster({.capacity_bytes = 128 * kMiB});
  std::vector<TestClient*> writers;
  writers.reserve(60);
  for (int index = 0; index < 60; ++index) {
    writers.push_back(&add_writer(cluster, fmt::format("/{}", index)));
  }
  for (const TestClient* writer : writers) {
    EXPECT_GE(writer->get_status().unused_grant.bytes, 16 * kKiB) << writer->get_address();
  }
}

TEST(Scale, LeasesOnDeletedFilesDoNotAccumulate) {
  constexpr int kFileCount = 700;
  SimulatedCluster cluster;
  TestClient& producer = add_writer(cluster, "/d");
  TestClient& consumer = cluster.add_client();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(producer.create_file("/d/job"));
    ASSERT_OK(consumer.unlink_file("/d/job"));
    ASSERT_OK(producer.create_file("/d/job"));
    ASSERT_OK(producer.unlink_file("/d/job"));
  }
  cluster.run_for(10s);
  for (const TestClient* client : {&producer, &consumer}) {
    const ClientStatus status = client->get_status();
    EXPECT_LT(status.exclusive_lease_count + status.shared_lease_count, kFileCount / 2);
  }
}

TEST(Scale, AWriteSucceedsThatNeedsMorePinsThanOneRequestMayName) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  InodeId parent_id = kRootInodeId;
  const auto create_subdirectory = [&](Operation& operation) {
    return operation.create_object(parent_id, "d", {.type = proto::FILE_TYPE_DIRECTORY})
        .map([&](const InodeView& view) { parent_id = view.inode_id; });
  };
  for (int depth = 0; depth < 9000; ++depth) {
    ASSERT_OK(writer.run_attempt(create_subdirectory));
  }
  cluster.run_for(6min);  // The pins become shared leases.

  ASSERT_OK(writer.run_attempt(create_subdirectory));
  ASSERT_OK(writer.flush_mutations());
}

TEST(Scale, OneOperationListsADirectoryThatNeedsSeveralGrants) {
  constexpr size_t kFileCount = 40'000;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{:0250}", index)));
  }
  ASSERT_OK(writer.flush_mutations());
  TestClient& reader = cluster.add_client();
  reader.set_timeout(5s);

  const Result<std::vector<std::string>> names = reader.list_directory("/d");

  ASSERT_OK(names);
  EXPECT_EQ(names->size(), kFileCount);
}

TEST(Scale, ADirectoryWhoseExtendedAttributesExceedOneMessageIsCommittedAndRead) {
  constexpr int kFileCount = 600;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const std::string value = make_content(kMaxExtendedAttributeBytes - kKiB);
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/d/{}", index);
    ASSERT_OK(writer.create_file(path));
    ASSERT_OK(writer.set_attributes(path, {.extended_attribute = {{"user.a", value}}}));
  }
  TestClient& reader = cluster.add_client();
  for (int index = 0; index < kFileCount; ++index) {
    const Result<ObjectAttributes> file = reader.get_attributes(fmt::format("/d/{}", index));
    ASSERT_OK(file);
    ASSERT_TRUE(file->access.extended_attributes(0).value() == value);
  }
}

}  // namespace
}  // namespace epochfs::client
