#include "fuse/transport/thread_state.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <chrono>
#include <fstream>
#include <iterator>
#include <list>
#include <thread>
#include <utility>

#include "base/probe.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/entry_calls.h"
#include "fuse/process/write_calls.h"
#include "fuse/transport/unrelated_call_proof.h"
#include "system/thread_files.h"
#include "system/user_mode_sampler.h"

namespace epochfs::fuse {
namespace {

using system::open_thread_file;

// The function of fs/namei.c that checks each directory on a path, and callers that do nothing
// else.
constexpr std::array<std::string_view, 3> kPathWalkFunctions{"link_path_walk", "path_lookupat",
                                                             "path_parentat"};

constexpr Duration kPollInterval = std::chrono::microseconds(100);
constexpr Duration kPollIntervalStep = std::chrono::microseconds(1);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(5);
// Most threads sleep within this CPU time, which spares the cost of a sampler.
constexpr Duration kUnsampledCpuTime = std::chrono::microseconds(200);
// A thread without a sample is inspected each time that it has used this much more.
constexpr Duration kInspectionCpuTime = std::chrono::milliseconds(5);
constexpr Duration kInspectionInterval = std::chrono::milliseconds(100);
// In a scan of all threads, one that has used this much CPU time counts as having run.
constexpr Duration kMaxKernelCpuTime = std::chrono::milliseconds(10);

constexpr auto kChownNumbers = std::to_array<int>({
#ifdef SYS_chown
    SYS_chown, SYS_lchown,
#endif
    SYS_fchown, SYS_fchownat});

constexpr auto kStatNumbers = std::to_array<int>({
#ifdef SYS_stat
    SYS_lstat, SYS_stat,
#endif
    SYS_newfstatat, SYS_statx});

// Without O_CREAT, these check permissions and lock no directory meanwhile.
constexpr auto kPermissionCheckNumbers = std::to_array<int>({
#ifdef SYS_open
    SYS_access, SYS_lstat, SYS_open, SYS_stat,
#endif
    SYS_chdir, SYS_execve, SYS_faccessat, SYS_faccessat2, SYS_newfstatat, SYS_openat, SYS_statx});

// The first argument of each is the descriptor that it reads, except for sendfile.
constexpr auto kReadNumbers =
    std::to_array<int>({SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2});
constexpr auto kSpliceNumbers = std::to_array<int>({SYS_sendfile, SYS_splice, SYS_copy_file_range});
constexpr auto kAsynchronousNumbers = std::to_array<int>({SYS_io_submit, SYS_io_uring_enter});

constexpr auto kGetxattrNumbers = std::to_array<int>({SYS_fgetxattr, SYS_getxattr, SYS_lgetxattr});

// Some kernels omit rwsem_down_write from a stack. None of these callers runs inside a
// SETATTR, write or fallocate of FUSE.
constexpr auto kInodeLockWaitFunctions = std::to_array<std::string_view>(
    {"rwsem_down_write", "chmod_common", "chown_common", "do_truncate", "fuse_file_llseek",
     "fuse_flush", "fuse_fsync", "vfs_removexattr", "vfs_set_acl", "vfs_setxattr", "vfs_utimes"});

// Each line of `stack` has an address, a space and a function. The first is the wait function.
bool is_inode_lock_stack(std::string_view stack) {
  const std::string_view function = stack.substr(stack.find(' ') + 1);
  return std::ranges::any_of(kInodeLockWaitFunctions,
                             [&](std::string_view prefix) { return function.starts_with(prefix); });
}

// The stack identifies the calls of io_uring and of 32-bit programs, which have no native number.
// Also sets `call.has_direct_flag`.
DataChange classify_data_change(SystemCall& call, const CallRegisters& registers,
                                std::string_view stack) {
  const auto has_frame = [&](std::string_view name) {
    return stack.find(name) != std::string::npos;
  };
  if (registers.number == SYS_fallocate ||
      std::ranges::count(kSpliceNumbers, registers.number) != 0 ||
      has_frame("fuse_file_fallocate") || has_frame("iter_file_splice_write")) {
    return DataChange::kAtOffset;
  }
  if (!is_native_write(registers) && registers.number != SYS_io_submit &&
      !has_frame("_write_iter")) {
    return call.is_chown || is_truncating_call(registers) || has_frame("do_truncate") ||
                   std::ranges::count(kGetxattrNumbers, registers.number) != 0 ||
                   (has_frame("fuse_getxattr") && !has_frame("need_killpriv"))
               ? DataChange::kNone
               : DataChange::kUnknown;
  }
  // The first argument of each call with known flags is the descriptor that it writes.
  const std::optional<uint64_t> write_flags = read_write_flags(call.thread_id, registers);
  const std::optional<uint64_t> descriptor_flags =
      write_flags ? read_descriptor_field(call.thread_id, registers.arguments[0], "flags:")
                  : std::nullopt;
  if (!write_flags || !descriptor_flags) {
    return DataChange::kAtOffsetOrAppend;
  }
  call.has_direct_flag = (*descriptor_flags & O_DIRECT) != 0;
  return is_appending_write(*write_flags, (*descriptor_flags & O_APPEND) != 0)
             ? DataChange::kAppend
             : DataChange::kAtOffset;
}

bool is_creating_open(const CallRegisters& call) {
#ifdef SYS_open  // Newer architectures have only the calls that take a directory descriptor.
  if (call.number == SYS_open) {
    return (call.arguments[1] & O_CREAT) != 0;
  }
#endif
  return call.number == SYS_openat && (call.arguments[2] & O_CREAT) != 0;
}

std::optional<SystemCallKind> classify_kernel_stack(const std::string& stack) {
  const auto has_frame = [&](std::string_view name) {
    return stack.find(name) != std::string::npos;
  };
  if (!has_frame("fuse_")) {
    return std::nullopt;  // The thread waits for no request.
  }
  return std::ranges::any_of(kPathWalkFunctions, has_frame) ? SystemCallKind::kPathWalk
                                                            : SystemCallKind::kOutsidePathWalk;
}

class RunnableThread {
 public:
  // An unrelated thread may never return to user mode, so its CPU time alone must count.
  RunnableThread(pid_t thread_id, bool may_be_unrelated)
      : thread_id_(thread_id),
        may_be_unrelated_(may_be_unrelated),
        start_cpu_time_(read_cpu_time()) {}

