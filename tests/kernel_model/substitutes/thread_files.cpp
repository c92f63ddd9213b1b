// The files in /proc of the modeled threads, which the production code parses. These definitions
// replace src/system/thread_files.cpp at link time.

#include "system/thread_files.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "kernel_model/linux/scheduler.h"

namespace epochfs::system {
namespace {

using kernel_model::CallInterface;
using kernel_model::Signal;
using kernel_model::Thread;

char get_state(const Thread& thread) {
  if (thread.is_runnable) {
    return 'R';
  }
  return thread.wait_reason == "timer" || thread.wait_reason == "reply" ? 'S' : 'D';
}

// No native call has the number of a 32-bit one here. A worker of io_uring has no user registers.
std::string make_call_text(const Thread& thread) {
  if (thread.interface == CallInterface::kNative || thread.is_in_page_fault()) {
    return thread.system_call;
  }
  return thread.interface == CallInterface::k32Bit ? "1000" + thread.system_call
                                                   : "426 0 0 0 0 0 0 0 0";
}

std::string make_stack_text(const Thread& thread) {
  if (thread.is_clearing_gap) {
    return "truncate_pagecache_range\nfuse_file_write_iter";
  }
  if (thread.is_faulting_in_buffer) {
    return "handle_mm_fault\nfuse_file_write_iter";
  }
  if (thread.is_reading_page) {
    return thread.is_reading ? "fuse_read_folio\nfilemap_read+\nfuse_file_read_iter"
                             : "fuse_read_folio";
  }
  if (thread.is_invalidating_pages) {
    return "invalidate_inode_pages2_range\nfuse_do_getattr\ndo_statx";
  }
  if (thread.is_reading) {
    return "filemap_read+\nfuse_file_read_iter";
  }
  if (thread.is_seeking) {
    return "fuse_simple_request\nfuse_file_llseek";
  }
  if (thread.is_writing) {
    return thread.interface == CallInterface::k32Bit ? "fuse_file_write_iter\n vfs_write+"
                                                     : "fuse_file_write_iter";
  }
  // Directed tests use a native thread without a call number as a truncation of unknown kind.
  if (thread.is_truncating && thread.interface != CallInterface::kNative) {
    return "fuse_simple_request\n do_truncate+";
  }
  return thread.is_in_path_walk ? "fuse_permission\nlink_path_walk" : "fuse_simple_request";
}

std::optional<std::string> make_thread_file(const Thread& thread, std::string_view name) {
  if (name == "syscall") {
    return thread.is_runnable ? "running" : make_call_text(thread);
  }
  if (name == "stack") {
    const bool waits_for_lock = !thread.is_runnable && thread.wait_reason == "semaphore";
    return (waits_for_lock ? "[<0>] rwsem_down_write_slowpath\n" : "") + make_stack_text(thread);
  }
  if (name == "fdinfo/0") {
    return fmt::format("flags: 0{:o}\n", thread.descriptor_flags);
  }
  if (name == "statm") {
    return "1";
  }
  if (name == "stat") {
    return fmt::format("{} (program) {} 1 1 1 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 {}", thread.id,
                       get_state(thread), thread.start_ticks);
  }
  if (name == "status") {
    return fmt::format("State: {}\nTgid: {}\nUid: {}\nSigPnd: {:x}\nSigBlk: 0\nCapEff: {:x}\n",
                       get_state(thread), thread.id, thread.user_id,
                       thread.signal == Signal::kFatal ? 1U << (SIGKILL - 1) : 0,
                       thread.user_id == 0 ? UINT32_MAX : 0);
  }
  return std::nullopt;
}

}  // namespace

// Returns a path that is absent, because only open_thread_file is modeled.
std::string get_thread_path(pid_t /*thread_id*/, std::string_view /*name*/) { return {}; }

std::vector<pid_t> list_processes() { return {}; }

std::vector<pid_t> list_other_threads() { return kernel_model::list_thread_ids(); }

std::ifstream open_thread_file(pid_t thread_id, std::string_view name) {
  CHECK(name != "wchan", "the read of wchan would wait for an execve of thread_id={}", thread_id);
  const Thread* thread = kernel_model::find_thread(thread_id);
  const std::optional<std::string> text = thread ? make_thread_file(*thread, name) : std::nullopt;
  if (!text) {
    return std::ifstream(get_thread_path(thread_id, name));
  }
  const FileDescriptor file(memfd_create("thread_file", MFD_CLOEXEC));
  CHECK(std::cmp_equal(write(file.get(), text->data(), text->size()), text->size()),
        "cannot write name={:?} of thread_id={}", name, thread_id);
  return std::ifstream(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace epochfs::system
