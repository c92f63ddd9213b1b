#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "client/client_fixture.h"
#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

constexpr Duration kRoundTrip = 40ms;

struct TreeShape {
  int depth = 2;
  int subdirectory_count = 6;
  int file_count = 10;
};

// Returns the paths of the files.
std::vector<std::string> create_tree(TestClient& writer, const std::string& root, TreeShape shape) {
  EXPECT_THAT(writer.create_directory(root), Succeeds());
  std::vector<std::string> paths;
  for (int index = 0; index < shape.file_count; ++index) {
    paths.push_back(fmt::format("{}/file{}", root, index));
    EXPECT_THAT(writer.create_file(paths.back()), Succeeds());
  }
  if (shape.depth-- > 0) {
    for (int index = 0; index < shape.subdirectory_count; ++index) {
      std::ranges::move(create_tree(writer, fmt::format("{}/directory{}", root, index), shape),
                        std::back_inserter(paths));
    }
  }
  return paths;
}

// Visits a tree as `find -ls` does, or as `rm -r` does, at 25,000 paths per second.
class TreeWalker {
 public:
  TreeWalker(SimulatedCluster& cluster, TestClient& client) : cluster_(cluster), client_(client) {}

  // Returns the number of paths.
  size_t walk_tree(const std::string& path, bool removes_paths = false) {
    cluster_.run_for(40us);
    const ObjectAttributes object = client_.get_attributes(path).value();
    if (object.access.type() != proto::FILE_TYPE_DIRECTORY) {
      EXPECT_TRUE(!removes_paths || client_.unlink_file(path));
      return 1;
    }
    std::vector<std::string> names = client_.list_directory(path).value();
    std::ranges::sort(names, {}, get_entry_position);
    size_t path_count = 1;
    for (const std::string& name : names) {
      path_count += walk_tree(fmt::format("{}/{}", path, name), removes_paths);
    }
    EXPECT_TRUE(!removes_paths || client_.remove_directory(path));
    return path_count;
  }

 private:
  SimulatedCluster& cluster_;
  TestClient& client_;
};

int64_t count_waited_round_trips(const TestClient& client) {
  return client.get_status().prefetch.wait_duration / kRoundTrip;
}

// Changes every directory of a tree from create_tree, and returns the time that this waited.
Duration rebuild_tree(TestClient& builder, const std::vector<std::string>& paths) {
  const Duration start_duration = builder.get_status().prefetch.wait_duration;
  for (const std::string& path : paths) {
    EXPECT_THAT(builder.write_file(path, 0, "changed"), Succeeds());
    EXPECT_THAT(builder.create_file(path + ".tmp"), Succeeds());
    EXPECT_THAT(builder.unlink_file(path + ".tmp"), Succeeds());
  }
  return builder.get_status().prefetch.wait_duration - start_duration;
}

class LiveSibling : public testing::TestWithParam<bool> {};

// The builder also wrote the siblings, so the holder alone does not tell the trees apart.
TEST_P(LiveSibling, KeepsItsLeasesWhileAnotherClientReadsOrRemovesTheOtherSiblings) {
  SimulatedCluster cluster;
  ASSERT_OK(add_writer(cluster, "/work").shut_down());
  TestClient& builder = cluster.add_client();
  for (int index = 0; index < 5; ++index) {
    create_tree(builder, fmt::format("/work/old{}", index), {.depth = 1});
  }
  const std::vector<std::string> live_paths = create_tree(builder, "/work/live", {});
  cluster.run_for(40s);
  // Most of the live tree is as old as its siblings, and the build pauses.
  ASSERT_OK(builder.write_file(live_paths.back(), 0, "changed"));
  cluster.run_for(5s);

  TreeWalker walker(cluster, cluster.add_client());
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(walker.walk_tree(fmt::format("/work/old{}", index), GetParam()), 77);
  }
  cluster.run_for(1s);

  ASSERT_OK(builder.get_attributes("/work/live"));  // The removals have recalled the parent.
  EXPECT_EQ(rebuild_tree(builder, live_paths), 0s);
}

INSTANTIATE_TEST_SUITE_P(Prefetch, LiveSibling, testing::Bool());

