#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/probe.h"
#include "coordinator/cluster_helpers.h"
#include "coordinator/wire_session.h"
#include "server/coordinator/link_window.h"

namespace epochfs::server {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr uint64_t kBlocksPerMiB = 16;

uint64_t send_credit_request(WireSession& session, Sequence first_sequence,
                             uint64_t size_bytes = 4 * kMiB) {
  proto::Message message;
  proto::CreditRequest& request = *message.mutable_credit_request();
  request.set_session_id(session.get_session_id());
  request.set_first_sequence(first_sequence);
  request.set_size_bytes(size_bytes);
  return session.get_link().send_request(message);
}

// Both sessions are in one site, and `first_` holds a credit that fills the window of its link.
class Credits : public testing::Test {
 protected:
  Credits() {
    first_.prepare_creations();
    EXPECT_TRUE(
        first_.get_link().wait_for_reply(send_credit_request(first_, 1)).has_credit_reply());
  }

  bool is_answered_within(WireSession& session, uint64_t request_id, Duration duration) {
    cluster_.run_for(duration);
    return session.get_link().has_reply(request_id);
  }

  SimulatedCluster cluster_{{.server_count = 1, .shard_count = 4}};
  WireSession first_{cluster_, 0};
  WireSession second_{cluster_, 0};
};

TEST_F(Credits, NextOneWaitsForTheArrivalOfTheCreditedBatch) {
  const uint64_t request_id = send_credit_request(second_, 1);
  EXPECT_FALSE(is_answered_within(second_, request_id, seconds(1)));
  first_.send_batch(first_.make_creation("a"));
  EXPECT_TRUE(is_answered_within(second_, request_id, milliseconds(100)));
}

TEST_F(Credits, SessionsTakeTurns) {
  const uint64_t repeated_id = send_credit_request(first_, 2);
  cluster_.run_for(milliseconds(200));
  const uint64_t request_id = send_credit_request(second_, 1, 6 * kMiB);
  cluster_.run_for(milliseconds(200));
  first_.commit_batch(first_.make_creation("a"));
  EXPECT_TRUE(is_answered_within(second_, request_id, milliseconds(100)));
  EXPECT_FALSE(first_.get_link().has_reply(repeated_id));
}

TEST_F(Credits, OneWhoseBatchIsOnASlowLinkKeepsTheWindowFull) {
  proto::Message message;
  message.mutable_credit_receipt()->set_session_id(first_.get_session_id());
  message.mutable_credit_receipt()->set_first_sequence(1);
  first_.get_link().send_request(message);
  const uint64_t request_id = send_credit_request(second_, 1);
  EXPECT_FALSE(is_answered_within(second_, request_id, seconds(10)));
  first_.stop_renewals();
  first_.get_process().crash_process(CrashKind::kKill);
  EXPECT_TRUE(is_answered_within(second_, request_id, seconds(1)));
}

TEST_F(Credits, UnusedOneExpiresAndAFailedClientGetsNoFurtherOne) {
  send_credit_request(first_, 2);
  cluster_.run_for(milliseconds(200));
  first_.stop_renewals();
  first_.get_process().crash_process(CrashKind::kKill);
  send_credit_request(second_, 1);
  EXPECT_TRUE(is_answered_within(second_, send_credit_request(second_, 2), seconds(4)));
}

TEST_F(Credits, RequestThatIsRepeatedBecauseItsReplyWasLostIsAnswered) {
  EXPECT_TRUE(is_answered_within(first_, send_credit_request(first_, 1), seconds(3)));
}

TEST_F(Credits, RecalledSessionDoesNotWaitForTheLink) {
  const uint64_t request_id = send_credit_request(first_, 2);
  EXPECT_FALSE(is_answered_within(first_, request_id, milliseconds(500)));
  second_.send_root_acquisition(proto::LEASE_MODE_SHARED);
  EXPECT_TRUE(is_answered_within(first_, request_id, milliseconds(100)));
}

TEST_F(Credits, EndOfTheSessionAnswersItsRequest) {
  const uint64_t request_id = send_credit_request(second_, 1);
  second_.close_session();
  EXPECT_EQ(second_.get_link().wait_for_reply(request_id).session_state().phase(),
            proto::SESSION_PHASE_ENDED);
}

TEST_F(Credits, FullMemoryAdmitsOnlyTheBatchThatTheOthersWaitFor) {
  first_.commit_batch(first_.make_creation("committed"));
  const proto::ChangeSet missing = first_.make_creation("missing");
  for (const char* name : {"a", "b"}) {
    first_.send_batch(first_.make_creation(name, 5 * kBlocksPerMiB));
  }
  cluster_.run_for(seconds(2));
  const uint64_t successor_id = send_credit_request(first_, 5);
  EXPECT_FALSE(is_answered_within(first_, successor_id, seconds(1)));
  EXPECT_TRUE(is_answered_within(first_, send_credit_request(first_, 2), milliseconds(100)));
  first_.send_batch(missing);
  EXPECT_TRUE(is_answered_within(first_, successor_id, seconds(1)));
}

TEST_F(Credits, StandingCreditShrinksWithTheNumberOfSessions) {
  const auto renew_session = [&] {
    return first_.get_link().wait_for_reply(first_.send_renewal()).session_state();
  };
  EXPECT_EQ(renew_session().standing_credit_bytes(), 768 * kKiB);
  second_.close_session();
  EXPECT_EQ(renew_session().standing_credit_bytes(), 3 * kMiB);
}

// Returns how many batches of 1 MiB the window admits after `round_count` rounds with `delay`.
int run_rounds(LinkWindow& window, int round_count, Duration delay,
               Duration transfer_duration = {}) {
  int batch_count = 0;
  for (int round = 0; round < round_count; ++round) {
    for (batch_count = 0; window.has_capacity(kMiB); ++batch_count) {
      window.add_batch(kMiB, {});
    }
    for (int index = 0; index < batch_count; ++index) {
      window.record_queue_delay(delay);
      window.remove_batch(kMiB, {}, TimePoint(transfer_duration));
    }
  }
  return batch_count;
}

TEST(LinkWindowTest, GrowsOnAnIdleLinkAndShrinksToOneBatchOnACongestedOne) {
  LinkWindow window;
  EXPECT_GT(run_rounds(window, 8, milliseconds(10)), 8);
  EXPECT_EQ(run_rounds(window, 16, milliseconds(200)), 1);
}

TEST(LinkWindowTest, ShrinksIfBatchesAreSlowAlthoughSmallMessagesAreNot) {
  LinkWindow window;
  EXPECT_GT(run_rounds(window, 8, milliseconds(10)), 8);
  EXPECT_EQ(run_rounds(window, 16, milliseconds(10), seconds(3)), 1);
}

TEST(CommitTurns, SmallBatchOvertakesTheBacklogOfAnotherSession) {
  SimulatedCluster cluster({.server_count = 1, .shard_count = 1});
  WireSession replayer(cluster, 0);
  WireSession live(cluster, 0);
  replayer.prepare_creations();
  live.request_space(0, {kKiB, 0}, {});
  const proto::ChangeSet first = replayer.make_creation("first");
  uint64_t last_request_id = 0;
  for (int index = 0; index < 48; ++index) {
    last_request_id =
        replayer.send_batch(replayer.make_creation(std::to_string(index), kBlocksPerMiB));
  }
  cluster.run_for(seconds(2));
  replayer.commit_batch(first);
  EXPECT_EQ(live.commit_batch(live.make_charge(0, {kKiB, 0})).committed_sequence(), 1);
  EXPECT_FALSE(replayer.get_link().has_reply(last_request_id));
  EXPECT_EQ(replayer.get_link().wait_for_reply(last_request_id).commit_reply().committed_sequence(),
            49);
}

TEST(QueuedBatches, BeyondTheMemoryOfTheShardAreRepeatedUntilAllCommit) {
  constexpr int kBatchCount = 5;
  SimulatedCluster cluster({.server_count = 1, .shard_count = 1, .shard_cache_bytes = kMiB});
  WireSession first(cluster, 0);
  WireSession second(cluster, 0);
  std::vector<std::pair<WireSession*, uint64_t>> requests;
  const auto send_batches = [&](WireSession& session) {
    const proto::ChangeSet missing = session.make_charge(0, {});
    for (int index = 0; index < kBatchCount; ++index) {
      proto::ChangeSet batch = session.make_charge(0, {});
      proto::ChangeSet::GetReflection()->MutableUnknownFields(&batch)->AddLengthDelimited(
          1000, std::string(8 * kMiB, 'x'));
      requests.emplace_back(&session, session.send_batch(batch));
    }
    cluster.run_for(seconds(2));
    return missing;
  };
  const uint64_t dropped_count = get_probe_counter("coordinator.commit_queue_full");
  const proto::ChangeSet first_missing = send_batches(first);
  EXPECT_EQ(get_probe_counter("coordinator.commit_queue_full"), dropped_count);
  const proto::ChangeSet second_missing = send_batches(second);
  EXPECT_EQ(get_probe_counter("coordinator.commit_queue_full"), dropped_count + kBatchCount - 1);

  // Each repetition sends the successors first, while the other session still fills the memory.
  second.send_batch(second_missing);
  EXPECT_EQ(
      second.get_link().wait_for_reply(requests.back().second).commit_reply().committed_sequence(),
      1 + kBatchCount);
  first.send_batch(first_missing);
  for (const auto& [session, request_id] : requests) {
    EXPECT_FALSE(session->get_link().wait_for_reply(request_id).commit_reply().has_rejection());
  }
}

TEST(Replay, BacklogsBeyondTheStandingCreditCommitAcrossResetsAndARestart) {
  constexpr int kClientCount = 4;
  constexpr int kFileCount = 40;
  const std::string content(256 * kKiB, 'x');
  SimulatedCluster cluster({.server_count = 1, .shard_count = 16, .edge_count = 0});
  std::vector<TestClient*> clients;
  for (int index = 0; index < kClientCount; ++index) {
    TestClient& client = cluster.add_client(
        {.client = {.home_shard_id = 1, .fold_duration = std::chrono::hours(1)}});
    ASSERT_TRUE(client.create_directory(fmt::format("/{}", index)));
    ASSERT_TRUE(client.flush_mutations());
    clients.push_back(&client);
  }
  for (int index = 0; index < kClientCount * kFileCount; ++index) {
    const int client_index = index % kClientCount;
    ASSERT_TRUE(
        clients[client_index]->create_file(fmt::format("/{}/{}", client_index, index), content));
  }
  for (TestClient* client : clients) {
    client->start_attempt([](client::Operation& operation) { return operation.flush_mutations(); });
  }
  for (int round = 0; round < 8; ++round) {
    cluster.run_for(milliseconds(170));
    cluster.get_network().reset_connections(clients[round % kClientCount]->get_address());
  }
  cluster.run_for(seconds(3));
  cluster.crash_all_servers();
  cluster.restart_all_servers();
  TestClient& reader = cluster.add_client();
  for (int index = 0; index < kClientCount; ++index) {
    ASSERT_TRUE(clients[index]->flush_mutations());
    EXPECT_EQ(reader.list_directory(fmt::format("/{}", index))->size(), kFileCount);
  }
}

}  // namespace
}  // namespace epochfs::server
