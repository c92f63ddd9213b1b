#include "fuse/transport/permission_check_proof.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <string>
#include <thread>

#include "fuse/process/call_registers.h"
#include "fuse/process/entry_calls.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// A thread sleeps microseconds after it has queued its request, unless it is preempted.
constexpr auto kSleepTimeout = std::chrono::milliseconds(2);

// Frequent calls that return no attributes, like each EntryCall. They spare the kernel stack, which
// is slower to read.
constexpr auto kAttributeFreeCallNumbers = std::to_array<int>({
#ifdef SYS_open  // Newer architectures have only the calls that take a directory descriptor.
    SYS_open, SYS_access, SYS_readlink,
#endif
    SYS_openat, SYS_faccessat, SYS_faccessat2, SYS_readlinkat, SYS_chdir});

}  // namespace

bool is_checking_permission(pid_t thread_id) {
  // The saved stack of a thread that is still running belongs to its previous request.
  const auto deadline = std::chrono::steady_clock::now() + kSleepTimeout;
  std::string text = read_call_text(thread_id);
  while (text == kRunningCallText && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::yield();
    text = read_call_text(thread_id);
  }
  const std::optional<CallRegisters> call = parse_call_registers(text);
  if (!call) {
    return false;
  }
  if (find_entry_call(call->number) != nullptr ||
      std::ranges::count(kAttributeFreeCallNumbers, call->number) != 0) {
    return true;
  }
  std::string stack;
  std::getline(system::open_thread_file(thread_id, "stack"), stack, '\0');
  // The VFS calls this function through a pointer, so it is never inlined.
  return stack.find("] fuse_permission+") != std::string::npos;
}

}  // namespace epochfs::fuse
