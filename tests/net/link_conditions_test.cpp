#include "net/link_conditions.h"

#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "net/link_path.h"
#include "net/test_network.h"

namespace epochfs::net {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The tests assert only lower bounds on time, which a slow machine cannot violate.
constexpr Duration kRoundTripTime = 40ms;
constexpr uint64_t kBytesPerSecond = 10'000'000;
// Long enough for unstalled bytes to arrive.
constexpr Duration kObservationTime = 300ms;

class LinkConditionsTest : public testing::Test {
 protected:
  TestNetwork network;
  TestNode server{network.make_node_options("server", proto::ROLE_SERVER)};
  TestNode edge{network.make_node_options("edge", proto::ROLE_EDGE)};
  const LinkTopology topology = {.sites = {{"site", kRoundTripTime, 8 * kBytesPerSecond}},
                                 .nodes = {{"server", server.get_node().get_listen_address(), ""},
                                           {"edge", edge.get_node().get_listen_address(), "site"},
                                           {"coordinator", "", ""},
                                           {"mount", "", "site"}}};
  const LinkConditions conditions = network.create_link_conditions(topology);
  TestNode mount{network.make_emulated_node_options("mount", proto::ROLE_CLIENT)};
};

TEST_F(LinkConditionsTest, HandshakesAndMessagesPayTheRoundTripTime) {
  const Clock::time_point connect_time = Clock::now();
  TestEndpoint& outgoing = mount.connect(server.get_connect_options());
  TestEndpoint& incoming = server.wait_for_connection();
  EXPECT_GE(Clock::now() - connect_time, kRoundTripTime * 5 / 2);

  const Clock::time_point send_time = Clock::now();
  outgoing.send_message(make_payload_message(5));
  incoming.send_message(incoming.messages.wait_for_value());
  EXPECT_EQ(outgoing.messages.wait_for_value().request_id(), 5);
  EXPECT_GE(Clock::now() - send_time, kRoundTripTime);
}

TEST_F(LinkConditionsTest, NodesOfASiteShareItsBandwidth) {
  TestNode other_mount(network.make_emulated_node_options("site", proto::ROLE_CLIENT));
  const std::string payload = generate_random_bytes(kBytesPerSecond / 4);
  const Clock::time_point start_time = Clock::now();
  for (TestNode* node : {&mount, &other_mount}) {
    node->connect(server.get_connect_options()).send_message(make_payload_message(1, payload));
  }
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(get_payload(server.wait_for_connection().messages.wait_for_value()) == payload);
  }
  EXPECT_GE(Clock::now() - start_time, 500ms);
  EXPECT_NEAR(get_value(conditions.get_wan_byte_counts("site")).uploaded_bytes, 5'010'000, 10'000);
}

TEST_F(LinkConditionsTest, ControlMessageOvertakesABulkBacklog) {
  TestEndpoint& bulk = mount.connect(server.get_connect_options());
  const TestEndpoint& bulk_incoming = server.wait_for_connection();
  TestEndpoint& control = mount.connect(server.get_connect_options());
  bulk.send_message(make_payload_message(1, std::string(6 * kBytesPerSecond, 'a')));
  control.send_message(make_payload_message(2));

  EXPECT_EQ(server.wait_for_connection().messages.wait_for_value().request_id(), 2);
  EXPECT_EQ(bulk_incoming.messages.get_size(), 0);
}

TEST_F(LinkConditionsTest, BytesFromTheDatacenterToAnEdgeCountAsDownloaded) {
  TestNode coordinator(network.make_emulated_node_options("coordinator", proto::ROLE_SERVER));
  coordinator.connect(edge.get_connect_options())
      .send_message(make_payload_message(1, std::string(100'000, 'a')));
  edge.wait_for_connection().messages.wait_for_value();

  const WanByteCounts counts = get_value(conditions.get_wan_byte_counts("site"));
  EXPECT_NEAR(counts.downloaded_bytes, 102'000, 2000);
  EXPECT_NEAR(counts.uploaded_bytes, 1000, 999);
}

TEST_F(LinkConditionsTest, SitePartitionSparesTrafficWithinTheSite) {
  ASSERT_TRUE(conditions.set_partition("site"));
  mount.connect(edge.get_connect_options()).send_message(make_payload_message(5));
  EXPECT_EQ(edge.wait_for_connection().messages.wait_for_value().request_id(), 5);
  EXPECT_EQ(get_value(conditions.get_wan_byte_counts("site")).uploaded_bytes, 0);
}

TEST_F(LinkConditionsTest, PartitionStallsMessagesAndClosingUntilHealed) {
  const std::vector<std::pair<TestNode*, std::string>> cases = {
      {&server, "site"}, {&server, "server"}, {&edge, "edge"}, {&edge, "mount"}};
  for (const auto& [peer, name] : cases) {
    SCOPED_TRACE(name);
    TestEndpoint& closed = mount.connect(peer->get_connect_options());
    TestEndpoint& closed_incoming = peer->wait_for_connection();
    TestEndpoint& outgoing = mount.connect(peer->get_connect_options());
    TestEndpoint& incoming = peer->wait_for_connection();

    ASSERT_TRUE(conditions.set_partition(name));
    outgoing.send_message(make_payload_message(1));
    incoming.send_message(make_payload_message(2));
    closed.close_connection();
    std::this_thread::sleep_for(kObservationTime);
    EXPECT_EQ(incoming.messages.get_size(), 0);
    EXPECT_EQ(outgoing.messages.get_size(), 0);
    EXPECT_EQ(closed_incoming.errors.get_size(), 0);

    conditions.clear_partitions();
    EXPECT_EQ(incoming.messages.wait_for_value().request_id(), 1);
    EXPECT_EQ(outgoing.messages.wait_for_value().request_id(), 2);
    EXPECT_EQ(closed_incoming.errors.wait_for_value().code, std::errc::connection_reset);
  }
}

TEST_F(LinkConditionsTest, PartitionTimesOutBothEndsAndNewConnections) {
  ConnectOptions options = server.get_connect_options();
  options.idle_timeout = 2s;
  TestEndpoint& outgoing = mount.connect(options);
  TestEndpoint& incoming = server.wait_for_connection();
  ASSERT_TRUE(conditions.set_partition("site"));
  for (TestEndpoint* endpoint : {&mount.connect(options), &outgoing, &incoming}) {
    EXPECT_EQ(endpoint->errors.wait_for_value().code, std::errc::timed_out);
  }
}

TEST_F(LinkConditionsTest, CreatingTheSameTopologyAgainKeepsTheSharedState) {
  ASSERT_TRUE(network.create_link_conditions(topology).set_partition("mount"));
  EXPECT_TRUE(get_value(conditions.find_path("mount", "")).is_partitioned());
}

TEST_F(LinkConditionsTest, UnknownNameIsRejected) {
  EXPECT_EQ(conditions.set_partition("mount-9").error().message,
            "no node or site is named \"mount-9\"");
}

TEST_F(LinkConditionsTest, UnknownVersionAndTruncationAreRejected) {
  const std::filesystem::path path = network.directory / "other-links";
  ASSERT_TRUE(LinkConditions::create(path, topology));
  std::filesystem::resize_file(path, 100);
  EXPECT_THAT(LinkConditions::open(path).error().message, testing::HasSubstr("is corrupt"));
  std::ofstream(path) << '\x07';
  EXPECT_THAT(LinkConditions::open(path).error().message, testing::HasSubstr("format version 7"));
}

}  // namespace
}  // namespace epochfs::net
