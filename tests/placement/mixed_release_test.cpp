#include "placement/placement_fixture.h"

#include "proto/message.pb.h"

namespace epochfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPreviousVersion = kLatestFormatVersion - 1;

// While `is_outdated_` is set, server 1 reports the previous release. It is the preferred leader of
// shard 1.
class MixedReleases : public testing::Test {
 protected:
  MixedReleases() {
    cluster_.get_network().set_message_filter(
        [this](const SimulatedProcess& sender, const auto&, proto::Message& message) {
          if (sender.get_options().address != cluster_.get_server(1).get_address()) {
            return true;
          }
          if (message.has_server_report()) {
            ++report_count_;
          }
          if (is_outdated_ && message.has_server_report()) {
            message.mutable_server_report()->set_max_format_version(kPreviousVersion);
            message.mutable_server_report()->clear_announced_format_version();
          } else if (is_outdated_ && message.has_replica_hello()) {
            message.mutable_replica_hello()->set_max_format_version(kPreviousVersion);
          }
          return true;
        });
    cluster_.run_for(5s);
  }

  uint32_t get_cluster_format_version() {
    cluster_.run_for(10s);
    return get_format_version(cluster_.change_membership({}).value().cluster_map());
  }

  void roll_back_server() {
    cluster_.get_server(1).crash_host();
    is_outdated_ = true;
    cluster_.run_for(2s);
    cluster_.get_server(1).restart_host();
  }

  bool is_outdated_ = true;
  int report_count_ = 0;
  SimulatedCluster cluster_{{.edge_count = 0, .format_version = kPreviousVersion}};
};

TEST_F(MixedReleases, ClientOpensNoSessionUntilEveryServerIsUpgraded) {
  std::string refusal;
  TestClient& client = cluster_.add_client(
      {.client = {.home_shard_id = 0},
       .callbacks = {.on_session_refused = [&](const Error& error) { refusal = error.message; }}});
  EXPECT_EQ(get_cluster_format_version(), kPreviousVersion);
  EXPECT_EQ(client.get_status().session_id, 0);
  EXPECT_THAT(refusal, testing::HasSubstr("server_ids=[1] run an older release"));

  cluster_.get_server(1).crash_host();
  EXPECT_EQ(get_cluster_format_version(), kPreviousVersion);
  EXPECT_THAT(client.get_status().connection_error, testing::HasSubstr("waits for server_ids=[1]"));

  is_outdated_ = false;
  cluster_.get_server(1).restart_host();
  EXPECT_TRUE(client.create_file("/file"));
}

TEST_F(MixedReleases, RollbackRightAfterTheLastReportKeepsTheFormat) {
  is_outdated_ = false;
  report_count_ = 0;
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return report_count_ != 0; }));
  cluster_.run_for(1ms);
  roll_back_server();
  EXPECT_EQ(get_cluster_format_version(), kPreviousVersion);
}

TEST_F(MixedReleases, OutdatedServerNeitherFollowsNorLeads) {
  is_outdated_ = false;
  ASSERT_EQ(get_cluster_format_version(), kLatestFormatVersion);
  roll_back_server();
  cluster_.run_for(60s);
  const proto::ShardReport report = cluster_.change_membership({}).value().shards(1);
  EXPECT_THAT(report.healthy_server_ids(), testing::UnorderedElementsAre(0, 2));
}

TEST(NewCluster, StartsFinalizedWithoutAReportFromEveryServer) {
  SimulatedCluster cluster({.edge_count = 0, .format_version = 0});
  cluster.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    return !message.has_server_report();
  });
  EXPECT_TRUE(cluster.add_client().create_file("/file"));
  const proto::ClusterMap map = cluster.change_membership({}).value().cluster_map();
  EXPECT_EQ(get_format_version(map), kLatestFormatVersion);
  EXPECT_EQ(get_min_peer_format_version(map), kLatestFormatVersion);
}

}  // namespace
}  // namespace epochfs
