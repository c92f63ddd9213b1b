#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

using testing::ElementsAre;

constexpr int kDirectoryCount = 60;
constexpr int kFileCount = 50;
// A writer declines the recalls of a prefetch in the first second after a change.
constexpr Duration kIdleDuration = 1s;

std::string get_file_path(int directory_index, int file_index) {
  return fmt::format("/d/{}/{}", directory_index, file_index);
}

void create_tree(TestClient& writer) {
  for (int directory_index = 0; directory_index < kDirectoryCount; ++directory_index) {
    ASSERT_OK(writer.create_directory(fmt::format("/d/{}", directory_index)));
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      ASSERT_OK(writer.create_file(get_file_path(directory_index, file_index),
                                   make_content(3000, file_index)));
    }
  }
}

TEST(Sharing, AColdReaderFetchesALeasedTreeInFewRequests) {
  SimulatedCluster cluster;
  create_tree(add_writer(cluster, "/d"));
  cluster.run_for(kIdleDuration);
  TestClient& reader = cluster.add_client();
  for (int directory_index = 0; directory_index < kDirectoryCount; ++directory_index) {
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      ASSERT_TRUE(reader.read_file(get_file_path(directory_index, file_index)) ==
                  make_content(3000, file_index));
    }
  }
  EXPECT_LT(reader.get_status().lease_request_count, 25);
  EXPECT_LT(reader.get_status().block_request_count, 50);
}

TEST(Sharing, ATraversalOfATreeThatExceedsTheCacheDoesNotRefetchWhatItPassed) {
  SimulatedCluster cluster;
  create_tree(add_writer(cluster, "/d"));
  const auto measure_traversal = [&](uint64_t memory_limit_bytes) {
    TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = memory_limit_bytes}});
    std::vector<std::string> directories = reader.list_directory("/d").value();
    std::ranges::sort(directories, {}, get_entry_position);  // The order of readdir.
    for (const std::string& directory : directories) {
      for (int file_index = 0; file_index < kFileCount; ++file_index) {
        EXPECT_TRUE(reader.get_attributes(fmt::format("/d/{}/{}", directory, file_index)));
      }
    }
    return reader.get_status().wan_received_bytes;
  };

  const uint64_t unlimited_bytes = measure_traversal(kGiB);
  EXPECT_LT(measure_traversal(256 * kKiB), 2 * unlimited_bytes);
}

TEST(Sharing, AColdClientDeletesALeasedTreeInFewRequests) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  create_tree(writer);
  cluster.run_for(kIdleDuration);
  TestClient& remover = cluster.add_client();
  for (int directory_index = 0; directory_index < kDirectoryCount; ++directory_index) {
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      ASSERT_OK(remover.unlink_file(get_file_path(directory_index, file_index)));
    }
    ASSERT_OK(remover.remove_directory(fmt::format("/d/{}", directory_index)));
  }
  EXPECT_LT(remover.get_status().lease_request_count, 50);
  EXPECT_THAT(writer.list_directory("/d").value(), ElementsAre());
}

TEST(Sharing, ExclusiveLeasesOnATreeBecomeEdgeBackedInFewRequests) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  create_tree(writer);
  for (int index = 0; index < 12; ++index) {
    ASSERT_OK(writer.create_directory(fmt::format("/d/{}/empty", index)));
  }
  cluster.run_for(kIdleDuration);
  // Removing directories prefetches the tree without edge backing, which removing files then needs.
  TestClient& remover = cluster.add_client();
  for (int index = 0; index < 12; ++index) {
    ASSERT_OK(remover.remove_directory(fmt::format("/d/{}/empty", index)));
  }
  for (int directory_index = 0; directory_index < kDirectoryCount; ++directory_index) {
    for (int file_index = 0; file_index < kFileCount; ++file_index) {
      ASSERT_OK(remover.unlink_file(get_file_path(directory_index, file_index)));
    }
  }
  EXPECT_LT(remover.get_status().lease_request_count, 60);
}

