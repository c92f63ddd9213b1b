// A client that is cut off from the servers keeps its saved epochs on a majority of its edges.
#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

TEST(EdgeRefill, AnEdgeWhoseDiskHangsDoesNotCount) {
  const std::string content = make_content(200 * kKiB);
  SimulatedCluster cluster({.site_count = 2});
  TestClient& writer = add_writer(cluster, "/d");
  cluster.run_for(1s);
  SimulatedHost& hung_edge = cluster.get_edge(0, 0);
  hung_edge.find_service(0)->log->set_options({.min_sync_latency = 1h, .max_sync_latency = 2h});
  const SimulatedHost::Disk hung_disk = hung_edge.back_up_disk();
  ASSERT_OK(writer.create_file("/d/saved", content));
  ASSERT_OK(writer.save_mutations());
  cluster.cut_site(0);
  cluster.run_for(40s);
  const auto restart_edge = [&](uint32_t edge_index, const SimulatedHost::Disk& disk) {
    SimulatedHost& edge = cluster.get_edge(0, edge_index);
    edge.crash_host();
    edge.replace_disk(disk);
    edge.restart_host();
  };
  restart_edge(1, {});
  cluster.run_for(5s);

  writer.crash_client();
  restart_edge(0, hung_disk);
  restart_edge(2, {});
  cluster.heal_all_cuts();
  EXPECT_TRUE(cluster.add_client({.site_index = 1}).read_file("/d/saved") == content);
}

}  // namespace
}  // namespace epochfs::client
