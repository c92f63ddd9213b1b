#include <cerrno>

#include "proto/message.pb.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

proto::Message make_revocation(uint64_t credential_id) {
  proto::Message request;
  request.mutable_revocations()->add_credential_ids(credential_id);
  return request;
}

class Revocation : public testing::Test, protected TrustCluster {
 protected:
  Revocation() : TrustCluster(1, 3) {
    commit_directory(0, "/open", 0777);
    EXPECT_THAT(user.create_object("/open/file", make_own_file()), Succeeds());
    EXPECT_THAT(user.flush_mutations(), Succeeds());
  }

  void revoke_user() {
    const proto::Message reply =
        send_request(owner, kRootShardId, make_revocation(kUserCredentialId));
    EXPECT_THAT(reply.revocations().credential_ids(), testing::ElementsAre(kUserCredentialId));
  }

  void revoke_edges() {
    for (uint32_t index = 0; index < cluster.get_edge_count(); ++index) {
      const uint64_t credential_id = cluster.get_edge(0, index).get_credential_id();
      const proto::Message reply =
          send_request(owner, kRootShardId, make_revocation(credential_id));
      EXPECT_THAT(reply.revocations().credential_ids(), testing::Contains(credential_id));
    }
  }

  int send_to_edge(TestClient& client, proto::Message request) {
    const ConnectOptions edge{.address = cluster.get_edge(0, 0).get_address(),
                              .peer_role = proto::ROLE_EDGE};
    return send_request(client, edge, std::move(request)).failure().error_number();
  }

  int attach_to_edge(TestClient& client) {
    proto::Message request;
    request.mutable_edge_attach()->set_session_id(12345);
    return send_to_edge(client, std::move(request));
  }

  TestClient& owner = *administrators[0];
  TestClient& user = add_user();
};

TEST_F(Revocation, EndsALiveSessionAndKeepsWhatItSaved) {
  cluster.run_for(200ms);
  ASSERT_OK(user.write_file("/open/file", 0, "saved"));
  ASSERT_OK(user.save_mutations());
  ASSERT_GT(user.get_status().saved_sequence, user.get_status().committed_sequence);
  // An edge that receives an epoch before the revocation saves it.
  cluster.get_network().set_message_filter(
      [this](const SimulatedProcess& sender, const auto&, proto::Message& message) {
        return &sender != &user.get_process() || !message.has_edge_append();
      });
  ASSERT_OK(user.write_file("/open/file", 5, ", then lost"));
  revoke_user();
  cluster.run_for(5s);
  EXPECT_THAT(user.read_file("/open/file"), FailsWith(kEacces));
  EXPECT_THAT(user.save_mutations(), FailsWith(std::errc::io_error));
  EXPECT_EQ(owner.read_file("/open/file"), "saved");
}

TEST_F(Revocation, KeepsTheLeasesOfACutClientUntilItsLeaseEnds) {
  commit_file(0, "/open/report", 0644);
  ASSERT_EQ(user.read_file("/open/report"), "secret");
  cluster.isolate_host(user.get_address());
  revoke_user();
  ASSERT_OK(owner.set_attributes("/open/report", {.mode = 0600}));
  EXPECT_FALSE(user.get_status().is_lease_valid);
}

TEST_F(Revocation, MakesAConnectedClientCloseItsSessionAtOnce) {
  revoke_user();
  cluster.run_for(1s);
  EXPECT_EQ(user.get_status().session_id, 0);
}

TEST_F(Revocation, RenewsAndServesNoClientThatIgnoresIt) {
  commit_file(0, "/open/report", 0644);
  ASSERT_OK(owner.set_attributes("/open/report", {.mode = 0666}));
  cluster.get_network().set_message_filter(
      [this](const auto&, const SimulatedProcess& receiver, proto::Message& message) {
        if (&receiver == &user.get_process() && message.has_revocations()) {
          message.mutable_revocations()->Clear();
        }
        return true;
      });
  revoke_user();
  ASSERT_OK(owner.write_file("/open/report", 0, "later"));
  EXPECT_THAT(user.read_file("/open/report"), FailsWith(kEacces));
}

TEST_F(Revocation, IsEnforcedByEveryShardAfterARestartOfTheCluster) {
  revoke_user();
  cluster.crash_all_servers();
  cluster.restart_all_servers();
  proto::Message request;
  request.mutable_open_session()->set_max_format_version(kLatestFormatVersion);
  for (ShardId shard_id = 0; shard_id < 3; ++shard_id) {
    EXPECT_THAT(add_user(shard_id).get_attributes("/"), FailsWith(kEacces));
    EXPECT_THAT(add_user(shard_id, kUserCredentialId + 1).get_attributes("/"), Succeeds());
    EXPECT_EQ(send_request(user, shard_id, request).failure().error_number(), EKEYREVOKED);
  }
}

