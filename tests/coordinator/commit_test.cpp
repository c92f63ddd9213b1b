#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"

namespace epochfs::server {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;

// The parameter is the writer's home shard. Shard 1 makes each batch touch two shards.
class Commit : public testing::TestWithParam<ShardId> {
 protected:
  Commit() { writer_.prepare_creations(); }

  std::vector<std::string> list_committed_names() {
    writer_.close_session();
    return WireSession(cluster_, 0).list_root_directory();
  }

  SimulatedCluster cluster_{{.shard_count = 3}};
  WireSession writer_{cluster_, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(HomeShard, Commit, testing::Values(0, 1));

TEST_P(Commit, BatchesThatArriveOutOfOrderCommitInOrder) {
  const proto::ChangeSet first = writer_.make_creation("a");
  const proto::ChangeSet second = writer_.make_creation("b");
  const uint64_t second_id = writer_.send_batch(second);
  cluster_.run_for(seconds(1));
  EXPECT_FALSE(writer_.get_link().has_reply(second_id));
  EXPECT_EQ(writer_.commit_batch(first).committed_sequence(), 1);
  EXPECT_EQ(writer_.get_link().wait_for_reply(second_id).commit_reply().committed_sequence(), 2);
  EXPECT_THAT(list_committed_names(), ElementsAre("a", "b"));
}

TEST_P(Commit, DuplicateIsAcknowledgedAndAppliedOnce) {
  const proto::ChangeSet batch = writer_.make_creation("a");
  writer_.send_batch(batch);
  const proto::CommitReply reply = writer_.commit_batch(batch);
  EXPECT_EQ(reply.committed_sequence(), 1);
  EXPECT_FALSE(reply.has_rejection());
  EXPECT_THAT(list_committed_names(), ElementsAre("a"));
}

TEST_P(Commit, BatchThatStraddlesTheWatermarkIsRejected) {
  writer_.commit_batch(writer_.make_creation("a"));
  proto::ChangeSet batch = writer_.make_creation("b");
  batch.set_first_sequence(1);
  EXPECT_THAT(writer_.commit_batch(batch).rejection(), HasSubstr("committed_sequence=1"));
  EXPECT_THAT(list_committed_names(), ElementsAre("a"));
}

TEST_P(Commit, RejectionOnEitherShardChangesNothing) {
  const proto::ChangeSet valid = writer_.make_creation("a");
  const uint64_t successor_id = writer_.send_batch(writer_.make_creation("b"));
  for (const int object_index : {0, 1}) {
    proto::ChangeSet invalid = valid;
    invalid.mutable_objects(object_index)->mutable_expected_version()->set_sequence(99);
    const proto::CommitReply reply = writer_.commit_batch(invalid);
    EXPECT_TRUE(reply.has_rejection());
    EXPECT_EQ(reply.committed_sequence(), 0);
  }
  EXPECT_EQ(writer_.commit_batch(valid).rejection(), "");
  EXPECT_EQ(writer_.get_link().wait_for_reply(successor_id).commit_reply().committed_sequence(), 2);
  EXPECT_THAT(list_committed_names(), ElementsAre("a", "b"));
}

TEST_P(Commit, EntryWithoutItsParentPointerIsRejected) {
  proto::ChangeSet batch = writer_.make_creation("a");
  batch.mutable_objects()->RemoveLast();
  EXPECT_THAT(writer_.commit_batch(batch).rejection(), HasSubstr("parent pointers"));
  EXPECT_THAT(list_committed_names(), ElementsAre());
}

TEST_P(Commit, LargeBatchIsValidatedInSlicesAndAppliedWhole) {
  constexpr size_t kFileCount = 24'000;
  proto::ChangeSet batch = writer_.make_creation("0");
  for (size_t index = 1; index < kFileCount; ++index) {
    const proto::ChangeSet next = writer_.make_creation(std::to_string(index));
    batch.set_last_sequence(next.last_sequence());
    *batch.mutable_objects(0)->mutable_status() = next.objects(0).status();
    *batch.mutable_objects(0)->add_entries() = next.objects(0).entries(0);
    *batch.add_objects() = next.objects(1);
  }
  for (proto::SpaceCharge& charge : *batch.mutable_charges()) {
    *charge.mutable_space() = encode_space({16 * kMiB, kFileCount});
  }
  proto::ChangeSet invalid = batch;
  invalid.mutable_objects()->rbegin()->mutable_access()->set_mode(0170000);
  EXPECT_THAT(writer_.commit_batch(invalid).rejection(), HasSubstr("mode=170000"));
  EXPECT_EQ(writer_.commit_batch(batch).committed_sequence(), kFileCount);
  EXPECT_EQ(list_committed_names().size(), kFileCount);
}

TEST_P(Commit, MalformedBatchesAreRejected) {
  const proto::ChangeSet valid = writer_.make_creation("a");
  std::vector<proto::ChangeSet> batches(7, valid);
  batches[0].set_first_sequence(0);
  batches[1].set_last_sequence(0);
  batches[2].set_last_sequence(UINT64_MAX);
  batches[3].mutable_objects()->SwapElements(0, 1);
  batches[4].mutable_objects(1)->set_inode_id(make_id(3, 5));
  batches[5].add_charges()->set_shard_id(3);
  batches[6].add_charges()->set_shard_id(0);
  for (const proto::ChangeSet& batch : batches) {
    EXPECT_TRUE(writer_.commit_batch(batch).has_rejection()) << batch.ShortDebugString();
  }
  proto::Message request;
  request.mutable_commit_request()->set_session_id(writer_.get_session_id());
  request.mutable_commit_request()->set_change_set("\xff\xff");
  EXPECT_TRUE(writer_.get_link().call_shard(request).commit_reply().has_rejection());
  EXPECT_THAT(list_committed_names(), ElementsAre());
}

TEST_P(Commit, ReleaseWaitsForItsSequence) {
  WireSession reader(cluster_, 2);
  const uint64_t acquisition_id = reader.send_root_acquisition(proto::LEASE_MODE_SHARED);
  const uint64_t release_id = writer_.send_release(writer_.wait_for_recall(), 1);
  cluster_.run_for(seconds(5));
  EXPECT_FALSE(reader.get_link().has_reply(acquisition_id));
  writer_.send_batch(writer_.make_creation("a"));
  EXPECT_THAT(reader.wait_for_root_names(acquisition_id), ElementsAre("a"));
  EXPECT_TRUE(writer_.get_link().wait_for_reply(release_id).has_shard_reply());
}

TEST_P(Commit, EveryBatchAppliesOnceWhileLeadersCrash) {
  std::vector<std::string> expected_names;
  uint64_t last_request_id = 0;
  for (int round = 0; round < 12; ++round) {
    for (int index = 0; index < 10; ++index) {
      expected_names.push_back(fmt::format("{:03}", expected_names.size()));
      last_request_id = writer_.send_batch(writer_.make_creation(expected_names.back()));
    }
    SimulatedHost& leader = cluster_.wait_for_leader(round % 2);
    cluster_.run_for(std::chrono::microseconds(1700 * round));
    leader.crash_host(round % 3 == 0 ? CrashKind::kPowerLoss : CrashKind::kKill);
    writer_.get_link().wait_for_reply(last_request_id);
    leader.restart_host();
    cluster_.run_for(seconds(10));
  }
  EXPECT_EQ(writer_.get_link().wait_for_reply(last_request_id).commit_reply().committed_sequence(),
            expected_names.size());
  EXPECT_EQ(list_committed_names(), expected_names);
}

class CrossShardCommit : public Commit {};

INSTANTIATE_TEST_SUITE_P(HomeShard, CrossShardCommit, testing::Values(1));

TEST_P(CrossShardCommit, NewLeaderRollsAnAcknowledgedBatchForward) {
  drop_peer_requests(cluster_, &proto::PeerRequest::has_apply);
  EXPECT_EQ(writer_.commit_batch(writer_.make_creation("a")).committed_sequence(), 1);
  writer_.close_session();
  WireSession reader(cluster_, 0);
  const uint64_t acquisition_id = reader.send_root_acquisition(proto::LEASE_MODE_SHARED);
  cluster_.run_for(seconds(5));
  EXPECT_FALSE(reader.get_link().has_reply(acquisition_id));

  cluster_.wait_for_leader(1).crash_host();
  cluster_.wait_for_leader(1);
  deliver_all_messages(cluster_);
  EXPECT_THAT(reader.wait_for_root_names(acquisition_id), ElementsAre("a"));
}

TEST_P(CrossShardCommit, PrematureReleaseWaitsForTheValidatedPart) {
  WireSession reader(cluster_, 0);
  const uint64_t acquisition_id = reader.send_root_acquisition(proto::LEASE_MODE_SHARED);
  const proto::ShardNotification recall = writer_.wait_for_recall();
  // Shard 0 validates its part, while that of shard 2 stays undelivered.
  drop_peer_requests(cluster_, [](const proto::PeerRequest& request) {
    return request.has_validate() && request.validate().part().change_set().objects().empty();
  });
  proto::ChangeSet batch = writer_.make_creation("a");
  batch.add_charges()->set_shard_id(2);
  writer_.send_batch(batch);
  cluster_.run_for(seconds(1));
  writer_.send_release(recall, 0);
  cluster_.run_for(seconds(5));
  EXPECT_FALSE(reader.get_link().has_reply(acquisition_id));

  deliver_all_messages(cluster_);
  EXPECT_THAT(reader.wait_for_root_names(acquisition_id), ElementsAre("a"));
}

TEST_P(CrossShardCommit, ExpiryAbandonsABatchUnderValidation) {
  drop_peer_requests(cluster_, &proto::PeerRequest::has_validate);
  writer_.stop_renewals();
  const uint64_t batch_id = writer_.send_batch(writer_.make_creation("a"));
  const proto::SessionState state = writer_.get_link().wait_for_reply(batch_id).session_state();
  EXPECT_EQ(state.phase(), proto::SESSION_PHASE_ENDED);
  EXPECT_EQ(state.committed_sequence(), 0);
  deliver_all_messages(cluster_);
  EXPECT_THAT(list_committed_names(), ElementsAre());
}

}  // namespace
}  // namespace epochfs::server
