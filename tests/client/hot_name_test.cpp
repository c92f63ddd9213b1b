// Several clients rename their files onto one name.
#include <algorithm>
#include <string>
#include <vector>

#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

constexpr Duration kRoundTrip = 40ms;
constexpr const char* kPath = "/shared/name";

class HotName : public testing::Test {
 protected:
  HotName() {
    EXPECT_THAT(owner_.create_file(kPath), Succeeds());
    for (uint32_t index = 0; index < 6; ++index) {
      clients_.push_back(&cluster_.add_client());
    }
    for (int round = 0; round < 4; ++round) {
      replace_concurrently();
    }
  }

  // Runs `call(Operation&, std::string)` on all clients, each with its own name. Returns the
  // duration.
  Duration run_on_all_clients(const auto& call) {
    const Duration start_time = cluster_.get_world().get_elapsed_time();
    std::vector<std::shared_ptr<std::optional<Result<void>>>> outcomes;
    outcomes.reserve(clients_.size());
    for (TestClient* client : clients_) {
      outcomes.push_back(
          client->start_attempt([call, name = client->get_address()](Operation& operation) {
            return call(operation, name).map([](const auto&...) {});
          }));
    }
    for (const auto& outcome : outcomes) {
      EXPECT_TRUE(cluster_.get_world().run_until([&] { return outcome->has_value(); }, 20s));
      EXPECT_THAT(outcome->value(), Succeeds());
    }
    return cluster_.get_world().get_elapsed_time() - start_time;
  }

  // Returns the duration of the renames.
  Duration replace_concurrently() {
    run_on_all_clients([this](Operation& operation, const std::string& name) {
      return operation.create_object(directory_id_, name, {});
    });
    return run_on_all_clients([this](Operation& operation, const std::string& name) {
      return operation.rename_entry(directory_id_, name, directory_id_, "name",
                                    RenameMode::kReplace);
    });
  }

  SimulatedCluster cluster_;
  TestClient& owner_ = add_writer(cluster_, "/shared");
  const InodeId directory_id_ = owner_.get_attributes("/shared").value().inode_id;
  std::vector<TestClient*> clients_;
};

TEST_F(HotName, ConcurrentRenamesAndLookupsTakeOneRoundTrip) {
  for (int round = 0; round < 20; ++round) {
    const InodeId previous_id = owner_.get_attributes(kPath).value().inode_id;
    EXPECT_LT(replace_concurrently(), 3 * kRoundTrip / 2);
    EXPECT_LT(run_on_all_clients([this](Operation& operation, const std::string&) {
                return operation.look_up_entry(directory_id_, "name");
              }),
              3 * kRoundTrip / 2);
    EXPECT_NE(owner_.get_attributes(kPath).value().inode_id, previous_id);
  }
}

TEST_F(HotName, ReplacedFilesAreDestroyedAlsoAcrossARestart) {
  cluster_.crash_all_servers();
  cluster_.restart_all_servers();
  replace_concurrently();
  cluster_.run_for(20s);
  EXPECT_EQ(owner_.get_space_usage().value().used.inodes, 3);
  EXPECT_THAT(owner_.check_file_system().value().defects, testing::IsEmpty());
}

TEST_F(HotName, AListingAWriteALinkAndAnUnlinkSeeTheLastFile) {
  EXPECT_THAT(owner_.list_directory("/shared").value(), testing::ElementsAre("name"));
  replace_concurrently();
  ASSERT_OK(owner_.write_file(kPath, 0, "written"));
  EXPECT_EQ(clients_[0]->read_file(kPath), "written");
  replace_concurrently();
  ASSERT_OK(owner_.link_file(kPath, "/link"));
  EXPECT_EQ(clients_[0]->get_attributes("/link")->inode_id,
            clients_[0]->get_attributes(kPath)->inode_id);
  replace_concurrently();
  ASSERT_OK(owner_.unlink_file(kPath));
  EXPECT_THAT(clients_[0]->read_file(kPath), FailsWith(std::errc::no_such_file_or_directory));
  EXPECT_THAT(owner_.check_file_system().value().defects, testing::IsEmpty());
}

TEST_F(HotName, ARestrictedCredentialReadsItButMayNotReplaceIt) {
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(100);
  TestClient& reader = cluster_.add_client({.credential = credential});
  EXPECT_EQ(reader.read_file(kPath), "");
  ASSERT_OK(owner_.create_file("/shared/other"));
  EXPECT_THAT(reader.rename_path("/shared/other", kPath), FailsWith(std::errc::permission_denied));
}

}  // namespace
}  // namespace epochfs::client
