#include <gmock/gmock.h>

#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"
#include "model/limits.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;

// The parameter is the writer's home shard. Shard 1 makes each epoch touch two shards.
class EdgeRecoveryTest : public testing::TestWithParam<ShardId> {
 protected:
  EdgeRecoveryTest() { writer_.set_edge_attachment(true, 1); }

  void create_epochs(int epoch_count) {
    for (int index = 0; index < epoch_count; ++index) {
      epochs_.push_back(writer_.make_creation(std::to_string(epochs_.size() + 1)));
    }
  }

  // Makes the first `epoch_count` epochs durable on the edge.
  void append_epochs(uint32_t edge_index, uint64_t epoch_count) {
    std::optional<proto::EdgeProgress> progress;
    const auto connection = writer_.get_process().connect(
        {.address = get_edge(edge_index).get_address(), .peer_role = proto::ROLE_EDGE});
    connection->set_handlers(
        {[&](const proto::Message& message) { progress = message.edge_progress(); },
         [](const Error& error) { ADD_FAILURE() << error.message; }});
    proto::Message message;
    message.mutable_edge_attach()->set_session_id(writer_.get_session_id());
    connection->send_message(message);
    for (uint64_t index = 0; index < epoch_count; ++index) {
      proto::EdgeEpoch& epoch = *message.mutable_edge_append()->add_epochs();
      epoch.set_first_sequence(index + 1);
      epoch.set_last_sequence(index + 1);
      epoch.set_change_set(epochs_.at(index).SerializeAsString());
    }
    connection->send_message(message);
    ASSERT_TRUE(cluster_.get_world().run_until(
        [&] { return progress && progress->durable_sequence() == epoch_count; }));
  }

  void append_epochs_to_all_edges() {
    for (const uint32_t edge_index : {0, 1, 2}) {
      append_epochs(edge_index, epochs_.size());
    }
  }

  Sequence wait_for_final_sequence() {
    writer_.stop_renewals();
    return writer_.wait_for_phase(proto::SESSION_PHASE_ENDED).committed_sequence();
  }

  SimulatedHost& get_edge(uint32_t edge_index) { return cluster_.get_edge(0, edge_index); }

  SimulatedCluster cluster_{{.edge_options = {.recover_reply_bytes = 256 * kKiB}}};
  WireSession writer_{cluster_, GetParam()};
  WireSession reader_{cluster_, 1};
  std::vector<proto::ChangeSet> epochs_;
};

INSTANTIATE_TEST_SUITE_P(HomeShard, EdgeRecoveryTest, testing::Values(0, 1));

TEST_P(EdgeRecoveryTest, CommitsSavedEpochsBeforeItFreesTheLeases) {
  writer_.prepare_creations();
  create_epochs(3);
  writer_.commit_batch(epochs_[0]);
  append_epochs(0, 1);
  append_epochs(1, 3);
  append_epochs(2, 3);
  writer_.stop_renewals();
  EXPECT_THAT(reader_.list_root_directory(), ElementsAre("1", "2", "3"));
  EXPECT_EQ(wait_for_final_sequence(), 3);
}

TEST_P(EdgeRecoveryTest, DiscardsTheEdgeLogsAfterwardsEvenOnAnEdgeThatWasAway) {
  writer_.prepare_creations();
  epochs_.push_back(writer_.make_creation("a", 1));
  append_epochs_to_all_edges();
  ASSERT_GT(get_edge(2).get_edge_node().get_stored_bytes(), kBlockBytes);
  get_edge(2).crash_host();
  EXPECT_EQ(wait_for_final_sequence(), 1);
  cluster_.run_for(std::chrono::hours(2));
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  get_edge(2).restart_host();
  cluster_.run_for(seconds(30));
  for (const uint32_t edge_index : {0, 1, 2}) {
    // Only the fence remains.
    EXPECT_LT(get_edge(edge_index).get_edge_node().get_stored_bytes(), kKiB);
  }
}

TEST_P(EdgeRecoveryTest, WaitsForAllEdgesIfOneHasLostItsDisk) {
  writer_.prepare_creations();
  create_epochs(2);
  append_epochs(0, 2);
  append_epochs(1, 2);
  append_epochs(2, 1);
  get_edge(0).crash_host();
  get_edge(1).crash_host();
  get_edge(1).replace_disk({});
  get_edge(1).restart_host();
  writer_.stop_renewals();
  cluster_.run_for(seconds(300));
  writer_.wait_for_phase(proto::SESSION_PHASE_RECOVERING);
  get_edge(0).restart_host();
  EXPECT_EQ(wait_for_final_sequence(), 2);
}

TEST_P(EdgeRecoveryTest, StopsAtTheFirstVersionMismatch) {
  writer_.prepare_creations();
  create_epochs(10);
  epochs_[3].mutable_objects(0)->mutable_expected_version()->set_sequence(1);
  append_epochs_to_all_edges();
  EXPECT_EQ(wait_for_final_sequence(), 3);
  EXPECT_THAT(reader_.list_root_directory(), ElementsAre("1", "2", "3"));
}

