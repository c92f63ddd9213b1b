// Servers that go back to an earlier copy without `epochfs restore`, while their clients run.
#include <map>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Optional;

constexpr Duration kLeaseDuration = 4s;

class Restore : public ::testing::Test {
 protected:
  // The servers keep running, so their terms continue.
  void copy_servers() {
    cluster_.run_for(100ms);
    for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
      copies_[server_id] = cluster_.get_server(server_id).back_up_disk();
    }
  }

  // Without `shard_id`, all shards go back.
  void restore_servers(std::optional<ShardId> shard_id = std::nullopt) {
    cluster_.crash_all_servers();
    for (auto [server_id, disk] : copies_) {
      SimulatedHost& server = cluster_.get_server(server_id);
      if (shard_id && disk.services.contains(*shard_id)) {
        const SimulatedHost::ServiceDisk service = disk.services.at(*shard_id);
        disk = server.back_up_disk();
        disk.services[*shard_id] = service;
      }
      server.replace_disk(std::move(disk));
    }
    cluster_.restart_all_servers();
  }

  void restart_servers() {
    cluster_.crash_all_servers();
    cluster_.restart_all_servers();
    cluster_.run_for(2s);
  }

  // The root shard's fence then refuses every earlier term of shard 1, which skips past `term`.
  void skip_terms_of_shard_one(uint64_t term) {
    ProcessOptions options{.address = fmt::format("peer-{}", term)};
    options.credential.set_role(proto::ROLE_SERVER);
    const std::unique_ptr<Connection> connection =
        cluster_.get_world().add_process(options).connect(
            {.address = cluster_.wait_for_leader(kRootShardId).get_address()});
    connection->set_handlers({[](const proto::Message&) {}, [](const Error&) {}});
    proto::Message message;
    message.mutable_peer_request()->mutable_hello()->set_shard_id(1);
    message.mutable_peer_request()->mutable_hello()->set_term(term);
    connection->send_message(message);
    cluster_.run_for(1s);
    restart_servers();
    cluster_.run_for(10s);
  }

  TestClient& add_client(ShardId home_shard_id) {
    return cluster_.add_client({.client = {.home_shard_id = home_shard_id}});
  }

  static void write_file(TestClient& client, const std::string& path) {
    ASSERT_OK(client.create_file(path, "content"));
    ASSERT_OK(client.flush_mutations());
  }

  void expect_failure(TestClient& client) {
    // The servers lost power, so the client's connections end only at their idle timeout.
    EXPECT_TRUE(cluster_.get_world().run_until(
        [&] { return client.get_status().history_loss.has_value(); }, 30s));
    EXPECT_THAT(client.get_status().history_loss, Optional(HasSubstr("restored")));
    EXPECT_THAT(client.list_directory("/"), FailsWith(std::errc::io_error));
    client.get_client().acknowledge_discarded_epochs();
    cluster_.run_for(2 * kLeaseDuration);
    EXPECT_THAT(client.create_file("/later"), FailsWith(std::errc::io_error));
    EXPECT_THAT(client.save_mutations(), FailsWith(std::errc::io_error));
    EXPECT_THAT(client.shut_down(), FailsWith(std::errc::io_error));
  }

  SimulatedCluster cluster_{
      {.shard_count = 3, .spare_server_count = 1, .lease_duration = kLeaseDuration}};
  std::map<ServerId, SimulatedHost::Disk> copies_;
};

TEST_F(Restore, ClientFailsAlthoughCopyKnowsItsSession) {
  TestClient& writer = add_writer(cluster_, "/d");
  copy_servers();
  write_file(writer, "/d/lost");
  ASSERT_OK(writer.create_file("/d/on_edges"));
  ASSERT_OK(writer.save_mutations());
  restore_servers();
  expect_failure(writer);

  TestClient& successor = cluster_.add_client();
  EXPECT_THAT(successor.list_directory("/d").value(), ElementsAre());
  write_file(successor, "/d/new");
  EXPECT_THAT(successor.check_file_system().value().defects, ElementsAre());
}

TEST_F(Restore, ReaderOfAnotherShardFails) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  TestClient& reader = add_client(2);
  ASSERT_OK(reader.list_directory("/"));
  copy_servers();
  write_file(writer, "/d/lost");
  ASSERT_OK(reader.read_file("/d/lost"));
  restore_servers();
  expect_failure(reader);
}

TEST_F(Restore, ClientFailsAlthoughRestoredShardHasPassedItsTermAndIndex) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 0}});
  copy_servers();
  restart_servers();
  write_file(writer, "/d/lost");
  cluster_.isolate_host(writer.get_address());
  restore_servers();
  TestClient& successor = add_client(0);
  for (int index = 0; index < 30; ++index) {
    write_file(successor, fmt::format("/d/{}", index));
  }
  restart_servers();
  cluster_.heal_all_cuts();
  cluster_.run_for(30s);
  expect_failure(writer);
}

