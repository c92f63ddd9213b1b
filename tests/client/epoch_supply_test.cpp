// A client that returns from a cut gives its recovery the epochs that the edges lack.
#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

class EpochSupply : public testing::Test {
 protected:
  explicit EpochSupply(const TestClientOptions& options = {})
      : writer_(add_writer(cluster_, "/d", options)) {}

  // The edges lack the file that the writer creates during the cut.
  void write_during_cut() {
    ASSERT_OK(writer_.create_file("/d/before", content_));  // Obtains space.
    ASSERT_OK(writer_.flush_mutations());
    cluster_.cut_site(0);
    are_edges_full_ = true;
    ASSERT_OK(writer_.create_file("/d/file", content_));
    cluster_.run_for(40s);
  }

  // The edges return first. They stay connected to the writer.
  void reconnect_only_edges() {
    cluster_.heal_all_cuts();
    for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
      cluster_.get_network().cut_between({writer_.get_address()},
                                         {cluster_.get_server(server_id).get_address()});
    }
  }

  void expect_no_loss() {
    reader_.set_timeout(15s);
    EXPECT_TRUE(reader_.read_file("/d/file") == content_);
    ASSERT_OK(writer_.create_file("/d/later"));
    EXPECT_EQ(writer_.get_client().get_discard_count(), 0);
  }

  proto::SessionPhase get_phase() { return cluster_.query_session(session_id_)->phase(); }

  const std::string content_ = make_content(200 * kKiB);
  bool are_edges_full_ = false;
  SimulatedCluster cluster_{
      {.site_count = 2, .edge_options = {.is_disk_full = [this] { return are_edges_full_; }}}};
  TestClient& writer_;
  TestClient& reader_ = cluster_.add_client({.site_index = 1});
  const SessionId session_id_ = writer_.get_status().session_id;
};

TEST_F(EpochSupply, ReplacesFullEdges) {
  write_during_cut();
  reconnect_only_edges();
  cluster_.run_for(10s);
  cluster_.heal_all_cuts();
  expect_no_loss();
}

TEST_F(EpochSupply, ReplacesStoppedEdges) {
  write_during_cut();
  for (const uint32_t edge_index : {0, 1, 2}) {
    cluster_.get_edge(0, edge_index).crash_host();
  }
  cluster_.heal_all_cuts();
  expect_no_loss();
}

TEST_F(EpochSupply, ReplacesEdgesThatRestartAfterTheCut) {
  write_during_cut();
  for (const uint32_t edge_index : {0, 1, 2}) {
    cluster_.get_edge(0, edge_index).crash_host();
  }
  cluster_.heal_all_cuts();
  cluster_.isolate_host(writer_.get_address());
  for (const uint32_t edge_index : {0, 1, 2}) {
    cluster_.get_edge(0, edge_index).restart_host();
  }
  cluster_.run_for(3s);
  reconnect_only_edges();
  cluster_.run_for(5s);
  cluster_.heal_all_cuts();
  expect_no_loss();
}

TEST_F(EpochSupply, ContinuesWithANewLeader) {
  write_during_cut();
  reconnect_only_edges();
  cluster_.run_for(5s);
  cluster_.wait_for_leader(get_shard_id(session_id_)).crash_host();
  cluster_.heal_all_cuts();
  expect_no_loss();
}

TEST_F(EpochSupply, IsAwaitedThroughoutASecondCut) {
  write_during_cut();
  reconnect_only_edges();
  cluster_.run_for(5s);
  cluster_.cut_site(0);
  cluster_.run_for(120s);
  cluster_.heal_all_cuts();
  expect_no_loss();
}

TEST_F(EpochSupply, IsNotAwaitedFromAClientThatHasCrashed) {
  write_during_cut();
  writer_.crash_client();
  cluster_.run_for(5s);
  cluster_.heal_all_cuts();
  cluster_.run_for(4s);
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ENDED);
}

TEST_F(EpochSupply, IsAwaitedForOneLeasePeriod) {
  write_during_cut();
  reconnect_only_edges();
  cluster_.run_for(25s);
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_ENDED);
  cluster_.heal_all_cuts();
  EXPECT_THAT(writer_.flush_mutations(), FailsWith(std::errc::io_error));
}

class RevokedEpochSupply : public EpochSupply {
 protected:
  RevokedEpochSupply() : EpochSupply({.credential = make_credential()}) {}

  static proto::Credential make_credential() {
    proto::Credential credential;
    credential.set_credential_id(77);
    credential.set_role(proto::ROLE_CLIENT);
    credential.set_may_act_as_root(true);
    return credential;
  }
};

TEST_F(RevokedEpochSupply, IsRefused) {
  write_during_cut();
  proto::Message request;
  request.mutable_revocations()->add_credential_ids(make_credential().credential_id());
  ASSERT_FALSE(cluster_.send_request(kRootShardId, request)->has_failure());
  cluster_.heal_all_cuts();
  EXPECT_THAT(reader_.read_file("/d/file"), FailsWith(std::errc::no_such_file_or_directory));
}

}  // namespace
}  // namespace epochfs::client
