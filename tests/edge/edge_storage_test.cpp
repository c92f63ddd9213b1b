#include <algorithm>

#include "base/probe.h"
#include "edge_fixture.h"

namespace epochfs::edge {
namespace {

constexpr uint64_t kSlackBytes = 8 * kKiB;

// Saves and commits `epoch_count` epochs of a new session.
void write_committed_epochs(EdgeHarness& harness, SessionId session_id, uint64_t epoch_count) {
  const auto writer = harness.attach_writer(session_id);
  for (uint64_t index = 1; index <= epoch_count; ++index) {
    writer->send_epochs(index, index, index - 1);
    writer->wait_for_reply();
  }
  writer->send_watermark(epoch_count);
  harness.world.run_for(std::chrono::seconds(1));
}

TEST(EdgeStorage, DeadSessionDoesNotBlockTrimming) {
  EdgeHarness harness;
  harness.options.log_slack_bytes = kSlackBytes;
  harness.restart_edge();
  const auto dead_writer = harness.attach_writer();
  dead_writer->send_epochs(1, 3);
  dead_writer->wait_for_reply();

  write_committed_epochs(harness, kSessionId + 1, 500);

  EXPECT_LE(harness.disk.get_untrimmed_bytes(),
            (2 * harness.edge->get_stored_bytes()) + kSlackBytes);
  EXPECT_LT(harness.edge->get_stored_bytes(), 5000);
  harness.restart_edge();
  EXPECT_EQ(harness.recover_log().last_index, 3);
}

TEST(EdgeStorage, EndedSessionsAreForgottenBeyondTheRetainedCountButFencesOfRecoveriesAreNot) {
  EdgeHarness harness;
  harness.options = {.log_slack_bytes = kSlackBytes, .retained_log_count = 5};
  harness.restart_edge();
  harness.recover_log();
  for (SessionId session_id = 100; session_id < 200; ++session_id) {
    const auto writer = harness.attach_writer(session_id);
    writer->send_discard(kWriterCredentialId);
    harness.world.run_for(std::chrono::seconds(1));
  }

  write_committed_epochs(harness, kSessionId + 1, 200);

  EXPECT_LT(harness.edge->get_stored_bytes(), 2000);
  const auto fenced_writer = harness.attach_writer();
  fenced_writer->send_watermark(0);
  EXPECT_TRUE(fenced_writer->wait_for_reply().edge_progress().is_fenced());
}

TEST(EdgeStorage, RetainedLogSurvivesRestartsAndAFullEdgeUntilItsFinalDiscard) {
  EdgeHarness harness;
  const auto dead_writer = harness.attach_writer(kSessionId + 1);
  dead_writer->send_epochs(1, 10);
  dead_writer->wait_for_reply();
  harness.options.capacity_bytes = harness.edge->get_stored_bytes() + kKiB;
  const auto discard_and_append = [&](bool is_final) {
    const auto server = harness.connect_peer(proto::ROLE_SERVER, 2, kSessionId + 1);
    server->send_discard(kWriterCredentialId, is_final);
    harness.world.run_for(std::chrono::seconds(1));
    harness.restart_edge();
    const auto writer = harness.attach_writer();
    writer->send_epochs(1, 9);
    return writer->wait_for_reply().edge_progress().durable_sequence();
  };
  EXPECT_EQ(discard_and_append(/*is_final=*/false), 0);
  EXPECT_EQ(harness.recover_log(kSessionId + 1).last_index, 10);

  EXPECT_EQ(discard_and_append(/*is_final=*/true), get_last_sequence(9));
  EXPECT_EQ(harness.recover_log(kSessionId + 1).last_index, 0);
}

// A client that pipelines appends, and sends all uncommitted epochs again after reconnecting.
struct RandomWriter {
  void run_step(EdgeHarness& harness) {
    SeededRandom& random = harness.world.get_random();
    if (!peer || peer->is_closed || random.draw_chance(2)) {
      record_acknowledgements();
      peer = harness.connect_peer(proto::ROLE_CLIENT, kWriterCredentialId, session_id);
      peer->send_attach(committed_index, sealed_index);
      peer->send_epochs(committed_index + 1, sealed_index, committed_index);
    }
    if (random.draw_chance(commit_percent)) {
      committed_index = random.draw_between(committed_index, sealed_index);
    }
    const uint64_t first_index = sealed_index + 1;
    sealed_index += random.draw_below(3);
    peer->send_epochs(first_index, sealed_index, committed_index);
  }

  void record_acknowledgements() {
    acknowledged_sequence = std::max(acknowledged_sequence, peer ? peer->durable_sequence : 0);
  }

  SessionId session_id = 0;
  uint64_t commit_percent = 0;
  uint64_t committed_index = 0;
  uint64_t sealed_index = 0;
  Sequence acknowledged_sequence = 0;
  std::unique_ptr<EdgePeer> peer;
};

void run_random_writers(uint64_t seed) {
  EdgeHarness harness(seed);
  SeededRandom& random = harness.world.get_random();
  harness.options.log_slack_bytes = random.draw_below(kSlackBytes);
  harness.restart_edge();
  std::array<RandomWriter, 3> writers = {{{1, 90}, {2, 50}, {3, 5}}};
  for (int step = 0; step < 400; ++step) {
    // The last writer is idle most of the time, so its epochs are relocated.
    writers[random.draw_chance(5) ? 2 : random.draw_below(2)].run_step(harness);
    harness.world.run_for(random.draw_duration(Duration(0), std::chrono::milliseconds(2)));
    if (random.draw_chance(2)) {
      harness.restart_edge();
    }
  }
  harness.restart_edge();
  for (RandomWriter& writer : writers) {
    const RecoveredLog recovered = harness.recover_log(writer.session_id, writer.committed_index);
    writer.record_acknowledgements();
    EXPECT_GE(get_last_sequence(recovered.last_index), writer.acknowledged_sequence);
  }
}

TEST(EdgeStorage, AcknowledgedEpochsSurvivePowerLossesDuringCompaction) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    run_random_writers(seed);
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
  }
  EXPECT_GT(get_probe_counts()["edge.record_relocated"], 1000);
  EXPECT_EQ(get_probe_counts()["edge.gap_in_replay"], 0);
}

}  // namespace
}  // namespace epochfs::edge
