// Epochs that only the servers can read.
#include "client/client_fixture.h"
#include "coordinator/wire_link.h"
#include "model/change_set_summary.h"
#include "model/epoch_encryption.h"
#include "proto/message.pb.h"

namespace epochfs::server {
namespace {

TEST(EpochEncryption, OnlyTheKeyDecryptsOnlyAnIntactEpoch) {
  const std::string key(kEpochKeyBytes, 'k');
  const std::string encrypted = encrypt_epoch(key, std::string(kEpochNonceBytes, 'n'), "data");
  const auto decrypt_epoch = [](const std::string& used_key, const std::string& change_set) {
    proto::EdgeRecoverReply reply;
    reply.add_epochs()->set_change_set(change_set);
    decrypt_epochs(used_key, reply);
    return reply.epochs(0).change_set();
  };
  EXPECT_EQ(decrypt_epoch(key, encrypted), "data");
  EXPECT_EQ(decrypt_epoch("", encrypted), encrypted);
  EXPECT_EQ(decrypt_epoch(std::string(kEpochKeyBytes, 'x'), encrypted), encrypted);
  EXPECT_FALSE(summarize_change_set(encrypted));
  for (size_t index = 0; index < encrypted.size(); ++index) {
    std::string damaged = encrypted;
    ++damaged[index];
    EXPECT_EQ(decrypt_epoch(key, damaged), damaged);
    EXPECT_EQ(decrypt_epoch(key, encrypted.substr(0, index)), encrypted.substr(0, index));
  }
}

// All edges lose their disks in turn after the lease of a cut client, which cannot know whether
// their credentials have been revoked.
class RefillAfterTheLease : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(writer_.create_file("/d/saved", content_));
    ASSERT_OK(writer_.save_mutations());
    cluster_.cut_site(0);
    cluster_.run_for(40s);
    cluster_.get_network().set_message_filter(
        [this](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
          for (const proto::EdgeEpoch& epoch : message.edge_append().epochs()) {
            appended_data_ += epoch.change_set();
          }
          return true;
        });
    for (const uint32_t edge_index : {0, 1, 2}) {
      SimulatedHost& edge = cluster_.get_edge(0, edge_index);
      edge.crash_host();
      edge.replace_disk({});
      edge.restart_host();
      cluster_.run_for(2s);
    }
    writer_.crash_client();
  }

  [[nodiscard]] bool has_content(const std::string& data) const {
    return data.find(content_.substr(1000, 32)) != std::string::npos;
  }

  const std::string content_ = make_content(200 * kKiB);
  std::string appended_data_;
  SimulatedCluster cluster_{{.site_count = 2}};
  TestClient& writer_ = add_writer(cluster_, "/d");
  const client::ClientStatus status_ = writer_.get_status();
};

TEST_F(RefillAfterTheLease, HidesTheDataFromTheEdgesButNotFromTheRecovery) {
  EXPECT_GT(appended_data_.size(), 2 * content_.size());
  EXPECT_FALSE(has_content(appended_data_));
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  cluster_.heal_all_cuts();
  EXPECT_TRUE(cluster_.add_client({.site_index = 1}).read_file("/d/saved") == content_);
}

TEST_F(RefillAfterTheLease, AnEvictedSessionCanBeExported) {
  WireLink link(cluster_, cluster_.add_raw_client(), get_shard_id(status_.session_id));
  proto::Message request;
  request.mutable_eviction_request()->set_session_id(status_.session_id);
  request.mutable_eviction_request()->set_evict(true);
  const proto::SessionState state = link.call_shard(request).session_state();
  ASSERT_TRUE(state.is_evicted());
  cluster_.heal_all_cuts();
  request.mutable_eviction_request()->set_read_after_sequence(state.committed_sequence());
  EXPECT_TRUE(has_content(link.call_shard(request).edge_recover_reply().SerializeAsString()));
}

}  // namespace
}  // namespace epochfs::server
