#include "placement/placement_fixture.h"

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

}  // namespace
}  // namespace epochfs
