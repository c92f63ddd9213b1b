#include "fuse/process/path_calls.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "fuse/process/call_registers.h"
#include "fuse/transport/thread_state.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// Parts of the names of kernel functions. Unlike call numbers, they also apply to 32-bit programs
// and to io_uring. The first list covers the calls whose registers do not show their descriptor.
constexpr auto kOpenFileFrames = std::to_array<std::string_view>(
    {"fuse_file_", "_read_iter", "_write_iter", "_splice_", "_fallocate", "do_ftruncate",
     "io_fgetxattr", "io_fsetxattr", "handle_mm_fault", "begin_new_exec", "bprm_creds_from_file"});
constexpr auto kUnrestartableFrames =
    std::to_array<std::string_view>({"inotify_", "fanotify_", "unix_", "sys_mount", "move_mount",
                                     "umount", "open_tree", "name_to_handle", "swapon"});

bool has_any_frame(const std::string& stack, std::span<const std::string_view> frames) {
  return std::ranges::any_of(
      frames, [&](std::string_view name) { return stack.find(name) != std::string::npos; });
}

// With these flags and an empty mask, no file system sends a request.
bool is_descriptor_on_device(pid_t thread_id, uint64_t descriptor, dev_t device_number) {
  const std::string path = system::get_thread_path(thread_id, fmt::format("fd/{}", descriptor));
  struct statx status{};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, 0, &status) == 0 &&
         makedev(status.stx_dev_major, status.stx_dev_minor) == device_number;
}

}  // namespace

// A file of another file system can have the same inode number. Only overlayfs forwards its calls.
bool has_descriptor_argument(const SystemCall& call, const MountedFile& file) {
  const std::optional<CallRegisters> registers = parse_call_registers(call.registers);
  return registers && registers->number >= 0 &&
         std::ranges::any_of(registers->arguments, [&](uint64_t argument) {
           return argument <= INT32_MAX &&
                  read_descriptor_field(call.thread_id, argument, "ino:") == file.inode_id &&
                  (is_descriptor_on_device(call.thread_id, argument, file.device_number) ||
                   absl::StrContains(read_kernel_stack(call.thread_id), " ovl_"));
         });
}

// The VFS calls that function through a pointer, so it is never inlined.
bool is_revalidation_stack(const std::string& stack) {
  return absl::StrContains(stack, "fuse_dentry_revalidate");
}

PathUse classify_path_use(const SystemCall& call, const MountedFile& file, bool is_directory) {
  const std::string stack = read_kernel_stack(call.thread_id);
  if (has_any_frame(stack, kOpenFileFrames) || has_descriptor_argument(call, file)) {
    return PathUse::kNone;
  }
  if (has_any_frame(stack, kUnrestartableFrames)) {
    return PathUse::kUnrestartable;
  }
  // The kernel ignores an error from the permission check of the parent in an open with O_CREAT,
  // and reports one from that of a link's source as EPERM.
  const bool precedes_entry = (is_directory && absl::StrContains(stack, "path_openat")) ||
                              absl::StrContains(stack, "linkat") ||
                              (call.accepts_placeholder && !call.is_stat);
  return precedes_entry && call.kind != SystemCallKind::kPathWalk &&
                 !absl::StrContains(stack, "readlink")
             ? PathUse::kPrecedesEntry
             : PathUse::kRestartable;
}

}  // namespace epochfs::fuse
