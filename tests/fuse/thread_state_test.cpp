#include "fuse/transport/thread_state.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include "system/thread_files.h"

#include <atomic>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "fuse/transport/unrelated_call_proof.h"
#include "system/user_mode_sampler.h"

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

TEST(ThreadState, WaitOutlastsALongSystemCallOfAThreadThatNeverSleeps) {
  if (!system::UserModeSampler(gettid()).is_valid()) {
    GTEST_SKIP() << "the kernel refuses perf_event_open";
  }
  // Like the application of a SETATTR reply, this call stores a size and then drops the pages.
  const FileDescriptor file(memfd_create("truncated", MFD_CLOEXEC));
  ASSERT_EQ(fallocate(file.get(), 0, 0, 1024 * kMiB), 0);
  const auto read_file_status = [&] {
    struct stat status{};
    EXPECT_EQ(fstat(file.get(), &status), 0);
    return status;
  };
  std::atomic<pid_t> thread_id = 0;
  const std::jthread thread([&](const std::stop_token& stop_token) {
    thread_id = gettid();
    EXPECT_EQ(truncate(("/proc/self/fd/" + std::to_string(file.get())).c_str(), 0), 0);
    while (!stop_token.stop_requested()) {
    }
  });
  while (read_file_status().st_size != 0) {
    std::this_thread::yield();
  }
  wait_for_sleep_or_return({thread_id}, /*is_cancelled=*/false);
  EXPECT_EQ(read_file_status().st_blocks, 0);
}

TEST(ThreadState, OnlyATransferOutsideFuseAndThePageCacheIsUnrelated) {
  const std::string read_frames = "[<0>] vfs_read+0x239/0x310\n[<0>] ksys_read+0x6b/0xf0\n";
  EXPECT_TRUE(is_unrelated_call_stack("[<0>] read_iter_zero+0x45/0xb0\n" + read_frames));
  EXPECT_FALSE(is_unrelated_call_stack("[<0>] fuse_do_getattr+0xf8/0x2d0 [fuse]\n" + read_frames));
  EXPECT_FALSE(is_unrelated_call_stack("[<0>] filemap_read+0xd2/0x340\n" + read_frames));
  EXPECT_FALSE(is_unrelated_call_stack("[<0>] handle_mm_fault+0xdb/0x2d0\n" + read_frames));
  EXPECT_FALSE(is_unrelated_call_stack("[<0>] d_move+0x2e/0x50\n[<0>] vfs_rename+0x5a8/0xa80\n"));
  EXPECT_FALSE(is_unrelated_call_stack(""));
}

TEST(ThreadState, APollingThreadOutsideFuseIsUnrelated) {
  const std::string frames = "[<0>] io_sq_thread+0x3a1/0x6d0\n[<0>] ret_from_fork+0x31/0x50\n";
  EXPECT_TRUE(is_unrelated_call_stack(frames));
  EXPECT_FALSE(is_unrelated_call_stack("[<0>] fuse_do_getattr+0xf8/0x2d0 [fuse]\n" + frames));
}

TEST(ThreadState, OnlyAnOutermostInterruptShowsUserMode) {
  const std::string interrupt_frames =
      "[<0>] irqentry_exit+0x159/0x610\n[<0>] asm_sysvec_apic_timer_interrupt+0x16/0x20\n";
  EXPECT_TRUE(is_user_mode_stack(interrupt_frames));
  EXPECT_FALSE(is_user_mode_stack(interrupt_frames + "[<0>] vfs_read+0x239/0x310\n"));
  EXPECT_FALSE(is_user_mode_stack(""));
}

TEST(ThreadState, WaitForAllThreadsLetsARunnableProcessRun) {
  const pid_t process_id = fork();
  ASSERT_GE(process_id, 0);
  if (process_id == 0) {
    while (true) {
      std::this_thread::yield();
    }
  }
  const std::optional<Duration> start_cpu_time = read_thread_cpu_time(process_id);
  wait_for_sleep_or_return({kAllThreads}, /*is_cancelled=*/false);
  EXPECT_GE(read_thread_cpu_time(process_id),
            start_cpu_time.value_or(Duration()) + std::chrono::milliseconds(10));
  EXPECT_EQ(std::ranges::count(system::list_other_threads(), process_id), 1);
  kill(process_id, SIGKILL);
  waitpid(process_id, nullptr, 0);
}

}  // namespace
}  // namespace epochfs::fuse
