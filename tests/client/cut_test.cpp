#include "base/probe.h"
#include "client/client_fixture.h"
#include "model/session_timing.h"
#include "proto/message.pb.h"

namespace epochfs {
namespace {

// The parameters are the lease duration, and whether another mount recalls from the isolated one.
class IsolationShorterThanTheLease : public testing::TestWithParam<std::tuple<Duration, bool>> {};

TEST_P(IsolationShorterThanTheLease, DiscardsNothingWheneverItBegins) {
  constexpr int kPhaseCount = 10;
  const auto [lease_duration, has_waiter] = GetParam();
  SimulatedCluster cluster({.site_count = 2, .edge_count = 0, .lease_duration = lease_duration});
  TestClient& writer = add_writer(cluster, "/d");
  TestClient& reader = add_writer(cluster, "/other", {.site_index = 1});
  const SessionId session_id = writer.get_status().session_id;
  for (int phase = 0; phase < kPhaseCount; ++phase) {
    const std::string path = fmt::format("/d/{}", phase);
    ASSERT_OK(writer.create_file(path));
    ASSERT_OK(writer.flush_mutations());
    // The remaining duration is highest just after a renewal.
    Duration remaining_duration = writer.get_client().get_remaining_lease_duration();
    ASSERT_TRUE(cluster.get_world().run_until([&] {
      const Duration previous = remaining_duration;
      remaining_duration = writer.get_client().get_remaining_lease_duration();
      return remaining_duration > previous;
    }));
    cluster.run_for(get_renewal_interval(lease_duration) * phase / kPhaseCount);

    cluster.cut_site(0);
    ASSERT_OK(writer.write_file(path, 0, "content"));
    if (has_waiter) {
      reader.start_attempt(
          [path](client::Operation& operation) { return resolve_path(operation, path); });
    }
    cluster.run_for(lease_duration * 99 / 100);
    cluster.heal_all_cuts();
    ASSERT_OK(writer.flush_mutations());
    EXPECT_EQ(reader.read_file(path), "content");
    cluster.run_for(2 * get_session_timeout(lease_duration));
    ASSERT_EQ(writer.get_status().session_id, session_id);
  }
}

INSTANTIATE_TEST_SUITE_P(Leases, IsolationShorterThanTheLease,
                         testing::Combine(testing::Values(2s, 5s, 20s), testing::Bool()));

// With this lease and jitter, several probes are in flight during one handshake.
TEST(Isolation, EndsWithOneReconnection) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedCluster cluster({.seed = seed,
                              .shard_count = 1,
                              .edge_count = 0,
                              .lease_duration = 2s,
                              .wan_link = {.latency = 20ms, .jitter = 40ms}});
    TestClient& writer = add_writer(cluster, "/d");
    cluster.run_for(seed * 3ms);
    cluster.cut_site(0);
    cluster.get_network().reset_connections(writer.get_address());
    cluster.run_for(1950ms);
    cluster.heal_all_cuts();
    const uint64_t initial_count = get_probe_counter("client.probe_reconnect");
    cluster.run_for(3s);
    ASSERT_TRUE(writer.get_status().is_lease_valid);
    EXPECT_LE(get_probe_counter("client.probe_reconnect"), initial_count + 1) << "seed=" << seed;
  }
}

TEST(Isolation, ThatBeginsWithALeaderChangeDiscardsNothing) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SimulatedCluster cluster({.seed = seed,
                              .server_count = 5,
                              .shard_count = 1,
                              .edge_count = 0,
                              .lease_duration = seed % 2 == 0 ? 3s : 20s,
                              .wan_link = {.latency = 20ms, .jitter = 40ms}});
    const Duration lease_duration = cluster.get_options().lease_duration;
    TestClient& writer = add_writer(cluster, "/d");
    cluster.run_for(lease_duration * seed / 320);
    cluster.cut_site(0);
    ASSERT_OK(writer.create_file("/d/file"));
    cluster.wait_for_leader(kRootShardId).crash_host();
    cluster.run_for(lease_duration * 99 / 100);
    cluster.heal_all_cuts();
    EXPECT_THAT(writer.flush_mutations(), Succeeds()) << "seed=" << seed;
  }
}

TEST(Isolation, OfAHolderDoesNotMakeAWaitingWriterIdle) {
  SimulatedCluster cluster({.site_count = 2});
  TestClient& holder = add_writer(cluster, "/target", {.client = {.home_shard_id = 0}});
  TestClient& writer = add_writer(
      cluster, "/source",
      {.site_index = 1, .client = {.home_shard_id = 1, .exclusive_idle_timeout = 300ms}});
  ASSERT_OK(writer.create_file("/source/file"));
  ASSERT_OK(writer.list_directory("/target"));
  ASSERT_OK(writer.write_file("/source/file", 0, "content"));
  cluster.cut_site(0);
  int relinquish_count = 0;
  cluster.get_network().set_message_filter([&](const auto&, const auto&,
                                               const proto::Message& message) {
    const proto::ShardRequest& request = message.shard_request();
    relinquish_count += !request.relinquish().limits().empty() && request.shard_id() == 1 ? 1 : 0;
    return true;
  });
  cluster.get_world().schedule_task(10s, [&] { cluster.heal_all_cuts(); });
  ASSERT_OK(writer.rename_path("/source/file", "/target/file"));
  EXPECT_EQ(relinquish_count, 0);
  cluster.run_for(10s);
  EXPECT_GT(relinquish_count, 0);
  EXPECT_EQ(holder.read_file("/target/file"), "content");
}

// The parameters are the number of edge replies after which the WAN link of site 0 is cut, and the
// home shard of its client.
class CutDuringRecovery : public testing::TestWithParam<std::tuple<int, ShardId>> {};

TEST_P(CutDuringRecovery, BlocksNoFileThatTheOfficeOnlyRead) {
  const auto [reply_limit, home_shard_id] = GetParam();
  SimulatedCluster cluster({.site_count = 2});
  TestClient& other =
      add_writer(cluster, "/source", {.site_index = 1, .client = {.home_shard_id = 0}});
  ASSERT_OK(other.create_file("/source/header", "old"));
  ASSERT_OK(other.create_file("/source/generated", "old"));
  ASSERT_OK(other.flush_mutations());
  TestClient& builder = add_writer(cluster, "/build", {.client = {.home_shard_id = home_shard_id}});
  ASSERT_OK(builder.read_file("/source/header"));
  ASSERT_OK(builder.write_file("/source/generated", 0, "new"));
  ASSERT_OK(builder.create_file("/build/output", "content"));
  ASSERT_OK(builder.save_mutations());
  cluster.run_for(50ms);
  builder.crash_client();

  int reply_count = 0;
  cluster.get_network().set_message_filter(
      [&](const auto&, const auto&, const proto::Message& message) {
        reply_count += message.has_edge_recover_reply() ? 1 : 0;
        return true;
      });
  ASSERT_TRUE(cluster.get_world().run_until(
      [&, reply_limit = reply_limit] { return reply_count >= reply_limit; }));
  cluster.get_network().set_message_filter({});
  cluster.cut_site(0);
  EXPECT_THAT(other.write_file("/source/header", 0, "new"), Succeeds());

  cluster.heal_all_cuts();
  EXPECT_EQ(other.read_file("/source/generated"), "new");
  EXPECT_EQ(other.read_file("/build/output"), "content");
}

INSTANTIATE_TEST_SUITE_P(Replies, CutDuringRecovery,
                         testing::Combine(testing::Range(0, 5), testing::Values(0, 1)));

}  // namespace
}  // namespace epochfs
