#include "system/external_program.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

namespace epochfs::system {

Result<void> run_external_program(std::vector<std::string> arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  errno = posix_spawnp(&pid, pointers[0], nullptr, nullptr, pointers.data(), environ);
  int status = 0;
  if (errno != 0 || waitpid(pid, &status, 0) != pid) {
    return make_system_error(fmt::format("cannot run {}", arguments[0]));
  }
  if (status != 0) {
    return make_error(std::errc::io_error, "{} failed with wait_status={}", arguments[0], status);
  }
  return {};
}

}  // namespace epochfs::system
