#include "fuse/transport/thread_state.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace epochfs::fuse {
namespace {

TEST(ThreadState, DescribesTheCallingThread) {
  const std::optional<ThreadStatus> status = read_thread_status(gettid());
  ASSERT_TRUE(status);
  EXPECT_TRUE(status->is_runnable);
  EXPECT_FALSE(status->has_fatal_signal);
  EXPECT_EQ(status->group_ids.size(), getgroups(0, nullptr));
}

TEST(ThreadState, ThreadOfAnotherNamespaceIsUnknown) {
  EXPECT_FALSE(read_thread_status(0));
  EXPECT_FALSE(read_thread_cpu_time(0));
  EXPECT_EQ(read_system_call(0).kind, SystemCallKind::kUnknown);
}

}  // namespace
}  // namespace epochfs::fuse
