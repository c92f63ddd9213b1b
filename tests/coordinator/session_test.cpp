#include <gmock/gmock.h>

#include <cerrno>

#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;

class Session : public testing::Test {
 protected:
  proto::SessionPhase get_phase() {
    return cluster_.query_session(session_.get_session_id()).value().phase();
  }

  SimulatedCluster cluster_{{.lease_duration = seconds(20)}};
  WireSession session_{cluster_, 1};
};

TEST_F(Session, StaysActiveWhileItIsRenewed) {
  cluster_.run_for(seconds(100));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
}

// The timeout is the lease, the renewal interval of 2.5 s, and 2.5 s to reconnect.
TEST_F(Session, ExpiresOneSessionTimeoutAfterItsLastRenewal) {
  cluster_.run_for(seconds(5));
  session_.stop_renewals();
  session_.get_link().wait_for_reply(session_.send_renewal());
  cluster_.run_for(seconds(24));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
  cluster_.run_for(seconds(2));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ENDED);
}

TEST_F(Session, IgnoresAStepOfTheWallClock) {
  cluster_.wait_for_leader(1).step_wall_clock(std::chrono::hours(1));
  cluster_.run_for(seconds(5));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
}

TEST_F(Session, GetsAFullLeaseFromANewLeader) {
  session_.stop_renewals();
  cluster_.run_for(seconds(15));
  cluster_.wait_for_leader(1).crash_host();
  cluster_.wait_for_leader(1);
  cluster_.run_for(seconds(19));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
  session_.wait_for_phase(proto::SESSION_PHASE_ENDED);
}

TEST_F(Session, BelongsToTheCredentialThatOpenedIt) {
  WireLink link(cluster_, add_foreign_process(cluster_, proto::ROLE_CLIENT), 1);
  proto::Message request;
  request.mutable_close_session()->set_session_id(session_.get_session_id());
  EXPECT_EQ(link.call_shard(request).failure().error_number(), EPERM);
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);

  session_.close_session();
  cluster_.run_for(seconds(5));
  request.mutable_query_session()->set_session_id(session_.get_session_id());
  EXPECT_EQ(link.call_shard(request).failure().error_number(), EPERM);
}

TEST_F(Session, OutcomeSurvivesARestartOfAllServers) {
  session_.prepare_creations();
  session_.commit_batch(session_.make_creation("a"));
  session_.close_session();
  cluster_.run_for(seconds(5));
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  EXPECT_EQ(session_.wait_for_phase(proto::SESSION_PHASE_ENDED).committed_sequence(), 1);
  EXPECT_NE(WireSession(cluster_, 1).get_session_id(), session_.get_session_id());
}

TEST_F(Session, IsUnknownIfItWasNeverOpened) {
  EXPECT_EQ(cluster_.query_session(make_id(1, 77)).value().phase(), proto::SESSION_PHASE_UNKNOWN);
}

TEST_F(Session, ExpiryFreesLeasesAndGrantsOnEveryShard) {
  session_.prepare_creations();
  session_.commit_batch(session_.make_creation("a"));
  session_.stop_renewals();
  EXPECT_THAT(WireSession(cluster_, 0).list_root_directory(), ElementsAre("a"));
  const proto::ClusterStatusReply status = get_cluster_status(cluster_);
  for (const proto::ShardStatus& shard : status.shards()) {
    EXPECT_EQ(decode_space(shard.granted()), Space{});
  }
}

TEST_F(Session, EndAnswersEveryWaitingRequest) {
  WireSession holder(cluster_, 0);
  holder.acquire_write_leases();
  const uint64_t acquisition_id = session_.send_root_acquisition(proto::LEASE_MODE_SHARED);
  session_.make_charge(1, {});
  const uint64_t batch_id = session_.send_batch(session_.make_charge(1, {}));
  const uint64_t release_id = session_.send_release({}, 2);
  cluster_.run_for(seconds(1));
  session_.close_session();
  for (const uint64_t request_id : {acquisition_id, batch_id, release_id}) {
    EXPECT_EQ(session_.get_link().wait_for_reply(request_id).session_state().phase(),
              proto::SESSION_PHASE_ENDED);
  }
}

TEST_F(Session, GetsTwoFurtherSecondsToFindANewLeader) {
  session_.stop_renewals();
  const ShardId shard_id = get_shard_id(session_.get_session_id());
  cluster_.wait_for_leader(shard_id).crash_host();
  cluster_.wait_for_leader(shard_id);
  cluster_.run_for(seconds(26));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
  cluster_.run_for(seconds(2));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ENDED);
}

