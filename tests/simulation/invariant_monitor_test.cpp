// Shows that the bounds of InvariantMonitor detect work that exceeds them.
#include "simulation/invariants/invariant_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

#include "proto/message.pb.h"
#include "simulation/file_system_call.h"
#include "support/allocation_counter.h"

namespace epochfs {
namespace {

using testing::HasSubstr;

// Returns the violation that committing a file of 1 MiB causes, or an empty string.
std::string find_violation(const InvariantOptions& options) {
  SimulatedCluster cluster;
  const InvariantMonitor monitor(cluster, options);
  TestClient& writer = cluster.add_client();
  EXPECT_TRUE(writer.create_file("/file", generate_data(1, kMiB)));
  EXPECT_TRUE(writer.flush_mutations());
  return monitor.get_result() ? "" : monitor.get_result().error().message;
}

TEST(InvariantMonitor, AcceptsACommitWithinTheDefaultBounds) { EXPECT_EQ(find_violation({}), ""); }

TEST(InvariantMonitor, ReportsALongTask) {
  EXPECT_THAT(find_violation({.max_task_duration = std::chrono::milliseconds(1)}),
              HasSubstr("max_task_duration_ms=1 is exceeded"));
}

TEST(InvariantMonitor, ReportsALargeBatchThatSpansSeveralEntries) {
  EXPECT_THAT(find_violation({.max_raft_batch_bytes = kMiB}), HasSubstr("exceeds max_batch_bytes"));
}

// A restricted client asks for a file that another client has unlinked and keeps open.
class OrphanDenial : public testing::Test {
 protected:
  // Returns the violation, or an empty string.
  std::string request_orphan(const InvariantOptions& options) {
    const InvariantMonitor monitor(cluster_, options);
    TestClient& owner = cluster_.add_client();
    const InodeId inode_id = owner.create_file("/file").value();
    owner.get_client().add_reference(inode_id);
    EXPECT_TRUE(owner.flush_mutations());
    EXPECT_TRUE(owner.unlink_file("/file"));
    EXPECT_TRUE(owner.flush_mutations());
    proto::Credential credential;
    credential.set_credential_id(77);
    credential.set_role(proto::ROLE_CLIENT);
    credential.add_user_ids(100);
    credential.add_group_ids(100);
    const Result<InodeId> result =
        cluster_.add_client({.credential = credential}).run_attempt([=](client::Operation& call) {
          return call.get_attributes(inode_id).map([=](const auto&) { return inode_id; });
        });
    EXPECT_THAT(result ? "" : result.error().message, HasSubstr("has no link"));
    return monitor.get_result() ? "" : monitor.get_result().error().message;
  }

  SimulatedCluster cluster_;
};

TEST_F(OrphanDenial, IsPermittedIfTheRequestDistinguishesOrphans) {
  EXPECT_EQ(request_orphan({.is_denial_permitted = true}), "");
}

TEST_F(OrphanDenial, IsReportedIfNoDenialIsPermitted) {
  EXPECT_THAT(request_orphan({}), HasSubstr("an honest request was refused"));
}

TEST_F(OrphanDenial, IsReportedForAnyOtherRequest) {
  cluster_.get_network().set_message_filter([](const auto&, const auto&, proto::Message& message) {
    if (message.failure().error_number() == EACCES) {
      message.mutable_failure()->set_error_number(EIDRM);
    }
    return true;
  });
  EXPECT_THAT(request_orphan({.is_denial_permitted = true}),
              HasSubstr("an honest request was refused"));
}

#ifndef EPOCHFS_HAS_SANITIZERS
// The linker takes the counting operator new from a static library, and could omit it silently.
TEST(InvariantMonitor, CountsAllocations) {
  const uint64_t initial_bytes = thread_allocations.size_bytes;
  const std::string data = generate_data(1, kMiB);
  EXPECT_GE(thread_allocations.size_bytes - initial_bytes, data.size());
}
#endif

}  // namespace
}  // namespace epochfs
