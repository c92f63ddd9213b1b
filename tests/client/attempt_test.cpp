// The rules that hold within one attempt of an operation.
#include "client/client_fixture.h"

namespace epochfs::client {
namespace {

TEST(Attempt, ALeaseThatLapsesAfterItsMutationDoesNotRepeatIt) {
  constexpr Duration kLease = 5s;
  SimulatedCluster cluster({.lease_duration = kLease});
  TestClient& writer = add_writer(cluster, "/tree");
  ASSERT_OK(writer.create_file("/tree/first"));
  const InodeId tree_id = writer.get_attributes("/tree")->inode_id;

  const auto creation = writer.start_attempt([&](Operation& operation) -> Result<void> {
    ASSIGN_OR_RETURN(const InodeView file, operation.create_object(tree_id, "second", {}));
    writer.get_process().pause_process();
    cluster.run_for(kLease);
    writer.get_process().resume_process();
    // An open makes this call after the creation.
    RETURN_IF_ERROR(operation.get_access(file.inode_id));
    return {};
  });

  ASSERT_TRUE(creation->has_value());
  ASSERT_OK(**creation);
}

TEST(Attempt, ADeniedLeaseFailsNoLaterRead) {
  SimulatedCluster cluster;
  TestClient& writer = add_writer(cluster, "/closed");
  ASSERT_OK(writer.create_file("/closed/file"));
  ASSERT_OK(writer.create_file("/file"));
  ASSERT_OK(writer.set_attributes("/closed", {.mode = 0700}));
  const InodeId closed_id = writer.get_attributes("/closed/file")->inode_id;
  const InodeId public_id = writer.get_attributes("/file")->inode_id;
  proto::Credential credential;
  credential.set_credential_id(77);
  credential.set_role(proto::ROLE_CLIENT);
  credential.add_user_ids(1000);
  TestClient& reader = cluster.add_client({.credential = credential});

  const auto outcome = reader.start_attempt([&](Operation& operation) -> Result<void> {
    const Result<const proto::Access*> closed = operation.get_access(closed_id);
    if (!closed && closed.error().code == kWouldBlock) {
      return tl::unexpected(closed.error());
    }
    EXPECT_THAT(closed, FailsWith(std::errc::permission_denied));
    RETURN_IF_ERROR(operation.get_access(public_id));
    return {};
  });

  ASSERT_TRUE(cluster.get_world().run_until([&] { return outcome->has_value(); }));
  ASSERT_OK(**outcome);
}

}  // namespace
}  // namespace epochfs::client
