#include <array>
#include <set>

#include "client/client_fixture.h"
#include "client/link/shard_link.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// Two clients on different home shards take turns at one file, so the kill meets each step of a
// recall. Times are those of the simulation.
TEST(Failover, ARecallResumesSoonAfterAnyOfItsLeadersIsKilled) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SimulatedCluster cluster({.seed = seed, .server_count = 5, .shard_count = 3});
    const InodeId inode_id =
        add_writer(cluster, "/d", {.client = {.home_shard_id = 0}}).create_file("/d/f").value();
    const std::array writers = {&cluster.add_client({.client = {.home_shard_id = 1}}),
                                &cluster.add_client({.client = {.home_shard_id = 2}})};
    for (int round = 0; round < 8; ++round) {
      const Duration start_time = cluster.get_world().get_elapsed_time();
      const auto outcome = writers.at(round % 2)->start_attempt(
          [&](Operation& operation) { return operation.write_data(inode_id, 0, "data", {}); });
      if (round == 4) {
        cluster.run_for(seed * 1ms);
        cluster.wait_for_leader(seed % 3).crash_host(CrashKind::kKill);
      }
      ASSERT_TRUE(cluster.get_world().run_until([&] { return outcome->has_value(); }, 60s));
      ASSERT_OK(**outcome);
      EXPECT_LT((cluster.get_world().get_elapsed_time() - start_time) / 1ms, 800)
          << "seed=" << seed << " round=" << round;
    }
  }
}

TEST(Failover, ABatchIsSentOnceAlthoughItsConnectionStalls) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  int sent_count = 0;
  bool has_stalled = false;
  cluster.get_network().set_hooks(
      {.on_send =
           [&](const Transmission& sent) {
             sent_count += sent.message.has_commit_request() ? 1 : 0;
           },
       .draw_fault =
           [&](const Transmission& sent) {
             return sent.message.has_commit_request() && !std::exchange(has_stalled, true)
                        ? DeliveryFault{.delay = 8s, .delays_keepalives = true}
                        : DeliveryFault();
           }});

  EXPECT_THAT(writer.create_file("/d/f"), Succeeds());
  EXPECT_THAT(writer.flush_mutations(), Succeeds());

  cluster.get_network().set_hooks({});
  EXPECT_EQ(sent_count, 1);
}

TEST(Failover, ABatchIsSentOnceAlthoughTheControlConnectionTimesOut) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  int sent_count = 0;
  bool has_batch_stalled = false;
  std::set<uint64_t> control_connection_ids;
  cluster.get_network().set_hooks(
      {.on_send =
           [&](const Transmission& sent) {
             sent_count += sent.message.has_commit_request() ? 1 : 0;
           },
       .draw_fault =
           [&](const Transmission& sent) {
             const bool is_stalled =
                 sent.message.has_renew_session()
                     ? control_connection_ids.insert(sent.connection_id).second &&
                           control_connection_ids.size() <= 2
                     : sent.message.has_commit_request() && !std::exchange(has_batch_stalled, true);
             return is_stalled ? DeliveryFault{.delay = 12s, .delays_keepalives = true}
                               : DeliveryFault();
           }});

  // The later batches are the progress that justifies the second replacement.
  constexpr int kBatchCount = 10;
  for (int index = 0; index < kBatchCount; ++index) {
    EXPECT_THAT(writer.create_file(fmt::format("/d/{}", index)), Succeeds());
    writer.start_attempt([](Operation& operation) { return operation.flush_mutations(); });
    cluster.run_for(1s);
  }
  EXPECT_THAT(writer.flush_mutations(), Succeeds());

  cluster.get_network().set_hooks({});
  EXPECT_EQ(control_connection_ids.size(), 3);
  EXPECT_EQ(sent_count, kBatchCount);
}

// The link probe is such a request. A bulk connection has no history check of its own.
TEST(Failover, AReplyWithTheClusterMapDoesNotReleaseBulkRequests) {
  SimulatedCluster cluster;
  int sent_count = 0;
  cluster.get_network().set_hooks({.on_send = [&](const Transmission& sent) {
    sent_count += sent.message.has_commit_request() ? 1 : 0;
  }});
  ShardLinkOptions options = make_link_options(cluster.get_cluster_map(), kRootShardId);
  options.bulk_connection_count = 1;
  ShardLink link(cluster.add_raw_client(), options);
  proto::Message request;
  request.mutable_commit_request();
  link.send_request(request, Channel::kBulk, [](const proto::Message&) {});
  request.mutable_cluster_map_request();
  bool has_reply = false;
  link.send_request(request, Channel::kControl, [&](const proto::Message&) { has_reply = true; });

  EXPECT_TRUE(cluster.get_world().run_until([&] { return has_reply; }));

  cluster.get_network().set_hooks({});
  EXPECT_EQ(sent_count, 0);
}

TEST(Failover, AnOrphanIsFreedAlthoughTheRecallOfItsLastReferenceIsLost) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.home_shard_id = 0}});
  TestClient& holder = cluster.add_client({.client = {.home_shard_id = 1}});
  const InodeId inode_id = holder.get_attributes("/d")->inode_id;
  holder.get_client().add_reference(inode_id);
  ASSERT_OK(writer.remove_directory("/d"));
  ASSERT_OK(writer.shut_down());

  const uint64_t initial_count = holder.get_status().recall_count;
  holder.get_client().drop_references(inode_id, 1);
  ASSERT_TRUE(cluster.get_world().run_until(
      [&] { return holder.get_status().recall_count > initial_count; }));
  cluster.wait_for_leader(kRootShardId).crash_host();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.add_client().get_space_usage()->used.inodes, 1);
}

TEST(Failover, AnOutageDoesNotMultiplyTheDowngradeOfIdleLeases) {
  SimulatedCluster cluster({.shard_count = 1});
  TestClient& writer = add_writer(cluster, "/d", {.client = {.exclusive_idle_timeout = 3s}});
  cluster.run_for(2s);
  const uint64_t initial_count = writer.get_status().recall_count;
  cluster.crash_all_servers();
  cluster.run_for(60s);
  cluster.restart_all_servers();
  cluster.run_for(10s);
  // The second one covers the objects that the session has created.
  EXPECT_EQ(writer.get_status().recall_count, initial_count + 2);
}

}  // namespace
}  // namespace epochfs::client
