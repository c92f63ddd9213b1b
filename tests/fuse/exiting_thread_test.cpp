#include <gtest/gtest.h>
#include <sys/inotify.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "fuse/process/thread_status.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// On Linux 6.1, a read of that file blocks while an execve of the process waits for a FLUSH.
TEST(ExitingThread, TheStatFileIsReadOnlyAfterTheExit) {
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    _exit(pause());
  }
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  EXPECT_GE(
      inotify_add_watch(events.get(), system::get_thread_path(child_id, "stat").c_str(), IN_OPEN),
      0);
  inotify_event event{};
  EXPECT_FALSE(is_exiting_by_signal(child_id));
  EXPECT_EQ(read(events.get(), &event, sizeof(event)), -1);

  kill(child_id, SIGKILL);
  siginfo_t info{};
  EXPECT_EQ(waitid(P_PID, child_id, &info, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(is_exiting_by_signal(child_id));
  EXPECT_GT(read(events.get(), &event, sizeof(event)), 0);
  waitpid(child_id, nullptr, 0);
}

}  // namespace
}  // namespace epochfs::fuse
