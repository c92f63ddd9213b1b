#include <cerrno>

#include "edge_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::edge {
namespace {

using std::chrono::seconds;

class EdgeTest : public testing::Test, public EdgeHarness {
 protected:
  // Returns a writer whose first `epoch_count` epochs are acknowledged.
  std::unique_ptr<EdgePeer> save_epochs(uint64_t epoch_count) {
    std::unique_ptr<EdgePeer> writer = attach_writer();
    writer->send_epochs(1, epoch_count);
    EXPECT_EQ(writer->wait_for_reply().edge_progress().durable_sequence(),
              get_last_sequence(epoch_count));
    return writer;
  }

  void expect_closed(EdgePeer& peer) {
    EXPECT_TRUE(world.run_until([&] { return peer.is_closed; }));
  }
};

TEST_F(EdgeTest, AcknowledgementWaitsForTheSync) {
  const auto writer = attach_writer();
  log->set_options({.min_sync_latency = seconds(2), .max_sync_latency = seconds(2)});
  writer->send_epochs(1, 2);
  world.run_for(seconds(1) / 2);
  const auto second_connection = connect_peer(proto::ROLE_CLIENT, kWriterCredentialId);
  second_connection->send_attach(0, 2);
  writer->send_watermark(0);
  world.run_for(seconds(1));

  EXPECT_EQ(writer->durable_sequence, 0);
  EXPECT_EQ(second_connection->durable_sequence, 0);
  EXPECT_EQ(writer->wait_for_reply().edge_progress().durable_sequence(), get_last_sequence(2));
}

TEST_F(EdgeTest, AcknowledgedEpochsSurviveAPowerLoss) {
  save_epochs(3);
  restart_edge();

  EXPECT_EQ(attach_writer(kSessionId, 0, 3)->durable_sequence, get_last_sequence(3));
  EXPECT_EQ(recover_log().last_index, 3);
}

TEST_F(EdgeTest, ResentEpochsAreStoredOnce) {
  const auto writer = save_epochs(3);
  const uint64_t stored_bytes = edge->get_stored_bytes();
  writer->send_epochs(1, 3);
  writer->wait_for_reply();
  EXPECT_EQ(edge->get_stored_bytes(), stored_bytes);

  writer->send_epochs(2, 5);
  writer->wait_for_reply();
  EXPECT_EQ(recover_log().last_index, 5);
}

TEST_F(EdgeTest, GapClosesTheConnection) {
  const auto writer = save_epochs(1);
  writer->send_epochs(3, 3);

  expect_closed(*writer);
  EXPECT_EQ(recover_log().last_index, 1);
}

TEST_F(EdgeTest, LogContinuesAfterAWatermarkBeyondItsEnd) {
  const auto writer = save_epochs(1);
  writer->send_epochs(6, 7, 5);

  EXPECT_EQ(writer->wait_for_reply().edge_progress().durable_sequence(), get_last_sequence(7));
  restart_edge();
  EXPECT_EQ(recover_log(kSessionId, 5).last_index, 7);
}

TEST_F(EdgeTest, RequestsOutOfOrderCloseTheConnection) {
  const auto unattached = connect_peer(proto::ROLE_CLIENT, kWriterCredentialId);
  unattached->send_epochs(1, 1);
  expect_closed(*unattached);

  const auto attached_twice = attach_writer();
  attached_twice->send_attach(0, 0);
  expect_closed(*attached_twice);

  const auto empty_sender = attach_writer();
  empty_sender->send_request({});
  expect_closed(*empty_sender);
}

TEST_F(EdgeTest, FenceSurvivesAPowerLoss) {
  save_epochs(2);
  EXPECT_EQ(recover_log().last_index, 2);
  restart_edge();

  const auto writer = attach_writer(kSessionId, 0, 2);
  writer->send_epochs(3, 3);
  const proto::EdgeProgress progress = writer->wait_for_reply().edge_progress();
  EXPECT_TRUE(progress.is_fenced());
  EXPECT_EQ(progress.durable_sequence(), get_last_sequence(2));
}

TEST_F(EdgeTest, RecoveryFencesASessionThatNeverAttached) {
  EXPECT_FALSE(recover_log().is_complete);

  const auto writer = attach_writer();
  writer->send_epochs(1, 1);
  EXPECT_TRUE(writer->wait_for_reply().edge_progress().is_fenced());
  EXPECT_EQ(writer->durable_sequence, 0);
}

TEST_F(EdgeTest, RecoveryReturnsBoundedRuns) {
  options.recover_reply_bytes = 3000;
  restart_edge();
  save_epochs(10);

  const RecoveredLog recovered = recover_log(kSessionId, 2);
  EXPECT_EQ(recovered.last_index, 10);
  EXPECT_EQ(recovered.reply_count, 4);
  EXPECT_TRUE(recovered.is_complete);
}

TEST_F(EdgeTest, RestartedEdgeIsIncompleteWithoutAnAttachment) {
  save_epochs(2);
  restart_edge();

  EXPECT_FALSE(recover_log().is_complete);
}

TEST_F(EdgeTest, OldDiskIsCompleteOnlyOnceItReachesTheSealedSequence) {
  const auto first_writer = save_epochs(2);
  const MemoryLogDisk old_disk = disk;
  first_writer->send_epochs(3, 4);
  first_writer->wait_for_reply();

  for (const uint64_t resent_index : {3, 4}) {
    restart_edge(old_disk);
    const auto writer = attach_writer(kSessionId, 0, 4);
    writer->send_epochs(1, resent_index);
    writer->wait_for_reply();
    EXPECT_EQ(recover_log().is_complete, resent_index == 4);
  }
}

TEST_F(EdgeTest, DiscardDropsTheEpochsAndKeepsTheFence) {
  save_epochs(5);
  const auto server = connect_peer(proto::ROLE_SERVER, 2);
  server->send_discard(kWriterCredentialId);
  world.run_for(seconds(1));
  restart_edge();

  EXPECT_LT(edge->get_stored_bytes(), 1000);
  const auto writer = attach_writer();
  writer->send_epochs(1, 1);
  EXPECT_TRUE(writer->wait_for_reply().edge_progress().is_fenced());
  EXPECT_EQ(writer->durable_sequence, 0);
  EXPECT_FALSE(recover_log().is_complete);
}

TEST_F(EdgeTest, WriterCanLiftOnlyTheLatestFence) {
  const auto refute_fence = [&](uint64_t fence_id) {
    const auto writer = connect_peer(proto::ROLE_CLIENT, kWriterCredentialId);
    proto::Message request;
    request.mutable_edge_attach()->set_session_id(kSessionId);
    request.mutable_edge_attach()->set_refuted_fence_id(fence_id);
    writer->send_request(request);
    return writer->wait_for_reply().edge_progress();
  };
  save_epochs(2);
  recover_log();
  const uint64_t first_fence_id = refute_fence(0).fence_id();
  recover_log();
  const proto::EdgeProgress progress = refute_fence(first_fence_id);
  EXPECT_TRUE(progress.is_fenced());
  restart_edge();
  EXPECT_TRUE(refute_fence(progress.fence_id()).is_fenced());

  const auto server = connect_peer(proto::ROLE_SERVER, 2);
  server->send_discard(kWriterCredentialId, /*is_final=*/false);
  world.run_for(seconds(1));
  EXPECT_FALSE(refute_fence(refute_fence(0).fence_id()).is_fenced());
  save_epochs(4);
  restart_edge();
  EXPECT_FALSE(refute_fence(0).is_fenced());
  EXPECT_GT(edge->get_stored_bytes(), 4000);
  EXPECT_EQ(recover_log().last_index, 4);
}

TEST_F(EdgeTest, WriterMayDiscardItsOwnLog) {
  const auto writer = save_epochs(5);
  writer->send_discard(kWriterCredentialId);
  world.run_for(seconds(1));

  EXPECT_EQ(recover_log().last_index, 0);
}

TEST_F(EdgeTest, OnlyServersMayRecover) {
  const auto writer = save_epochs(1);
  for (const proto::Role role : {proto::ROLE_CLIENT, proto::ROLE_EDGE}) {
    const auto peer = connect_peer(role, kWriterCredentialId);
    peer->send_recover(kWriterCredentialId, 0);
    EXPECT_EQ(peer->wait_for_reply().failure().error_number(), EACCES);
  }

  writer->send_epochs(2, 2);
  EXPECT_EQ(writer->wait_for_reply().edge_progress().durable_sequence(), get_last_sequence(2));
}

TEST_F(EdgeTest, AnotherCredentialCannotChangeTheLog) {
  save_epochs(3);
  const auto other = connect_peer(proto::ROLE_CLIENT, kWriterCredentialId + 1);
  other->send_attach(9, 9);
  other->send_discard(kWriterCredentialId);

  EXPECT_EQ(other->wait_for_reply().failure().error_number(), EACCES);
  EXPECT_EQ(recover_log().last_index, 3);
}

TEST_F(EdgeTest, FullEdgeClosesTheConnectionUntilTheWatermarkAdvances) {
  options.capacity_bytes = 5000;
  restart_edge();
  const auto writer = save_epochs(3);
  writer->send_epochs(4, 4);
  expect_closed(*writer);

  const auto second_writer = attach_writer(kSessionId, 1, 4);
  second_writer->send_epochs(2, 4, 1);
  second_writer->wait_for_reply();
  EXPECT_EQ(recover_log(kSessionId, 1).last_index, 4);
}

}  // namespace
}  // namespace epochfs::edge
