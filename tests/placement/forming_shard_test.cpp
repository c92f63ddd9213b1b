#include "placement/placement_fixture.h"

#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kNewShardId = 3;
constexpr ServerId kInitialVoterId = 3;

class FormingShard : public testing::Test {
 protected:
  // Adds a server, and crashes it before any initial voter of the new shard has heard from it.
  void crash_initial_voter() {
    bool is_forming = false;
    cluster_.get_network().set_message_filter(
        [&](auto& sender, auto&, const proto::Message& message) {
          const bool is_bootstrapping =
              sender.get_options().address == get_initial_voter().get_address() &&
              get_initial_voter().find_service(kNewShardId) != nullptr;
          is_forming = is_forming || is_bootstrapping;
          return !is_bootstrapping || !message.has_raft();
        });
    change_servers(cluster_, {kInitialVoterId});
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_forming; }));
    get_initial_voter().crash_host();
    cluster_.get_network().set_message_filter({});
    cluster_.run_for(20s);
    ASSERT_EQ(cluster_.change_membership({})->cluster_map().forming_shards_size(), 1);
  }

  void expect_usable_shard() {
    const proto::ClusterMap map = wait_for_settled_map(cluster_);
    ASSERT_EQ(count_open_shards(map), 4);
    TestClient& client = cluster_.add_client({.client = {.home_shard_id = kNewShardId}});
    ASSERT_TRUE(client.create_file("/file", "content"));
    ASSERT_TRUE(client.flush_mutations());
    expect_clean_check(client, 12);
  }

  SimulatedHost& get_initial_voter() { return cluster_.get_server(kInitialVoterId); }

  SimulatedCluster cluster_{{.shard_count = 3, .spare_server_count = 2, .rebuild_delay = 60s}};
};

TEST_F(FormingShard, OpensWhenItsInitialVoterReturns) {
  crash_initial_voter();
  get_initial_voter().restart_host();
  expect_usable_shard();
}

TEST_F(FormingShard, OpensWhenItsInitialVoterIsReplaced) {
  crash_initial_voter();
  change_servers(cluster_, {4}, {kInitialVoterId});
  cluster_.run_for(20s);
  EXPECT_THAT(cluster_.change_membership({})->cluster_map().removed_server_ids(),
              testing::ElementsAre(kInitialVoterId));
  expect_usable_shard();
}

TEST_F(FormingShard, OpensWhenItsInitialVoterIsLostAndAcceptsItLater) {
  crash_initial_voter();
  cluster_.run_for(60s);
  expect_usable_shard();
  get_initial_voter().restart_host();
  cluster_.run_for(5s);
  EXPECT_THAT(count_replicas(cluster_, wait_for_settled_map(cluster_)),
              testing::ElementsAre(3, 3, 3, 3, 0));
}

TEST_F(FormingShard, LeaderReportsStatusBeforeMapListsShard) {
  change_servers(cluster_, {kInitialVoterId});
  server::ShardNode* leader = nullptr;
  ASSERT_TRUE(cluster_.get_world().run_until([&] {
    for (ServerId server_id = 0; server_id <= kInitialVoterId; ++server_id) {
      server::ShardNode* node = cluster_.get_server(server_id).find_replica(kNewShardId);
      leader = node != nullptr && node->is_leader() ? node : leader;
    }
    return leader != nullptr;
  }));
  EXPECT_EQ(leader->get_leader_status().value().replica_count(), 3);
}

}  // namespace
}  // namespace epochfs
