#include "fuse/transport/permission_check_proof.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <span>
#include <string_view>
#include <thread>

#include "base/file_descriptor.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// A thread sleeps microseconds after it has queued its request, unless it is preempted.
constexpr auto kSleepTimeout = std::chrono::milliseconds(2);

// Frequent calls that return no attributes. They spare the kernel stack, which is slower to read
// and needs CAP_SYS_ADMIN.
constexpr auto kAttributeFreeCallNumbers = std::to_array<int>({
#ifdef SYS_open  // Newer architectures have only the calls that take a directory descriptor.
    SYS_open, SYS_access, SYS_readlink, SYS_mkdir, SYS_rmdir, SYS_unlink, SYS_rename,
#endif
    SYS_openat, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_mkdirat, SYS_unlinkat,
    SYS_renameat2, SYS_linkat, SYS_symlinkat, SYS_chdir});

std::string_view read_thread_file(pid_t thread_id, std::string_view name, std::span<char> buffer) {
  const FileDescriptor file(
      open(system::get_thread_path(thread_id, name).c_str(), O_RDONLY | O_CLOEXEC));
  const ssize_t size_bytes = read(file.get(), buffer.data(), buffer.size());
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(size_bytes, 0))};
}

}  // namespace

bool is_checking_permission(pid_t thread_id) {
  // The saved stack of a thread that is still running belongs to its previous request.
  std::array<char, 1024> buffer{};
  const auto deadline = std::chrono::steady_clock::now() + kSleepTimeout;
  std::string_view call = read_thread_file(thread_id, "syscall", buffer);
  while (call.starts_with("running") && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::yield();
    call = read_thread_file(thread_id, "syscall", buffer);
  }
  int number = 0;
  if (std::from_chars(call.data(), call.data() + call.size(), number).ec != std::errc{}) {
    return false;
  }
  if (std::ranges::count(kAttributeFreeCallNumbers, number) != 0) {
    return true;
  }
  // The VFS calls this function through a pointer, so it is never inlined.
  return read_thread_file(thread_id, "stack", buffer).find("] fuse_permission+") !=
         std::string_view::npos;
}

}  // namespace epochfs::fuse
