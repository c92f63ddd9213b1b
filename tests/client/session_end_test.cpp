// Each way in which a session ends keeps what its edges have saved.
#include <gtest/gtest-spi.h>

#include <cerrno>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

class SessionEnd : public testing::Test {
 protected:
  void save_file_on_edges() {
    ASSERT_OK(writer_.create_file("/d/saved", content_));
    ASSERT_OK(writer_.save_mutations());
    ASSERT_LT(writer_.get_status().committed_sequence, writer_.get_status().saved_sequence);
  }

  // The network would deliver the writer's commits at the end of the partition.
  void save_file_during_partition() {
    cluster_.get_network().set_message_filter(
        [](const auto&, const auto&, const proto::Message& message) {
          return !message.has_commit_request();
        });
    cluster_.cut_site(0);
    save_file_on_edges();
  }

  SimulatedHost& get_edge(uint32_t edge_index) { return cluster_.get_edge(0, edge_index); }

  // Restarts the edges 0 and 1 with `disks`, or empty. Returns their previous disks.
  std::vector<SimulatedHost::Disk> retire_logs(std::vector<SimulatedHost::Disk> disks) {
    disks.resize(2);
    for (const uint32_t edge_index : {0, 1}) {
      SimulatedHost& edge = get_edge(edge_index);
      edge.crash_host();
      edge.replace_disk(std::exchange(disks[edge_index], edge.back_up_disk()));
      edge.get_edge_options().has_retired_log = true;
      edge.restart_host();
    }
    return disks;
  }

  // The writer dies while it fills these edges. Then all edges restart, and the partition ends.
  void crash_writer_during_refill(const std::vector<uint32_t>& edge_indexes) {
    for (const uint32_t edge_index : edge_indexes) {
      cluster_.get_network().set_link(writer_.get_address(), get_edge(edge_index).get_address(),
                                      {.bytes_per_second = 10 * kKiB});
    }
    cluster_.run_for(3s);
    for (const uint32_t edge_index : edge_indexes) {
      ASSERT_GT(get_edge(edge_index).get_edge_node().get_stored_bytes(), 0);
    }
    writer_.crash_client();
    for (const uint32_t edge_index : {0, 1, 2}) {
      get_edge(edge_index).crash_host();
      get_edge(edge_index).restart_host();
    }
    cluster_.heal_all_cuts();
  }

  void resolve_edges_to_site(uint32_t site_index) {
    for (const uint32_t edge_index : {0, 1, 2}) {
      cluster_.get_network().set_resolved_address(
          get_edge(edge_index).get_address(),
          cluster_.get_edge(site_index, edge_index).get_address());
    }
  }

  proto::SessionPhase get_phase() { return cluster_.query_session(session_id_)->phase(); }

  const std::string content_ = make_content(200 * kKiB);
  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& writer_ = add_writer(cluster_, "/d");
  TestClient& reader_ = cluster_.add_client({.site_index = 1});
  const SessionId session_id_ = writer_.get_status().session_id;
};

TEST_F(SessionEnd, AShutdownAfterADiscardedStoreUploadsTheSavedEpochs) {
  save_file_on_edges();
  writer_.get_client().report_lost_pages(kRootInodeId,
                                         Error{std::errc::no_space_on_device, "full"});
  for (const uint32_t edge_index : {0, 1, 2}) {
    get_edge(edge_index).crash_host();
  }
  EXPECT_THAT(writer_.shut_down(), FailsWith(std::errc::io_error));
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, AClientWithNothingUncommittedResumesWithoutItsEdges) {
  cluster_.cut_site(0);
  get_edge(0).crash_host();
  get_edge(1).crash_host();
  cluster_.run_for(40s);
  ASSERT_EQ(get_phase(), proto::SESSION_PHASE_RECOVERING);
  cluster_.heal_all_cuts();
  ASSERT_OK(writer_.create_file("/d/later"));
  EXPECT_EQ(writer_.get_client().get_discard_count(), 0);
}

