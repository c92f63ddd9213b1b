#include "fuse/process/write_calls.h"

#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>

#include "fuse/process/call_registers.h"

namespace epochfs::fuse {

std::optional<bool> is_appending(pid_t thread_id, bool has_append_flag) {
  constexpr uint64_t kNoAppendFlag = 0x20;  // RWF_NOAPPEND, since Linux 6.9.
  // The pwritev2 of i386 and of 32-bit ARM. Their 64-bit kernels leave both numbers unassigned.
  constexpr std::array<int64_t, 3> kCallNumbers{SYS_pwritev2, 379, 393};
  const std::string text = read_call_text(thread_id);
  if (text == kRunningCallText) {
    return std::nullopt;
  }
  const std::optional<CallRegisters> call = parse_call_registers(text);
  if (!call || std::ranges::count(kCallNumbers, call->number) == 0) {
    return has_append_flag;
  }
  const uint64_t flags = call->arguments[5];
  return (flags & RWF_APPEND) != 0 || (has_append_flag && (flags & kNoAppendFlag) == 0);
}

}  // namespace epochfs::fuse