TEST_P(EdgeRecoveryTest, StopsAtTheFirstEpochThatAShardRejects) {
  writer_.prepare_creations();
  create_epochs(100);
  epochs_[70].mutable_objects(1)->mutable_access()->set_mode(1U << 20U);
  append_epochs_to_all_edges();
  EXPECT_EQ(wait_for_final_sequence(), 70);
  EXPECT_EQ(reader_.list_root_directory().size(), 70);

  cluster_.run_for(seconds(60));
  EXPECT_TRUE(cluster_.query_session(writer_.get_session_id())->has_rejected_epoch());
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(writer_.get_session_id());
  request.mutable_eviction_request()->set_read_after_sequence(70);
  EXPECT_EQ(cluster_.send_request(GetParam(), request)->edge_recover_reply().epochs_size(), 30);
}

TEST_P(EdgeRecoveryTest, ClosingASessionCommitsItsSavedEpochs) {
  writer_.prepare_creations();
  create_epochs(2);
  append_epochs_to_all_edges();
  writer_.close_session();
  EXPECT_THAT(reader_.list_root_directory(), ElementsAre("1", "2"));
}

TEST_P(EdgeRecoveryTest, StopsAtAMalformedEpoch) {
  writer_.prepare_creations();
  create_epochs(3);
  epochs_[1].set_last_sequence(3);
  append_epochs_to_all_edges();
  EXPECT_EQ(wait_for_final_sequence(), 1);
}

TEST_P(EdgeRecoveryTest, NewLeaderResumesALongRecovery) {
  writer_.prepare_creations();
  create_epochs(30'000);
  append_epochs_to_all_edges();
  writer_.stop_renewals();
  writer_.wait_for_phase(proto::SESSION_PHASE_RECOVERING);
  cluster_.run_for(std::chrono::milliseconds(300));
  const Sequence sequence = cluster_.query_session(writer_.get_session_id())->committed_sequence();
  ASSERT_GT(sequence, 0);
  ASSERT_LT(sequence, 30'000);
  cluster_.wait_for_leader(GetParam()).crash_host();
  EXPECT_EQ(wait_for_final_sequence(), 30'000);
  EXPECT_EQ(reader_.list_root_directory().size(), 30'000);
}

TEST_P(EdgeRecoveryTest, KeepsEdgeBackedLeasesWhileTheSiteIsCut) {
  writer_.prepare_creations();
  create_epochs(1);
  append_epochs_to_all_edges();
  cluster_.cut_site(0);
  writer_.stop_renewals();
  const uint64_t acquisition_id = reader_.send_root_acquisition(proto::LEASE_MODE_SHARED);
  cluster_.run_for(seconds(300));
  EXPECT_FALSE(reader_.get_link().has_reply(acquisition_id));
  cluster_.heal_all_cuts();
  EXPECT_THAT(reader_.wait_for_root_names(acquisition_id), ElementsAre("1"));
}

TEST_P(EdgeRecoveryTest, FollowerRelaysToEdgesThatTheLeaderCannotReach) {
  writer_.prepare_creations();
  create_epochs(3);
  append_epochs_to_all_edges();
  const std::string leader_address = cluster_.wait_for_leader(GetParam()).get_address();
  for (const uint32_t edge_index : {0, 1, 2}) {
    cluster_.get_network().cut_one_way(leader_address, get_edge(edge_index).get_address());
  }
  writer_.stop_renewals();
  writer_.wait_for_phase(proto::SESSION_PHASE_RECOVERING);

  proto::Message eviction;
  eviction.mutable_eviction_request()->set_session_id(writer_.get_session_id());
  eviction.mutable_eviction_request()->set_evict(true);
  for (int count = 0; count < 100; ++count) {
    cluster_.run_for(std::chrono::milliseconds(100));
    const auto reply = cluster_.send_request(GetParam(), eviction);
    ASSERT_FALSE(reply && reply->session_state().is_evicted());
  }
  EXPECT_EQ(wait_for_final_sequence(), 3);
}

TEST_P(EdgeRecoveryTest, RevokesExclusiveLeasesWhileTheSiteIsCut) {
  writer_.prepare_creations(proto::LEASE_MODE_EXCLUSIVE);
  create_epochs(2);
  writer_.commit_batch(epochs_[0]);
  append_epochs_to_all_edges();
  cluster_.cut_site(0);
  writer_.stop_renewals();
  EXPECT_THAT(reader_.list_root_directory(), ElementsAre("1"));
  writer_.wait_for_phase(proto::SESSION_PHASE_RECOVERING);
  cluster_.heal_all_cuts();
  EXPECT_EQ(wait_for_final_sequence(), 1);
}

TEST_P(EdgeRecoveryTest, DetachedSessionEndsWithoutItsEdges) {
  writer_.set_edge_attachment(false, 3);
  writer_.set_edge_attachment(true, 2);
  cluster_.cut_site(0);
  EXPECT_EQ(wait_for_final_sequence(), 0);
}

}  // namespace
}  // namespace epochfs::server
