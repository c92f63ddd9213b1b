#include "fuse/transport/unrelated_call_proof.h"

#include <sched.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/thread_scheduling.h"
#include "fuse/transport/thread_state.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

// These calls use a descriptor or memory, and change no dentry, attribute or ACL themselves. The
// polling thread of io_uring passes each request that needs a lookup to a worker.
constexpr auto kPathFreeFrames = std::to_array<std::string_view>({"] vfs_read+",
                                                                  "] vfs_readv+",
                                                                  "] vfs_write+",
                                                                  "] vfs_writev+",
                                                                  "] do_sendfile+",
                                                                  "] do_splice+",
                                                                  "] vfs_copy_file_range+",
                                                                  "] get_random_bytes_user+",
                                                                  "] __sys_send",
                                                                  "] __sys_recv",
                                                                  "] kvm_vcpu_ioctl+",
                                                                  "] io_sq_thread+",
                                                                  "fallocate",
                                                                  "ftruncate",
                                                                  "fsync",
                                                                  "fadvise",
                                                                  "mmap",
                                                                  "munmap",
                                                                  "mremap",
                                                                  "mprotect",
                                                                  "madvise",
                                                                  "mlock",
                                                                  "sys_brk",
                                                                  "kernel_clone"});
// They apply a reply only below one of these, even if a function of FUSE has made a tail call.
constexpr auto kReplyFrames = std::to_array<std::string_view>(
    {"fuse", "filemap", "generic_file", "page_cache", "page_fault", "handle_mm_fault", "] ovl_"});
constexpr auto kInterruptFrames =
    std::to_array<std::string_view>({"] asm_sysvec_", "] asm_common_interrupt+", "] el0t_64_irq+"});

// Changes whenever the thread gets a CPU.
std::string read_scheduler_counts(pid_t thread_id) {
  std::string counts;
  std::getline(system::open_thread_file(thread_id, "schedstat"), counts);
  return counts;
}

}  // namespace

std::string read_transfer_counts(pid_t thread_id) {
  std::ifstream file = system::open_thread_file(thread_id, "io");
  std::string counts;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("sysc")) {
      counts += line;
    }
  }
  return counts;
}

bool is_unrelated_call_stack(std::string_view stack) {
  const auto has_frame = [&](std::string_view name) {
    return stack.find(name) != std::string_view::npos;
  };
  return std::ranges::any_of(kPathFreeFrames, has_frame) &&
         std::ranges::none_of(kReplyFrames, has_frame);
}

// After an interrupt in the kernel, the frames of the interrupted call follow.
bool is_user_mode_stack(std::string_view stack) {
  const std::string_view outermost_frame = stack.substr(stack.rfind("[<") + 1);
  return std::ranges::any_of(kInterruptFrames, [&](std::string_view name) {
    return outermost_frame.find(name) != std::string_view::npos;
  });
}

// The stack in /proc is current only while the thread has no CPU.
std::string read_preempted_stack(pid_t thread_id) {
  const std::optional<int> cpu_index = read_thread_cpu_index(thread_id);
  if (!cpu_index) {
    return "";
  }
  pin_thread(0, *cpu_index);
  const std::string counts = read_scheduler_counts(thread_id);
  const bool is_preempted =
      sched_getcpu() == cpu_index && read_thread_cpu_index(thread_id) == cpu_index;
  const std::string stack = read_kernel_stack(thread_id);
  const bool is_current = is_preempted && read_scheduler_counts(thread_id) == counts;
  reset_thread_scheduling();
  return is_current ? stack : "";
}

}  // namespace epochfs::fuse