TEST_F(Revocation, IsEnforcedByARetiringEdge) {
  TestClient& dead_client = cluster.add_client();
  ASSERT_OK(dead_client.create_file("/open/other", "content"));
  cluster.run_for(1s);
  dead_client.crash_client();
  // Its recovery waits for these, so edge 0 keeps retiring.
  cluster.get_edge(0, 1).crash_host();
  cluster.get_edge(0, 2).crash_host();
  proto::MembershipRequest request;
  request.set_site_name("site-0");
  request.add_removed_edge_addresses(cluster.get_edge(0, 0).get_address());
  ASSERT_OK(cluster.change_membership(request));

  revoke_user();
  cluster.run_for(2s);
  EXPECT_EQ(attach_to_edge(user), EACCES);
}

TEST_F(Revocation, IsEnforcedByAnEdgeAfterItsRestart) {
  EXPECT_EQ(attach_to_edge(user), 0);
  revoke_user();
  cluster.run_for(1s);
  EXPECT_EQ(attach_to_edge(user), EACCES);
  cluster.get_edge(0, 0).crash_host();
  cluster.get_edge(0, 0).restart_host();
  cluster.run_for(10s);
  EXPECT_EQ(attach_to_edge(user), EACCES);
  EXPECT_EQ(attach_to_edge(owner), 0);
}

TEST_F(Revocation, IsEnforcedByAnEdgeThatRestartsWithoutServers) {
  revoke_user();
  cluster.run_for(1s);
  cluster.crash_all_servers();
  cluster.get_edge(0, 0).crash_host(CrashKind::kPowerLoss);
  cluster.get_edge(0, 0).restart_host();
  cluster.run_for(1s);
  EXPECT_EQ(attach_to_edge(user), EACCES);
  EXPECT_EQ(attach_to_edge(owner), 0);
}

TEST_F(Revocation, AnIdleClientDetachesFromRevokedEdgesAndSavesByCommitting) {
  // The client's list is not empty when it has to learn of the edges.
  send_request(owner, kRootShardId, make_revocation(kUserCredentialId + 1));
  cluster.run_for(20s);
  ASSERT_TRUE(user.get_status().is_attached_to_edges);

  revoke_edges();
  cluster.run_for(20s);

  EXPECT_EQ(user.get_status().connected_edge_count, 0);
  EXPECT_FALSE(user.get_status().is_attached_to_edges);
  ASSERT_OK(user.write_file("/open/file", 0, "saved"));
  ASSERT_OK(user.save_mutations());
  user.crash_client();
  EXPECT_EQ(owner.read_file("/open/file"), "saved");
}

TEST_F(Revocation, ANewSessionNeverConnectsToRevokedEdges) {
  revoke_edges();
  cluster.crash_all_servers();
  cluster.restart_all_servers();
  TestClient& client = add_user();

  EXPECT_FALSE(cluster.get_world().run_until(
      [&] { return client.get_status().connected_edge_count != 0; }, 30s));
  EXPECT_TRUE(client.get_status().is_lease_valid);
}

TEST_F(Revocation, RecoveryCommitsNoEpochFromRevokedEdges) {
  cluster.run_for(200ms);
  ASSERT_OK(user.write_file("/open/file", 0, "only on the edges"));
  ASSERT_OK(user.save_mutations());
  const client::ClientStatus status = user.get_status();
  ASSERT_GT(status.saved_sequence, status.committed_sequence);
  user.crash_client();

  revoke_edges();
  cluster.run_for(120s);

  proto::Message eviction;
  eviction.mutable_eviction_request()->set_session_id(status.session_id);
  eviction.mutable_eviction_request()->set_evict(true);
  const proto::Message reply = send_request(owner, get_shard_id(status.session_id), eviction);
  EXPECT_TRUE(reply.session_state().is_evicted());
  EXPECT_EQ(reply.session_state().committed_sequence(), status.committed_sequence);
  EXPECT_EQ(owner.read_file("/open/file"), "");
}

TEST_F(Revocation, NeedsAnotherCredentialThatMayActAsRoot) {
  const uint64_t owner_id = owner.get_process().get_options().credential.credential_id();
  EXPECT_EQ(send_request(user, kRootShardId, make_revocation(owner_id)).failure().error_number(),
            EPERM);
  EXPECT_EQ(send_request(owner, kRootShardId, make_revocation(owner_id)).failure().error_number(),
            EINVAL);
  EXPECT_EQ(send_to_edge(user, make_revocation(owner_id)), EACCES);
  EXPECT_EQ(attach_to_edge(owner), 0);
}

TEST_F(Revocation, AClientCannotActAsAServer) {
  proto::Message recovery;
  recovery.mutable_edge_recover_request()->set_session_id(owner.get_status().session_id);
  EXPECT_EQ(send_to_edge(user, recovery), EACCES);
  proto::Message peer_request;
  peer_request.mutable_peer_request()->mutable_search_check();
  EXPECT_EQ(send_request(user, kRootShardId, peer_request).failure().error_number(), EPERM);
}

}  // namespace
}  // namespace epochfs
