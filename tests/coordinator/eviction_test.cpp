#include <cerrno>

#include "client/client_fixture.h"
#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_link.h"

namespace epochfs::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A writer in site 0 has saved a file on its edges only, when the site is cut off.
class Eviction : public testing::Test {
 protected:
  Eviction() {
    EXPECT_THAT(writer_.create_file("/d/saved", make_content(kContentBytes)), Succeeds());
    EXPECT_THAT(writer_.save_mutations(), Succeeds());
    EXPECT_LT(status_.committed_sequence, writer_.get_status().saved_sequence);
    cluster_.cut_site(0);
  }

  proto::Message make_request() {
    proto::Message request;
    request.mutable_eviction_request()->set_session_id(status_.session_id);
    request.mutable_eviction_request()->set_evict(true);
    return request;
  }

  proto::Message call_coordinator(const proto::Message& request) {
    return WireLink(cluster_, administrator_, get_shard_id(status_.session_id)).call_shard(request);
  }

  void evict_after_expiry() {
    cluster_.run_for(30s);
    ASSERT_TRUE(call_coordinator(make_request()).session_state().is_evicted());
  }

  proto::Message read_epochs(Sequence after_sequence) {
    proto::Message request = make_request();
    request.mutable_eviction_request()->set_read_after_sequence(after_sequence);
    return call_coordinator(request);
  }

  uint64_t get_edge_bytes() { return cluster_.get_edge(0, 0).get_edge_node().get_stored_bytes(); }

  static constexpr uint64_t kContentBytes = 100 * kKiB;
  SimulatedCluster cluster_{{.site_count = 2}};
  SimulatedProcess& administrator_ = cluster_.add_raw_client();
  TestClient& writer_ = add_writer(cluster_, "/d");
  const client::ClientStatus status_ = writer_.get_status();
};

TEST_F(Eviction, IsRefusedWhileTheLeaseMayBeValid) {
  cluster_.run_for(10s);
  EXPECT_EQ(call_coordinator(make_request()).failure().error_number(), EBUSY);
}

TEST_F(Eviction, IsRefusedWithoutARootCredential) {
  cluster_.run_for(30s);
  WireLink link(cluster_, add_foreign_process(cluster_, proto::ROLE_CLIENT),
                get_shard_id(status_.session_id));
  EXPECT_EQ(link.call_shard(make_request()).failure().error_number(), EPERM);
}

TEST_F(Eviction, FreesTheLeasesAndTheReturningClientReportsTheLoss) {
  evict_after_expiry();
  EXPECT_THAT(cluster_.add_client({.site_index = 1}).list_directory("/d").value(), ElementsAre());

  cluster_.heal_all_cuts();
  EXPECT_THAT(writer_.create_file("/d/later"), FailsWith(std::errc::io_error));
  const std::optional<client::DiscardedEpochs> report =
      writer_.get_client().acknowledge_discarded_epochs();
  ASSERT_TRUE(report);
  EXPECT_THAT(report->paths, ElementsAre("d/saved"));
  EXPECT_THAT(report->reason, HasSubstr("evicted"));
  EXPECT_THAT(writer_.list_directory("/d").value(), ElementsAre());
}

TEST_F(Eviction, ReadReportsThatTheEdgesDoNotAnswer) {
  evict_after_expiry();
  const proto::Message reply = read_epochs(status_.committed_sequence);
  ASSERT_TRUE(reply.has_edge_recover_reply());
  EXPECT_EQ(reply.edge_recover_reply().epochs_size(), 0);
  EXPECT_FALSE(reply.edge_recover_reply().is_complete());
}

TEST_F(Eviction, EdgesKeepTheEpochsUntilTheyAreDiscarded) {
  const Sequence saved_sequence = writer_.get_status().saved_sequence;
  evict_after_expiry();
  cluster_.heal_all_cuts();
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  cluster_.run_for(60s);

  const proto::EdgeRecoverReply run = read_epochs(status_.committed_sequence).edge_recover_reply();
  ASSERT_GT(run.epochs_size(), 0);
  EXPECT_EQ(run.epochs().rbegin()->last_sequence(), saved_sequence);
  EXPECT_TRUE(read_epochs(saved_sequence).edge_recover_reply().is_complete());
  EXPECT_GT(get_edge_bytes(), kContentBytes);

  proto::Message request = make_request();
  request.mutable_eviction_request()->set_discard(true);
  EXPECT_TRUE(call_coordinator(request).has_session_state());
  cluster_.run_for(5s);
  EXPECT_LT(get_edge_bytes(), kContentBytes);
  EXPECT_EQ(read_epochs(status_.committed_sequence).failure().error_number(), ENOENT);
  EXPECT_TRUE(cluster_.query_session(status_.session_id)->is_evicted());
}

TEST_F(Eviction, DiscardFreesTheLogOfADeadClientThatANewLeaderHasRecovered) {
  writer_.crash_client();
  cluster_.run_for(30s);
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  cluster_.heal_all_cuts();
  cluster_.run_for(200s);
  ASSERT_EQ(cluster_.query_session(status_.session_id)->phase(), proto::SESSION_PHASE_ENDED);
  EXPECT_GT(get_edge_bytes(), kContentBytes);

  proto::Message request = make_request();
  request.mutable_eviction_request()->set_discard(true);
  EXPECT_TRUE(call_coordinator(request).has_session_state());
  cluster_.run_for(70s);
  EXPECT_LT(get_edge_bytes(), kKiB);
}

}  // namespace
}  // namespace epochfs::server
