#include "mount/unmount_hook.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <tuple>

#include "base/thread_start.h"
#include "fuse/transport/kernel_protocol.h"

namespace epochfs::mount {
namespace {

// Follows the fork of a process with threads, so it makes only async-signal-safe calls.
[[noreturn]] void run_child(int file, int socket, bool executes_program) {
  setsid();
  std::ignore = chdir("/");
  dup2(socket, STDIN_FILENO);
  dup2(file, STDOUT_FILENO);
  close_range(STDOUT_FILENO + 1, UINT32_MAX, 0);  // The FUSE device would prevent an abort.
  if (executes_program) {
    execl("/proc/self/exe", UnmountHook::kProcessName, nullptr);
    _exit(1);
  }
  UnmountHook::hold_accounting_file();
}

}  // namespace

// Makes the standard output the accounting file, and sends the error number of acct(2) to the
// standard input. Makes only async-signal-safe calls.
void UnmountHook::hold_accounting_file() {
  prctl(PR_SET_NAME, kProcessName);
  const int error_number = acct("/proc/self/fd/1") == 0 ? 0 : errno;
  close(STDOUT_FILENO);
  if (char byte = 0; write(STDIN_FILENO, &error_number, sizeof(error_number)) > 0) {
    std::ignore = TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1));
  }
  _exit(0);
}

// The execve can fail after an upgrade of the libraries.
Result<std::unique_ptr<UnmountHook>> UnmountHook::restart(const fuse::MountLocator& locator) {
  Result<std::unique_ptr<UnmountHook>> hook = start_child(locator, /*executes_program=*/true);
  return hook ? std::move(hook) : start(locator);
}

Result<std::unique_ptr<UnmountHook>> UnmountHook::start(const fuse::MountLocator& locator) {
  return start_child(locator, /*executes_program=*/false);
}

Result<std::unique_ptr<UnmountHook>> UnmountHook::start_child(const fuse::MountLocator& locator,
                                                              bool executes_program) {
  const FileDescriptor file =
      locator.open_inode(fuse::kUnmountHookNodeId, fuse::kUnmountHookNodeId, /*thread_id=*/0);
  std::array<int, 2> ends{};
  if (!file.is_valid() || socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_system_error("cannot open the accounting file");
  }
  FileDescriptor socket(ends[0]);
  FileDescriptor child_socket(ends[1]);
  Result<pid_t> process_id;
  // unshare applies to all later children of its thread.
  start_required_thread([&](const auto&) {
    process_id = unshare(CLONE_NEWPID) == 0 ? fork() : -1;
    if (*process_id == 0) {
      run_child(file.get(), child_socket.get(), executes_program);
    } else if (*process_id < 0) {
      process_id = make_system_error("cannot start a process in a new PID namespace");
    }
  }).join();
  RETURN_IF_ERROR(process_id);
  std::unique_ptr<UnmountHook> hook(new UnmountHook(*process_id, std::move(socket)));
  child_socket = {};
  int error_number = ECHILD;
  std::ignore = TEMP_FAILURE_RETRY(read(hook->socket_.get(), &error_number, sizeof(error_number)));
  if (error_number != 0) {
    errno = error_number;
    return make_system_error("acct(2) failed");
  }
  return hook;
}

bool UnmountHook::has_exited() const {
  char byte = 0;
  return recv(socket_.get(), &byte, 1, MSG_DONTWAIT) == 0;
}

UnmountHook::~UnmountHook() {
  kill(process_id_, SIGKILL);
  waitpid(process_id_, nullptr, 0);
}

}  // namespace epochfs::mount
