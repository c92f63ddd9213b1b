// The records that a grant omits: the stored working set, and the pages of the office cache.
#include <fmt/format.h>

#include <string>
#include <vector>

#include "base/probe.h"
#include "client/client_fixture.h"
#include "support/file_damage.h"
#include "support/temporary_directory.h"

namespace epochfs::client {
namespace {

constexpr Duration kRoundTrip = 40ms;
constexpr int kDirectoryCount = 60;
constexpr int kFileCount = 40;

class CachedRecords : public testing::Test {
 protected:
  explicit CachedRecords(uint64_t office_cache_bytes = 0)
      : cluster({.office_cache_bytes = office_cache_bytes}) {}

  static std::string get_path(int directory_index, int file_index) {
    return fmt::format("/tree/{}/{}", directory_index, file_index);
  }
  static std::string get_content(int directory_index, int file_index) {
    return make_content(200, (directory_index * kFileCount) + file_index);
  }

  static void create_tree(TestClient& writer) {
    ASSERT_OK(writer.create_directory("/tree"));
    for (int directory_index = 0; directory_index < kDirectoryCount; ++directory_index) {
      ASSERT_OK(writer.create_directory(fmt::format("/tree/{}", directory_index)));
      for (int index = 0; index < kFileCount; ++index) {
        ASSERT_OK(writer.create_file(get_path(directory_index, index),
                                     get_content(directory_index, index)));
      }
    }
  }

  void create_unleased_tree() {
    TestClient& writer = cluster.add_client();
    create_tree(writer);
    ASSERT_OK(writer.shut_down());
  }

  // Returns the bytes that it downloaded.
  uint64_t read_tree(TestClient& reader, int first_directory_index = 0) {
    cluster.run_for(200ms);
    const uint64_t initial_bytes = reader.get_status().wan_received_bytes;
    for (int directory_index = first_directory_index; directory_index < kDirectoryCount;
         ++directory_index) {
      for (int index = 0; index < kFileCount; ++index) {
        EXPECT_TRUE(reader.read_file(get_path(directory_index, index)) ==
                    get_content(directory_index, index));
      }
    }
    return reader.get_status().wan_received_bytes - initial_bytes;
  }

  TestClient& restart_client(TestClient& client) {
    EXPECT_THAT(client.shut_down(), Succeeds());
    client.crash_client();
    return cluster.add_client(options);
  }

  TemporaryDirectory directory;
  SimulatedCluster cluster;
  TestClientOptions options{
      .client = {.disk_cache = {.path = directory.get_path(),
                                .synchronous_reads = disk_cache::SynchronousReads::kAll}}};
};

TEST_F(CachedRecords, AReadTreeIsRevalidatedAfterARestartAndAfterAnExpiry) {
  create_unleased_tree();
  TestClient& predecessor = cluster.add_client(options);
  const uint64_t cold_bytes = read_tree(predecessor);

  TestClient& reader = restart_client(predecessor);
  EXPECT_LT(read_tree(reader), cold_bytes / 50);
  EXPECT_LT(reader.get_status().prefetch.wait_duration, 3 * kRoundTrip);

  const SessionId session_id = reader.get_status().session_id;
  cluster.isolate_host(reader.get_address());
  cluster.run_for(60s);
  cluster.heal_all_cuts();
  cluster.run_for(10s);
  EXPECT_LT(read_tree(reader), cold_bytes / 50);
  EXPECT_NE(reader.get_status().session_id, session_id);
  EXPECT_LT(reader.get_status().prefetch.wait_duration, 6 * kRoundTrip);
}

TEST_F(CachedRecords, AWriterRegainsItsFilesAndDirectoriesInFewRoundTrips) {
  TestClient& predecessor = cluster.add_client(options);
  create_tree(predecessor);

  TestClient& writer = restart_client(predecessor);
  EXPECT_LT(read_tree(writer), 10 * kKiB);
  ASSERT_OK(writer.create_file("/tree/new"));
  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK(writer.create_file(get_path(index, kFileCount)));
  }

