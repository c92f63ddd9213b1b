#include "fuse/process/path_calls.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "fuse/process/call_registers.h"
#include "fuse/transport/thread_state.h"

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

// Even if the call ignores that argument, its process can reach the inode without a path.
bool has_descriptor_argument(const SystemCall& call, InodeId inode_id) {
  const std::optional<CallRegisters> registers = parse_call_registers(call.registers);
  return registers && registers->number >= 0 &&
         std::ranges::any_of(registers->arguments, [&](uint64_t argument) {
           return argument <= INT32_MAX &&
                  read_descriptor_field(call.thread_id, argument, "ino:") == inode_id;
         });
}

}  // namespace

// The VFS calls that function through a pointer, so it is never inlined.
bool is_revalidation_stack(const std::string& stack) {
  return absl::StrContains(stack, "fuse_dentry_revalidate");
}

PathUse classify_path_use(const SystemCall& call, InodeId inode_id, bool is_directory) {
  const std::string stack = read_kernel_stack(call.thread_id);
  if (has_any_frame(stack, kOpenFileFrames) || has_descriptor_argument(call, inode_id)) {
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
