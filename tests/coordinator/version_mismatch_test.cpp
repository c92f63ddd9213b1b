#include "client/client_fixture.h"

#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Makes every batch and every epoch on the edges that contains `sequence` expect a wrong version of
// `inode_id`.
void plant_version_mismatch(SimulatedCluster& cluster, Sequence sequence, InodeId inode_id) {
  const auto replace_version = [=](std::string& serialized) {
    proto::ChangeSet batch;
    if (batch.ParseFromString(serialized) && batch.first_sequence() <= sequence &&
        sequence <= batch.last_sequence()) {
      for (proto::ObjectChange& change : *batch.mutable_objects()) {
        if (change.inode_id() == inode_id) {
          change.mutable_expected_version()->set_sequence(9999);
        }
      }
      serialized = batch.SerializeAsString();
    }
  };
  cluster.get_network().set_message_filter([=](const SimulatedProcess&, const SimulatedProcess&,
                                               proto::Message& message) {
    if (message.has_commit_request()) {
      replace_version(*message.mutable_commit_request()->mutable_change_set());
    }
    for (int index = 0; index < message.edge_append().epochs_size(); ++index) {
      replace_version(*message.mutable_edge_append()->mutable_epochs(index)->mutable_change_set());
    }
    return true;
  });
}

// The parameter is the writer's home shard. The mismatching file is on shard 0.
class VersionMismatch : public testing::TestWithParam<ShardId> {};

INSTANTIATE_TEST_SUITE_P(HomeShard, VersionMismatch, testing::Values(0, 1));

TEST_P(VersionMismatch, DiscardsItsEpochAndTheSuccessorsAndIsReported) {
  SimulatedCluster cluster;
  TestClient& reader = cluster.add_client({.client = {.home_shard_id = 0}});
  const InodeId file_id = reader.create_file("/file", "old").value();
  TestClient& writer = add_writer(cluster, "/d", {.client = {.home_shard_id = GetParam()}});
  ASSERT_OK(writer.create_file("/d/earlier", "content"));
  for (int index = 0; index < 4; ++index) {  // After these the file is not shared.
    ASSERT_OK(writer.write_file("/file", 0, "old"));
  }
  cluster.run_for(1s);  // Seals the epoch.
  const Sequence earlier_sequence = writer.get_status().accepted_sequence;
  plant_version_mismatch(cluster, earlier_sequence + 1, file_id);
  ASSERT_OK(writer.write_file("/file", 0, "new"));
  ASSERT_OK(writer.create_file("/d/later"));
  ASSERT_OK(writer.unlink_file("/d/earlier"));
  const SessionId session_id = writer.get_status().session_id;

  EXPECT_THAT(writer.flush_mutations(), FailsWith(std::errc::io_error));
  EXPECT_THAT(writer.create_file("/d/refused"), FailsWith(std::errc::io_error));
  EXPECT_EQ(cluster.query_session(session_id)->committed_sequence(), earlier_sequence);
  EXPECT_EQ(reader.read_file("/file"), "old");
  EXPECT_THAT(reader.list_directory("/d").value(), ElementsAre("earlier"));
  EXPECT_EQ(reader.read_file("/d/earlier"), "content");

  const client::DiscardedEpochs report = writer.get_client().acknowledge_discarded_epochs().value();
  EXPECT_EQ(report.first_sequence, earlier_sequence + 1);
  EXPECT_THAT(report.reason, HasSubstr("expected_version"));
  EXPECT_THAT(report.paths, ElementsAre("d/earlier", "d/later", "file"));
  EXPECT_EQ(writer.read_file("/file"), "old");

  EXPECT_THAT(report.reason, HasSubstr("admin export"));
  cluster.run_for(60s);
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(session_id);
  request.mutable_eviction_request()->set_read_after_sequence(earlier_sequence);
  const proto::Message reply = cluster.send_request(GetParam(), request).value();
  ASSERT_GT(reply.edge_recover_reply().epochs_size(), 0);
  EXPECT_EQ(reply.edge_recover_reply().epochs().rbegin()->last_sequence(), report.last_sequence);
}

TEST_P(VersionMismatch, InAPendingMutationFailsItsCallAndKeepsLaterSaves) {
  SimulatedCluster cluster;
  TestClient& reader = add_writer(cluster, "/hot", {.client = {.home_shard_id = 0}});
  const InodeId directory_id = reader.get_attributes("/hot")->inode_id;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.home_shard_id = GetParam()}});
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK((index % 2 == 0 ? reader : writer).create_file(fmt::format("/hot/{}", index)));
  }
  const Sequence sequence = writer.get_status().accepted_sequence + 1;
  plant_version_mismatch(cluster, sequence, writer.get_attributes("/hot/7")->inode_id);
  const auto outcome = writer.start_attempt(
      [=](client::Operation& operation) { return operation.unlink_file(directory_id, "7"); });
  ASSERT_TRUE(cluster.get_world().run_until(
      [&] { return writer.get_status().accepted_sequence == sequence; }));
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  ASSERT_FALSE(outcome->has_value());

  cluster.run_for(5s);
  EXPECT_THAT(outcome->value(), FailsWith(std::errc::io_error));
  ASSERT_OK(reader.get_attributes("/hot/7"));
  EXPECT_EQ(reader.read_file("/d/saved"), "content");
}

TEST_P(VersionMismatch, OnlyInABatchIsRepairedFromTheEdges) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/d", {.client = {.home_shard_id = GetParam()}});
  ASSERT_OK(writer.create_file("/d/saved", "content"));
  ASSERT_OK(writer.save_mutations());
  cluster.run_for(100ms);
  plant_version_mismatch(cluster, writer.get_status().accepted_sequence,
                         writer.get_attributes("/d")->inode_id);
  const SessionId session_id = writer.get_status().session_id;

  ASSERT_OK(writer.flush_mutations());
  EXPECT_NE(writer.get_status().session_id, session_id);
  EXPECT_EQ(cluster.add_client().read_file("/d/saved"), "content");
}

}  // namespace
}  // namespace epochfs::server