TEST_F(SessionEnd, AClientWithSavedEpochsDoesNotCancelItsRecovery) {
  save_file_on_edges();
  cluster_.cut_site(0);
  get_edge(0).crash_host();
  get_edge(1).crash_host();
  cluster_.run_for(40s);
  cluster_.heal_all_cuts();
  cluster_.run_for(40s);
  get_edge(0).restart_host();
  get_edge(1).restart_host();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, AnEdgeWithTwoAddressesIsNoMajorityForASave) {
  cluster_.get_network().set_resolved_address(get_edge(1).get_address(), get_edge(0).get_address());
  get_edge(1).crash_host();
  cluster_.run_for(5s);
  EXPECT_EQ(writer_.get_status().connected_edge_count, 2);
  get_edge(2).crash_host();
  ASSERT_OK(writer_.create_file("/d/saved"));
  ASSERT_OK(writer_.save_mutations());
  EXPECT_EQ(writer_.get_status().committed_sequence, writer_.get_status().saved_sequence);
}

TEST_F(SessionEnd, AnEdgeWithTwoAddressesIsNoMajorityForARecovery) {
  cluster_.isolate_host(get_edge(0).get_address());
  save_file_on_edges();
  writer_.crash_client(CrashKind::kPowerLoss);
  cluster_.get_network().set_resolved_address(get_edge(1).get_address(), get_edge(0).get_address());
  get_edge(2).pause_host();
  cluster_.run_for(10s);
  cluster_.heal_all_cuts();
  cluster_.run_for(60s);
  get_edge(2).resume_host();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryWaitsWhileItReachesTheEdgesOfAnotherSite) {
  save_file_on_edges();
  writer_.crash_client();
  resolve_edges_to_site(1);
  cluster_.run_for(60s);
  resolve_edges_to_site(0);
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryWaitsWhileAMajorityOfItsEdgesHasOtherDisks) {
  get_edge(2).crash_host();
  save_file_on_edges();
  writer_.crash_client();
  std::vector<SimulatedHost::Disk> disks;
  for (const uint32_t edge_index : {0, 1}) {
    get_edge(edge_index).crash_host();
    disks.push_back(get_edge(edge_index).back_up_disk());
    get_edge(edge_index).replace_disk({});
    get_edge(edge_index).restart_host();
  }
  get_edge(2).restart_host();
  cluster_.run_for(60s);
  get_edge(0).crash_host();
  get_edge(0).replace_disk(disks[0]);
  get_edge(0).restart_host();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryAcceptsUnfilledLogsIfAnotherHasTheirEpochs) {
  save_file_during_partition();
  cluster_.run_for(1s);
  retire_logs({});
  crash_writer_during_refill({0, 1});
  cluster_.run_for(60s);
  ASSERT_NE(get_phase(), proto::SESSION_PHASE_RECOVERING);
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryAwaitsARetiredLogThatTheClientHasNotSeenReplaced) {
  get_edge(2).crash_host();
  save_file_during_partition();
  const std::vector<SimulatedHost::Disk> retired_disks = retire_logs({});
  get_edge(0).crash_host();
  get_edge(1).get_edge_options().has_retired_log = false;
  crash_writer_during_refill({1});
  cluster_.run_for(60s);
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_RECOVERING);

  get_edge(0).crash_host();
  get_edge(0).replace_disk(retired_disks[0]);
  get_edge(0).restart_host();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryAwaitsRetiredLogsIfTheClientHasNotRefilledTheirReplacements) {
  get_edge(2).crash_host();
  save_file_during_partition();
  const std::vector<SimulatedHost::Disk> retired_disks = retire_logs({});
  crash_writer_during_refill({0, 1});
  cluster_.run_for(60s);
  EXPECT_EQ(get_phase(), proto::SESSION_PHASE_RECOVERING);

  get_edge(0).crash_host();
  get_edge(0).replace_disk(retired_disks[0]);
  get_edge(0).restart_host();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARecoveryAcceptsRefilledLogsBesideRetiredOnes) {
  get_edge(2).crash_host();
  save_file_on_edges();
  cluster_.cut_site(0);
  retire_logs({});
  cluster_.run_for(3s);
  writer_.crash_client();
  for (const uint32_t edge_index : {0, 1, 2}) {
    get_edge(edge_index).crash_host();
    get_edge(edge_index).restart_host();
  }
  cluster_.heal_all_cuts();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

// The later logs have wrong checksums, so the earlier ones move back.
TEST_F(SessionEnd, ARecoveryDoesNotTakeEarlierLogsForCorruptLaterOnes) {
  const std::vector<SimulatedHost::Disk> earlier_disks = retire_logs({});
  cluster_.run_for(3s);
  get_edge(2).crash_host();
  save_file_on_edges();
  writer_.crash_client();
  retire_logs(earlier_disks);
  get_edge(2).restart_host();
  cluster_.run_for(60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_phase(), proto::SESSION_PHASE_RECOVERING) << "bug 3948",
                          "bug 3948");
}

