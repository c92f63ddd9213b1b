#include "placement/placement_fixture.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

constexpr ShardId kNewShardId = 3;
constexpr ServerId kFounderId = 3;

class FormingShard : public testing::Test {
 protected:
  // Adds a server, and crashes it before any founder of the new shard has heard from it.
  void crash_founder() {
    bool is_forming = false;
    cluster_.get_network().set_message_filter(
        [&](auto& sender, auto&, const proto::Message& message) {
          const bool is_founding = sender.get_options().address == get_founder().get_address() &&
                                   get_founder().find_service(kNewShardId) != nullptr;
          is_forming = is_forming || is_founding;
          return !is_founding || !message.has_raft();
        });
    change_servers(cluster_, {kFounderId});
    ASSERT_TRUE(cluster_.get_world().run_until([&] { return is_forming; }));
    get_founder().crash_host();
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

  SimulatedHost& get_founder() { return cluster_.get_server(kFounderId); }

  SimulatedCluster cluster_{{.shard_count = 3, .spare_server_count = 2, .rebuild_delay = 60s}};
};

TEST_F(FormingShard, OpensWhenItsFounderReturns) {
  crash_founder();
  get_founder().restart_host();
  expect_usable_shard();
}

TEST_F(FormingShard, OpensWhenItsFounderIsReplaced) {
  crash_founder();
  change_servers(cluster_, {4}, {kFounderId});
  cluster_.run_for(20s);
  EXPECT_THAT(cluster_.change_membership({})->cluster_map().removed_server_ids(),
              testing::ElementsAre(kFounderId));
  expect_usable_shard();
}

TEST_F(FormingShard, OpensWhenItsFounderIsLostAndAcceptsItLater) {
  crash_founder();
  cluster_.run_for(60s);
  expect_usable_shard();
  get_founder().restart_host();
  cluster_.run_for(5s);
  EXPECT_THAT(count_replicas(cluster_, wait_for_settled_map(cluster_)),
              testing::ElementsAre(3, 3, 3, 3, 0));
}

TEST_F(FormingShard, LeaderReportsStatusBeforeMapListsShard) {
  change_servers(cluster_, {kFounderId});
  server::ShardNode* leader = nullptr;
  ASSERT_TRUE(cluster_.get_world().run_until([&] {
    for (ServerId server_id = 0; server_id <= kFounderId; ++server_id) {
      server::ShardNode* node = cluster_.get_server(server_id).find_replica(kNewShardId);
      leader = node != nullptr && node->is_leader() ? node : leader;
    }
    return leader != nullptr;
  }));
  EXPECT_EQ(leader->get_leader_status().value().replica_count(), 3);
}

}  // namespace
}  // namespace epochfs
