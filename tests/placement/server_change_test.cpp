#include <cerrno>
#include <numeric>

#include "model/map_history.h"
#include "placement/placement_fixture.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

// Each term of the root shard adds a version without a change.
uint64_t count_map_changes(SimulatedCluster& cluster) {
  const proto::ClusterMap map = cluster.change_membership({}).value().cluster_map();
  // One version records the first leaders of the shards.
  return map.version() - map.origins_size() -
         (std::ranges::any_of(map.shards(), &proto::ShardPlacement::has_had_leader) ? 1 : 0);
}

TEST(ServerChange, GrowthFromFiveToTwentyServersSpreadsReplicasLeadersAndSessions) {
  SimulatedCluster cluster({.server_count = 5, .shard_count = 5, .spare_server_count = 15});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/old", "content"));
  ASSERT_TRUE(client.flush_mutations());
  const SessionId session_id = client.get_status().session_id;
  std::vector<ServerId> added_ids(15);
  std::iota(added_ids.begin(), added_ids.end(), 5);
  change_servers(cluster, added_ids);

  const proto::ClusterMap map = wait_for_settled_map(cluster);
  ASSERT_EQ(count_open_shards(map), 20);
  EXPECT_THAT(count_replicas(cluster, map), Each(5));
  std::set<ServerId> leader_ids;
  std::set<ShardId> home_shard_ids = {get_shard_id(session_id)};
  for (ShardId shard_id = 0; shard_id < 20; ++shard_id) {
    leader_ids.insert(cluster.find_leader(shard_id).value());
  }
  for (int index = 1; index < 20; ++index) {
    TestClient& writer = cluster.add_client();
    ASSERT_TRUE(writer.create_file(fmt::format("/{}", index), "new"));
    ASSERT_TRUE(writer.flush_mutations());
    home_shard_ids.insert(get_shard_id(writer.get_status().session_id));
  }
  EXPECT_EQ(leader_ids.size(), 20);
  EXPECT_EQ(home_shard_ids.size(), 20);
  EXPECT_EQ(client.read_file("/19"), "new");
  EXPECT_EQ(client.get_status().session_id, session_id);
  expect_clean_check(client, 100);
}

TEST(ServerChange, IdleSessionsMoveToNewShardsUnlessAFileIsOpen) {
  SimulatedCluster cluster({.server_count = 3, .shard_count = 3, .spare_server_count = 9});
  std::vector<TestClient*> clients(48);
  std::vector<SessionId> session_ids;
  for (size_t index = 0; index < clients.size(); ++index) {
    const bool has_open_files = index < 8;
    clients[index] = &cluster.add_client(
        {.callbacks = {.has_open_files = [has_open_files] { return has_open_files; }}});
    ASSERT_TRUE(clients[index]->create_file(fmt::format("/{}", index), "old"));
    session_ids.push_back(clients[index]->get_status().session_id);
  }
  change_servers(cluster, {3, 4, 5, 6, 7, 8, 9, 10, 11});
  ASSERT_EQ(count_open_shards(wait_for_settled_map(cluster)), 12);
  cluster.run_for(3min);

  std::set<ShardId> home_shard_ids;
  for (size_t index = 0; index < clients.size(); ++index) {
    const client::ClientStatus status = clients[index]->get_status();
    EXPECT_TRUE(index >= 8 || status.session_id == session_ids[index]);
    EXPECT_FALSE(status.discarded);
    EXPECT_EQ(clients[index]->read_file(fmt::format("/{}", index)), "old");
    EXPECT_EQ(get_shard_id(clients[index]->create_file(fmt::format("/new{}", index)).value()),
              get_shard_id(status.session_id));
    home_shard_ids.insert(get_shard_id(status.session_id));
  }
  EXPECT_EQ(home_shard_ids.size(), 12);
}

TEST(ServerChange, SessionSurvivesReplacementOfEveryServer) {
  SimulatedCluster cluster({.spare_server_count = 3});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/old", "content"));
  const SessionId session_id = client.get_status().session_id;
  change_servers(cluster, {3, 4, 5}, {0, 1, 2});
  const proto::ClusterMap map = wait_for_settled_map(cluster);
  EXPECT_THAT(count_replicas(cluster, map), ElementsAre(0, 0, 0, 2, 2, 2));
  EXPECT_THAT(map.removed_server_ids(), testing::UnorderedElementsAre(0, 1, 2));

  cluster.crash_all_servers();
  for (const ServerId server_id : {3, 4, 5}) {
    cluster.get_server(server_id).restart_host();
  }
  ASSERT_TRUE(client.create_file("/new", "content"));
  ASSERT_TRUE(client.flush_mutations());
  EXPECT_EQ(client.get_status().session_id, session_id);
  EXPECT_EQ(cluster.add_client().read_file("/old"), "content");
}

