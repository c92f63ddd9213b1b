#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

using testing::ElementsAre;
using testing::Pair;

Inspection inspect_client(SimulatedCluster& cluster, TestClient& client,
                          const std::vector<std::string>& path_names = {}) {
  std::optional<Inspection> inspection;
  client.get_client().inspect_activity(path_names,
                                       [&](Inspection result) { inspection = std::move(result); });
  EXPECT_TRUE(cluster.get_world().run_until([&] { return inspection.has_value(); }, 60s));
  return inspection.value_or(Inspection());
}

TEST(Inspection, ListsUnsavedPathsUntilTheyAreSaved) {
  SimulatedCluster cluster({.edge_count = 0});
  TestClient& writer = add_writer(cluster, "/tree");
  ASSERT_OK(writer.create_file("/tree/new"));

  EXPECT_THAT(inspect_client(cluster, writer).unsaved_paths, ElementsAre("tree", "tree/new"));
  ASSERT_OK(writer.save_mutations());
  EXPECT_EQ(inspect_client(cluster, writer).unsaved_object_count, 0);
}

TEST(Inspection, FindsTheWriterOfAPathAcrossShardsWithoutARecall) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree", {.client = {.home_shard_id = 1}});
  ASSERT_OK(writer.create_file("/tree/file"));
  ASSERT_OK(writer.flush_mutations());
  TestClient& observer = cluster.add_client();
  cluster.run_for(2s);  // The writer lowers its lease on the root, which counts as a recall.
  const uint64_t recall_count = writer.get_status().recall_count;

  const auto whole = inspect_client(cluster, observer, {"tree", "file"}).path_holders;
  const auto partial = inspect_client(cluster, observer, {"tree", "absent", "x"}).path_holders;

  ASSERT_TRUE(whole && partial);
  EXPECT_EQ(whole->resolved_name_count, 2);
  ASSERT_EQ(whole->holders.size(), 1);
  EXPECT_EQ(whole->holders[0].session_id(), writer.get_status().session_id);
  EXPECT_TRUE(whole->holders[0].is_writer());
  EXPECT_EQ(partial->resolved_name_count, 1);
  EXPECT_EQ(writer.get_status().recall_count, recall_count);
}

TEST(Inspection, NamesThePathThatACallWaitsFor) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  ASSERT_OK(writer.create_file("/tree/file"));
  TestClient& reader = cluster.add_client();
  const Result<ObjectAttributes> file = reader.get_attributes("/tree/file");
  ASSERT_OK(file);
  ASSERT_OK(writer.set_attributes("/tree/file", {.mode = 0600}));
  writer.crash_client();
  reader.start_attempt([](Operation& operation) { return resolve_path(operation, "/tree/file"); });
  cluster.run_for(1s);

  const Inspection inspection = inspect_client(cluster, reader);

  EXPECT_THAT(inspection.wait_counts, ElementsAre(Pair(WaitReason::kLease, 1)));
  EXPECT_THAT(inspection.blocked_paths, ElementsAre(Pair(file->inode_id, "tree/file")));
}

TEST(SpaceUsage, WaitsForAShardWithoutALeader) {
  SimulatedCluster cluster({.replica_count = 1});
  TestClient& writer = add_writer(cluster, "/tree", {.client = {.home_shard_id = 1}});
  ASSERT_OK(writer.create_file("/tree/file", make_content(kMiB)));
  ASSERT_OK(writer.flush_mutations());
  TestClient& reader = cluster.add_client({.client = {.home_shard_id = 0}});
  cluster.get_server(1).crash_host();
  const auto usage =
      reader.start_attempt([](Operation& operation) { return operation.get_space_usage(); });
  cluster.run_for(10s);
  ASSERT_FALSE(usage->has_value());

  cluster.get_server(1).restart_host();

  ASSERT_TRUE(cluster.get_world().run_until([&] { return usage->has_value(); }, 60s));
  EXPECT_GT(usage->value()->used.bytes, kMiB);
}

TEST(SpaceUsage, ASeriesOfCallsWaitsOnceAndFollowsCommits) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  const uint64_t initial_count = writer.get_space_usage().value().used.inodes;
  ASSERT_OK(writer.create_file("/tree/file"));
  ASSERT_OK(writer.get_space_usage());

  for (int call_index = 0; call_index < 200; ++call_index) {
    cluster.run_for(100ms);
    const auto usage =
        writer.start_attempt([](Operation& operation) { return operation.get_space_usage(); });
    ASSERT_TRUE(usage->has_value()) << call_index;
  }

  EXPECT_EQ(writer.get_space_usage().value().used.inodes, initial_count + 1);
}

TEST(SpaceUsage, CoversAFlushDuringARenewal) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  const uint64_t initial_count = writer.get_space_usage().value().used.inodes;
  ASSERT_OK(writer.create_file("/tree/file"));
  cluster.run_for(300ms);
  ASSERT_OK(writer.get_space_usage());

  ASSERT_OK(writer.flush_mutations());

  EXPECT_EQ(writer.get_space_usage().value().used.inodes, initial_count + 1);
}

TEST(SpaceUsage, ReportsAFullDiskOfTheHomeShard) {
  uint64_t headroom_bytes = kGiB;
  SimulatedCluster cluster({.disk_headroom_getters = {{1, [&] { return headroom_bytes; }}}});
  TestClient& writer = add_writer(cluster, "/tree");
  EXPECT_FALSE(writer.get_space_usage().value().is_disk_full);

  headroom_bytes = 0;
  cluster.run_for(2s);

  EXPECT_TRUE(writer.get_space_usage().value().is_disk_full);
}

}  // namespace
}  // namespace epochfs::client
