#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace epochfs {

// What /proc reveals about the thread that sent a FUSE request. Each function returns nothing if
// the thread has exited, is in another PID namespace (`thread_id` is 0), or may not be inspected.

struct ThreadStatus {
  bool is_runnable = false;
  std::vector<uint32_t> group_ids;  // Supplementary groups.
  uint64_t capability_mask = 0;     // Bit N is effective capability N.
  // A signal is pending that asks the process to terminate, whether it has a handler or not.
  bool has_termination_signal = false;
};

[[nodiscard]] std::optional<ThreadStatus> read_thread_status(pid_t thread_id);
[[nodiscard]] std::optional<Duration> read_thread_cpu_time(pid_t thread_id);

enum class SystemCallKind : uint8_t {
  // Adds or removes a directory entry. The kernel restarts it once if a permission check fails with
  // ESTALE.
  kEntryMutation,
  kDirectoryRead,
  kOther,
};

struct SystemCall {
  SystemCallKind kind = SystemCallKind::kOther;
  std::string registers;  // Number, arguments, stack pointer and program counter.
};

// Returns the system call in which the thread sleeps.
[[nodiscard]] std::optional<SystemCall> read_system_call(pid_t thread_id);

}  // namespace epochfs