TEST_F(Restore, NewSessionsDoNotInheritEdgeLogsOfLostSessions) {
  add_writer(cluster_, "/d", {.client = {.home_shard_id = 0}});
  copy_servers();
  TestClient& lost_writer = add_writer(cluster_, "/lost", {.client = {.home_shard_id = 0}});
  const SessionId lost_id = lost_writer.get_status().session_id;
  ASSERT_OK(lost_writer.create_file("/lost/file"));
  ASSERT_OK(lost_writer.save_mutations());
  lost_writer.crash_client();
  restore_servers();

  TestClient& writer = add_writer(cluster_, "/new", {.client = {.home_shard_id = 0}});
  EXPECT_NE(writer.get_status().session_id, lost_id);
  ASSERT_OK(writer.create_file("/new/file", "saved"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  TestClient& reader = cluster_.add_client();
  EXPECT_EQ(reader.read_file("/new/file"), "saved");
  EXPECT_THAT(reader.list_directory("/").value(), ElementsAre("d", "new"));
}

TEST_F(Restore, ClientFailsIfRestoreFallsBetweenTwoOfItsSessions) {
  TestClient& writer = add_writer(cluster_, "/d");
  copy_servers();
  write_file(writer, "/d/lost");
  writer.get_process().pause_process();
  cluster_.run_for(3 * kLeaseDuration);
  writer.get_process().resume_process();
  ASSERT_TRUE(cluster_.get_world().run_until([&] { return writer.get_status().session_id == 0; }));
  restore_servers();
  cluster_.run_for(2s);
  expect_failure(writer);
}

TEST_F(Restore, IdleReaderFailsIfOnlyShardOfItsFilesGoesBack) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  copy_servers();
  // The other shards then know later terms than the copy has.
  for (int restart_count = 0; restart_count < 5; ++restart_count) {
    restart_servers();
  }
  write_file(writer, "/d/lost");
  TestClient& reader = add_client(2);
  ASSERT_OK(reader.read_file("/d/lost"));
  restore_servers(1);
  cluster_.run_for(3s);
  expect_failure(reader);
  expect_failure(writer);

  TestClient& successor = add_client(1);
  EXPECT_THAT(successor.list_directory("/d").value(), ElementsAre());
  write_file(successor, "/new");
  EXPECT_EQ(add_client(2).read_file("/new"), "content");
}

TEST_F(Restore, WriterFailsIfOnlyShardOfItsLastBatchGoesBack) {
  TestClient& creator = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  write_file(creator, "/d/file");
  TestClient& writer = add_client(2);
  ASSERT_OK(writer.write_file("/d/file", 0, "first"));
  ASSERT_OK(writer.flush_mutations());
  copy_servers();
  ASSERT_OK(writer.write_file("/d/file", 0, "lost"));
  ASSERT_OK(writer.flush_mutations());
  cluster_.run_for(100ms);
  restore_servers(1);
  expect_failure(writer);
}

TEST_F(Restore, ClientFailsIfCopyLacksItsHomeShard) {
  add_writer(cluster_, "/d");
  copy_servers();
  proto::MembershipRequest request;
  request.add_added_server_addresses(cluster_.get_server(3).get_address());
  ASSERT_OK(cluster_.change_membership(request));
  ASSERT_EQ(cluster_.wait_until_settled().value().cluster_map().shards_size(), 4);
  TestClient* client = nullptr;
  for (int attempt = 0; client == nullptr || get_shard_id(client->get_status().session_id) != 3;
       ++attempt) {
    ASSERT_LT(attempt, 8);
    client = &cluster_.add_client();
    ASSERT_OK(client->list_directory("/"));
  }
  restore_servers();
  expect_failure(*client);
}

TEST_F(Restore, ManyTermsFailNoReaderAndHideNoLaterRestore) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  copy_servers();
  write_file(writer, "/d/lost");
  TestClient& reader = add_client(2);
  ASSERT_OK(reader.read_file("/d/lost"));
  skip_terms_of_shard_one(100'000);
  EXPECT_EQ(reader.get_status().history_loss, std::nullopt);
  EXPECT_EQ(writer.get_status().history_loss, std::nullopt);
  restore_servers(1);
  expect_failure(reader);
}

TEST_F(Restore, ClientFailsAlthoughManyTermsFollowTheRestore) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  copy_servers();
  write_file(writer, "/d/lost");
  cluster_.isolate_host(writer.get_address());
  restore_servers();
  skip_terms_of_shard_one(100'000);
  cluster_.heal_all_cuts();
  expect_failure(writer);
}

TEST_F(Restore, ClientContinuesAfterMissingManyTerms) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  cluster_.isolate_host(writer.get_address());
  skip_terms_of_shard_one(100'000);
  cluster_.heal_all_cuts();
  cluster_.run_for(10s);
  write_file(writer, "/d/later");
  EXPECT_EQ(writer.get_status().history_loss, std::nullopt);
}

TEST_F(Restore, ClientContinuesIfCopyHasEverythingThatItUsed) {
  TestClient& writer = add_writer(cluster_, "/d");
  write_file(writer, "/d/file");
  cluster_.crash_all_servers();
  copy_servers();
  restore_servers();
  write_file(writer, "/d/later");
  EXPECT_EQ(writer.get_status().history_loss, std::nullopt);
}

TEST_F(Restore, ACopyDoesNotDiscardTheEdgeLogOfASessionThatUsedALaterState) {
  TestClient& writer = add_writer(cluster_, "/d");
  copy_servers();
  write_file(writer, "/d/committed");
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  const auto backup = copies_;
  copy_servers();
  const auto original = std::exchange(copies_, backup);

  restore_servers();
  cluster_.run_for(200s);
  copies_ = original;
  restore_servers();
  EXPECT_EQ(cluster_.add_client().read_file("/d/saved"), "content");
}

TEST_F(Restore, AdminDiscardOnACopyKeepsTheEdgeLogOfASessionThatUsedALaterState) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 0}});
  copy_servers();
  write_file(writer, "/d/committed");
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(writer.get_status().session_id);
  request.mutable_eviction_request()->set_discard(true);
  writer.crash_client();
  const auto backup = copies_;
  copy_servers();
  const auto original = std::exchange(copies_, backup);

  restore_servers();
  cluster_.run_for(150s);
  ASSERT_OK(cluster_.send_request(kRootShardId, request));
  cluster_.run_for(150s);
  copies_ = original;
  restore_servers();
  EXPECT_EQ(cluster_.add_client().read_file("/d/saved"), "content");
}

