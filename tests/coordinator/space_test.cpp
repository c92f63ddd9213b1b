#include <gmock/gmock.h>

#include <deque>

#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;

constexpr uint64_t kCapacityBytes = 256 * kMiB;
constexpr Space kWindow{32 * kMiB, 4096};

constexpr Space make_bytes(uint64_t size_mib) { return {size_mib * kMiB, 0}; }

// Obtains `cost` as a client does. Returns false if the file system is full.
bool reserve_space(WireSession& session, ShardId shard_id, const Space& cost) {
  const Space unused = session.get_unused_grant(shard_id);
  if (!(unused + unused).covers(kWindow)) {
    session.request_space(shard_id, {}, kWindow);
  }
  return session.get_unused_grant(shard_id).covers(cost) ||
         session.request_space(shard_id, cost, cost + kWindow).covers(cost);
}

Space get_occupied_space(SimulatedCluster& cluster) {
  Space total;
  const proto::ClusterStatusReply status = get_cluster_status(cluster);
  for (const proto::ShardStatus& shard : status.shards()) {
    total += decode_space(shard.used()) + decode_space(shard.granted());
  }
  return total;
}

class SpaceTest : public testing::Test {
 protected:
  WireSession& add_session(ShardId home_shard_id) {
    WireSession& session = sessions_.emplace_back(cluster_, home_shard_id);
    session.enable_grant_returns();
    return session;
  }

  SimulatedCluster cluster_{{.shard_count = 3, .capacity_bytes = kCapacityBytes}};
  std::deque<WireSession> sessions_;
};

TEST(SpaceCapacity, OneWriterFillsItDespiteIdleGrantsOnOtherShards) {
  SimulatedCluster cluster({.server_count = 1, .shard_count = 3, .capacity_bytes = kCapacityBytes});
  WireSession writer(cluster, 1);
  WireSession idle(cluster, 2);
  for (WireSession* session : {&writer, &idle}) {
    session->enable_grant_returns();
    for (const ShardId shard_id : {0, 1, 2}) {
      session->request_space(shard_id, {}, kWindow);
    }
  }
  writer.acquire_write_leases();
  constexpr uint64_t kBlockCount = 16;
  uint64_t written_mib = 0;
  while (reserve_space(writer, 1, WireSession::get_file_cost(kBlockCount)) &&
         reserve_space(writer, kRootShardId, get_entry_cost("255"))) {
    const proto::ChangeSet batch = writer.make_creation(std::to_string(written_mib), kBlockCount);
    ASSERT_EQ(writer.commit_batch(batch).rejection(), "");
    ASSERT_LT(++written_mib, 256);
  }
  EXPECT_GE(written_mib, 254);
  EXPECT_LE(get_occupied_space(cluster).bytes, kCapacityBytes);
}

TEST(SpaceCapacity, IsLimitedByTheServers) {
  SimulatedCluster cluster({.server_capacity_bytes = 64 * kMiB});
  WireSession session(cluster, 1);
  EXPECT_EQ(session.request_space(1, make_bytes(65), make_bytes(65)), Space{});
  EXPECT_EQ(session.request_space(1, make_bytes(60), make_bytes(60)), make_bytes(60));
  EXPECT_EQ(get_cluster_status(cluster).capacity().bytes(), 64 * kMiB);
}

TEST(SpaceCapacity, AddsUpAcrossServersThatShareNoShard) {
  SimulatedCluster cluster(
      {.server_count = 2, .replica_count = 1, .server_capacity_bytes = 64 * kMiB});
  WireSession session(cluster, 1);
  for (const ShardId shard_id : {0, 1}) {
    EXPECT_EQ(session.request_space(shard_id, make_bytes(60), make_bytes(60)), make_bytes(60));
  }
  EXPECT_EQ(get_cluster_status(cluster).capacity().bytes(), 128 * kMiB);
}

