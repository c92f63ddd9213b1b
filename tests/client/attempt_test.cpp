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

}  // namespace
}  // namespace epochfs::client
