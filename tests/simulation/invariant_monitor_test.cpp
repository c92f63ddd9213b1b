// Shows that the bounds of InvariantMonitor detect work that exceeds them.
#include "simulation/invariants/invariant_monitor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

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
