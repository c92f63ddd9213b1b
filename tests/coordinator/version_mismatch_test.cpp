#include "client/client_fixture.h"

namespace epochfs::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Makes every batch that contains `sequence` expect a wrong version of `inode_id`.
void plant_version_mismatch(SimulatedCluster& cluster, Sequence sequence, InodeId inode_id) {
  cluster.get_network().set_message_filter(
      [=](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
        proto::ChangeSet batch;
        if (batch.ParseFromString(message.commit_request().change_set()) &&
            batch.first_sequence() <= sequence && sequence <= batch.last_sequence()) {
          for (proto::ObjectChange& change : *batch.mutable_objects()) {
            if (change.inode_id() == inode_id) {
              change.mutable_expected_version()->set_sequence(9999);
            }
          }
          message.mutable_commit_request()->set_change_set(batch.SerializeAsString());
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
}

}  // namespace
}  // namespace epochfs::server