// Shards 1 and 2 avoid the small server, and shard 4 shares only one large server with each.
TEST(SpaceCapacity, GrowsWhenTheStoredDataExceedsTheSumOfTheShares) {
  constexpr uint64_t kBlockCount = kMiB / kBlockBytes;
  SimulatedCluster cluster({.server_count = 5,
                            .shard_count = 5,
                            .replica_count = 3,
                            .server_capacity_bytes = 32 * kMiB,
                            .server_capacity_overrides = {{0, 16 * kMiB}}});
  cluster.run_for(seconds(5));
  EXPECT_EQ(get_cluster_status(cluster).capacity().bytes() / kMiB, 42);
  for (const ShardId shard_id : {1, 2, 4}) {
    WireSession writer(cluster, shard_id);
    writer.acquire_write_leases();
    for (int index = 0; index < 15; ++index) {
      const std::string name = fmt::format("{}-{}", shard_id, index);
      const Space file_cost = WireSession::get_file_cost(kBlockCount);
      writer.request_space(shard_id, file_cost, file_cost);
      writer.request_space(kRootShardId, get_entry_cost(name), get_entry_cost(name));
      ASSERT_EQ(writer.commit_batch(writer.make_creation(name, kBlockCount)).rejection(), "");
    }
    writer.close_session();
  }
  cluster.run_for(seconds(3));
  EXPECT_EQ(get_cluster_status(cluster).capacity().bytes() / kMiB, 47);
}

TEST_F(SpaceTest, ConcurrentRequestsOnAllShardsShareTheCapacityExactly) {
  std::vector<uint64_t> request_ids;
  for (ShardId index = 0; index < 12; ++index) {
    sessions_.emplace_back(cluster_, index % 3);
  }
  for (WireSession& session : sessions_) {
    proto::ShardRequest request;
    *request.mutable_space()->mutable_required_total() = encode_space(make_bytes(25));
    request_ids.push_back(
        session.send_shard_request(get_shard_id(session.get_session_id()), request));
  }
  uint64_t granted_bytes = 0;
  for (size_t index = 0; index < sessions_.size(); ++index) {
    const proto::Message reply = sessions_[index].get_link().wait_for_reply(request_ids[index]);
    granted_bytes += reply.shard_reply().space().granted_total().bytes();
  }
  EXPECT_EQ(granted_bytes, 250 * kMiB);
}

TEST_F(SpaceTest, EarlySessionsLeaveSpeculativeSpaceForLaterOnes) {
  for (int index = 0; index < 40; ++index) {
    WireSession& session = add_session(1);
    for (int repetition = 0; repetition < 3; ++repetition) {
      session.request_space(1, {}, kWindow);
    }
    EXPECT_GE(session.get_unused_grant(1).bytes, 512 * kKiB) << "index=" << index;
  }
}

TEST_F(SpaceTest, RepeatedRequestGrantsNothingMore) {
  WireSession& session = add_session(1);
  EXPECT_EQ(session.request_space(1, make_bytes(1), make_bytes(8)), make_bytes(8));
  EXPECT_EQ(session.request_space(1, make_bytes(1), make_bytes(8)), make_bytes(8));
}

TEST_F(SpaceTest, SpeculativeGrantsShrinkAndRecallNothing) {
  WireSession& holder = add_session(0);
  ASSERT_EQ(holder.request_space(0, make_bytes(240), make_bytes(240)), make_bytes(240));
  const Space granted = add_session(1).request_space(1, {}, make_bytes(64));
  EXPECT_GT(granted.bytes, 0);
  EXPECT_LE(granted.bytes, 4 * kMiB);
  cluster_.run_for(seconds(5));
  EXPECT_EQ(holder.get_space_recall_count(), 0);
}

