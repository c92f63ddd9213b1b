#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <istream>
#include <optional>
#include <vector>

#include "base/units.h"

namespace epochfs::fuse {

// /proc shows the system call of a thread only while it sleeps. One that has sent a request falls
// asleep as soon as it runs.
inline constexpr Duration kSleepPollInterval = std::chrono::microseconds(20);

struct ThreadStatus {
  pid_t process_id = 0;
  pid_t parent_process_id = 0;     // 0 if the parent is outside this PID namespace.
  uint32_t thread_count = 0;       // Of its process.
  bool is_namespace_init = false;  // It has process id 1 in its own PID namespace.
  bool is_runnable = false;
  bool is_uninterruptible = false;  // As in a wait for a page or for the lock of an inode.
  uint32_t file_system_user_id = 0;
  uint32_t file_system_group_id = 0;
  std::vector<uint32_t> group_ids;  // Supplementary groups.
  // Bit N is effective capability N, within the user namespace of the thread.
  uint64_t capability_mask = 0;
  bool has_unblocked_signal = false;  // Any that is pending.
  // A signal is pending that ends the process before the current system call returns to it.
  bool has_fatal_signal = false;
};

// Parses the format of /proc/PID/status.
[[nodiscard]] ThreadStatus parse_thread_status(std::istream& stream);
// Returns nothing if the thread has exited, or is in another PID namespace (`thread_id` is 0).
[[nodiscard]] std::optional<ThreadStatus> read_thread_status(pid_t thread_id);

// Reads only ThreadStatus::is_runnable, for a scan of all threads. False if the thread is absent.
[[nodiscard]] bool is_thread_runnable(pid_t thread_id);
// False once the thread is exiting. Takes no lock of the thread.
[[nodiscard]] bool has_address_space(pid_t thread_id);
[[nodiscard]] bool is_exiting_by_signal(pid_t thread_id);
// True also if the thread cannot be inspected. It must be waiting for a request that changes a
// file.
[[nodiscard]] bool may_be_io_uring_worker(pid_t thread_id);
// Distinguishes the threads that have had this id. Blocks while the thread is in execve.
[[nodiscard]] std::optional<uint64_t> read_thread_start_ticks(pid_t thread_id);

// The ids on whose objects the capabilities of a thread have an effect.
struct UserNamespace {
  struct IdRange {
    uint64_t first_id = 0;  // In the user namespace of this process.
    uint64_t id_count = 0;
  };

  [[nodiscard]] bool has_user_id(uint32_t user_id) const;
  [[nodiscard]] bool has_group_id(uint32_t group_id) const;

  bool is_own = false;  // It is the namespace of this process. The ranges are then empty.
  std::vector<IdRange> user_ranges;
  std::vector<IdRange> group_ranges;
};

// The result has no ids if the thread cannot be inspected.
[[nodiscard]] UserNamespace read_user_namespace(pid_t thread_id);

}  // namespace epochfs::fuse
