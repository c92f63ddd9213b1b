// Copies of the servers that `epochfs restore` has given a new cluster id.
#include "model/restore_plan.h"

#include <vector>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Optional;

using Backup = std::vector<SimulatedHost::Disk>;

proto::RestorePlan make_plan(uint64_t cluster_id, const std::vector<uint64_t>& replaced_ids) {
  proto::RestorePlan plan;
  plan.set_cluster_id(cluster_id);
  plan.mutable_replaced_cluster_ids()->Assign(replaced_ids.begin(), replaced_ids.end());
  return plan;
}

class RestorePlan : public ::testing::TestWithParam<uint64_t> {
 protected:
  Backup back_up_servers() {
    cluster_.run_for(100ms);
    Backup backup(cluster_.get_server_count());
    for (ServerId server_id = 0; server_id < backup.size(); ++server_id) {
      backup[server_id] = cluster_.get_server(server_id).back_up_disk();
    }
    return backup;
  }

  // The default `plan` changes no copy of the original cluster.
  void restore_servers(const Backup& backup, const proto::RestorePlan& plan = {}) {
    cluster_.crash_all_servers();
    for (ServerId server_id = 0; server_id < backup.size(); ++server_id) {
      cluster_.get_server(server_id).replace_disk(backup[server_id]);
      cluster_.get_server(server_id).apply_restore_plan(plan);
    }
    cluster_.restart_all_servers();
  }

  void replace_disk(ServerId server_id, const SimulatedHost::Disk& disk) {
    cluster_.get_server(server_id).crash_host();
    cluster_.get_server(server_id).replace_disk(disk);
    cluster_.get_server(server_id).restart_host();
  }

  void expect_failure(TestClient& client) {
    EXPECT_TRUE(cluster_.get_world().run_until(
        [&] { return client.get_status().history_loss.has_value(); }, 60s));
    ASSERT_THAT(client.get_status().history_loss, Optional(HasSubstr("restored from a backup")));
    EXPECT_THAT(client.list_directory("/"), FailsWith(std::errc::io_error));
  }

  SimulatedCluster cluster_{
      {.seed = GetParam(), .shard_count = 3, .spare_server_count = 3, .lease_duration = 4s}};
};

INSTANTIATE_TEST_SUITE_P(Seeds, RestorePlan, ::testing::Range<uint64_t>(1, 4));

TEST_P(RestorePlan, SessionsOfTheBackupEndWithoutTheirEdges) {
  TestClient& writer = add_writer(cluster_, "/d");
  ASSERT_OK(writer.create_file("/d/file", "content"));
  ASSERT_OK(writer.flush_mutations());
  writer.crash_client();
  const Backup backup = back_up_servers();
  cluster_.cut_site(0);
  restore_servers(backup, make_plan(1, {0}));
  TestClient& reader = cluster_.add_client();
  EXPECT_EQ(reader.read_file("/d/file"), "content");
  EXPECT_THAT(reader.check_file_system().value().defects, ElementsAre());
}

TEST_P(RestorePlan, ReplacementFailsOldMountsAndFreesTheirEdgeLogs) {
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.fold_duration = 1h}});
  const Backup backup = back_up_servers();
  for (int index = 0; index < 16; ++index) {
    ASSERT_OK(writer.create_file(fmt::format("/d/{}", index), "content"));
    ASSERT_OK(writer.save_mutations());
  }
  const edge::EdgeNode& edge = cluster_.get_edge(0, 0).get_edge_node();
  ASSERT_GT(edge.get_stored_bytes(), 4 * kKiB);
  restore_servers(backup, make_plan(1, {0}));
  expect_failure(writer);
  EXPECT_THAT(cluster_.add_client().list_directory("/d").value(), ElementsAre());
  cluster_.run_for(5s);
  EXPECT_LT(edge.get_stored_bytes(), 2 * kKiB);
}