TEST_F(SessionEnd, OtherEdgesReplaceLostOnesWhoseCredentialsAreRevoked) {
  writer_.crash_client();
  resolve_edges_to_site(1);
  cluster_.run_for(60s);
  proto::Message request;
  for (const uint32_t edge_index : {0, 1, 2}) {
    request.mutable_revocations()->add_credential_ids(get_edge(edge_index).get_credential_id());
  }
  ASSERT_OK(cluster_.send_request(kRootShardId, request));
  ASSERT_OK(reader_.list_directory("/d"));
}

TEST_F(SessionEnd, AnEvictionIsRefusedDuringASlowTransfer) {
  save_file_on_edges();
  cluster_.run_for(100ms);
  writer_.crash_client();
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    for (const uint32_t edge_index : {0, 1, 2}) {
      cluster_.get_network().set_link(cluster_.get_server(server_id).get_address(),
                                      get_edge(edge_index).get_address(),
                                      {.bytes_per_second = 10 * kKiB});
    }
  }
  cluster_.run_for(35s);
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(session_id_);
  request.mutable_eviction_request()->set_evict(true);
  EXPECT_EQ(cluster_.send_request(get_shard_id(session_id_), request)->failure().error_number(),
            EINPROGRESS);
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST_F(SessionEnd, ARestoredEdgeDiscardsTheLogOfAnEndedSessionAgain) {
  save_file_on_edges();
  cluster_.run_for(100ms);
  const SimulatedHost::Disk copy = get_edge(0).back_up_disk();
  ASSERT_OK(writer_.shut_down());
  cluster_.run_for(5s);
  get_edge(0).crash_host();
  get_edge(0).replace_disk(copy);
  get_edge(0).restart_host();
  cluster_.run_for(1s);
  ASSERT_GT(get_edge(0).get_edge_node().get_stored_bytes(), content_.size());
  cluster_.run_for(70s);
  EXPECT_LT(get_edge(0).get_edge_node().get_stored_bytes(), kKiB);
}

TEST_F(SessionEnd, AClientWhoseClockWasStoppedUsesNoExpiredLease) {
  ASSERT_OK(writer_.create_file("/d/file", "old"));
  ASSERT_EQ(reader_.read_file("/d/file"), "old");
  SimulatedProcess& process = reader_.get_process();
  const TimePoint pause_time = process.get_time();
  process.pause_process();
  ASSERT_OK(writer_.write_file("/d/file", 0, "new"));
  process.rewind_clocks(process.get_time() - pause_time);
  process.resume_process();
  const std::string content = reader_.read_file("/d/file").value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(content, "new") << "bug 91", "bug 91");
}

TEST_F(SessionEnd, ACutClientKeepsItsSavedEpochsOnAMajorityOfEdges) {
  save_file_on_edges();
  cluster_.cut_site(0);
  cluster_.run_for(40s);
  for (const uint32_t edge_index : {0, 1, 2}) {
    get_edge(edge_index).crash_host();
    get_edge(edge_index).replace_disk({});
    get_edge(edge_index).restart_host();
    cluster_.run_for(2s);
  }
  writer_.crash_client();
  cluster_.heal_all_cuts();
  EXPECT_EQ(reader_.read_file("/d/saved"), content_);
}

TEST(SlowHandshake, AnIsolationShorterThanTheLeaseKeepsTheSession) {
  SimulatedCluster cluster({.lease_duration = 4s, .wan_link = {.latency = 350ms}});
  TestClient& client = add_writer(cluster, "/d");
  const SessionId session_id = client.get_status().session_id;
  for (int round = 0; round < 10; ++round) {
    cluster.isolate_host(client.get_address());
    cluster.run_for(3990ms);
    cluster.heal_all_cuts();
    cluster.run_for(10s + (round * 50ms));
    ASSERT_EQ(client.get_status().session_id, session_id) << "round=" << round;
  }
}