  EXPECT_LT(writer.get_status().prefetch.wait_duration, 5 * kRoundTrip);
  ASSERT_OK(writer.flush_mutations());
  EXPECT_EQ(cluster.add_client().list_directory("/tree/7")->size(), kFileCount + 1);
}

TEST_F(CachedRecords, ShowCommittedAndUncommittedChangesOfOtherSessions) {
  TestClient& predecessor = cluster.add_client(options);
  create_tree(predecessor);
  TestClient& reader = restart_client(predecessor);
  TestClient& other = cluster.add_client();
  for (const int index : {0, 1}) {
    ASSERT_OK(other.flush_mutations());
    cluster.run_for(60s);  // Its exclusive leases become shared.
    ASSERT_OK(other.write_file(get_path(index, 0), 0, make_content(300)));
    ASSERT_OK(other.rename_path(get_path(index, 1), get_path(index, 99)));
    ASSERT_OK(other.unlink_file(get_path(index, 2)));
    ASSERT_OK(other.set_attributes(get_path(index, 3), {.mode = 0400}));
  }
  const uint64_t recall_count = other.get_status().recall_count;
  read_tree(reader, kDirectoryCount);
  ASSERT_OK(reader.list_directory("/"));
  cluster.run_for(200ms);
  EXPECT_EQ(other.get_status().recall_count, recall_count);

  for (const int index : {0, 1}) {
    EXPECT_TRUE(reader.read_file(get_path(index, 0)) == make_content(300));
    EXPECT_TRUE(reader.read_file(get_path(index, 99)) == get_content(index, 1));
    for (const int file_index : {1, 2}) {
      EXPECT_THAT(reader.get_attributes(get_path(index, file_index)),
                  FailsWith(std::errc::no_such_file_or_directory));
    }
    EXPECT_EQ(reader.get_attributes(get_path(index, 3))->access.mode(), 0400);
  }
  read_tree(reader, 2);
}

TEST_F(CachedRecords, AnObjectThatACredentialCanNoLongerReachIsNotRevalidated) {
  create_unleased_tree();
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  options.credential = credential;
  TestClient& predecessor = cluster.add_client(options);
  read_tree(predecessor);
  const InodeId inode_id = predecessor.get_attributes(get_path(0, 0))->inode_id;
  TestClient& reader = restart_client(predecessor);
  TestClient& owner = cluster.add_client();
  ASSERT_OK(owner.set_attributes("/tree/0", {.mode = 0700}));
  ASSERT_OK(owner.shut_down());

  EXPECT_LT(read_tree(reader, 1), 10 * kKiB);

  const auto outcome = reader.start_attempt(
      [inode_id](Operation& operation) { return operation.read_data(inode_id, 0, 10); });
  ASSERT_TRUE(cluster.get_world().run_until([&] { return outcome->has_value(); }));
  EXPECT_THAT(**outcome, FailsWith(std::errc::permission_denied));
}

TEST_F(CachedRecords, SurviveFourSessionsThatDoNotUseThem) {
  TestClient* client = &cluster.add_client(options);
  create_tree(*client);
  for (int index = 0; index <= 5; ++index) {
    client = &restart_client(restart_client(*client));  // An idle session does not count.
    ASSERT_OK(client->list_directory("/"));
    cluster.run_for(1s);
    EXPECT_EQ(client->get_status().cached_object_count > uint64_t{kDirectoryCount} * kFileCount,
              index < 5)
        << index;
  }
}

TEST_F(CachedRecords, ARevalidationContinuesAfterAFullReply) {
  TestClient& predecessor = cluster.add_client(options);
  create_tree(predecessor);
  TestClient& reader = restart_client(predecessor);
  TestClient& other = cluster.add_client();
  constexpr int kGrownFileCount = 7000;
  for (int index = kFileCount; index < kGrownFileCount; ++index) {
    ASSERT_OK(other.create_file(get_path(0, index)));
  }
  ASSERT_OK(other.shut_down());
  const uint64_t continuation_count = get_probe_counter("client.revalidation_continued");
  ASSERT_OK(reader.list_directory("/"));

  EXPECT_LT(read_tree(reader, 1), kKiB);
  EXPECT_GT(get_probe_counter("client.revalidation_continued"), continuation_count);
  EXPECT_EQ(reader.list_directory("/tree/0")->size(), kGrownFileCount);
}

TEST_F(CachedRecords, DamageIsAMiss) {
  options.client.memory_limit_bytes = 16 * kMiB;
  TestClient* client = &cluster.add_client(options);
  create_tree(*client);
  for (int round = 0; round < 12; ++round) {
    client = &restart_client(*client);
    damage_random_file(directory.get_path(), cluster.get_world().get_random());
    read_tree(*client);
  }
}

class OfficePages : public CachedRecords {
 protected:
  explicit OfficePages(uint64_t office_cache_bytes = kGiB) : CachedRecords(office_cache_bytes) {
    create_unleased_tree();
  }
};

TEST_F(OfficePages, ASecondMountDownloadsOnlyKeysAndChangedPages) {
  const uint64_t cold_bytes = read_tree(cluster.add_client());
  TestClient& writer = cluster.add_client();
  ASSERT_OK(writer.set_attributes(get_path(30, 7), {.mode = 0400}));
  ASSERT_OK(writer.shut_down());

  TestClient& reader = cluster.add_client();
  EXPECT_LT(read_tree(reader), cold_bytes / 7);
  EXPECT_EQ(reader.get_attributes(get_path(30, 7))->access.mode(), 0400);
}

class EvictedOfficePages : public OfficePages {
 protected:
  EvictedOfficePages() : OfficePages(64 * kKiB) {}
};

TEST_F(EvictedOfficePages, AreRequestedFromTheShardAgain) {
  read_tree(cluster.add_client());
  const uint64_t miss_count = get_probe_counter("client.page_missed");
  TestClient& reader = cluster.add_client();
  read_tree(reader);
  EXPECT_GT(get_probe_counter("client.page_missed"), miss_count);
  EXPECT_LT(reader.get_status().prefetch.wait_duration, 30 * kRoundTrip);
}

}  // namespace
}  // namespace epochfs::client
