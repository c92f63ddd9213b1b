#include "fuse/process/path_arguments.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstddef>

#include "fuse/process/call_registers.h"
#include "fuse/process/entry_calls.h"
#include "fuse/process/path_walk.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

struct PathArgument {
  uint64_t address = 0;
  int directory_descriptor = AT_FDCWD;
  std::string path;
};

std::vector<PathArgument> find_path_arguments(const CallRegisters& call) {
  const auto& values = call.arguments;
  if (call.number == SYS_bind) {
    return {PathArgument{values[1] + offsetof(sockaddr_un, sun_path)}};
  }
  const bool has_descriptor = values[0] < kMinAddress || static_cast<int>(values[0]) == AT_FDCWD;
  const EntryCall* entry_call = find_entry_call(call.number);
  if (entry_call == nullptr) {
    return {has_descriptor ? PathArgument{values[1], static_cast<int>(values[0])}
                           : PathArgument{values[0]}};
  }
  const auto get_path = [&](size_t index) {
    return PathArgument{values.at(index), entry_call->has_descriptors
                                              ? static_cast<int>(values.at(index - 1))
                                              : AT_FDCWD};
  };
  std::vector paths{get_path(entry_call->path_index)};
  if (entry_call->second_path_index) {
    paths.push_back(get_path(*entry_call->second_path_index));
  }
  return paths;
}

std::vector<PathArgument> load_path_arguments(pid_t thread_id, const std::string& registers) {
  const std::optional<CallRegisters> call = parse_call_registers(registers);
  if (!call) {
    return {};
  }
  std::ifstream memory = system::open_thread_file(thread_id, "mem");
  std::vector<PathArgument> arguments;
  for (PathArgument& argument : find_path_arguments(*call)) {
    std::array<char, PATH_MAX> path{};
    if (memory.seekg(static_cast<std::streamoff>(argument.address))
            .getline(path.data(), PATH_MAX, '\0')) {
      argument.path = path.data();
      arguments.push_back(std::move(argument));
    }
  }
  return arguments;
}

}  // namespace

bool walk_path_arguments(dev_t device_number, pid_t thread_id, const std::string& registers) {
  return std::ranges::any_of(load_path_arguments(thread_id, registers), [&](const auto& argument) {
    const int descriptor = argument.directory_descriptor;
    const std::string directory = argument.path.starts_with('/') ? "root"
                                  : descriptor == AT_FDCWD       ? "cwd"
                                                                 : fmt::format("fd/{}", descriptor);
    return walk_path(device_number, thread_id, directory, argument.path);
  });
}

std::vector<std::string> read_path_arguments(pid_t thread_id, const std::string& registers) {
  std::vector<std::string> paths;
  for (PathArgument& argument : load_path_arguments(thread_id, registers)) {
    paths.push_back(std::move(argument.path));
  }
  return paths;
}

}  // namespace epochfs::fuse