// Its cluster file lists only one of the root shard's servers, and no leader probes it any more.
TEST(ServerChange, RemovedServerWithAnEmptyDiskErasesItsReplicas) {
  SimulatedCluster cluster({.spare_server_count = 2});
  change_servers(cluster, {3, 4}, {1, 2});
  const proto::ClusterMap map = wait_for_settled_map(cluster);
  cluster.run_for(10s);
  cluster.get_server(1).crash_host();
  cluster.get_server(1).replace_disk({});
  cluster.get_server(1).restart_host();
  cluster.run_for(10s);
  EXPECT_EQ(count_replicas(cluster, map)[1], 0);
}

TEST(ServerChange, ShardThatLostAllItsDisksWaitsUntilOneReturns) {
  SimulatedCluster cluster({.server_count = 6, .shard_count = 6, .replica_count = 3});
  cluster.run_for(10s);
  const SimulatedHost::Disk disk = cluster.get_server(3).back_up_disk();
  cluster.crash_all_servers();
  for (const ServerId server_id : {3, 4, 5}) {
    cluster.get_server(server_id).replace_disk({});
    cluster.get_server(server_id).restart_host();
  }
  cluster.run_for(10s);
  cluster.restart_all_servers();
  cluster.run_for(30s);
  EXPECT_FALSE(cluster.find_leader(3));

  cluster.crash_all_servers();
  cluster.get_server(3).replace_disk(disk);
  cluster.restart_all_servers();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.find_leader(3), 3);
}

// A learner that has recovered contacts nobody, so only the controller can tell it.
TEST(ServerChange, LearnerThatMissedItsRemovalErasesItsReplicaWhenItReturns) {
  for (Duration delay = 0ms; delay < 400ms; delay += 1ms + delay / 8) {
    SimulatedCluster cluster({.shard_count = 1, .spare_server_count = 2});
    change_servers(cluster, {3}, {2});
    SimulatedHost& learner = cluster.get_server(3);
    ASSERT_TRUE(cluster.get_world().run_until([&] { return learner.find_replica(0) != nullptr; }));
    cluster.run_for(delay);
    cluster.isolate_host(learner.get_address());
    change_servers(cluster, {4}, {3});
    const proto::ClusterMap map = wait_for_settled_map(cluster);
    cluster.run_for(10s);
    cluster.heal_all_cuts();
    cluster.run_for(20s);
    EXPECT_THAT(count_replicas(cluster, map), ElementsAre(1, 1, 0, 0, 1));
  }
}

TEST(ServerChange, ReplicasOfLostServerAreRebuiltOnlyAfterRebuildDelay) {
  SimulatedCluster cluster(
      {.server_count = 4, .shard_count = 4, .replica_count = 3, .rebuild_delay = 60s});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/file", "content"));
  ASSERT_TRUE(client.flush_mutations());
  cluster.get_server(0).crash_host(CrashKind::kPowerLoss);
  cluster.run_for(50s);
  EXPECT_EQ(count_map_changes(cluster), 0);
  cluster.run_for(20s);
  EXPECT_THAT(count_replicas(cluster, wait_for_settled_map(cluster)), ElementsAre(0, 4, 4, 4));

  cluster.get_server(1).crash_host();
  EXPECT_EQ(cluster.add_client().read_file("/file"), "content");
  cluster.get_server(0).restart_host();
  cluster.get_server(1).restart_host();
  EXPECT_THAT(count_replicas(cluster, wait_for_settled_map(cluster)), Each(3));
}

TEST(ServerChange, WipedBootstrapServerDoesNotRecreateShardsThatMovedAway) {
  SimulatedCluster cluster({.spare_server_count = 1});
  change_servers(cluster, {3}, {0});
  const proto::ClusterMap map = wait_for_settled_map(cluster);
  cluster.get_server(0).crash_host();
  cluster.get_server(0).replace_disk({});
  cluster.get_server(0).restart_host();
  cluster.run_for(1s);
  EXPECT_THAT(count_replicas(cluster, map), ElementsAre(0, 2, 2, 2));
}

