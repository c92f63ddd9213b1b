#include "system/background_process.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>

#include "base/file_descriptor.h"

namespace epochfs::system {
namespace {

// The daemon stays in the process group of its parent until it is ready, because autofs lets only
// the group of the automounter access a mount point whose mount is pending.
void detach_from_terminal(const std::filesystem::path& log_path) {
  setsid();
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  const FileDescriptor log(
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, S_IRUSR | S_IWUSR));
  dup2(null_device.get(), STDIN_FILENO);
  dup2(null_device.get(), STDOUT_FILENO);
  dup2(log.is_valid() ? log.get() : null_device.get(), STDERR_FILENO);
  std::ignore = chdir("/");
}

}  // namespace

Result<void> run_in_background_process(
    const std::function<Result<void>(ReadinessCallback)>& daemon) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("cannot start the daemon");
  }
  char byte = 0;
  if (pid == 0) {
    // The daemon would keep the locks and pipes of its caller.
    read_end = FileDescriptor();
    close_range(STDERR_FILENO + 1, write_end.get() - 1, 0);
    close_range(write_end.get() + 1, UINT_MAX, 0);
    return daemon([&](const std::filesystem::path& log_path) {
      detach_from_terminal(log_path);
      std::ignore = write(write_end.get(), &byte, 1);
    });
  }
  write_end = FileDescriptor();
  if (read(read_end.get(), &byte, 1) == 1) {
    return {};
  }
  int status = 0;
  if (waitpid(pid, &status, 0) == pid && WIFEXITED(status)) {
    std::exit(WEXITSTATUS(status));  // The child has printed its error.
  }
  return make_error(std::errc::io_error, "the daemon ended with wait_status={}", status);
}

}  // namespace epochfs::system
