#include "fuse/process/path_arguments.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>

#include <array>
#include <climits>

#include "fuse/process/call_registers.h"
#include "fuse/process/path_walk.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

struct PathArgument {
  uint64_t address = 0;
  int directory_descriptor = AT_FDCWD;
};

std::vector<PathArgument> find_path_arguments(const CallRegisters& call) {
  const auto& values = call.arguments;
  const auto get_relative_path = [&](size_t index) {
    return PathArgument{values.at(index + 1), static_cast<int>(values.at(index))};
  };
  switch (call.number) {
#ifdef SYS_link  // Newer architectures have only the calls that take a directory descriptor.
    case SYS_link:
    case SYS_rename:
      return {{values[0]}, {values[1]}};
    case SYS_symlink:
      return {{values[1]}};
#endif
#ifdef SYS_renameat
    case SYS_renameat:
#endif
    case SYS_linkat:
    case SYS_renameat2:
      return {get_relative_path(0), get_relative_path(2)};
    case SYS_symlinkat:
      return {get_relative_path(1)};
    default:
      const bool has_descriptor =
          values[0] < kMinAddress || static_cast<int>(values[0]) == AT_FDCWD;
      return {has_descriptor ? get_relative_path(0) : PathArgument{values[0]}};
  }
}

}  // namespace

bool walk_path_arguments(const std::string& mount_path, pid_t thread_id,
                         const std::string& registers) {
  const std::optional<CallRegisters> call = parse_call_registers(registers);
  if (!call) {
    return false;
  }
  std::ifstream memory = system::open_thread_file(thread_id, "mem");
  for (const auto& [address, descriptor] : find_path_arguments(*call)) {
    std::array<char, PATH_MAX> path{};
    if (memory.seekg(static_cast<std::streamoff>(address)).getline(path.data(), PATH_MAX, '\0')) {
      const std::string directory = path[0] == '/'           ? "root"
                                    : descriptor == AT_FDCWD ? "cwd"
                                                             : fmt::format("fd/{}", descriptor);
      if (walk_path(mount_path, thread_id, directory, path.data())) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace epochfs::fuse