TEST(Sharing, ARenameBetweenShardsIsNeverSeenHalfDone) {
  SimulatedCluster cluster;
  TestClient& mover = add_writer(cluster, "/a", {.client = {.home_shard_id = 0}});
  TestClient& observer = add_writer(cluster, "/b", {.client = {.home_shard_id = 1}});
  const InodeId first_id = mover.get_attributes("/a")->inode_id;
  const InodeId second_id = mover.get_attributes("/b")->inode_id;
  ASSERT_NE(get_shard_id(first_id), get_shard_id(second_id));
  ASSERT_OK(mover.create_file("/a/file"));

  for (int round = 0; round < 20; ++round) {
    const bool is_forward = round % 2 == 0;
    const auto rename = mover.start_attempt([&](Operation& operation) {
      return operation.rename_entry(is_forward ? first_id : second_id, "file",
                                    is_forward ? second_id : first_id, "file",
                                    RenameMode::kReplace);
    });
    cluster.run_for(round * 9ms);
    if (round % 5 == 4) {
      cluster.crash_all_servers();
      cluster.restart_all_servers();
    }
    const Result<int> name_count = observer.run_attempt([&](Operation& operation) -> Result<int> {
      int count = 0;
      for (const InodeId directory_id : {first_id, second_id}) {
        RETURN_IF_ERROR(
            operation.list_entries(directory_id, 0, [&](const EntryView&) { return ++count; }));
      }
      return count;
    });
    EXPECT_EQ(name_count, 1);
    ASSERT_TRUE(cluster.get_world().run_until([&] { return rename->has_value(); }, 60s));
    ASSERT_OK(**rename);
  }
}

TEST(Sharing, ConcurrentDirectoryMovesFormNoCycle) {
  SimulatedCluster cluster;
  TestClient& first = add_writer(cluster, "/a");
  TestClient& second = add_writer(cluster, "/b");
  const InodeId first_id = first.get_attributes("/a")->inode_id;
  const InodeId second_id = first.get_attributes("/b")->inode_id;
  const auto first_move = first.start_attempt([&](Operation& operation) {
    return operation.rename_entry(kRootInodeId, "a", second_id, "a", RenameMode::kReplace);
  });
  const auto second_move = second.start_attempt([&](Operation& operation) {
    return operation.rename_entry(kRootInodeId, "b", first_id, "b", RenameMode::kReplace);
  });
  cluster.run_for(5s);

  ASSERT_TRUE(first_move->has_value() && second_move->has_value());
  EXPECT_NE((*first_move)->has_value(), (*second_move)->has_value());
  EXPECT_EQ(cluster.add_client().list_directory("/")->size(), 1);
}

TEST(Sharing, AReferencedFileOutlivesItsNameAndIsThenFreed) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const Space initial_usage = writer.get_space_usage()->used;
  const std::string content = make_content(200 * kKiB);
  const InodeId inode_id = writer.create_file("/d/a", content).value();
  TestClient& reader = cluster.add_client();
  ASSERT_OK(reader.get_attributes("/d/a"));
  reader.get_client().add_reference(inode_id);

  ASSERT_OK(writer.unlink_file("/d/a"));
  ASSERT_OK(writer.flush_mutations());
  EXPECT_TRUE(reader.run_attempt([&](Operation& operation) {
    return operation.read_data(inode_id, 0, kMiB);
  }) == content);

  reader.get_client().drop_references(inode_id, 1);
  cluster.run_for(5s);
  EXPECT_EQ(writer.get_space_usage()->used, initial_usage);
}

TEST(Sharing, AfterAnIdleMinuteOnlyOwnObjectsAreStillExclusive) {
  SimulatedCluster cluster({.site_count = 2});
  TestClient& other = add_writer(cluster, "/other", {.site_index = 1});
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(other.create_file("/other/a"));
  ASSERT_OK(writer.write_file("/other/a", 0, "changed"));
  for (const char* path : {"/d/a", "/d/b"}) {
    ASSERT_OK(writer.create_file(path));
  }
  cluster.run_for(60s);
  const uint64_t request_count = writer.get_status().lease_request_count;
  for (const char* path : {"/d/a", "/d/b"}) {
    ASSERT_OK(writer.write_file(path, 0, "changed"));
  }
  EXPECT_EQ(writer.get_status().lease_request_count, request_count + 1);  // The pin on the root.

  cluster.cut_site(0);
  EXPECT_EQ(other.read_file("/other/a"), "changed");
}

TEST(Sharing, IdleExclusiveLeasesAreDowngraded) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/a", "content"));
  cluster.run_for(6min);
  const uint64_t recall_count = writer.get_status().recall_count;

  EXPECT_EQ(cluster.add_client().read_file("/d/a"), "content");
  EXPECT_EQ(writer.get_status().recall_count, recall_count);
  writer.set_timeout(1ms);
  EXPECT_EQ(writer.read_file("/d/a"), "content");
}

}  // namespace
}  // namespace epochfs::client