TEST_F(SpaceTest, IdleAllowanceIsReclaimedBeforeAnyGrant) {
  WireSession& holder = add_session(2);
  holder.request_space(2, make_bytes(10), make_bytes(10));
  WireSession& previous = add_session(0);
  previous.request_space(0, make_bytes(240), make_bytes(240));
  previous.close_session();
  cluster_.run_for(seconds(1));
  EXPECT_EQ(add_session(1).request_space(1, make_bytes(200), make_bytes(200)), make_bytes(200));
  EXPECT_EQ(holder.get_space_recall_count(), 0);
}

TEST_F(SpaceTest, IdleGrantsOnAllShardsAreRecalledBeforeARefusal) {
  WireSession& requester = add_session(1);
  requester.request_space(0, make_bytes(80), make_bytes(80));
  add_session(0).request_space(1, make_bytes(80), make_bytes(80));
  add_session(2).request_space(2, make_bytes(80), make_bytes(80));
  EXPECT_EQ(requester.request_space(1, make_bytes(255), make_bytes(255)), make_bytes(255));
}

TEST_F(SpaceTest, GrantOfAnUnresponsiveHolderIsKeptAndTheRequestRefused) {
  WireSession holder(cluster_, 0);
  holder.request_space(2, make_bytes(200), make_bytes(200));
  EXPECT_EQ(add_session(1).request_space(1, make_bytes(100), make_bytes(100)), Space{});
  EXPECT_GT(holder.get_space_recall_count(), 0);
  EXPECT_EQ(holder.commit_batch(holder.make_charge(2, make_bytes(200))).rejection(), "");
}

TEST_F(SpaceTest, RequestWaitsForTheExpiryOfAHolder) {
  WireSession holder(cluster_, 0);
  holder.request_space(2, make_bytes(200), make_bytes(200));
  holder.stop_renewals();
  EXPECT_EQ(add_session(1).request_space(1, make_bytes(100), make_bytes(100)), make_bytes(100));
}

TEST_F(SpaceTest, RequestWaitsForTheRecoveryOfAHolder) {
  WireSession holder(cluster_, 0);
  holder.set_edge_attachment(true, 1);
  holder.request_space(2, make_bytes(200), make_bytes(200));
  holder.stop_renewals();
  cluster_.cut_site(0);
  cluster_.get_world().schedule_task(seconds(55), [this] { cluster_.heal_all_cuts(); });
  EXPECT_EQ(add_session(1).request_space(1, make_bytes(100), make_bytes(100)), make_bytes(100));
}

TEST(SpaceCapacity, RefusalDoesNotWaitForTheSmallGrantOfAnExpiringHolder) {
  SimulatedCluster cluster({.server_count = 1, .capacity_bytes = 32 * kMiB});
  WireSession writer(cluster, 0);
  writer.acquire_write_leases();
  writer.request_space(0, {29 * kMiB, 1}, {});
  ASSERT_EQ(writer.commit_batch(writer.make_creation("file", 28 * 16)).rejection(), "");
  WireSession holder(cluster, 1);
  ASSERT_EQ(holder.request_space(1, make_bytes(2), {}), make_bytes(2));
  holder.stop_renewals();
  EXPECT_FALSE(writer.request_space(0, make_bytes(2), {}).covers(make_bytes(2)));
  EXPECT_EQ(cluster.query_session(holder.get_session_id())->phase(), proto::SESSION_PHASE_ACTIVE);
}

TEST_F(SpaceTest, InodesAreLimitedToOnePerKiB) {
  WireSession& session = add_session(1);
  EXPECT_EQ(session.request_space(1, {0, 256 * kKiB + 1}, {}), Space{});
  EXPECT_EQ(session.request_space(1, {0, 255 * kKiB}, {}).inodes, 255 * kKiB);
}

TEST_F(SpaceTest, LargestRequestIsRefused) {
  constexpr Space kLargest{UINT64_MAX, UINT64_MAX};
  EXPECT_EQ(add_session(1).request_space(1, kLargest, kLargest), Space{});
}

