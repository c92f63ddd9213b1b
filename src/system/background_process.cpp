#include "system/background_process.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <vector>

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

// Returns the open descriptors other than the standard ones.
std::vector<int> list_descriptors() {
  std::vector<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    descriptors.push_back(std::stoi(entry.path().filename()));
  }
  // The descriptor of the listing is closed by now.
  std::erase_if(descriptors, [](int descriptor) {
    return descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) < 0;
  });
  return descriptors;
}

}  // namespace

Result<void> run_in_background_process(
    const std::function<Result<void>(ReadinessCallback)>& daemon) {
  const std::vector<int> inherited_descriptors = list_descriptors();
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("cannot start the daemon");
  }
  char byte = 0;
  if (pid == 0) {
    return daemon([&](const std::filesystem::path& log_path) {
      detach_from_terminal(log_path);
      // The daemon would keep its caller's locks and pipes. Until now it could read /dev/fd/N.
      for (const int descriptor : inherited_descriptors) {
        close(descriptor);
      }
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