TEST(SlowHandshake, AnIsolationShorterThanTheLeaseKeepsTheSessionAcrossALeaderChange) {
  SimulatedCluster cluster(
      {.server_count = 5, .shard_count = 1, .lease_duration = 8s, .wan_link = {.latency = 700ms}});
  TestClient& client = add_writer(cluster, "/d");
  const SessionId session_id = client.get_status().session_id;
  cluster.isolate_host(client.get_address());
  cluster.wait_for_leader(kRootShardId).pause_host();
  cluster.get_server(1).pause_host();
  cluster.run_for(7990ms);
  cluster.heal_all_cuts();
  cluster.run_for(30s);
  EXPECT_EQ(client.get_status().session_id, session_id);
}

TEST_F(SessionEnd, AMutationThatAwaitsItsSaveReturnsIfRecoveryCommitsIt) {
  TestClient& saver = add_writer(cluster_, "/e", {.client = {.saves_each_mutation = true}});
  ASSERT_OK(saver.create_file("/e/first"));
  EXPECT_EQ(saver.get_status().saved_sequence, saver.get_status().accepted_sequence);
  EXPECT_LT(saver.get_status().committed_sequence, saver.get_status().saved_sequence);
  const InodeId directory_id = saver.get_attributes("/e")->inode_id;
  cluster_.cut_site(0);
  get_edge(0).pause_host();
  get_edge(1).pause_host();
  const auto outcome = saver.start_attempt([=](Operation& operation) {
    return operation.create_object(directory_id, "second", {}).map([](const InodeView&) {});
  });
  cluster_.run_for(40s);
  get_edge(0).resume_host();
  get_edge(1).resume_host();
  cluster_.run_for(5s);
  ASSERT_FALSE(outcome->has_value());
  cluster_.heal_all_cuts();
  cluster_.run_for(20s);
  EXPECT_THAT(*outcome, testing::Optional(Succeeds()));
  EXPECT_THAT(reader_.list_directory("/e").value(), testing::ElementsAre("first", "second"));
}

TEST_F(SessionEnd, ABusyClientOfACutOfficeBlocksNoEvictedFile) {
  TestClient& editor = add_writer(cluster_, "/e", {.client = {.memory_limit_bytes = 256 * kKiB}});
  const auto get_path = [](int index) { return fmt::format("/{}/{}", index / 100, index); };
  for (int index = 0; index < 3000; ++index) {
    if (index % 100 == 0) {
      ASSERT_OK(reader_.create_directory(fmt::format("/{}", index / 100)));
    }
    ASSERT_OK(reader_.create_file(get_path(index)));
  }
  cluster_.run_for(40s);
  for (int index = 0; index < 3000; ++index) {
    ASSERT_OK(editor.set_attributes(get_path(index), {.mode = 0600}));
  }
  for (int index = 0; index < 40; ++index) {
    ASSERT_OK(editor.create_file(fmt::format("/e/{}", index)));
    cluster_.run_for(1s);
  }
  cluster_.cut_site(0);
  for (int index = 0; index < 3000; ++index) {
    ASSERT_OK(reader_.read_file(get_path(index)));
  }
}

TEST_F(SessionEnd, ABusyClientOfACutOfficeBlocksNoFileThatItPrefetchedLongAgo) {
  ASSERT_OK(reader_.create_directory("/sources"));
  for (int index = 0; index < 200; ++index) {
    ASSERT_OK(reader_.create_file(fmt::format("/sources/{}", index)));
    ASSERT_OK(reader_.create_file(fmt::format("/d/{}", index)));
  }
  cluster_.run_for(40s);
  for (int index = 0; index < 120; ++index) {
    ASSERT_OK(writer_.write_file(fmt::format("/{}/{}", index < 20 ? "sources" : "d", index), 0,
                                 "edited"));
    cluster_.run_for(500ms);
  }
  cluster_.cut_site(0);
  ASSERT_OK(reader_.read_file("/sources/39"));
}

TEST_F(SessionEnd, ABusyClientOfACutOfficeBlocksNoUnchangedFile) {
  ASSERT_OK(reader_.create_directory("/sources"));
  for (int index = 0; index < 40; ++index) {
    ASSERT_OK(reader_.create_file(fmt::format("/sources/{}", index)));
  }
  cluster_.run_for(40s);
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(writer_.write_file(fmt::format("/sources/{}", index), 0, "edited"));
    cluster_.run_for(500ms);
  }
  cluster_.cut_site(0);
  const bool is_read = reader_.read_file("/sources/39").has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_read) << "bug 110", "bug 110");
}

}  // namespace
}  // namespace epochfs::client