  [[nodiscard]] bool has_slept_or_returned() {
    const std::optional<ThreadStatus> status = read_thread_status(thread_id_);
    if (!status || !status->is_runnable || is_preempted_in_user_mode()) {
      return true;
    }
    const Duration cpu_time = read_cpu_time() - start_cpu_time_;
    if (may_be_unrelated_) {
      return cpu_time >= kMaxKernelCpuTime;
    }
    if (!sampler_ && cpu_time >= kUnsampledCpuTime) {
      sampler_.emplace(thread_id_);
    }
    return sampler_ && (sampler_->has_sample() || has_started_other_call(cpu_time));
  }

 private:
  // A thread of low priority may get no CPU for minutes.
  [[nodiscard]] bool is_preempted_in_user_mode() {
    const auto time = std::chrono::steady_clock::now();
    if (time < inspection_time_ + kInspectionInterval) {
      return false;
    }
    inspection_time_ = time;
    return is_user_mode_stack(read_preempted_stack(thread_id_));
  }

  // The sampler misses a thread that is in user mode only between long system calls.
  [[nodiscard]] bool has_started_other_call(Duration cpu_time) {
    if (cpu_time < inspected_cpu_time_ + kInspectionCpuTime) {
      return false;
    }
    inspected_cpu_time_ = cpu_time;
    const std::string counts = std::exchange(transfer_counts_, read_transfer_counts(thread_id_));
    return (!counts.empty() && !transfer_counts_.empty() && counts != transfer_counts_) ||
           is_unrelated_call_stack(read_preempted_stack(thread_id_));
  }

  [[nodiscard]] Duration read_cpu_time() const {
    return read_thread_cpu_time(thread_id_).value_or(Duration::zero());
  }

