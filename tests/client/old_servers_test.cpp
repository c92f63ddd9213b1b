// What a client sends before and after all servers support format version 2.
#include "base/compression.h"
#include "client/client_fixture.h"
#include "model/epoch_encoding.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

// Counts the records that a server of release 0.1.0 would reject, in batches and on the edges.
class OldServers : public testing::Test {
 protected:
  OldServers() {
    cluster_.get_network().set_message_filter(
        [this](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
          if (!is_upgraded_ && message.has_server_report()) {
            message.mutable_server_report()->clear_max_format_version();
          }
          if (message.has_format_version_request()) {
            message.mutable_format_version_request()->clear_min_format_version();
          }
          inspect_change_set(message.commit_request().change_set());
          for (const proto::EdgeEpoch& epoch : message.edge_append().epochs()) {
            inspect_change_set(epoch.change_set());
          }
          return true;
        });
  }

  void inspect_change_set(const std::string& encoded) {
    compressed_epoch_count_ += is_compressed_data(encoded) ? 1 : 0;
    std::string buffer;
    proto::ChangeSet change_set;
    ASSERT_TRUE(change_set.ParseFromString(std::string(decode_epoch(encoded, buffer).value())));
    for (const proto::ObjectChange& change : change_set.objects()) {
      data_version_count_ += change.status().has_data_version() ? 1 : 0;
    }
  }

  // The data stays cached across the seal, because the cached status keeps its data version.
  void write_file_and_change_mode(TestClient& writer, const std::string& path) {
    const std::string content(256 * kKiB, 'x');
    ASSERT_OK(writer.create_file(path, content));
    ASSERT_OK(writer.set_attributes(path, {.mode = 0600}));
    cluster_.run_for(1s);
    EXPECT_TRUE(writer.read_file(path) == content);
    ASSERT_OK(writer.flush_mutations());
    EXPECT_TRUE(writer.read_file(path) == content);
    EXPECT_EQ(writer.get_status().block_request_count, 0);
    EXPECT_TRUE(cluster_.add_client().read_file(path) == content);
  }

  bool is_upgraded_ = false;
  int data_version_count_ = 0;
  int compressed_epoch_count_ = 0;
  SimulatedCluster cluster_{{.format_version = 1}};
};

TEST_F(OldServers, GetDataVersionsAndCompressedEpochsOnlyAfterTheirUpgrade) {
  TestClient& writer = add_writer(cluster_, "/d");
  write_file_and_change_mode(writer, "/d/before");
  EXPECT_EQ(data_version_count_, 0);
  EXPECT_EQ(compressed_epoch_count_, 0);

  is_upgraded_ = true;
  cluster_.run_for(10s);
  write_file_and_change_mode(writer, "/d/after");
  EXPECT_GT(data_version_count_, 0);
  EXPECT_GT(compressed_epoch_count_, 0);
}

}  // namespace
}  // namespace epochfs::client