TEST_P(RestorePlan, MountFailsAlthoughAllServersOfTheBackupWereReplaced) {
  TestClient& writer = add_writer(cluster_, "/d");
  const Backup backup = back_up_servers();
  proto::MembershipRequest request;
  for (ServerId server_id = 0; server_id < 3; ++server_id) {
    request.add_drained_server_ids(server_id);
    request.add_added_server_addresses(cluster_.get_server(server_id + 3).get_address());
  }
  ASSERT_OK(cluster_.change_membership(request));
  ASSERT_OK(cluster_.wait_until_settled());
  cluster_.run_for(5s);
  restore_servers(backup, make_plan(1, {0}));
  expect_failure(writer);
}

TEST_P(RestorePlan, TestOfABackupLeavesTheMountsAndEdgeLogsOfTheOriginal) {
  TestClient& reader = add_writer(cluster_, "/reader");
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.fold_duration = 1h}});
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  const SessionId session_id = writer.get_status().session_id;
  writer.crash_client();
  const Backup original = back_up_servers();
  restore_servers(original, make_plan(1, {}));
  // Even a copy that is given the edges and discards the session reaches only its own logs.
  proto::MembershipRequest request;
  request.set_site_name("site-0");
  *request.mutable_added_edge_addresses() = cluster_.get_cluster_map().sites(0).edge_addresses();
  ASSERT_OK(cluster_.change_membership(request));
  cluster_.run_for(10s);
  proto::Message discard;
  discard.mutable_eviction_request()->set_session_id(session_id);
  discard.mutable_eviction_request()->set_discard(true);
  ASSERT_TRUE(cluster_.send_request(get_shard_id(session_id), discard).value().has_session_state());
  cluster_.run_for(130s);

  restore_servers(original);
  EXPECT_EQ(reader.read_file("/d/saved"), "content");
}

TEST_P(RestorePlan, RestoredClusterRecoversItsOwnEpochsFromRestartedEdges) {
  add_writer(cluster_, "/old").crash_client();
  restore_servers(back_up_servers(), make_plan(1, {0}));
  TestClient& writer = add_writer(cluster_, "/d", {.client = {.fold_duration = 1h}});
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  for (uint32_t index = 0; index < 3; ++index) {
    cluster_.get_edge(0, index).crash_host();
    cluster_.get_edge(0, index).restart_host();
  }
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  EXPECT_EQ(cluster_.add_client().read_file("/d/saved"), "content");
}

TEST_P(RestorePlan, DiskOfTheOriginalIsExcludedWhileAnOldOrEmptyDiskCatchesUp) {
  TestClient& old_writer = add_writer(cluster_, "/old");
  const Backup backup = back_up_servers();
  ASSERT_OK(old_writer.create_file("/old/abandoned"));
  ASSERT_OK(old_writer.shut_down());
  const Backup abandoned = back_up_servers();
  restore_servers(backup, make_plan(1, {0}));
  const Backup early = back_up_servers();
  TestClient& writer = add_writer(cluster_, "/d");

  replace_disk(0, abandoned[0]);
  cluster_.run_for(10s);
  ASSERT_OK(writer.create_file("/d/file", "content"));
  ASSERT_OK(writer.flush_mutations());
  EXPECT_FALSE(cluster_.change_membership({}).value().servers(0).is_reachable());

  for (ServerId server_id = 0; server_id < 3; ++server_id) {
    replace_disk(server_id, server_id == 1 ? early[1] : SimulatedHost::Disk());
    cluster_.run_for(20s);
  }
  TestClient& reader = cluster_.add_client();
  EXPECT_EQ(reader.read_file("/d/file"), "content");
  EXPECT_THAT(reader.list_directory("/old").value(), ElementsAre());
  EXPECT_THAT(reader.check_file_system().value().defects, ElementsAre());
  EXPECT_EQ(get_cluster_id(cluster_.wait_until_settled().value().cluster_map()), 1);
  EXPECT_EQ(writer.get_status().history_loss, std::nullopt);
}

}  // namespace
}  // namespace epochfs::client
