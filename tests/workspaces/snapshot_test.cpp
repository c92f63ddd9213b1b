#include "base/probe.h"
#include "model/limits.h"
#include "workspaces/workspace_fixture.h"

namespace epochfs {
namespace {

constexpr std::errc kNoSpace = std::errc::no_space_on_device;
constexpr auto kStale = static_cast<std::errc>(ESTALE);

// Returns the number of bytes that fit.
uint64_t fill_file_system(TestClient& writer) {
  EXPECT_THAT(writer.create_file("/filler"), Succeeds());
  uint64_t size_bytes = 0;
  Result<void> result;
  while ((result = writer.write_file("/filler", size_bytes, std::string(kBlockBytes, 'x')))) {
    size_bytes += kBlockBytes;
  }
  EXPECT_THAT(result, FailsWith(kNoSpace));
  return size_bytes;
}

TEST(Snapshot, KeepsOverwrittenAndDeletedDataUntilItIsDeleted) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  const uint64_t empty_bytes = get_used_bytes(writer);
  ASSERT_OK(writer.create_file("/tree/large", make_content(20 * kBlockBytes)));
  ASSERT_OK(writer.create_file("/tree/small", "small"));
  ASSERT_OK(writer.flush_mutations());
  const Tree expected = read_tree(writer, "").value();
  const uint64_t number = create_snapshot(cluster, "first").value();

  ASSERT_OK(writer.write_file("/tree/large", 100, "patch"));
  ASSERT_OK(writer.write_file("/tree/large", kBlockBytes, make_content(kBlockBytes, 2)));
  ASSERT_OK(writer.flush_mutations());
  ASSERT_OK(writer.unlink_file("/tree/large"));
  ASSERT_OK(writer.unlink_file("/tree/small"));
  ASSERT_OK(writer.flush_mutations());
  cluster.crash_all_servers();
  cluster.restart_all_servers();
  EXPECT_TRUE(read_snapshot(cluster, writer, number) == expected);
  expect_clean_check(writer);

  ASSERT_OK(delete_snapshot(cluster, number));
  cluster.run_for(1s);
  EXPECT_THAT(read_snapshot(cluster, writer, number), FailsWith(kStale));
  EXPECT_EQ(get_used_bytes(writer), empty_bytes);
  expect_clean_check(writer);
}

TEST(Snapshot, RecallsNothing) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  ASSERT_OK(writer.create_file("/tree/uncommitted"));
  const uint64_t recall_count = writer.get_status().recall_count;
  const uint64_t number = create_snapshot(cluster, "first").value();
  EXPECT_EQ(writer.get_status().recall_count, recall_count);
  EXPECT_FALSE(read_snapshot(cluster, writer, number).value().contains("/tree/uncommitted"));
}

TEST(Snapshot, RestrictedCredentialCanNeitherTakeNorReadOne) {
  SimulatedCluster cluster;
  const uint64_t number = create_snapshot(cluster, "first").value();
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(0);
  TestClient& client = cluster.add_client({.credential = credential});
  constexpr std::errc kDenied = std::errc::operation_not_permitted;
  EXPECT_THAT(read_snapshot(cluster, client, number), FailsWith(kDenied));
  EXPECT_THAT(wait_for_reply(cluster, start_root_request(client, make_creation_request("second"))),
              FailsWith(kDenied));
}

TEST(Snapshot, NamedOneIsRefusedUnlessEverythingCanBeOverwritten) {
  SimulatedCluster cluster({.capacity_bytes = 4 * kMiB});
  TestClient& writer = cluster.add_client();
  ASSERT_OK(writer.create_file("/file", make_content(3 * kMiB)));
  ASSERT_OK(writer.flush_mutations());
  const uint64_t used_bytes = get_used_bytes(writer);
  EXPECT_THAT(create_snapshot(cluster, "first"), FailsWith(kNoSpace));
  cluster.run_for(1s);
  EXPECT_THAT(list_snapshots(cluster), testing::IsEmpty());
  EXPECT_EQ(get_used_bytes(writer), used_bytes);
}

TEST(Snapshot, FullFileSystemKeepsNamedOneAndAcceptsOverwritesAndDeletions) {
  SimulatedCluster cluster({.capacity_bytes = 4 * kMiB});
  TestClient& writer = cluster.add_client();
  ASSERT_OK(writer.create_file("/file", make_content(kMiB)));
  ASSERT_OK(writer.flush_mutations());
  const uint64_t number = create_snapshot(cluster, "first").value();
  ASSERT_OK(schedule_snapshots(cluster, 1h, 2));
  cluster.run_for(1s);
  EXPECT_GT(fill_file_system(writer), 2 * kMiB - (2 * kBlockBytes));

  ASSERT_OK(writer.write_file("/file", 0, make_content(kMiB, 2)));
  ASSERT_OK(writer.flush_mutations());
  EXPECT_LE(get_used_bytes(writer), 4 * kMiB);
  ASSERT_OK(writer.unlink_file("/file"));
  ASSERT_OK(writer.flush_mutations());
  EXPECT_EQ(list_snapshots(cluster).size(), 1);
  EXPECT_TRUE(read_snapshot(cluster, writer, number) == (Tree{{"/file", make_content(kMiB)}}));
  expect_clean_check(writer);
}

