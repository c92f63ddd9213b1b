#include "client/client_fixture.h"

namespace epochfs::server {
namespace {

class LongTask : public testing::Test {
 protected:
  // Returns whether another server comes to lead the shard within `timeout`.
  bool wait_for_successor(Duration timeout) {
    return cluster.get_world().run_until(
        [&] {
          return cluster.get_server(1).find_replica(kRootShardId)->is_leader() ||
                 cluster.get_server(2).find_replica(kRootShardId)->is_leader();
        },
        timeout);
  }

  SimulatedCluster cluster{{.shard_count = 1}};
  TestClient& writer = add_writer(cluster, "/d");
  SimulatedHost& leader = cluster.get_server(0);
};

TEST_F(LongTask, KeepsTheLeadership) {
  for (const Duration duration : {2s, 5s, 15s}) {
    leader.occupy_threads(duration);
    ASSERT_FALSE(wait_for_successor(duration + 3s));
  }
  ASSERT_OK(writer.create_file("/d/file"));
  ASSERT_OK(writer.flush_mutations());
}

TEST_F(LongTask, LeaderThatIsPausedMeanwhileIsReplacedAsUsual) {
  leader.occupy_threads(20s);
  ASSERT_FALSE(wait_for_successor(5s));
  leader.pause_host();
  EXPECT_TRUE(wait_for_successor(2s));
}

TEST_F(LongTask, LeaderThatIsBlockedForGoodIsReplaced) {
  leader.occupy_threads(10min);
  EXPECT_TRUE(wait_for_successor(kMaxStallDuration + 2s));
}

// A paused process sends no keepalive, so the election timeout must outgrow the pause.
TEST(SlowStart, ShardServesAlthoughEachNewLeaderIsPaused) {
  SimulatedCluster cluster({.server_count = 5, .shard_count = 1});
  std::vector<bool> was_leader(cluster.get_server_count());
  const auto outcome = cluster.add_client().start_attempt(
      [](client::Operation& operation) { return resolve_path(operation, "/absent"); });
  const auto pause_new_leaders = [&] {
    for (ServerId server_id = 0; server_id < cluster.get_server_count(); ++server_id) {
      SimulatedHost& server = cluster.get_server(server_id);
      const bool is_leader = server.find_replica(kRootShardId)->is_leader();
      if (is_leader && !was_leader[server_id]) {
        server.pause_host();
        cluster.get_world().schedule_task(2s, [&server] { server.resume_host(); });
      }
      was_leader[server_id] = is_leader;
    }
    return outcome->has_value();
  };
  EXPECT_TRUE(cluster.get_world().run_until(pause_new_leaders, 1min));
}

}  // namespace
}  // namespace epochfs::server
