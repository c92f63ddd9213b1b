#include "placement/placement_fixture.h"

#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

// The times are simulated. They depend on the protocol's timeouts and round trips alone.
class Failover : public testing::TestWithParam<ShardId> {
 protected:
  // Returns the longest time, over some seeds, that a commit on two shards takes after `fault` has
  // struck the leader of one of them.
  static Duration measure_longest_stall(
      const std::function<void(SimulatedCluster&, ServerId)>& fault) {
    Duration longest_stall{0};
    for (uint64_t seed = 0; seed < 10; ++seed) {
      SimulatedCluster cluster({.seed = seed, .server_count = 5, .edge_count = 0});
      TestClient& client = cluster.add_client({.client = {.home_shard_id = 1}});
      EXPECT_TRUE(client.create_file("/before"));
      EXPECT_TRUE(client.flush_mutations());
      cluster.run_for(2s + (seed * 37ms));
      const Duration start_time = cluster.get_world().get_elapsed_time();
      fault(cluster, cluster.find_leader(GetParam()).value());
      EXPECT_TRUE(client.create_file("/after"));
      EXPECT_TRUE(client.flush_mutations());
      longest_stall = std::max(longest_stall, cluster.get_world().get_elapsed_time() - start_time);
    }
    return longest_stall;
  }
};
INSTANTIATE_TEST_SUITE_P(ParticipantAndCoordinator, Failover, testing::Values(0, 1));

TEST_P(Failover, KilledLeaderIsReplacedWithoutElectionTimeout) {
  const Duration stall = measure_longest_stall(
      [](SimulatedCluster& cluster, ServerId id) { cluster.get_server(id).crash_host(); });
  EXPECT_LT(stall / 1ms, 800);
}

TEST_P(Failover, SilentLeaderIsLeftWithoutIdleTimeout) {
  const Duration stall = measure_longest_stall([](SimulatedCluster& cluster, ServerId id) {
    cluster.get_server(id).crash_host(CrashKind::kPowerLoss);
  });
  EXPECT_LT(stall / 1ms, 2000);
}

TEST(BrokenLink, FollowerRelaysTheCallsBetweenTwoLeaders) {
  SimulatedCluster cluster({.server_count = 5, .edge_count = 0});
  TestClient& writer = cluster.add_client({.client = {.home_shard_id = 1}});
  TestClient& reader = cluster.add_client({.client = {.home_shard_id = 0}});
  cluster.run_for(10s);
  cluster.get_network().cut_one_way(cluster.get_server(1).get_address(),
                                    cluster.get_server(0).get_address());
  for (ServerId server_id = 2; server_id < 5; ++server_id) {
    const std::string path = fmt::format("/file-{}", server_id);
    ASSERT_TRUE(writer.create_file(path, "content"));
    ASSERT_EQ(reader.read_file(path), "content");
    cluster.get_network().reset_connections(cluster.get_server(server_id).get_address());
  }
}

TEST(BrokenLink, FollowerRelaysForAClientWithItsOwnCredential) {
  SimulatedCluster cluster({.server_count = 5, .shard_count = 1, .edge_count = 0});
  TestClient& writer = cluster.add_client();
  ASSERT_TRUE(writer.create_file("/before"));
  const SessionId session_id = writer.get_status().session_id;
  cluster.get_network().cut_one_way(cluster.get_server(0).get_address(), writer.get_address());
  ASSERT_TRUE(writer.create_file("/after", std::string(kMiB, 'x')));
  ASSERT_TRUE(writer.flush_mutations());
  cluster.run_for(60s);
  EXPECT_EQ(cluster.add_client().read_file("/after").value().size(), kMiB);
  EXPECT_EQ(writer.get_status().session_id, session_id);

  ProcessOptions options{.address = "workstation"};
  options.credential.set_role(proto::ROLE_CLIENT);
  const auto connection = cluster.get_world().add_process(options).connect(
      {.address = cluster.get_server(1).get_address()});
  std::vector<int> error_numbers;
  connection->set_handlers({.on_message = [&](const proto::Message& reply) {
    error_numbers.push_back(reply.failure().error_number());
  }});
  std::vector<proto::Message> requests(4);
  requests[0].mutable_relay_request()->set_leader_server_id(0);
  requests[1].mutable_relayed_credential()->set_may_act_as_root(true);
  requests[2].mutable_membership_request();
  requests[3].mutable_peer_request()->mutable_hello();
  for (const proto::Message& request : requests) {
    connection->send_message(request);
  }
  cluster.run_for(1s);
  EXPECT_THAT(error_numbers, testing::UnorderedElementsAre(EINVAL, EPERM, EPERM));
}

TEST(DeposedLeader, RefusesNoRequestThatItsSuccessorMayAccept) {
  SimulatedCluster cluster({.shard_count = 1, .edge_count = 0});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.get_attributes("/"));
  const SessionId session_id = client.get_status().session_id;
  // Each names a server, session or shard that a successor may have added.
  std::vector<proto::Message> requests(3);
  requests[0].mutable_membership_request()->add_drained_server_ids(cluster.get_server_count());
  requests[1].mutable_eviction_request()->set_session_id(session_id + 1);
  requests[2].mutable_shard_request()->set_session_id(session_id);
  requests[2].mutable_shard_request()->set_shard_id(1);
  requests[2].mutable_shard_request()->mutable_acquire();

  const std::string address = cluster.wait_for_leader(kRootShardId).get_address();
  SimulatedProcess& sender = cluster.add_raw_client();
  const auto connection = sender.connect({.address = address});
  int failure_count = 0;
  connection->set_handlers(
      {[&](const proto::Message& reply) { failure_count += reply.has_failure() ? 1 : 0; },
       [](const Error&) {}});
  const auto count_refusals = [&] {
    for (const proto::Message& request : requests) {
      connection->send_message(request);
    }
    cluster.run_for(1s);
    return std::exchange(failure_count, 0);
  };
  EXPECT_EQ(count_refusals(), 3);
  cluster.get_network().isolate_hosts({address, sender.get_options().address});
  EXPECT_EQ(count_refusals(), 0);
}

}  // namespace
}  // namespace epochfs
