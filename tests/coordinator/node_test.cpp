#include <gmock/gmock.h>

#include <cerrno>
#include <optional>

#include "base/probe.h"
#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;

// A connection that is not reopened.
struct SingleConnection {
  SingleConnection(SimulatedProcess& process, const SimulatedHost& server)
      : connection(process.connect({.address = server.get_address()})) {
    connection->set_handlers({[this](proto::Message message) { reply = std::move(message); },
                              [this](const Error&) { is_closed = true; }});
  }

  std::unique_ptr<Connection> connection;
  std::optional<proto::Message> reply;
  bool is_closed = false;
};

proto::Message make_hello(uint64_t term, uint64_t connection_number) {
  proto::Message message;
  proto::PeerHello& hello = *message.mutable_peer_request()->mutable_hello();
  hello.set_shard_id(7);
  hello.set_term(term);
  hello.set_connection_number(connection_number);
  return message;
}

TEST(ShardNode, RefusesServerMessagesFromAClient) {
  SimulatedCluster cluster;
  WireLink link(cluster, cluster.add_raw_client(), kRootShardId);
  proto::Message request;
  request.mutable_raft();
  EXPECT_EQ(link.call_shard(request).failure().error_number(), EPERM);
  request.mutable_peer_request()->mutable_end_session()->set_session_id(1);
  EXPECT_EQ(link.call_shard(request).failure().error_number(), EPERM);
}

TEST(ShardNode, RefusesSessionMessagesFromAnEdge) {
  SimulatedCluster cluster;
  WireLink link(cluster, add_foreign_process(cluster, proto::ROLE_EDGE), kRootShardId);
  proto::Message request;
  request.mutable_open_session()->set_max_format_version(kLatestFormatVersion);
  EXPECT_EQ(link.call_shard(request).failure().error_number(), EPERM);
}

TEST(ShardNode, FollowerNamesTheLeaderAndServesTheClusterMap) {
  SimulatedCluster cluster;
  cluster.run_for(seconds(10));
  const ServerId leader_id = cluster.find_leader(kRootShardId).value();
  SingleConnection follower(cluster.add_raw_client(), cluster.get_server((leader_id + 1) % 3));
  proto::Message request;
  request.mutable_open_session()->set_max_format_version(kLatestFormatVersion);
  follower.connection->send_message(request);
  cluster.run_for(seconds(1));
  ASSERT_TRUE(follower.reply.value().not_leader().has_leader_server_id());
  EXPECT_EQ(follower.reply->not_leader().leader_server_id(), leader_id);

  request.mutable_cluster_map_request();
  follower.connection->send_message(request);
  cluster.run_for(seconds(1));
  EXPECT_EQ(follower.reply->cluster_map().shards_size(), 2);
}

TEST(ShardNode, LeaderWithoutQuorumConfirmsNoRenewalAndClosesTheConnection) {
  SimulatedCluster cluster;
  const WireSession session(cluster, kRootShardId);
  const ServerId leader_id = cluster.find_leader(kRootShardId).value();
  cluster.get_server((leader_id + 1) % 3).crash_host();
  cluster.get_server((leader_id + 2) % 3).crash_host();
  SingleConnection leader(cluster.add_raw_client(), cluster.get_server(leader_id));
  proto::Message request;
  request.mutable_renew_session()->set_session_id(session.get_session_id());
  request.mutable_renew_session()->set_map_version(UINT64_MAX);
  leader.connection->send_message(request);
  ASSERT_TRUE(cluster.get_world().run_until([&] { return leader.is_closed; }));
  EXPECT_FALSE(leader.reply.has_value());
}

TEST(ShardNode, NewPeerConnectionClosesTheOldOne) {
  SimulatedCluster cluster;
  SimulatedProcess& peer = add_foreign_process(cluster, proto::ROLE_SERVER);
  SingleConnection first(peer, cluster.wait_for_leader(kRootShardId));
  first.connection->send_message(make_hello(5, 1));
  ASSERT_TRUE(cluster.get_world().run_until([&] { return first.reply.has_value(); }));
  SingleConnection second(peer, cluster.wait_for_leader(kRootShardId));
  second.connection->send_message(make_hello(5, 2));
  cluster.run_for(seconds(1));
  EXPECT_TRUE(first.is_closed);
  EXPECT_TRUE(second.reply.value().has_peer_reply());
}