TEST_F(Session, ThatIgnoresARecallExpiresAfterItsLastGrantedRenewal) {
  session_.acquire_write_leases();
  WireSession waiter(cluster_, 0);
  const uint64_t acquisition_id = waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  cluster_.run_for(seconds(19));
  const uint64_t granted_id = session_.send_renewal();
  EXPECT_EQ(session_.get_link().wait_for_reply(granted_id).session_state().phase(),
            proto::SESSION_PHASE_ACTIVE);
  cluster_.run_for(seconds(19));
  EXPECT_FALSE(waiter.get_link().has_reply(acquisition_id));

  const uint64_t refused_id = session_.send_renewal();
  EXPECT_EQ(session_.get_link().wait_for_reply(refused_id).session_state().phase(),
            proto::SESSION_PHASE_ENDED);
  EXPECT_THAT(waiter.wait_for_root_names(acquisition_id), ElementsAre());
}

TEST_F(Session, ThatWasUnreachableDuringARecallGetsThatTimeToAnswerIt) {
  session_.acquire_write_leases();
  session_.stop_renewals();
  session_.get_link().wait_for_reply(session_.send_renewal());
  WireSession waiter(cluster_, 0);
  waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  const auto renew_after = [&](Duration delay) {
    cluster_.run_for(delay);
    return session_.get_link().wait_for_reply(session_.send_renewal()).session_state().phase();
  };
  // Each gap counts for 5 s of the limit of 25 s.
  for (int gap_index = 0; gap_index < 4; ++gap_index) {
    EXPECT_EQ(renew_after(seconds(19)), proto::SESSION_PHASE_ACTIVE);
  }
  EXPECT_EQ(renew_after(seconds(4)), proto::SESSION_PHASE_ACTIVE);
  EXPECT_EQ(renew_after(seconds(3)), proto::SESSION_PHASE_ENDED);
}

TEST_F(Session, WhoseReleaseAwaitsABatchExpiresAfterEightLeasePeriods) {
  session_.acquire_write_leases();
  WireSession waiter(cluster_, 0);
  waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  session_.send_release(session_.wait_for_recall(), 1);
  cluster_.run_for(seconds(150));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
  cluster_.run_for(seconds(50));
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ENDED);
}

TEST_F(Session, ThatKeepsCommittingDuringARecallIsRenewed) {
  session_.prepare_creations();
  WireSession waiter(cluster_, 0);
  waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  for (int index = 0; index < 6; ++index) {
    cluster_.run_for(seconds(10));
    session_.commit_batch(session_.make_creation(std::to_string(index)));
  }
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ACTIVE);
}

TEST_F(Session, ThatIgnoresARecallExpiresAlthoughItKeepsReading) {
  session_.acquire_write_leases();
  WireSession waiter(cluster_, 0);
  const uint64_t acquisition_id = waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  for (ServerId server_id = 1; server_id < cluster_.get_server_count(); ++server_id) {
    cluster_.get_network().set_link(cluster_.get_server(0).get_address(),
                                    cluster_.get_server(server_id).get_address(),
                                    {.latency = std::chrono::milliseconds(50)});
  }
  for (int index = 0; index < 1200; ++index) {
    proto::ShardRequest request;
    request.mutable_read_blocks();
    session_.send_shard_request(kRootShardId, request);
    cluster_.run_for(std::chrono::milliseconds(50));
  }
  EXPECT_TRUE(waiter.get_link().has_reply(acquisition_id));
}

TEST_F(Session, ReceivesADeferredRecallWithItsNextRenewal) {
  session_.acquire_write_leases();
  session_.stop_renewals();
  session_.get_link().reopen_connection();
  WireSession waiter(cluster_, 1);
  waiter.send_root_acquisition(proto::LEASE_MODE_SHARED);
  cluster_.run_for(seconds(2));
  drop_peer_requests(cluster_, &proto::PeerRequest::has_notify);
  session_.send_renewal();
  EXPECT_EQ(session_.wait_for_recall().recall().waiter_session_id(), waiter.get_session_id());
}

TEST_F(Session, RepeatedAcquisitionIsAnsweredOnTheNewConnection) {
  WireSession holder(cluster_, 0);
  holder.prepare_creations();
  holder.commit_batch(holder.make_creation("a"));
  const uint64_t acquisition_id = session_.send_root_acquisition(proto::LEASE_MODE_SHARED);
  const proto::ShardNotification recall = holder.wait_for_recall();
  session_.get_link().reopen_connection();
  cluster_.run_for(seconds(1));
  holder.send_release(recall, 1);
  EXPECT_THAT(session_.wait_for_root_names(acquisition_id), ElementsAre("a"));
}

TEST_F(Session, RequestToAnUnknownShardFails) {
  proto::ShardRequest request;
  request.mutable_space();
  const uint64_t request_id = session_.send_shard_request(2, request);
  EXPECT_EQ(session_.get_link().wait_for_reply(request_id).failure().error_number(), EINVAL);
}

}  // namespace
}  // namespace epochfs::server