TEST_F(SpaceTest, GrantsAndLoansSurviveARestartOfAllServers) {
  WireSession holder(cluster_, 1);
  holder.request_space(1, make_bytes(200), make_bytes(200));
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  EXPECT_EQ(add_session(2).request_space(2, make_bytes(100), make_bytes(100)), Space{});
  EXPECT_EQ(holder.commit_batch(holder.make_charge(1, make_bytes(200))).rejection(), "");
}

// Server 2 is a follower of shard 0.
class FullDisk : public testing::Test {
 protected:
  uint64_t headroom_bytes_ = 100 * kMiB;
  SimulatedCluster cluster_{{.disk_headroom_getters = {{2, [this] { return headroom_bytes_; }}}}};
  WireSession session_{cluster_, kRootShardId};
};

TEST_F(FullDisk, OfAFollowerLimitsTheGrants) {
  cluster_.run_for(seconds(1));
  EXPECT_EQ(session_.request_space(0, make_bytes(101), make_bytes(101)), Space{});
  EXPECT_EQ(session_.request_space(0, make_bytes(60), make_bytes(500)), make_bytes(70));
}

TEST_F(FullDisk, RecallsTheGrantsAndStillCommitsTheirCharges) {
  session_.enable_grant_returns();
  session_.request_space(0, make_bytes(50), make_bytes(50));
  headroom_bytes_ = 0;
  cluster_.run_for(seconds(2));
  EXPECT_EQ(session_.get_space_recall_count(), 1);
  EXPECT_EQ(get_cluster_status(cluster_).shards(0).granted().bytes(), 0);
}

TEST_F(FullDisk, RequestWaitsForACompaction) {
  headroom_bytes_ = 0;
  cluster_.run_for(seconds(1));
  cluster_.get_world().schedule_task(seconds(5), [this] { headroom_bytes_ = kGiB; });
  EXPECT_EQ(session_.request_space(0, make_bytes(1), make_bytes(1)), make_bytes(1));
}

TEST_F(FullDisk, OfAServerThatIsDownSetsNoLimit) {
  headroom_bytes_ = 0;
  cluster_.run_for(seconds(1));
  cluster_.get_server(2).crash_host();
  EXPECT_EQ(session_.request_space(0, make_bytes(1), make_bytes(1)), make_bytes(1));
}

TEST(SpaceAvailability, ShardGrantsItsAllowanceWhileThePoolIsDown) {
  SimulatedCluster cluster({.server_count = 2, .replica_count = 1});
  WireSession session(cluster, 1);
  session.request_space(1, {}, make_bytes(8));
  cluster.get_server(0).crash_host();
  EXPECT_TRUE(session.request_space(1, make_bytes(12), make_bytes(64)).covers(make_bytes(12)));
}

TEST(SpaceAvailability, RequestWaitsForTheAllowanceOfAShardThatIsDown) {
  SimulatedCluster cluster(
      {.server_count = 2, .replica_count = 1, .capacity_bytes = kCapacityBytes});
  WireSession holder(cluster, 0);
  holder.request_space(1, make_bytes(200), make_bytes(200));
  holder.close_session();
  WireSession session(cluster, 0);
  cluster.get_server(1).crash_host();
  cluster.get_world().schedule_task(seconds(30), [&] { cluster.get_server(1).restart_host(); });
  EXPECT_EQ(session.request_space(0, make_bytes(100), make_bytes(100)), make_bytes(100));
}

TEST(SpaceAvailability, RefusalDoesNotWaitForAShardThatIsDown) {
  SimulatedCluster cluster(
      {.server_count = 2, .replica_count = 1, .capacity_bytes = kCapacityBytes});
  WireSession session(cluster, 0);
  cluster.get_server(1).crash_host();
  EXPECT_EQ(session.request_space(0, make_bytes(300), make_bytes(300)), Space{});
}

}  // namespace
}  // namespace epochfs::server