TEST(Prefetch, ALongListingOfTheParentLeavesPausedBuildsTheirLeases) {
  SimulatedCluster cluster;
  ASSERT_OK(add_writer(cluster, "/work").shut_down());
  TestClient& builder = cluster.add_client();
  std::vector<std::string> paths;
  for (int index = 0; index < 6; ++index) {
    paths = create_tree(builder, fmt::format("/work/{}", index), {.depth = 1});
  }
  cluster.run_for(5s);

  TestClient& lister = cluster.add_client();
  ASSERT_OK(lister.list_directory("/work"));
  for (int index = 0; index < 5; ++index) {
    ASSERT_OK(lister.get_attributes(fmt::format("/work/{}", index)));
  }
  cluster.run_for(1s);

  EXPECT_EQ(rebuild_tree(builder, paths), 0s);
}

TEST(Prefetch, OneLookupDoesNotFetchTheListingOfALargeDirectory) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/work");
  create_tree(writer, "/work/large", {.depth = 0, .file_count = 6000});
  ASSERT_OK(writer.shut_down());

  TestClient& reader = cluster.add_client();
  ASSERT_OK(reader.get_attributes("/work/large/file7"));
  EXPECT_LT(reader.get_status().wan_received_bytes, 32 * kKiB);
}

TEST(Prefetch, RemovingSiblingsLeavesTheLeasesOnATreeThatAnotherClientIsReading) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/work");
  for (const char* name : {"old0", "old1", "old2", "old3", "source"}) {
    create_tree(writer, fmt::format("/work/{}", name), {.depth = 1});
  }
  ASSERT_OK(writer.shut_down());
  TestClient& reader = cluster.add_client();
  TreeWalker(cluster, reader).walk_tree("/work/source");

  TreeWalker remover(cluster, cluster.add_client());
  for (int index = 0; index < 4; ++index) {
    remover.walk_tree(fmt::format("/work/old{}", index), true);
  }
  ASSERT_OK(reader.get_attributes("/work/source"));
  const Duration wait_duration = reader.get_status().prefetch.wait_duration;

  TreeWalker(cluster, reader).walk_tree("/work/source");
  EXPECT_EQ(reader.get_status().prefetch.wait_duration, wait_duration);
}

TEST(Prefetch, ClientsThatCreateDirectoriesUnderOneParentRecallNothingWithinThem) {
  SimulatedCluster cluster;
  add_writer(cluster, "/work");
  std::vector<std::pair<TestClient*, std::vector<std::string>>> builds;
  for (int index = 0; index < 8; ++index) {
    TestClient& builder = cluster.add_client();
    builds.emplace_back(&builder,
                        create_tree(builder, fmt::format("/work/{}", index), {.depth = 1}));
  }
  for (int round = 0; round < 6; ++round) {
    for (size_t index = 0; index < builds.size(); ++index) {
      ASSERT_OK(builds[index].first->create_directory(fmt::format("/work/{}.{}", index, round)));
    }
  }
  for (const auto& [builder, paths] : builds) {
    ASSERT_OK(builder->get_attributes(paths.front()));
    EXPECT_EQ(rebuild_tree(*builder, paths), 0s);
  }
}

TEST(Prefetch, AWalkOverTheTreeOfAnIdleWriterWaitsForFewRoundTrips) {
  for (const Duration idle_duration : {2s, 40s}) {
    SimulatedCluster cluster;
    TestClient& writer = cluster.add_client();
    create_tree(writer, "/tree", {.depth = 4});
    cluster.run_for(idle_duration);
    TestClient& reader = cluster.add_client();

    EXPECT_EQ(TreeWalker(cluster, reader).walk_tree("/tree"), 17105);

    EXPECT_LE(count_waited_round_trips(reader), 25);
  }
}

TEST(Prefetch, NewSiblingDirectoriesAreListedAndThenRemovedWithFewRequests) {
  constexpr int kDirectoryCount = 100;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  TestClient& reader = cluster.add_client();
  for (int index = 0; index < kDirectoryCount; ++index) {
    create_tree(writer, fmt::format("/tree/{}", index), {.depth = 0, .file_count = 1});
  }

  for (int index = 0; index < kDirectoryCount; ++index) {
    ASSERT_OK(reader.list_directory(fmt::format("/tree/{}", index)));
  }
  const uint64_t request_count = writer.get_status().lease_request_count;
  TreeWalker(cluster, writer).walk_tree("/tree", /*removes_paths=*/true);

  EXPECT_LT(reader.get_status().lease_request_count, kDirectoryCount / 2);
  EXPECT_LT(writer.get_status().lease_request_count - request_count, kDirectoryCount / 2);
}

