#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

using testing::ElementsAre;

TEST(Expiry, SavedFilesSurviveTheLossOfTheClient) {
  for (const uint32_t edge_count : {0U, 3U}) {
    SimulatedCluster cluster({.edge_count = edge_count});
    TestClient& writer = add_writer(cluster, "/d");
    ASSERT_OK(writer.create_file("/d/saved", "content"));
    ASSERT_OK(writer.save_mutations());
    ASSERT_OK(writer.create_file("/d/unsaved"));
    writer.crash_client();

    TestClient& reader = cluster.add_client();
    EXPECT_THAT(reader.list_directory("/d").value(), ElementsAre("saved"));
    EXPECT_EQ(reader.read_file("/d/saved"), "content");
  }
}

TEST(Expiry, DiscardedEpochsFailMutationsUntilTheyAreAcknowledged) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/secret"));
  ASSERT_OK(writer.save_mutations());
  cluster.isolate_host(writer.get_address());
  ASSERT_OK(writer.set_attributes("/d/secret", {.mode = 0600}));
  ASSERT_OK(writer.create_file("/d/lost"));
  cluster.run_for(30s);
  cluster.heal_all_cuts();

  EXPECT_THAT(writer.write_file("/d/secret", 0, "password"), FailsWith(std::errc::io_error));
  EXPECT_THAT(writer.save_mutations(), FailsWith(std::errc::io_error));
  EXPECT_EQ(writer.get_attributes("/d/secret")->access.mode(), 0644);
  EXPECT_EQ(writer.get_client().get_discard_count(), 1);

  const std::optional<DiscardedEpochs> report = writer.get_client().acknowledge_discarded_epochs();
  ASSERT_TRUE(report);
  EXPECT_THAT(report->paths, ElementsAre("d/lost", "d/secret"));
  ASSERT_OK(writer.create_file("/d/later"));
}

TEST(Expiry, ADiscardAffectsOnlyTheDescriptorsThatCanDependOnIt) {
  for (const bool closes_directory : {false, true}) {
    SimulatedCluster cluster;
    TestClient& writer = add_writer(cluster, "/d");
    const InodeId changed_id = writer.create_file("/d/changed").value();
    const InodeId unchanged_id = writer.create_file("/d/unchanged").value();
    ASSERT_OK(writer.flush_mutations());
    cluster.isolate_host(writer.get_address());
    ASSERT_OK(writer.write_file("/d/changed", 0, "lost"));
    ASSERT_OK(writer.create_directory("/d/lost"));
    if (closes_directory) {
      ASSERT_OK(writer.set_attributes("/d", {.mode = 0700}));
    }
    cluster.run_for(30s);
    cluster.heal_all_cuts();
    ASSERT_THAT(writer.flush_mutations(), FailsWith(std::errc::io_error));

    const Client& client = writer.get_client();
    EXPECT_TRUE(client.may_discard_affect_descriptor(changed_id, /*is_writable=*/false));
    EXPECT_FALSE(client.may_discard_affect_descriptor(unchanged_id, /*is_writable=*/false));
    EXPECT_EQ(client.may_discard_affect_descriptor(unchanged_id, /*is_writable=*/true),
              closes_directory);
  }
}

TEST(Expiry, ReadsThatPrecedeAMutationOfDiscardedStateFailWithEio) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  for (const char* path : {"/d/removed", "/d/read_only", "/d/unchanged"}) {
    ASSERT_OK(writer.create_file(path));
  }
  ASSERT_OK(writer.set_attributes("/d/read_only", {.mode = 0400}));
  ASSERT_OK(writer.save_mutations());
  cluster.isolate_host(writer.get_address());
  ASSERT_OK(writer.create_directory("/d/created"));
  const InodeId created_id = writer.get_attributes("/d/created")->inode_id;
  ASSERT_OK(writer.unlink_file("/d/removed"));
  ASSERT_OK(writer.set_attributes("/d/read_only", {.mode = 0600}));
  cluster.run_for(30s);
  cluster.heal_all_cuts();

  for (const char* path : {"/d/created", "/d/removed", "/d/read_only"}) {
    EXPECT_THAT(writer.get_attributes(path), FailsWith(std::errc::io_error)) << path;
  }
  const auto list_created = [&](Operation& operation) {
    return operation.list_entries(created_id, 0, [](const EntryView&) { return true; });
  };
  const auto read_created = [&](Operation& operation) {
    return operation.get_attributes(created_id).map([](const InodeView&) {});
  };
  EXPECT_THAT(writer.run_attempt(list_created), FailsWith(std::errc::io_error));
  EXPECT_THAT(writer.run_attempt(read_created), FailsWith(std::errc::io_error));
  ASSERT_OK(writer.get_attributes("/d/unchanged"));
  EXPECT_THAT(writer.get_attributes("/d/absent"), FailsWith(std::errc::no_such_file_or_directory));

  ASSERT_TRUE(writer.get_client().acknowledge_discarded_epochs());
  EXPECT_THAT(writer.get_attributes("/d/created"), FailsWith(std::errc::no_such_file_or_directory));
  ASSERT_OK(writer.get_attributes("/d/removed"));
  EXPECT_EQ(writer.get_attributes("/d/read_only")->access.mode(), 0400);
}

