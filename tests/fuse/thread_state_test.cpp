#include "fuse/transport/thread_state.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include "system/thread_files.h"

#include <atomic>
#include <thread>
#include <vector>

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
  std::vector<uint64_t> words(8 * kMiB);
  std::atomic<pid_t> thread_id = 0;
  const std::jthread thread([&](const std::stop_token& stop_token) {
    thread_id = gettid();
    syscall(SYS_getrandom, words.data(), words.size() * sizeof(uint64_t), 0);
    while (!stop_token.stop_requested()) {
    }
  });
  while (thread_id == 0 || std::atomic_ref(words.front()).load() == 0) {
    std::this_thread::yield();
  }
  wait_for_sleep_or_return({thread_id}, /*is_cancelled=*/false);
  EXPECT_NE(std::atomic_ref(words.back()).load(), 0);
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