TEST(Prefetch, AWalkOverNewEmptyDirectoriesWaitsForFewRoundTrips) {
  SimulatedCluster cluster;
  create_tree(cluster.add_client(), "/tree",
              {.depth = 1, .subdirectory_count = 3000, .file_count = 0});
  TestClient& reader = cluster.add_client();

  EXPECT_EQ(TreeWalker(cluster, reader).walk_tree("/tree"), 3001);

  EXPECT_LE(count_waited_round_trips(reader), 40);
}

TEST(Prefetch, AWriterAndAReaderThatAlternateInATreeWaitForFewRoundTrips) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  const std::vector<std::string> paths = create_tree(writer, "/tree", {.depth = 4});
  cluster.run_for(35s);
  TestClient& reader = cluster.add_client();
  TreeWalker(cluster, reader).walk_tree("/tree");
  cluster.run_for(2s);
  const int64_t writer_round_trip_count = count_waited_round_trips(writer);
  const int64_t reader_round_trip_count = count_waited_round_trips(reader);

  for (size_t index = 0; index < paths.size(); index += 77) {
    ASSERT_OK(writer.unlink_file(paths[index]));
    ASSERT_OK(writer.create_file(paths[index]));
    cluster.run_for(500us);
  }
  cluster.run_for(2s);
  TreeWalker(cluster, reader).walk_tree("/tree");

  EXPECT_LE(count_waited_round_trips(writer) - writer_round_trip_count, 15);
  EXPECT_LE(count_waited_round_trips(reader) - reader_round_trip_count, 15);
}

TEST(Prefetch, SavingTwoFilesDoesNotReclaimATreeFromItsReader) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  const std::vector<std::string> paths = create_tree(writer, "/tree", {.depth = 3});
  cluster.run_for(35s);
  TestClient& reader = cluster.add_client();
  TreeWalker(cluster, reader).walk_tree("/tree");
  cluster.run_for(35s);
  const uint64_t object_count = reader.get_status().cached_object_count;

  for (const std::string& path : {paths[paths.size() / 2], paths.back()}) {
    ASSERT_OK(writer.create_file(path + ".new"));
    ASSERT_OK(writer.rename_path(path + ".new", path));
  }
  cluster.run_for(2s);

  EXPECT_GT(reader.get_status().cached_object_count, object_count - 50);
}

TEST(Prefetch, OccasionalEditsLeaveAReaderMostOfItsTree) {
  SimulatedCluster cluster;
  TestClient& reader = cluster.add_client();
  const std::vector<std::string> paths = create_tree(reader, "/tree", {.depth = 4});
  cluster.run_for(35s);
  TestClient& editor = cluster.add_client();

  for (size_t index = 0; index < 20; ++index) {
    ASSERT_OK(editor.write_file(paths[index * 5003 % paths.size()], 0, "changed"));
    cluster.run_for(2s);
  }

  EXPECT_GT(reader.get_status().cached_object_count, paths.size() / 2);
}

TEST(Prefetch, SiblingsBeyondTheCacheAreFetchedAboutOnceInEachOrder) {
  constexpr int kDirectoryCount = 300;
  constexpr int kFileCount = 60;
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  std::vector<std::string> names;
  for (int index = 0; index < kDirectoryCount; ++index) {
    names.push_back(std::to_string(index));
    create_tree(writer, "/tree/" + names.back(), {.depth = 0, .file_count = kFileCount});
  }
  ASSERT_OK(writer.shut_down());
  const auto visit_siblings = [&](bool removes_paths) {
    TestClient& client = cluster.add_client({.client = {.memory_limit_bytes = 768 * kKiB}});
    for (const std::string& name : names) {
      TreeWalker(cluster, client).walk_tree("/tree/" + name, removes_paths);
    }
    EXPECT_LT(count_waited_round_trips(client), kDirectoryCount / 3);
    EXPECT_LT(client.get_status().prefetch.object_count, kDirectoryCount * kFileCount * 3 / 2);
    ASSERT_OK(client.shut_down());
  };

  visit_siblings(/*removes_paths=*/false);
  std::ranges::sort(names);
  visit_siblings(/*removes_paths=*/false);
  std::ranges::sort(names, {}, get_entry_position);
  visit_siblings(/*removes_paths=*/true);
}

