#include "fuse/process/attribute_calls.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/process/call_registers.h"
#include "fuse/process/write_calls.h"

namespace epochfs::fuse {
namespace {

constexpr int64_t kFchmodat2Number = 452;  // On every architecture, since Linux 6.6.

bool has_path_argument(int64_t number, const CallArguments& arguments) {
  switch (number) {
#ifdef SYS_chmod  // Newer architectures have only the calls that take a directory descriptor.
    case SYS_chmod:
    case SYS_chown:
    case SYS_lchown:
    case SYS_utime:
    case SYS_utimes:
#endif
    case SYS_lremovexattr:
    case SYS_lsetxattr:
    case SYS_removexattr:
    case SYS_setxattr:
    case SYS_truncate:
      return arguments[0] >= kMinAddress;  // The fchmod of i386 has the number of lchown.
    case SYS_fchmodat:
      return true;
    case kFchmodat2Number:
    case SYS_utimensat:
      return arguments[1] != 0 && (arguments[3] & AT_EMPTY_PATH) == 0;
    case SYS_fchownat:
      return (arguments[4] & AT_EMPTY_PATH) == 0;
    default:
      return false;
  }
}

}  // namespace

CallTarget parse_call_target(std::string_view text) {
  if (text == kRunningCallText) {
    return CallTarget::kPending;
  }
  const std::optional<CallRegisters> call = parse_call_registers(text);
  return call && has_path_argument(call->number, call->arguments) ? CallTarget::kPath
                                                                  : CallTarget::kDescriptor;
}

bool excludes_path_descriptor(std::string_view text) {
  const CallRegisters call = parse_call_registers(text).value_or(CallRegisters{.number = -1});
  switch (call.number) {
    case SYS_utimensat:
      return (call.arguments[3] & AT_EMPTY_PATH) == 0;
    case SYS_linkat:
      return (call.arguments[4] & AT_EMPTY_PATH) == 0;
#ifdef SYS_link
    case SYS_futimesat:
    case SYS_link:
#endif
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_fremovexattr:
    case SYS_fsetxattr:
    // These remove the set-id bits and the capabilities of their file.
    case SYS_fallocate:
    case SYS_ftruncate:
    case SYS_pwrite64:
    case SYS_write:
      return true;
    default:
      return is_vectored_write(call);
  }
}

}  // namespace epochfs::fuse
