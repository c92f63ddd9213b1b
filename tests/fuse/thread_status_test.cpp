#include "fuse/process/thread_status.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <sstream>
#include <thread>

#include "fuse/process/attribute_calls.h"

namespace epochfs::fuse {
namespace {

// `field` is the name of one mask that also has the signal.
bool is_fatal(int signal_number, std::string_view field = "None", int tracer_id = 0) {
  std::istringstream text(fmt::format("TracerPid:\t{0}\nShdPnd:\t{1:016x}\n{2}:\t{1:016x}\n",
                                      tracer_id, uint64_t{1} << (signal_number - 1), field));
  return parse_thread_status(text).has_fatal_signal;
}

TEST(ThreadStatus, OnlyASignalThatEndsTheProcessIsFatal) {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGALRM, SIGTERM}) {
    EXPECT_TRUE(is_fatal(signal_number));
    for (const char* field : {"SigCgt", "SigBlk", "SigIgn"}) {
      EXPECT_FALSE(is_fatal(signal_number, field)) << field;
    }
  }
  EXPECT_FALSE(is_fatal(SIGCHLD));
  EXPECT_FALSE(is_fatal(SIGTSTP));
  EXPECT_FALSE(is_fatal(SIGINT, "None", /*tracer_id=*/7));
  EXPECT_TRUE(is_fatal(SIGKILL, "None", /*tracer_id=*/7));
}

TEST(ThreadStatus, DescribesTheCallingThread) {
  const std::optional<ThreadStatus> status = read_thread_status(gettid());
  ASSERT_TRUE(status);
  EXPECT_EQ(status->process_id, getpid());
  EXPECT_EQ(status->parent_process_id, getppid());
  EXPECT_EQ(status->file_system_user_id, geteuid());
  EXPECT_TRUE(read_user_namespace(gettid()).is_own);
}

TEST(ThreadStatus, SleepingOrAbsentThreadIsNotRunnable) {
  EXPECT_TRUE(is_thread_runnable(gettid()));
  EXPECT_FALSE(is_thread_runnable(0));
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::atomic<pid_t> thread_id = 0;
  const std::jthread thread([&] {
    thread_id = gettid();
    const std::scoped_lock thread_lock(mutex);
  });
  while (thread_id == 0 || is_thread_runnable(thread_id)) {
    std::this_thread::yield();
  }
  lock.unlock();
}

CallTarget parse_call(int number, std::string_view arguments) {
  return parse_call_target(fmt::format("{} {} 0x0 0x7ffc0000 0x7f000000", number, arguments));
}

TEST(AttributeCalls, OnlyAKnownCallWithAPathCountsAsOne) {
  EXPECT_EQ(parse_call(SYS_fchmodat, "0x3 0x55550000 0x180 0x0 0x0"), CallTarget::kPath);
  EXPECT_EQ(parse_call(SYS_utimensat, "0x3 0x55550000 0x0 0x100 0x0"), CallTarget::kPath);
  EXPECT_EQ(parse_call(SYS_utimensat, "0x3 0x0 0x0 0x0 0x0"), CallTarget::kDescriptor);
  EXPECT_EQ(parse_call(SYS_fchownat, "0x3 0x55550000 0x0 0x0 0x1000"), CallTarget::kDescriptor);
  EXPECT_EQ(parse_call(SYS_fchmod, "0x3 0x180 0x0 0x0 0x0"), CallTarget::kDescriptor);
  EXPECT_EQ(parse_call_target(""), CallTarget::kDescriptor);
  EXPECT_EQ(parse_call_target("running"), CallTarget::kPending);
}

TEST(AttributeCalls, AnUnknownCallMayUseAPathDescriptor) {
  const auto is_excluded = [](int number, int flags) {
    return excludes_path_descriptor(
        fmt::format("{} 0x3 0x55550000 0x4 0x0 {:#x} 0x0 0x7ffc0000 0x7f000000", number, flags));
  };
  EXPECT_TRUE(is_excluded(SYS_fchmod, 0));
  EXPECT_TRUE(is_excluded(SYS_linkat, 0));
  EXPECT_FALSE(is_excluded(SYS_linkat, AT_EMPTY_PATH));
  EXPECT_FALSE(is_excluded(463, 0));  // setxattrat.
  EXPECT_FALSE(excludes_path_descriptor("426 0x0 0x0 0x0 0x0 0x0 0x0 0x0 0x0"));
  EXPECT_FALSE(excludes_path_descriptor(""));
}

}  // namespace
}  // namespace epochfs::fuse
