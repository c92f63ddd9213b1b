#include "runtime/backoff.h"

#include <set>

#include "client/client_fixture.h"

namespace epochfs {
namespace {

TEST(Backoff, DelaysGrowToTheLimitWithJitterAndRestartAfterAReset) {
  SimulatedCluster cluster;
  Backoff backoff(cluster.add_raw_client(), {.initial_delay = 100ms, .max_delay = 500ms});
  std::set<Duration> delays;
  for (int round = 0; round < 2; ++round) {
    for (const Duration nominal_delay : {100ms, 200ms, 400ms, 500ms, 500ms}) {
      const Duration delay = backoff.take_delay();
      EXPECT_GE(delay, nominal_delay / 2);
      EXPECT_LE(delay, nominal_delay);
      EXPECT_TRUE(delays.insert(delay).second);
    }
    backoff.reset_delay();
  }
}

}  // namespace
}  // namespace epochfs
