// The releases of mounts and edges that a cluster admits before and after `admin finalize-upgrade`.
#include <string>

#include "client/client_fixture.h"
#include "proto/message.pb.h"

namespace epochfs::client {
namespace {

using ::testing::HasSubstr;

class FinalizeUpgrade : public testing::Test {
 protected:
  FinalizeUpgrade() {
    cluster_.get_network().set_message_filter(
        [this](const SimulatedProcess&, const SimulatedProcess&, proto::Message& message) {
          if (message.has_open_session() && mount_version_ < kLatestFormatVersion) {
            message.mutable_open_session()->clear_max_format_version();
            if (mount_version_ < kPreviousFormatVersion) {
              message.mutable_open_session()->clear_epoch_key();
            }
          }
          if (message.has_edge_progress() && are_edges_old_) {
            message.mutable_edge_progress()->clear_max_format_version();
          }
          if (message.has_edge_recover_reply() && are_edges_old_) {
            message.mutable_edge_recover_reply()->clear_max_format_version();
          }
          return true;
        });
    cluster_.run_for(5s);
  }

  // Returns the message of the failure, which is empty on success.
  std::string finalize_upgrade() {
    proto::Message request;
    request.mutable_finalize_upgrade();
    return cluster_.send_request(kRootShardId, request).value().failure().message();
  }

  void expect_refused_mount() {
    TestClient& client = cluster_.add_client();
    cluster_.run_for(1500ms);
    EXPECT_EQ(client.get_status().session_id, 0);
    EXPECT_THAT(client.get_status().connection_error, HasSubstr("install the release"));
  }

  uint32_t mount_version_ = kPreviousFormatVersion;
  bool are_edges_old_ = false;
  SimulatedCluster cluster_;
};

TEST_F(FinalizeUpgrade, MountBeforeThePreviousReleaseIsAlwaysRefused) {
  mount_version_ = kPreviousFormatVersion - 1;
  expect_refused_mount();
}

TEST_F(FinalizeUpgrade, FailsUntilTheEpochsOfAnOlderSessionAreRecovered) {
  TestClient& writer = add_writer(cluster_, "/d");
  const std::string session_id = std::to_string(writer.get_status().session_id);
  EXPECT_THAT(finalize_upgrade(), HasSubstr(session_id));
  cluster_.cut_site(0);
  ASSERT_OK(writer.create_file("/d/file", "saved"));
  ASSERT_OK(writer.save_mutations());
  writer.crash_client();
  cluster_.run_for(60s);
  EXPECT_THAT(finalize_upgrade(), HasSubstr(session_id));
  cluster_.heal_all_cuts();
  TestClient& old_reader = cluster_.add_client();
  EXPECT_EQ(old_reader.read_file("/d/file"), "saved");
  ASSERT_OK(old_reader.shut_down());

  EXPECT_EQ(finalize_upgrade(), "");
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  EXPECT_EQ(finalize_upgrade(), "");
  expect_refused_mount();
  mount_version_ = kLatestFormatVersion;
  EXPECT_EQ(cluster_.add_client().read_file("/d/file"), "saved");
}

TEST_F(FinalizeUpgrade, OlderEdgesPreventItOrAreNotUsedAfterIt) {
  are_edges_old_ = true;
  EXPECT_THAT(finalize_upgrade(), HasSubstr(cluster_.get_edge(0, 0).get_address()));
  for (uint32_t index = 0; index < 3; ++index) {
    cluster_.get_edge(0, index).crash_host();
  }
  EXPECT_EQ(finalize_upgrade(), "");
  for (uint32_t index = 0; index < 3; ++index) {
    cluster_.get_edge(0, index).restart_host();
  }

  mount_version_ = kLatestFormatVersion;
  TestClient& writer = cluster_.add_client();
  cluster_.run_for(5s);
  ASSERT_OK(writer.create_file("/file", "saved"));
  ASSERT_OK(writer.save_mutations());
  EXPECT_FALSE(writer.get_status().is_attached_to_edges);
}

class FinalizeUpgradeRace : public FinalizeUpgrade, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(DelayMs, FinalizeUpgradeRace, testing::Range(0, 600, 40));

TEST_P(FinalizeUpgradeRace, SucceedsOnlyIfTheOlderMountIsRefused) {
  TestClient& client = cluster_.add_client();
  cluster_.run_for(std::chrono::milliseconds(GetParam()));
  const bool is_final = finalize_upgrade().empty();
  cluster_.run_for(5s);
  EXPECT_EQ(client.get_status().session_id == 0, is_final);
}

}  // namespace
}  // namespace epochfs::client