TEST(ShardNode, FenceAgainstAnEarlierPeerTermSurvivesALeaderChange) {
  SimulatedCluster cluster;
  SimulatedProcess& peer = add_foreign_process(cluster, proto::ROLE_SERVER);
  WireLink(cluster, peer, kRootShardId).call_shard(make_hello(5, 1));
  cluster.run_for(seconds(1));
  cluster.wait_for_leader(kRootShardId).crash_host();
  SingleConnection stale(peer, cluster.wait_for_leader(kRootShardId));
  stale.connection->send_message(make_hello(4, 9));
  cluster.run_for(seconds(1));
  EXPECT_EQ(std::exchange(stale.reply, std::nullopt).value().peer_reply().hello().later_term(), 5);

  proto::Message request;
  request.mutable_peer_request()->mutable_status();
  stale.connection->send_message(request);
  cluster.run_for(seconds(1));
  EXPECT_TRUE(stale.is_closed);
  EXPECT_FALSE(stale.reply.has_value());
}

TEST(ShardNode, SearchForAMissingLeaderOpensOneConnectionToEachMember) {
  SimulatedCluster cluster;
  const uint64_t initial_count = get_probe_counter("node.peer_connection_opened");
  cluster.get_network().set_message_filter(
      [](const SimulatedProcess& sender, const SimulatedProcess&, const proto::Message& message) {
        return sender.get_options().service_id == kRootShardId || !message.has_raft();
      });
  cluster.run_for(seconds(10));
  ASSERT_TRUE(cluster.find_leader(kRootShardId).has_value());
  ASSERT_FALSE(cluster.find_leader(1).has_value());
  EXPECT_EQ(get_probe_counter("node.peer_connection_opened") - initial_count, 3);

  deliver_all_messages(cluster);
  cluster.wait_for_leader(1);
  EXPECT_TRUE(get_cluster_status(cluster).shards(1).has_leader_server_id());
}

TEST(ShardNode, ReplicatesABatchWhoseWritesExceedOneFrame) {
  SimulatedCluster cluster({.shard_count = 1});
  WireSession writer(cluster, kRootShardId);
  writer.prepare_creations();
  // One byte at the end of a block stores the whole block.
  proto::ChangeSet batch = writer.make_creation("sparse", (kMaxMessageBytes / kBlockBytes) + 16);
  for (proto::DataWrite& write : *batch.mutable_objects(1)->mutable_writes()) {
    write.set_offset(write.offset() + kBlockBytes - 1);
    write.set_data("x");
  }
  EXPECT_EQ(writer.commit_batch(batch).committed_sequence(), 1);
  EXPECT_GT(get_cluster_status(cluster).shards(0).used().bytes(), kMaxMessageBytes);
}

TEST(ClusterStatus, ReportsAShardWithoutLeaderAndTheOthers) {
  SimulatedCluster cluster({.server_count = 2, .replica_count = 1, .capacity_bytes = 256 * kMiB});
  const WireSession session(cluster, kRootShardId);
  cluster.get_server(1).crash_host(CrashKind::kPowerLoss);
  const proto::ClusterStatusReply status = get_cluster_status(cluster);
  EXPECT_EQ(decode_space(status.capacity()), (Space{256 * kMiB, 256 * kKiB}));
  ASSERT_EQ(status.shards_size(), 2);
  ASSERT_EQ(status.shards(0).sessions_size(), 1);
  EXPECT_EQ(status.shards(0).sessions(0).state().session_id(), session.get_session_id());
  EXPECT_EQ(status.shards(1).shard_id(), 1);
  EXPECT_FALSE(status.shards(1).has_leader_server_id());
}

TEST(HomeShard, IsAssignedRoundRobin) {
  SimulatedCluster cluster({.shard_count = 3});
  WireLink link(cluster, cluster.add_raw_client(), kRootShardId);
  proto::Message request;
  request.mutable_home_shard_request();
  for (const ShardId expected_shard_id : {0, 1, 2, 0}) {
    EXPECT_EQ(link.call_shard(request).home_shard_reply().shard_id(), expected_shard_id);
  }
}

}  // namespace
}  // namespace epochfs::server
