#include "simulation/store_damager.h"

#include <gtest/gtest.h>

#include "placement/placement_fixture.h"
#include "proto/message.pb.h"
#include "simulation/invariants/invariant_monitor.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

TEST(StoreDamager, WaitsForTheRepairOfALeavingReplica) {
  constexpr ServerId kLeavingId = 2;
  constexpr ServerId kDestinationId = 3;
  SimulatedCluster cluster({.shard_count = 1, .replica_count = 3, .spare_server_count = 1});
  const InvariantMonitor monitor(cluster, {});
  TestClient& client = cluster.add_client();
  ASSERT_TRUE(client.create_file("/file", "content"));
  ASSERT_TRUE(client.flush_mutations());
  // The move starts, but its destination receives no copy.
  bool is_copy_blocked = true;
  cluster.get_network().set_message_filter(
      [&](const auto&, const SimulatedProcess& receiver, proto::Message& message) {
        return !is_copy_blocked || !message.has_raft() ||
               receiver.get_options().address != cluster.get_server(kDestinationId).get_address();
      });
  change_servers(cluster, {kDestinationId}, {kLeavingId});
  cluster.run_for(10s);
  ASSERT_THAT(cluster.change_membership({}).value().cluster_map().shards(0).leaving_server_ids(),
              testing::ElementsAre(kLeavingId));

  StoreDamager damager(cluster);
  while (!damager.has_damaged_stores()) {
    damager.damage_store(cluster.get_server(kLeavingId), kRootShardId);
  }
  EXPECT_FALSE(damager.check_repairs(monitor.get_raft_checker()));

  is_copy_blocked = false;
  wait_for_settled_map(cluster);
  EXPECT_TRUE(damager.check_repairs(monitor.get_raft_checker()));
}

}  // namespace
}  // namespace epochfs