TEST(Snapshot, ShortageDeletesTheOldestScheduledOneFirst) {
  SimulatedCluster cluster({.capacity_bytes = 8 * kMiB});
  TestClient& writer = cluster.add_client();
  ASSERT_OK(writer.create_file("/old", make_content(5 * kMiB)));
  ASSERT_OK(writer.flush_mutations());
  ASSERT_OK(schedule_snapshots(cluster, 20s, 5));
  cluster.run_for(1s);
  ASSERT_OK(writer.unlink_file("/old"));
  cluster.run_for(21s);
  const std::vector<proto::Snapshot> snapshots = list_snapshots(cluster);
  ASSERT_EQ(snapshots.size(), 2);
  EXPECT_GT(snapshots[0].retained_bytes(), 5 * kMiB);

  ASSERT_OK(writer.create_file("/new", make_content(5 * kMiB)));
  ASSERT_OK(writer.flush_mutations());
  ASSERT_EQ(list_snapshots(cluster).size(), 1);
  EXPECT_EQ(list_snapshots(cluster)[0].name(), snapshots[1].name());
  expect_clean_check(writer);
}

TEST(Snapshot, IncompleteOneNeverExceedsTheCapacityWhileAShardIsDown) {
  SimulatedCluster cluster({.server_count = 2, .replica_count = 1, .capacity_bytes = kMiB});
  TestClient& writer = cluster.add_client({.client = {.home_shard_id = 0}});
  ASSERT_OK(writer.create_file("/file", make_content(700 * kKiB)));
  ASSERT_OK(writer.flush_mutations());
  const auto is_cut = std::make_shared<bool>(false);
  cluster.get_network().set_message_filter(
      [is_cut](const auto&, const auto&, proto::Message& message) {
        *is_cut |= message.peer_request().snapshot_sync().drained_number() != 0;
        return true;
      });
  const PendingReply creation = start_root_request(writer, make_creation_request("first"));
  ASSERT_TRUE(cluster.get_world().run_until([&] { return *is_cut; }, 10s));
  cluster.get_server(1).crash_host();

  ASSERT_OK(writer.write_file("/file", 0, make_content(700 * kKiB, 2)));
  ASSERT_OK(writer.flush_mutations());
  proto::Message request;
  request.mutable_cluster_status_request();
  const proto::Message status = cluster.send_request(kRootShardId, request).value();
  EXPECT_LE(status.cluster_status_reply().shards(0).used().bytes(), kMiB);
  EXPECT_GT(get_probe_counts()["snapshot.dropped_for_space"], 0);

  cluster.get_server(1).restart_host();
  EXPECT_THAT(wait_for_reply(cluster, creation), FailsWith(kNoSpace));
  expect_clean_check(writer);
}

TEST(Snapshot, ScheduleKeepsTheNewestAcrossALeaderChange) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/tree");
  const uint64_t used_bytes = get_used_bytes(writer);
  EXPECT_THAT(schedule_snapshots(cluster, 1ms, 3), FailsWith(std::errc::invalid_argument));
  ASSERT_OK(schedule_snapshots(cluster, 2s, 3));
  cluster.run_for(9s);
  ASSERT_EQ(list_snapshots(cluster).size(), 3);
  const uint64_t last_number = list_snapshots(cluster).back().number();
  EXPECT_EQ(last_number, 5);

  cluster.crash_all_servers();
  cluster.restart_all_servers();
  cluster.run_for(15s);
  ASSERT_EQ(list_snapshots(cluster).size(), 3);
  EXPECT_GT(list_snapshots(cluster).front().number(), last_number);

  ASSERT_OK(schedule_snapshots(cluster, 0s, 0));
  cluster.run_for(3s);
  EXPECT_THAT(list_snapshots(cluster), testing::IsEmpty());
  EXPECT_EQ(get_used_bytes(writer), used_bytes);
}

TEST(Snapshot, ServersOnlyListAndDeleteStoredOnesByDefault) {
  SimulatedCluster cluster({.server_count = 1, .replica_count = 1});
  TestClient& writer = add_writer(cluster, "/tree");
  const uint64_t used_bytes = get_used_bytes(writer);
  ASSERT_OK(create_snapshot(cluster, "named"));
  ASSERT_OK(schedule_snapshots(cluster, 2s, 10));
  cluster.run_for(3s);
  ASSERT_EQ(list_snapshots(cluster).size(), 3);

  cluster.crash_all_servers();
  cluster.get_server(0).get_server_options().may_create_snapshots =
      server::ShardNodeOptions().may_create_snapshots;
  cluster.restart_all_servers();
  cluster.run_for(15s);

  EXPECT_THAT(create_snapshot(cluster, "new"), FailsWith(std::errc::operation_not_supported));
  EXPECT_THAT(schedule_snapshots(cluster, 2s, 1), FailsWith(std::errc::operation_not_supported));
  const std::vector<proto::Snapshot> snapshots = list_snapshots(cluster);
  EXPECT_EQ(snapshots.size(), 3);
  for (const proto::Snapshot& snapshot : snapshots) {
    ASSERT_OK(delete_snapshot(cluster, snapshot.number()));
  }
  cluster.run_for(10s);
  EXPECT_THAT(list_snapshots(cluster), testing::IsEmpty());
  EXPECT_EQ(get_used_bytes(writer), used_bytes);
}

}  // namespace
}  // namespace epochfs