TEST(Prefetch, ReplacingFilesAboveAnotherClientsFinishedEditsCostsNoRoundTripPerFile) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  const std::vector<std::string> paths = create_tree(writer, "/tree", {.depth = 3});
  cluster.run_for(35s);
  TestClient& editor = cluster.add_client();
  for (size_t index = 35; index < paths.size(); index += 70) {
    ASSERT_OK(editor.write_file(paths[index], 0, "changed"));
  }
  cluster.run_for(2s);
  TreeWalker(cluster, writer).walk_tree("/tree");
  const Duration start_time = cluster.get_world().get_elapsed_time();

  for (const std::string& path : paths) {
    ASSERT_OK(writer.unlink_file(path));
    ASSERT_OK(writer.create_file(path));
  }

  EXPECT_LT((cluster.get_world().get_elapsed_time() - start_time) / kRoundTrip, 30);
}

TEST(Prefetch, ConcurrentLookupsInALargeDirectoryFetchLittleElse) {
  SimulatedCluster cluster;
  const std::vector<std::string> paths =
      create_tree(cluster.add_client(), "/d", {.depth = 0, .file_count = 20000});
  cluster.run_for(2s);
  TestClient& reader = cluster.add_client();

  size_t found_count = 0;
  for (size_t index = 0; index < 50; ++index) {
    reader.start_attempt([&, path = paths[index * 397]](Operation& operation) {
      return resolve_path(operation, path).map([&](InodeId) { ++found_count; });
    });
  }
  cluster.run_for(2s);

  EXPECT_EQ(found_count, 50);
  EXPECT_LT(reader.get_status().wan_received_bytes, 128 * kKiB);
}

TEST(Prefetch, AWalkOverATreeThatIsScatteredOverShardsWaitsForFewRoundTrips) {
  SimulatedCluster cluster({.shard_count = 4});
  TestClient& writer = cluster.add_client();
  const std::vector<std::string> paths = create_tree(writer, "/tree", {.depth = 3});
  SeededRandom random(1);
  for (ShardId shard_id = 0; shard_id < 4; ++shard_id) {
    TestClient& editor = cluster.add_client({.client = {.home_shard_id = shard_id}});
    for (int count = 0; count < 200; ++count) {
      const std::string& path = paths[random.draw_below(paths.size())];
      ASSERT_OK(editor.create_file(path + ".new"));
      ASSERT_OK(editor.rename_path(path + ".new", path));
    }
  }
  cluster.run_for(40s);
  TestClient& reader = cluster.add_client();

  EXPECT_EQ(TreeWalker(cluster, reader).walk_tree("/tree"), 2849);

  EXPECT_LE(count_waited_round_trips(reader), 25);
}

TEST(Prefetch, ATreeThatExceedsTheCacheIsFetchedAboutOnce) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  create_tree(writer, "/tree", {.depth = 4});
  ASSERT_OK(writer.shut_down());
  TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = 768 * kKiB}});

  const size_t path_count = TreeWalker(cluster, reader).walk_tree("/tree");

  EXPECT_LT(reader.get_status().prefetch.object_count, path_count * 3 / 2);
  EXPECT_LE(count_waited_round_trips(reader), 80);
}

TEST(Prefetch, DirectoriesThatAreVisitedOutOfReaddirOrderAreFetchedAlthoughTheWindowIsFull) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  const std::vector<std::string> paths =
      create_tree(writer, "/tree", {.depth = 1, .subdirectory_count = 200, .file_count = 64});
  ASSERT_OK(writer.shut_down());
  TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = 7 * kMiB}});

  for (const std::string& path : paths) {
    ASSERT_OK(reader.get_attributes(path));
  }

  EXPECT_LT(reader.get_status().cache_miss_count, 50);
}

