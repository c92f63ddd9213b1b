#include "fuse/process/write_calls.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <fstream>
#include <string>

#include "system/thread_files.h"

namespace epochfs::fuse {

std::optional<bool> is_appending(pid_t thread_id, bool has_append_flag) {
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, since Linux 6.9.
  std::ifstream file = system::open_thread_file(thread_id, "syscall");
  std::string number;
  if (file >> number >> std::hex && number == "running") {
    return std::nullopt;
  }
  if (number != std::to_string(SYS_pwritev2)) {
    return has_append_flag;
  }
  std::array<uint64_t, 6> arguments{};
  for (uint64_t& argument : arguments) {
    file >> argument;
  }
  const uint64_t flags = arguments.back();
  return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0);
}

}  // namespace epochfs::fuse
