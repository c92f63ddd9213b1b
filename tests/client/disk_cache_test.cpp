#include <filesystem>
#include <set>

#include "client/client_fixture.h"
#include "model/limits.h"
#include "support/file_damage.h"
#include "support/temporary_directory.h"

namespace epochfs::client {
namespace {

class CachedData : public testing::Test {
 protected:
  TestClient& add_caching_client(uint64_t memory_limit_bytes = kGiB) {
    return cluster.add_client({.client = {.memory_limit_bytes = memory_limit_bytes,
                                          .disk_cache = {.path = directory.get_path()}}});
  }

  TestClient& restart_client(TestClient& client) {
    EXPECT_THAT(client.shut_down(), Succeeds());
    client.crash_client();
    return add_caching_client();
  }

  void expect_read_without_request(TestClient& client, std::string_view path = "/d/a") const {
    const uint64_t request_count = client.get_status().block_request_count;
    EXPECT_TRUE(client.read_file(path) == content);
    EXPECT_EQ(client.get_status().block_request_count, request_count);
  }

  TemporaryDirectory directory;
  SimulatedCluster cluster;
  TestClient& other = add_writer(cluster, "/d");
  std::string content = make_content(300 * kKiB);
};

TEST_F(CachedData, ServesDataThatWasEvictedFromMemory) {
  TestClient& writer = add_caching_client(4 * kMiB);
  content = make_content(6 * kMiB);
  ASSERT_OK(writer.create_file("/d/a", content));
  expect_read_without_request(writer);
}

TEST_F(CachedData, SurvivesChangesOfModeAndLinkCount) {
  ASSERT_OK(other.create_file("/d/a", content));
  TestClient& reader = cluster.add_client();
  ASSERT_OK(reader.read_file("/d/a"));
  ASSERT_OK(other.set_attributes("/d/a", {.mode = 0600}));
  expect_read_without_request(reader);
  ASSERT_OK(reader.link_file("/d/a", "/d/b"));
  expect_read_without_request(other);
}

TEST_F(CachedData, ReadAndWrittenFilesSurviveARestart) {
  content = make_content(9 * kMiB);
  ASSERT_OK(other.create_file("/d/a", content));
  TestClient& client = add_caching_client(32 * kMiB);
  ASSERT_OK(client.read_file("/d/a"));
  ASSERT_OK(client.create_file("/d/temporary", content));
  ASSERT_OK(client.rename_path("/d/temporary", "/d/b"));

  TestClient& successor = restart_client(client);
  expect_read_without_request(successor);
  expect_read_without_request(successor, "/d/b");
}

TEST_F(CachedData, UnchangedBlocksFollowTheVersionOfAnOwnWrite) {
  ASSERT_OK(other.create_file("/d/a", content));
  TestClient& reader = add_caching_client();
  ASSERT_OK(reader.read_file("/d/a"));
  TestClient& writer = restart_client(reader);
  ASSERT_OK(writer.write_file("/d/a", 7, "changed"));
  content.replace(7, 7, "changed");
  expect_read_without_request(restart_client(writer));
}

TEST_F(CachedData, KeepsSavedDataAndDropsDiscardedDataAfterACut) {
  TestClient& client = add_caching_client();
  ASSERT_OK(client.create_file("/d/a", content));
  ASSERT_OK(client.flush_mutations());
  cluster.run_for(1s);
  ASSERT_OK(client.create_file("/d/b", content));
  ASSERT_OK(client.save_mutations());
  cluster.isolate_host(client.get_address());
  ASSERT_OK(client.write_file("/d/a", 0, "discarded"));
  cluster.run_for(60s);
  cluster.heal_all_cuts();
  cluster.run_for(10s);

  ASSERT_TRUE(client.get_client().acknowledge_discarded_epochs());
  expect_read_without_request(client, "/d/b");
  EXPECT_TRUE(client.read_file("/d/a") == content);
}

TEST_F(CachedData, FetchesDamagedAndOutdatedBlocksAgain) {
  ASSERT_OK(other.create_file("/d/a", content));
  TestClient* client = &add_caching_client();
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(client->read_file("/d/a") == content);
    client = &restart_client(*client);
    if (round % 3 == 0) {
      content = make_content(content.size(), round);
      ASSERT_OK(other.write_file("/d/a", 0, content));
    } else {
      damage_random_file(directory.get_path(), cluster.get_world().get_random());
    }
  }
}

TEST_F(CachedData, DropsThePartialBlocksOfAWriteOnlyFile) {
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  TestClient& writer = cluster.add_client(
      {.client = {.disk_cache = {.path = directory.get_path()}}, .credential = credential});
  for (const uint64_t size_bytes : {300 * kKiB, 9 * kMiB}) {
    const std::string path = fmt::format("/d/{}", size_bytes);
    content = make_content(size_bytes);
    ASSERT_OK(other.create_file(path, content, 0622));
    ASSERT_OK(writer.write_file(path, 7, "changed"));
    ASSERT_OK(other.set_attributes(path, {.mode = 0666}));
    EXPECT_TRUE(writer.read_file(path) == content.replace(7, 7, "changed"));
  }
}

TEST_F(CachedData, ACommitRepeatsNoFetchOfUnchangedBlocks) {
  content = make_content(kMiB);
  const InodeId inode_id = other.create_file("/d/a", content).value();
  TestClient& client = cluster.add_client();
  ASSERT_OK(client.write_file("/d/a", kMiB, "x"));
  const auto result = client.start_attempt(
      [=](Operation& operation) { return operation.read_data(inode_id, 0, kMiB); });
  for (uint64_t offset = kMiB; offset < kMiB + 100 && !result->has_value(); ++offset) {
    ASSERT_OK(client.write_file("/d/a", offset, "x"));
    ASSERT_OK(client.flush_mutations());
  }
  EXPECT_TRUE(*result == content);
  EXPECT_EQ(client.get_status().block_request_count, 1);
}

TEST_F(CachedData, AClientStartsWithoutACacheThatCannotBeOpened) {
  ASSERT_OK(other.create_file("/d/a", content));
  std::filesystem::create_directory(directory.get_path() / "IDENTITY");
  EXPECT_TRUE(add_caching_client().read_file("/d/a") == content);
}

// Both clusters assign the same inode id and sequences.
TEST_F(CachedData, ServesNothingToANewClusterWithTheSameCredentials) {
  const ClientOptions options{.home_shard_id = 0, .disk_cache = {.path = directory.get_path()}};
  std::set<InodeId> inode_ids;
  for (const uint64_t seed : {1, 2}) {
    SimulatedCluster new_cluster({.seed = seed});
    content = make_content(content.size(), seed);
    TestClient& writer = add_writer(new_cluster, "/d", {.client = {.home_shard_id = 0}});
    inode_ids.insert(writer.create_file("/d/a", content).value());
    TestClient& reader = new_cluster.add_client({.client = options});
    EXPECT_TRUE(reader.read_file("/d/a") == content);
    ASSERT_OK(reader.shut_down());
  }
  EXPECT_EQ(inode_ids.size(), 1);
}

TEST_F(CachedData, RandomWritesToANewSparseFileFetchNothing) {
  const InodeId inode_id = other.create_file("/d/a").value();
  ASSERT_OK(other.set_attributes("/d/a", {.size_bytes = kGiB}));
  for (int count = 0; count < 500; ++count) {
    const uint64_t offset = cluster.get_world().get_random().draw_between(1, kGiB - 2);
    ASSERT_OK(other.write_file("/d/a", offset, "x"));
    ASSERT_OK(other.flush_mutations());
    EXPECT_EQ(other.run_attempt([&](Operation& operation) {
      return operation.read_data(inode_id, offset - 1, 3);
    }),
              std::string("\0x\0", 3));
  }
  EXPECT_EQ(other.get_status().block_request_count, 0);
}

}  // namespace
}  // namespace epochfs::client
