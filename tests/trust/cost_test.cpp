#include <string>
#include <vector>

#include "proto/message.pb.h"
#include "trust/trust_fixture.h"

namespace epochfs {
namespace {

// 2,000 files on shard 2, below directories on shards 0 and 1.
class CheckCost : public testing::Test, protected TrustCluster {
 protected:
  CheckCost() {
    commit_directory(1, "/top", 0777);
    TestClient& writer = *administrators[2];
    for (int index = 0; index < 2000; ++index) {
      const std::string directory = fmt::format("/top/{}", index / 20);
      if (index % 20 == 0) {
        EXPECT_THAT(writer.create_directory(directory, 0777), Succeeds());
      }
      paths.push_back(fmt::format("{}/{}", directory, index));
      EXPECT_THAT(writer.create_file(paths.back(), "content"), Succeeds());
    }
    EXPECT_THAT(writer.flush_mutations(), Succeeds());
    cluster.get_network().set_message_filter(
        [this](const SimulatedProcess&, const SimulatedProcess&, const proto::Message& message) {
          const proto::PeerRequest& request = message.peer_request();
          check_count += request.has_search_check() || request.has_ancestors() ? 1 : 0;
          return true;
        });
  }

  void read_tree_and_move_directory(TestClient& client) {
    for (const std::string& path : paths) {
      ASSERT_EQ(client.read_file(path), "content");
    }
    ASSERT_OK(client.rename_path("/top/0", "/top/1/moved"));
    ASSERT_OK(client.flush_mutations());
  }

  std::vector<std::string> paths;
  int check_count = 0;
};

TEST_F(CheckCost, ACredentialThatMayActAsRootCausesNoChecksBetweenShards) {
  read_tree_and_move_directory(*administrators[0]);
  EXPECT_EQ(check_count, 0);
}

TEST_F(CheckCost, ARestrictedCredentialStillPrefetchesATree) {
  TestClient& user = add_user(0);
  read_tree_and_move_directory(user);
  EXPECT_GT(check_count, 0);
  EXPECT_LT(user.get_status().lease_request_count, 50);
}

}  // namespace
}  // namespace epochfs
