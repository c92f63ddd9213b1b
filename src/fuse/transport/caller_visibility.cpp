#include "fuse/transport/caller_visibility.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/fuse.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>
#include <string_view>
#include <utility>

#include "fuse/process/thread_status.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

constexpr auto kRequiredCapabilities = std::to_array<std::pair<int, std::string_view>>({
    {CAP_SYS_ADMIN, "CAP_SYS_ADMIN"},              // Mounts and kernel stacks.
    {CAP_SYS_PTRACE, "CAP_SYS_PTRACE"},            // The system calls and memory of callers.
    {CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},  // open_by_handle_at.
    {CAP_SETUID, "CAP_SETUID"},                    // Path walks with the ids of a caller.
    {CAP_SETGID, "CAP_SETGID"},
});

template <typename Argument>
Argument load_argument(const char* request) {
  Argument argument{};
  std::memcpy(&argument, request + sizeof(fuse_in_header), sizeof(argument));
  return argument;
}

bool is_always_served(uint32_t opcode, const char* request) {
  switch (opcode) {
    case FUSE_BATCH_FORGET:
    case FUSE_DESTROY:
    case FUSE_FLUSH:
    case FUSE_FORGET:
    case FUSE_FSYNC:
    case FUSE_FSYNCDIR:
    case FUSE_INIT:
    case FUSE_INTERRUPT:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_STATFS:
    case FUSE_SYNCFS:
      return true;
    case FUSE_READ:  // Only a direct read names a lock owner.
      return (load_argument<fuse_read_in>(request).read_flags & FUSE_READ_LOCKOWNER) == 0;
    case FUSE_WRITE:
      return (load_argument<fuse_write_in>(request).write_flags & FUSE_WRITE_CACHE) != 0;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return load_argument<fuse_lk_in>(request).lk.type == F_UNLCK;
    default:
      return false;
  }
}

bool is_write_announcement(uint32_t opcode, const char* request) {
  return opcode == FUSE_GETXATTR && load_argument<fuse_getxattr_in>(request).size == 0 &&
         std::string_view(request + sizeof(fuse_in_header) + sizeof(fuse_getxattr_in)) ==
             "security.capability";
}

std::string encode_reply(uint64_t request_id, int error_number, std::string_view body = {}) {
  const fuse_out_header header{.len = static_cast<uint32_t>(sizeof(header) + body.size()),
                               .error = -error_number,
                               .unique = request_id};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)).append(body);
}

}  // namespace

Result<void> check_daemon_privileges() {
  constexpr std::errc kCode = std::errc::operation_not_permitted;
  if (geteuid() != 0) {
    return make_error(kCode,
                      "a mount needs root, but this process has user_id={}. Use sudo, or have root "
                      "add the mount to /etc/fstab or the automounter, with your credential",
                      geteuid());
  }
  const uint64_t mask = read_thread_status(gettid()).value_or(ThreadStatus{}).capability_mask;
  for (const auto& [capability, name] : kRequiredCapabilities) {
    if (((mask >> capability) & 1U) == 0) {
      return make_error(kCode,
                        "a mount needs root with {}. In a container, use a bind mount of a mount "
                        "on the host",
                        name);
    }
  }
  if (read_kernel_stack(gettid()).find("proc_") == std::string::npos) {
    return make_error(kCode,
                      "cannot read /proc/thread-self/stack. Mount as root of the initial user "
                      "namespace, on a kernel with CONFIG_STACKTRACE and CONFIG_KALLSYMS");
  }
  int ptrace_scope = 0;
  std::ifstream("/proc/sys/kernel/yama/ptrace_scope") >> ptrace_scope;
  if (ptrace_scope == 3) {
    return make_error(
        kCode,
        "kernel.yama.ptrace_scope=3 hides the system calls of callers. A mount needs at most 2");
  }
  return {};
}

std::optional<std::string> make_hidden_caller_reply(const char* request) {
  fuse_in_header header{};
  std::memcpy(&header, request, sizeof(header));
  if (header.pid != 0 || is_always_served(header.opcode, request)) {
    return std::nullopt;
  }
  // The kernel would ignore an error, and change the cached pages before it sends the WRITE. If
  // the file seems to have capabilities, the write instead fails with their REMOVEXATTR.
  if (is_write_announcement(header.opcode, request)) {
    const fuse_getxattr_out body{.size = sizeof(vfs_cap_data)};
    return encode_reply(header.unique, 0, {reinterpret_cast<const char*>(&body), sizeof(body)});
  }
  // After EACCES, the revalidation of a dentry would detach the mounts beneath it.
  return encode_reply(header.unique, header.opcode == FUSE_LOOKUP ? ENOMEM : EACCES);
}

}  // namespace epochfs::fuse
