#include "placement/placement_fixture.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

class EdgeChange : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(writer_.create_directory("/d"));
    ASSERT_TRUE(writer_.flush_mutations());
  }

  void replace_all_edges() {
    proto::MembershipRequest request;
    request.set_site_name("site-0");
    for (uint32_t index = 0; index < 3; ++index) {
      request.add_removed_edge_addresses(cluster_.get_edge(0, index).get_address());
      request.add_added_edge_addresses(cluster_.get_edge(0, index + 3).get_address());
    }
    ASSERT_TRUE(cluster_.change_membership(request));
  }

  void save_on_edges_only(std::string_view path) {
    ASSERT_TRUE(writer_.create_file(path, "content"));
    ASSERT_TRUE(writer_.save_mutations());
    ASSERT_GT(writer_.get_status().saved_sequence, writer_.get_status().committed_sequence);
  }

  std::vector<std::string> list_used_edges() {
    cluster_.run_for(2s);
    const proto::MembershipStatus status = cluster_.change_membership({}).value();
    std::vector<std::string> addresses;
    for (const proto::EdgeUsage& usage : status.shards(0).edges()) {
      addresses.push_back(usage.address());
    }
    return addresses;
  }

  SimulatedCluster cluster_{{.shard_count = 1, .spare_edge_count = 3}};
  TestClient& writer_ = cluster_.add_client({.client = {.fold_duration = 1h}});
};

TEST_F(EdgeChange, DeadClientIsRecoveredFromEdgesThatHaveLeftItsSite) {
  save_on_edges_only("/d/file");
  writer_.crash_client();
  replace_all_edges();
  EXPECT_THAT(list_used_edges(), testing::ElementsAre("edge-0-0:1", "edge-0-1:1", "edge-0-2:1"));
  EXPECT_EQ(cluster_.add_client().read_file("/d/file"), "content");
}

TEST_F(EdgeChange, LiveSessionMovesToNewEdgesWithoutLosingSavedEpochs) {
  const SessionId session_id = writer_.get_status().session_id;
  save_on_edges_only("/d/before");
  replace_all_edges();
  cluster_.run_for(3s);
  EXPECT_THAT(list_used_edges(), testing::ElementsAre("edge-0-3:1", "edge-0-4:1", "edge-0-5:1"));
  for (uint32_t index = 0; index < 3; ++index) {
    cluster_.get_edge(0, index).crash_host();
  }
  save_on_edges_only("/d/after");
  EXPECT_EQ(writer_.get_status().session_id, session_id);
  writer_.crash_client();
  TestClient& reader = cluster_.add_client();
  EXPECT_EQ(reader.read_file("/d/before"), "content");
  EXPECT_EQ(reader.read_file("/d/after"), "content");
}

TEST(EdgeSelection, SessionsSpreadOverAllEdgesAndAreRecoveredFromTheirThree) {
  constexpr uint32_t kEdgeCount = 6;
  constexpr uint64_t kClientCount = 24;
  SimulatedCluster cluster({.edge_count = kEdgeCount, .edge_replica_count = 3});
  std::string content(16 * kKiB, '\0');
  std::ranges::generate(
      content, [&] { return static_cast<char>(cluster.get_world().get_random().draw_number()); });
  for (uint64_t index = 0; index < kClientCount; ++index) {
    TestClient& client =
        cluster.add_client({.client = {.fold_duration = 1h, .exclusive_idle_timeout = 1h}});
    ASSERT_TRUE(client.create_directory(fmt::format("/{}", index)));
    ASSERT_TRUE(client.flush_mutations());
  }
  cluster.run_for(2s);
  for (uint64_t index = 0; index < kClientCount; ++index) {
    TestClient& client = cluster.get_clients()[index];
    ASSERT_TRUE(client.create_file(fmt::format("/{}/file", index), content));
    ASSERT_TRUE(client.save_mutations());
    ASSERT_GT(client.get_status().saved_sequence, client.get_status().committed_sequence);
    EXPECT_EQ(client.get_status().edge_count, 3);
  }
  cluster.run_for(50ms);
  for (uint32_t index = 0; index < kEdgeCount; ++index) {
    const uint64_t file_count =
        cluster.get_edge(0, index).get_edge_node().get_stored_bytes() / content.size();
    EXPECT_GE(file_count, kClientCount / 4);
    EXPECT_LE(file_count, kClientCount * 3 / 4);
  }
  for (TestClient& client : cluster.get_clients()) {
    client.crash_client();
  }
  TestClient& reader = cluster.add_client();
  for (uint64_t index = 0; index < kClientCount; ++index) {
    EXPECT_TRUE(reader.read_file(fmt::format("/{}/file", index)) == content);
  }
}

TEST(EdgeSelection, ASessionUsesAllEdgesByDefaultAndUntilEveryServerIsUpgraded) {
  const proto::ClusterMap default_map = SimulatedCluster({.edge_count = 5}).get_cluster_map();
  EXPECT_EQ(select_session_edges(default_map, "site-0", 1).size(), 5);
  proto::ClusterMap file_map = default_map;
  file_map.mutable_sites(0)->set_edge_replica_count(3);
  proto::ClusterMap map = default_map;
  map.mutable_sites(0)->set_is_administered(true);
  map = apply_cluster_file(map, file_map);
  EXPECT_EQ(select_session_edges(map, "site-0", 1).size(), 3);
  map.set_format_version(0);
  EXPECT_EQ(select_session_edges(map, "site-0", 1).size(), 5);
}

TEST(SiteChange, AddedEdgesDoNotSaveMutationsMadeUnderOrdinaryLeases) {
  SimulatedCluster cluster({.edge_count = 0, .spare_edge_count = 1});
  TestClient& client = cluster.add_client({.client = {.fold_duration = 1h}});
  ASSERT_TRUE(client.create_file("/file"));
  proto::MembershipRequest request;
  request.set_site_name("site-0");
  request.add_added_edge_addresses(cluster.get_edge(0, 0).get_address());
  ASSERT_TRUE(cluster.change_membership(request));
  cluster.run_for(5s);
  EXPECT_TRUE(client.get_status().is_attached_to_edges);
  ASSERT_LT(client.get_status().committed_sequence, client.get_status().accepted_sequence);
  ASSERT_TRUE(client.save_mutations());
  EXPECT_EQ(client.get_status().committed_sequence, client.get_status().accepted_sequence);
}

}  // namespace
}  // namespace epochfs