TEST_F(Restore, RecoveryIgnoresEpochsThatFollowAnUndoneChange) {
  TestClient& writer = add_writer(cluster_, "/d");
  write_file(writer, "/d/public");
  copy_servers();
  TestClient& owner = cluster_.add_client();
  ASSERT_OK(owner.set_attributes("/", {.mode = 0700}));
  ASSERT_OK(writer.create_file("/d/secret", "content"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  restore_servers();
  EXPECT_THAT(cluster_.add_client().list_directory("/d").value(), ElementsAre("public"));
}

// The edge that does not return may have the only copy of a saved epoch.
TEST_F(Restore, ASessionWithAnEmptiedAndAnAbsentEdgeWaits) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.home_shard_id = 1}});
  write_file(writer, "/d/file");
  const SessionId session_id = writer.get_status().session_id;
  writer.crash_client();
  copy_servers();
  ASSERT_OK(add_client(1).get_attributes("/"));
  for (uint32_t index = 0; index < 3; ++index) {
    cluster_.get_edge(0, index).crash_host();
  }
  cluster_.get_edge(0, 0).replace_disk({});
  cluster_.get_edge(0, 0).restart_host();
  cluster_.get_edge(0, 1).restart_host();
  restore_servers();
  cluster_.run_for(100s);
  EXPECT_EQ(cluster_.query_session(session_id).value().phase(), proto::SESSION_PHASE_RECOVERING);
}

TEST_F(Restore, TheOriginalRecoversASessionThatACopyHasRecovered) {
  TestClient& writer = add_writer(cluster_, "/d");
  write_file(writer, "/d/committed");
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  copy_servers();

  restore_servers();
  cluster_.run_for(200s);
  restore_servers();
  EXPECT_EQ(cluster_.add_client().read_file("/d/saved"), "content");
}

TEST_F(Restore, EdgesKeepALogThatANewLeaderHasRecoveredUntilItsClientReturns) {
  TestClient& writer = add_writer(cluster_, "/d");
  write_file(writer, "/d/committed");
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", index), "content"));
    ASSERT_OK(writer.save_mutations());
  }
  cluster_.run_for(10ms);
  cluster_.isolate_host(writer.get_address());
  restart_servers();
  cluster_.run_for(200s);
  const edge::EdgeNode& edge = cluster_.get_edge(0, 0).get_edge_node();
  EXPECT_GT(edge.get_stored_bytes(), 2 * kKiB);

  cluster_.heal_all_cuts();
  cluster_.run_for(100s);
  EXPECT_LT(edge.get_stored_bytes(), kKiB);
}

}  // namespace
}  // namespace epochfs::client
