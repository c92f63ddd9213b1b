// What the operator is told about replicas and edges.
#include "placement/placement_fixture.h"

#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(HealthReport, OmitsAFollowerThatLostPowerJustBeforeTheRequest) {
  for (const bool is_admin_request : {true, false}) {
    SimulatedCluster cluster({.shard_count = 2, .edge_count = 0});
    cluster.run_for(10s);
    proto::Message request;
    request.mutable_cluster_status_request()->set_include_waiters(true);
    const auto list_healthy_ids = [&] {
      return is_admin_request ? cluster.change_membership({}).value().shards(1).healthy_server_ids()
                              : cluster.send_request(0, request)
                                    .value()
                                    .cluster_status_reply()
                                    .shards(1)
                                    .healthy_server_ids();
    };
    EXPECT_THAT(list_healthy_ids(), testing::UnorderedElementsAre(0, 1, 2));
    cluster.get_server(2).crash_host(CrashKind::kPowerLoss);
    EXPECT_THAT(list_healthy_ids(), testing::UnorderedElementsAre(0, 1));
  }
}

TEST(RetiringEdge, StaysListedUntilEveryShardHasAnswered) {
  SimulatedCluster cluster({.shard_count = 2, .replica_count = 1, .spare_edge_count = 1});
  cluster.run_for(5s);
  cluster.get_server(1).crash_host();
  proto::MembershipRequest request;
  request.set_site_name("site-0");
  request.add_removed_edge_addresses(cluster.get_edge(0, 0).get_address());
  request.add_added_edge_addresses(cluster.get_edge(0, 3).get_address());
  ASSERT_TRUE(cluster.change_membership(request));
  const auto list_retiring_edges = [&] {
    cluster.run_for(20s);
    return cluster.change_membership({}).value().cluster_map().retiring_edge_addresses();
  };
  EXPECT_THAT(list_retiring_edges(), ElementsAre("edge-0-0:1"));
  cluster.get_server(1).restart_host();
  EXPECT_THAT(list_retiring_edges(), ElementsAre());
}

}  // namespace
}  // namespace epochfs
