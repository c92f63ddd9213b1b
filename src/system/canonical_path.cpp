#include "system/canonical_path.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <string>

#include "base/file_descriptor.h"

namespace epochfs::system {
namespace {

// Closes all other descriptors, so that a blocked lookup keeps no pipe of the command open.
[[noreturn]] void write_canonical_path(const std::filesystem::path& path, int descriptor) {
  dup2(descriptor, 0);
  close_range(1, ~0U, 0);
  std::error_code error;
  const std::filesystem::path canonical_path = weakly_canonical(path, error);
  const std::string& result = (error ? path : canonical_path).native();
  _exit(write(0, result.data(), result.size()) < 0 ? 1 : 0);
}

}  // namespace

Result<std::filesystem::path> get_canonical_path(const std::filesystem::path& path,
                                                 std::chrono::milliseconds timeout) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_system_error("cannot create a pipe");
  }
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const pid_t child_id = fork();
  if (child_id < 0) {
    return make_system_error("cannot start a process");
  }
  if (child_id == 0) {
    write_canonical_path(path, write_end.get());
  }
  pollfd readable{read_end.get(), POLLIN, 0};
  if (poll(&readable, 1, static_cast<int>(timeout.count())) <= 0) {
    kill(child_id, SIGKILL);  // It may not exit before its lookup returns, so it is not awaited.
    return make_error(std::errc::timed_out, "the lookup of {:?} exceeded timeout_ms={}",
                      path.string(), timeout.count());
  }
  std::string result(PATH_MAX + path.native().size(), '\0');
  const ssize_t size_bytes = read(read_end.get(), result.data(), result.size());
  if (size_bytes < 0) {
    return make_system_error("cannot read from a pipe");
  }
  result.resize(size_bytes);
  kill(child_id, SIGKILL);
  waitpid(child_id, nullptr, 0);
  return result;
}

}  // namespace epochfs::system