TEST(ServerChange, ReplicaDoesNotMoveToServerThatLacksCapacity) {
  SimulatedCluster cluster(
      {.shard_count = 1, .spare_server_count = 2, .server_capacity_overrides = {{3, kMiB}}});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/large", std::string(2 * kMiB, 'x')));
  ASSERT_TRUE(client.flush_mutations());
  change_servers(cluster, {3}, {0});
  cluster.run_for(30s);
  EXPECT_EQ(cluster.get_server(3).find_service(0), nullptr);
  EXPECT_THAT(cluster.change_membership({})->cluster_map().draining_server_ids(), ElementsAre(0));

  change_servers(cluster, {4});
  EXPECT_THAT(wait_for_settled_map(cluster).shards(0).server_ids(), ElementsAre(4, 1, 2));
}

TEST(ServerChange, AllowancesStayWithinCapacityOfNewServer) {
  SimulatedCluster cluster(
      {.shard_count = 1, .spare_server_count = 1, .server_capacity_overrides = {{3, 4 * kMiB}}});
  change_servers(cluster, {3}, {0});
  wait_for_settled_map(cluster);
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/fits", std::string(3 * kMiB, 'x')));
  EXPECT_EQ(client.create_file("/exceeds", std::string(2 * kMiB, 'x')).error().code,
            std::errc::no_space_on_device);
  EXPECT_TRUE(client.flush_mutations());
}

TEST(ServerChange, NewShardRefusesCredentialThatWasRevokedBefore) {
  SimulatedCluster cluster({.shard_count = 3, .spare_server_count = 1});
  proto::Message request;
  request.mutable_revocations()->add_credential_ids(77);
  ASSERT_TRUE(cluster.send_request(kRootShardId, request)->has_revocations());
  change_servers(cluster, {3});
  ASSERT_EQ(count_open_shards(wait_for_settled_map(cluster)), 4);
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  TestClient& client =
      cluster.add_client({.client = {.home_shard_id = 3}, .credential = credential});
  EXPECT_EQ(client.get_attributes("/").error().code, std::errc::permission_denied);
}

TEST(ServerChange, CheckSucceedsWhenItsReplicasMoveAwayMeanwhile) {
  SimulatedCluster cluster({.server_count = 1,
                            .shard_count = 1,
                            .spare_server_count = 1,
                            .replica_options = {.flush_interval_bytes = 1}});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/file"));
  ASSERT_TRUE(client.flush_mutations());
  cluster.get_server(1).crash_host();
  change_servers(cluster, {1}, {0});
  cluster.run_for(1s);
  bool is_started = false;
  cluster.get_network().set_message_filter(
      [&](auto&, auto& receiver, const proto::Message& message) {
        if (message.replica_check_reply().check_id() != 0 && !std::exchange(is_started, true)) {
          EXPECT_EQ(receiver.get_options().address, client.get_address());
          cluster.get_world().schedule_task(Duration::zero(), [&] {
            client.get_process().pause_process();
            cluster.get_server(1).restart_host();
          });
          cluster.get_world().schedule_task(10s, [&] { client.get_process().resume_process(); });
        }
        return true;
      });
  expect_clean_check(client, 1);
  EXPECT_EQ(cluster.get_server(0).find_service(0), nullptr);
}

TEST(ServerChange, RepeatedRequestChangesNothing) {
  SimulatedCluster cluster({.spare_server_count = 1});
  change_servers(cluster, {3}, {0});
  const uint64_t version = wait_for_settled_map(cluster).version();
  change_servers(cluster, {3}, {0});
  EXPECT_EQ(wait_for_settled_map(cluster).version(), version);
}

