#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string_view>

namespace epochfs::fuse {

// How the system call behind a SETATTR, SETXATTR or REMOVEXATTR names its object.
enum class CallTarget : uint8_t {
  kPath,
  kDescriptor,  // Or the thread cannot be inspected.
  kPending,     // The thread is not asleep yet, so the kernel does not show its system call.
};

// Parses the format of /proc/PID/syscall.
[[nodiscard]] CallTarget parse_call_target(std::string_view text);
// Whether a call that is not CallTarget::kPath is known to reject an O_PATH descriptor, or to link
// a path. Any other call may have AT_EMPTY_PATH.
[[nodiscard]] bool excludes_path_descriptor(std::string_view text);

}  // namespace epochfs::fuse