TEST(Expiry, AnOfficeCutLosesNothingAndBlocksOnlyWhatItWasChanging) {
  SimulatedCluster cluster({.site_count = 2});
  TestClient& other = add_writer(cluster, "/other", {.site_index = 1});
  ASSERT_OK(other.create_file("/other/source", "old"));
  TestClient& builder = add_writer(cluster, "/build");
  EXPECT_EQ(builder.read_file("/other/source"), "old");
  cluster.cut_site(0);
  ASSERT_OK(builder.create_file("/build/unsaved", "output"));

  ASSERT_OK(other.write_file("/other/source", 0, "new"));
  ASSERT_OK(other.create_directory("/added"));
  EXPECT_THAT(other.list_directory("/build"), FailsWith(std::errc::timed_out));

  cluster.heal_all_cuts();
  EXPECT_EQ(builder.read_file("/other/source"), "new");
  EXPECT_EQ(builder.get_client().get_discard_count(), 0);
  ASSERT_OK(builder.create_file("/build/next"));
  EXPECT_EQ(other.read_file("/build/unsaved"), "output");
}

TEST(Expiry, AnOfficeCutKeepsARemovalInAnOwnDirectoryThatWasOnceRecalled) {
  SimulatedCluster cluster({.site_count = 2});
  TestClient& builder = add_writer(cluster, "/build");
  TestClient& other = cluster.add_client({.site_index = 1});
  ASSERT_OK(other.list_directory("/build"));
  ASSERT_OK(builder.create_directory("/build/first"));
  cluster.cut_site(0);
  ASSERT_OK(builder.remove_directory("/build/first"));
  EXPECT_THAT(other.list_directory("/build"), FailsWith(std::errc::timed_out));

  cluster.heal_all_cuts();
  EXPECT_THAT(builder.list_directory("/build").value(), ElementsAre());
  EXPECT_EQ(builder.get_client().get_discard_count(), 0);
}

TEST(Expiry, AnOutageOfAllServersEndsNoSession) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  const SessionId session_id = writer.get_status().session_id;
  cluster.crash_all_servers();
  ASSERT_OK(writer.create_file("/d/a", "content"));
  cluster.run_for(60s);
  EXPECT_FALSE(writer.get_status().is_lease_valid);

  cluster.restart_all_servers();
  ASSERT_OK(writer.flush_mutations());
  EXPECT_EQ(writer.get_status().session_id, session_id);
  EXPECT_EQ(cluster.add_client().read_file("/d/a"), "content");
}

TEST(Expiry, APauseOfAllServersEndsNoSession) {
  for (const uint32_t server_count : {1U, 3U}) {
    SimulatedCluster cluster({.server_count = server_count, .edge_count = 0});
    TestClient& writer = add_writer(cluster, "/d");
    const SessionId session_id = writer.get_status().session_id;
    for (ServerId server_id = 0; server_id < server_count; ++server_id) {
      cluster.get_server(server_id).pause_host();
    }
    ASSERT_OK(writer.create_file("/d/a", "content"));
    cluster.run_for(60s);
    for (ServerId server_id = 0; server_id < server_count; ++server_id) {
      cluster.get_server(server_id).resume_host();
    }
    ASSERT_OK(writer.flush_mutations());
    EXPECT_EQ(writer.get_status().session_id, session_id);
  }
}

TEST(Expiry, ARecreatedFileSystemIgnoresTheOldEdgeLogs) {
  SimulatedCluster cluster({.shard_count = 1});
  TestClientOptions options{.credential = proto::Credential()};
  options.credential->set_credential_id(77);
  options.credential->set_role(proto::ROLE_CLIENT);
  options.credential->set_may_act_as_root(true);
  TestClient& old_writer = add_writer(cluster, "/old", options);
  ASSERT_OK(old_writer.create_file("/old/a"));
  ASSERT_OK(old_writer.save_mutations());
  old_writer.crash_client();
  cluster.crash_all_servers();
  for (ServerId server_id = 0; server_id < cluster.get_options().server_count; ++server_id) {
    cluster.get_server(server_id).replace_disk({});
  }
  cluster.restart_all_servers();

  TestClient& writer = add_writer(cluster, "/d", options);
  ASSERT_OK(writer.create_file("/d/b"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  EXPECT_THAT(cluster.add_client().list_directory("/d").value(), ElementsAre("b"));
}

TEST(Expiry, ShutdownFlushesAndFreesTheLeases) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/a", "content"));
  ASSERT_OK(writer.shut_down());
  writer.crash_client();

  TestClient& reader = cluster.add_client();
  reader.set_timeout(cluster.get_options().lease_duration / 4);
  EXPECT_EQ(reader.read_file("/d/a"), "content");
}

TEST(Expiry, ASuccessorLearnsHowFarItsPredecessorWasSaved) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d");
  ASSERT_OK(writer.create_file("/d/a"));
  ASSERT_OK(writer.save_mutations());
  const ClientStatus status = writer.get_status();
  writer.crash_client();

  TestClient& successor =
      cluster.add_client({.client = {.previous_session_id = status.session_id}});
  cluster.run_for(30s);
  ASSERT_TRUE(successor.get_status().previous_session);
  EXPECT_EQ(successor.get_status().previous_session->committed_sequence(), status.saved_sequence);
}

}  // namespace
}  // namespace epochfs::client