TEST(ServerChange, InvalidRequestNamesItsCauseAndChangesNothing) {
  SimulatedCluster cluster;
  const auto get_error = [&](const auto& fill_request) {
    proto::MembershipRequest request;
    fill_request(request);
    return cluster.change_membership(request).error().message;
  };
  EXPECT_THAT(get_error([](auto& request) { request.add_drained_server_ids(1); }),
              HasSubstr("2 servers would remain for replica_count=3"));
  EXPECT_THAT(get_error([](auto& request) { request.add_drained_server_ids(3); }),
              HasSubstr("server_id=3 is not below server_count=3"));
  EXPECT_THAT(get_error([](auto& request) { request.add_added_server_addresses("host"); }),
              HasSubstr("is not HOST:PORT"));
  EXPECT_THAT(get_error([](auto& request) { request.add_added_server_addresses("edge-0-0:1"); }),
              HasSubstr("belongs to an edge"));
  EXPECT_THAT(get_error([](auto& request) {
                request.add_added_server_addresses("new:1");
                request.set_site_name("two words");
              }),
              HasSubstr("site_name=\"two words\""));
  EXPECT_EQ(count_map_changes(cluster), 0);
}

TEST(ServerChange, OnlyRootCredentialMayChangeMembershipAndOnlyServersSpreadMaps) {
  SimulatedCluster cluster;
  ProcessOptions options{.address = "workstation"};
  options.credential.set_role(proto::ROLE_CLIENT);
  const auto connection = cluster.get_world().add_process(options).connect(
      {.address = cluster.wait_for_leader(kRootShardId).get_address()});
  std::vector<std::pair<uint64_t, int>> errors;  // Request ids and error numbers.
  connection->set_handlers({.on_message = [&](const proto::Message& reply) {
    errors.emplace_back(reply.request_id(), reply.failure().error_number());
  }});
  proto::ClusterMap map = cluster.get_cluster_map();
  map.set_version(9);
  std::vector<proto::Message> requests(3);
  requests[0].mutable_membership_request()->add_added_server_addresses("new:1");
  *requests[1].mutable_server_probe()->mutable_cluster_map() = map;
  *requests[2].mutable_replica_hello()->mutable_cluster_map() = map;
  for (uint64_t request_id = 0; proto::Message & request : requests) {
    request.set_request_id(++request_id);
    connection->send_message(request);
  }
  cluster.run_for(1s);
  EXPECT_THAT(errors,
              testing::UnorderedElementsAre(testing::Pair(1, EPERM), testing::Pair(2, EINVAL),
                                            testing::Pair(3, EPERM)));
  EXPECT_EQ(count_map_changes(cluster), 0);
}

TEST(HomeShard, NewSessionsGoToShardWithFewestSessions) {
  SimulatedCluster cluster;
  for (int index = 0; index < 3; ++index) {
    ASSERT_TRUE(cluster.add_client({.client = {.home_shard_id = 0}}).get_attributes("/"));
  }
  cluster.run_for(2s);
  for (int index = 0; index < 3; ++index) {
    TestClient& client = cluster.add_client();
    ASSERT_TRUE(client.get_attributes("/"));
    EXPECT_EQ(get_shard_id(client.get_status().session_id), 1);
  }
}

TEST(HomeShard, NewSessionsAvoidShardOnFullServer) {
  SimulatedCluster cluster(
      {.server_count = 2, .replica_count = 1, .server_capacity_overrides = {{0, 16 * kMiB}}});
  cluster.run_for(3s);
  for (int index = 0; index < 3; ++index) {
    TestClient& client = cluster.add_client();
    ASSERT_TRUE(client.get_attributes("/"));
    EXPECT_EQ(get_shard_id(client.get_status().session_id), 1);
  }
}

TEST(MapHistory, EmptyServerDoesNotAdoptTheHistoryOfAMinority) {
  SimulatedCluster cluster({.server_count = 5, .shard_count = 1, .edge_count = 0});
  wait_for_settled_map(cluster);
  cluster.crash_all_servers();
  std::map<ServerId, SimulatedHost::Disk> backup;
  for (const ServerId server_id : {0, 1, 2, 3, 4}) {
    backup[server_id] = cluster.get_server(server_id).back_up_disk();
  }
  const auto run_from_backup = [&] {
    for (const auto& [server_id, disk] : backup) {
      cluster.get_server(server_id).replace_disk(disk);
    }
    cluster.restart_all_servers();
    cluster.run_for(20s);
    cluster.crash_all_servers();
    return cluster.get_server(0).back_up_disk();
  };
  const SimulatedHost::Disk abandoned_disk = run_from_backup();
  const SimulatedHost::Disk restored_disk = run_from_backup();

  cluster.get_server(0).replace_disk(abandoned_disk);
  cluster.get_server(4).replace_disk({});
  cluster.get_server(0).restart_host();
  cluster.get_server(4).restart_host();
  cluster.run_for(20s);
  cluster.restart_all_servers();
  cluster.run_for(20s);
  EXPECT_EQ(get_origin_id(cluster.get_server(4).back_up_disk().cluster_map.value()),
            get_origin_id(restored_disk.cluster_map.value()));
}