  pid_t thread_id_;
  bool may_be_unrelated_;
  Duration start_cpu_time_;
  Duration inspected_cpu_time_{};
  std::chrono::steady_clock::time_point inspection_time_ = std::chrono::steady_clock::now();
  std::string transfer_counts_;
  std::optional<system::UserModeSampler> sampler_;
};

}  // namespace

void wait_for_sleep_or_return(const std::vector<pid_t>& thread_ids,
                              const std::atomic<bool>& is_cancelled) {
  std::list<RunnableThread> threads;
  const bool is_all = thread_ids == std::vector{kAllThreads};
  for (const pid_t thread_id : is_all ? system::list_other_threads() : thread_ids) {
    if (is_thread_runnable(thread_id)) {
      threads.emplace_back(thread_id, is_all);
    }
  }
  for (Duration interval = kPollInterval; !threads.empty() && !is_cancelled;
       interval = std::min(interval + kPollIntervalStep, kMaxPollInterval)) {
    PROBE("fuse.reply_in_flight");
    std::this_thread::sleep_for(interval);
    threads.remove_if([](RunnableThread& thread) { return thread.has_slept_or_returned(); });
  }
}

std::string read_kernel_stack(pid_t thread_id) {
  std::string stack;
  std::getline(open_thread_file(thread_id, "stack"), stack, '\0');
  return stack;
}

std::optional<Duration> read_thread_cpu_time(pid_t thread_id) {
  int64_t cpu_time_ns = 0;
  if (!(open_thread_file(thread_id, "schedstat") >> cpu_time_ns)) {
    return std::nullopt;
  }
  return Duration(cpu_time_ns);
}

std::optional<int> read_thread_cpu_index(pid_t thread_id) {
  constexpr int kFieldsAfterName = 37;  // Up to "processor".
  std::string line;
  std::getline(open_thread_file(thread_id, "stat"), line, '\0');
  size_t offset = line.rfind(')');
  for (int count = 0; count < kFieldsAfterName && offset != std::string::npos; ++count) {
    offset = line.find(' ', offset + 1);
  }
  int cpu_index = 0;
  if (offset == std::string::npos ||
      std::from_chars(&line[offset + 1], &line[line.size()], cpu_index).ec != std::errc{}) {
    return std::nullopt;
  }
  return cpu_index;
}

int read_runnable_thread_count() {
  std::string load_average;
  int count = 0;
  std::ifstream("/proc/loadavg") >> load_average >> load_average >> load_average >> count;
  return count;
}

SystemCall read_system_call(pid_t thread_id) {
  SystemCall call{.thread_id = thread_id};
  call.registers = read_call_text(thread_id);
  std::optional<CallRegisters> registers = parse_call_registers(call.registers);
  if (!registers) {
    call.kind = call.registers.empty() ? SystemCallKind::kUnknown : SystemCallKind::kRunning;
    return call;
  }
  std::string stack = read_kernel_stack(thread_id);
  if (!classify_kernel_stack(stack)) {  // A signal may have woken the thread meanwhile.
    if (is_thread_runnable(thread_id)) {
      return {.thread_id = thread_id,
              .kind = SystemCallKind::kRunning,
              .registers = std::string(kRunningCallText)};
    }
    stack = read_kernel_stack(thread_id);
  }
  // io_uring can issue a request on the way back from any call, whose registers then remain.
  if (absl::StrContains(stack, "task_work_run")) {
    call.registers = kWorkerCallText;
    registers = CallRegisters{.number = -1, .is_worker = true};
  }
  const auto& [number, arguments, is_worker] = *registers;
  call.kind = classify_kernel_stack(stack).value_or(is_worker ? SystemCallKind::kUnknown
                                                              : SystemCallKind::kPathWalk);
  call.is_lock_free =
      classify_kernel_stack(stack) == SystemCallKind::kPathWalk ||
      (std::ranges::count(kPermissionCheckNumbers, number) != 0 && !is_creating_open(*registers));
  // A 32-bit program has other numbers.
  const EntryCall* entry_call = find_entry_call(number);
  call.may_rename =
      classify_kernel_stack(stack) != SystemCallKind::kPathWalk &&
      (entry_call != nullptr ? entry_call->is_rename
                             : std::ranges::count(kPermissionCheckNumbers, number) == 0);
  call.may_create_entry = stack.find("filename_create") != std::string::npos ||
                          (entry_call != nullptr && entry_call->is_creation);
  call.may_create_entry &= classify_kernel_stack(stack) != SystemCallKind::kPathWalk;
  call.is_chown =
      std::ranges::count(kChownNumbers, number) != 0 || absl::StrContains(stack, "chown_common");
  call.is_seek = number == SYS_lseek || absl::StrContains(stack, "fuse_file_llseek");
  call.is_stat = std::ranges::count(kStatNumbers, number) != 0;
  call.accepts_placeholder = call.is_stat || entry_call != nullptr || call.may_create_entry;
  call.data_change = classify_data_change(call, *registers, stack);
  call.is_write =
      (call.data_change != DataChange::kNone && call.data_change != DataChange::kUnknown) ||
      stack.find("fuse_direct_IO") != std::string::npos;
  call.write_bytes =
      number == SYS_write || number == SYS_pwrite64 || absl::StrContains(stack, " vfs_write+")
          ? arguments[2]
          : 0;
  call.is_faulting = stack.find("handle_mm_fault") != std::string::npos;
  call.is_zeroing_pages =
      absl::StrContains(stack, "truncate_") && absl::StrContains(stack, "fuse_") &&
      (absl::StrContains(stack, "_fallocate") || absl::StrContains(stack, "_write_iter"));
  call.is_waiting_for_inode_lock = is_inode_lock_stack(stack);
  const bool is_splice = std::ranges::count(kSpliceNumbers, number) != 0;
  const bool has_source = is_splice || std::ranges::count(kReadNumbers, number) != 0;
  call.is_read = (has_source || std::ranges::count(kAsynchronousNumbers, number) != 0 ||
                  absl::StrContains(stack, "filemap_read+") ||
                  absl::StrContains(stack, "filemap_splice_read+")) &&
                 stack.find("handle_mm_fault") == std::string::npos;
  call.has_buffer = !is_splice && !absl::StrContains(stack, "filemap_splice_read+");
  if (has_source) {
    call.source_id =
        read_descriptor_field(thread_id, arguments[number == SYS_sendfile ? 1 : 0], "ino:");
  }
  return call;
}

}  // namespace epochfs::fuse