TEST(Prefetch, StaysWithinTheDirectoryOfAMissIfTreesAreDisabled) {
  SimulatedCluster cluster;
  TestClient& writer = cluster.add_client();
  create_tree(writer, "/tree", {.depth = 1, .subdirectory_count = 10, .file_count = 200});
  ASSERT_OK(writer.shut_down());
  TestClient& reader = cluster.add_client({.client = {.prefetches_trees = false}});

  for (int index = 0; index < 4; ++index) {
    TreeWalker(cluster, reader).walk_tree(fmt::format("/tree/directory{}", index));
  }

  EXPECT_LT(reader.get_status().cached_object_count, 6 * 200);
  EXPECT_LE(count_waited_round_trips(reader), 25);
}

TEST(Prefetch, CreatesStayLocalInADirectoryWhoseEntriesFillMostOfTheCache) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.memory_limit_bytes = 750 * kKiB}});
  const uint64_t request_count = writer.get_status().lease_request_count;

  for (int index = 0; index < 7000; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", index)));
  }

  EXPECT_LT(writer.get_status().lease_request_count - request_count, 200);
}

// Has room for about a quarter of the files of one directory.
class LargeDirectory : public testing::Test {
 protected:
  static constexpr size_t kFileCount = 8000;

  LargeDirectory() {
    TestClient& writer = cluster.add_client();
    paths = create_tree(writer, "/d", {.depth = 0, .file_count = kFileCount});
    EXPECT_THAT(writer.shut_down(), Succeeds());
  }

  TestClient& visit_files(uint64_t memory_limit_bytes = 900 * kKiB) {
    TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = memory_limit_bytes}});
    for (const std::string& path : paths) {
      EXPECT_THAT(reader.get_attributes(path), Succeeds());
    }
    return reader;
  }

  void shuffle_paths(size_t kept_count) {
    SeededRandom random(1);
    for (size_t index = 0; index < kept_count; ++index) {
      std::swap(paths[index], paths[random.draw_between(index, paths.size() - 1)]);
    }
    paths.resize(kept_count);
  }

  SimulatedCluster cluster;
  std::vector<std::string> paths;
};

TEST_F(LargeDirectory, IsFetchedAboutOnceInTheOrderOfInodeIdsOrNames) {
  for (int order = 0; order < 2; ++order) {
    const TestClient& reader = visit_files();
    EXPECT_LT(reader.get_status().prefetch.object_count, kFileCount * 3 / 2);
    EXPECT_LE(count_waited_round_trips(reader), 50);
    std::ranges::sort(paths);
  }
}

// As `find` does, with batches that are smaller in proportion to the cache.
TEST_F(LargeDirectory, WhoseEntriesExceedTheCacheIsListedAndVisitedInBatches) {
  constexpr size_t kBatchCount = 500;
  TestClient& reader = cluster.add_client({.client = {.memory_limit_bytes = 400 * kKiB}});
  const InodeId directory_id = reader.get_attributes("/d").value().inode_id;
  uint64_t position = kFirstEntryPosition;
  for (size_t visited_count = 0; visited_count < kFileCount; visited_count += kBatchCount) {
    std::map<InodeId, std::string> names;
    while (names.size() < kBatchCount) {
      ASSERT_OK(reader.run_attempt([&](Operation& operation) {
        return operation.list_entries(directory_id, position, [&](const EntryView& entry) {
          position = entry.position + 1;
          names.emplace(entry.child_id, entry.name);
          return names.size() % 50 != 0;
        });
      }));
    }
    for (const auto& [inode_id, name] : names) {
      ASSERT_EQ(reader.get_attributes("/d/" + name).value().inode_id, inode_id);
    }
  }
  EXPECT_LT(count_waited_round_trips(reader), kFileCount / 4);
}

TEST_F(LargeDirectory, RandomVisitsShrinkThePrefetch) {
  shuffle_paths(2000);
  EXPECT_LT(visit_files().get_status().prefetch.object_count, 32 * paths.size());
}

TEST_F(LargeDirectory, LookupsDoNotFetchEntriesThatTheCacheCannotHold) {
  shuffle_paths(500);
  EXPECT_LT(visit_files(400 * kKiB).get_status().wan_received_bytes, paths.size() * 2 * kKiB);
}

}  // namespace
}  // namespace epochfs::client