TEST(MapHistory, ServerRejoinsAfterMoreElectionsThanTheMapNormallyRecords) {
  SimulatedCluster cluster(
      {.server_count = 5, .shard_count = 1, .edge_count = 0, .rebuild_delay = 10s});
  wait_for_settled_map(cluster);
  const auto restart_leader = [&] {
    SimulatedHost& leader = cluster.wait_for_leader(kRootShardId);
    leader.crash_host();
    leader.restart_host();
    cluster.run_for(5s);
  };
  restart_leader();
  restart_leader();
  cluster.get_server(4).crash_host();
  cluster.run_for(20s);
  for (int count = 0; count < 130; ++count) {
    restart_leader();
  }
  EXPECT_GT(cluster.change_membership({})->cluster_map().origins_size(), 128);

  cluster.get_server(4).restart_host();
  cluster.run_for(20s);
  const proto::MembershipStatus status = cluster.change_membership({}).value();
  EXPECT_TRUE(status.servers(4).is_reachable());
  EXPECT_EQ(status.cluster_map().origins_size(), 128);
}

TEST(MapHistory, OfAnOlderReleaseDivergesFromARestoredOne) {
  proto::ClusterMap abandoned;
  abandoned.set_version(3);
  const auto is_detected = [&](uint64_t version_at_upgrade) {
    proto::ClusterMap restored;
    restored.set_version(version_at_upgrade);
    restored.mutable_restore_plan()->set_cluster_id(1);
    add_map_origin(restored, 10);
    add_map_origin(restored, 20);
    return have_diverged(restored, abandoned);
  };
  EXPECT_TRUE(is_detected(2));
  EXPECT_TRUE(is_detected(3));
}

TEST(MapHistory, OfAnOlderReleaseDivergesIfItsServersDiffer) {
  proto::ClusterMap abandoned;
  abandoned.set_version(3);
  abandoned.set_bootstrap_server_count(1);
  proto::ClusterMap restored = abandoned;
  add_map_origin(restored, 10);
  abandoned.add_server_addresses("bootstrap:1");
  restored.add_server_addresses("moved:1");
  EXPECT_FALSE(have_diverged(restored, abandoned));
  abandoned.add_server_addresses("added:1");
  EXPECT_TRUE(have_diverged(restored, abandoned));
  restored.add_server_addresses("other:1");
  EXPECT_TRUE(have_diverged(abandoned, restored));
  restored.set_server_addresses(1, "added:1");
  restored.add_server_addresses("later:1");
  restored.add_removed_server_ids(1);
  EXPECT_FALSE(have_diverged(abandoned, restored));
  abandoned.add_removed_server_ids(0);
  EXPECT_TRUE(have_diverged(restored, abandoned));
}

TEST(MapHistory, DivergesOnlyAfterARestoreOrInAnotherFileSystem) {
  proto::ClusterMap backup;
  proto::ClusterMap other;
  add_map_origin(backup, 10);
  add_map_origin(other, 20);
  proto::ClusterMap abandoned = backup;
  add_map_origin(abandoned, 30);
  std::vector<proto::ClusterMap> maps = {{}, backup};
  for (uint64_t term = 0; term < 150; ++term) {
    proto::ClusterMap map = maps.back();
    add_map_origin(map, 100 + (2 * term));
    map.set_version(map.version() + (term % 3));
    EXPECT_TRUE(std::ranges::none_of(maps, std::bind_front(have_diverged, map)));
    EXPECT_TRUE(have_diverged(other, map));
    EXPECT_TRUE(have_diverged(map, abandoned));
    EXPECT_FALSE(drop_old_origins(map, backup.version()));
    maps.push_back(map);
  }
  proto::ClusterMap map = maps.back();
  for (const proto::ClusterMap& oldest_member : maps) {
    drop_old_origins(map, oldest_member.version());
    EXPECT_FALSE(have_diverged(map, oldest_member));
    EXPECT_TRUE(have_diverged(other, map));
    EXPECT_TRUE(have_diverged(map, abandoned));
  }
  EXPECT_EQ(map.origins_size(), 128);
}

}  // namespace
}  // namespace epochfs
