#include "fuse/process/thread_status.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iterator>
#include <sstream>
#include <string>
#include <string_view>

#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }

// The default action of every other signal ends the process.
constexpr uint64_t kNonFatalSignalMask = get_signal_bit(SIGCHLD) | get_signal_bit(SIGCONT) |
                                         get_signal_bit(SIGSTOP) | get_signal_bit(SIGTSTP) |
                                         get_signal_bit(SIGTTIN) | get_signal_bit(SIGTTOU) |
                                         get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH);

uint64_t read_mask(std::istream& stream) {
  uint64_t mask = 0;
  stream >> std::hex >> mask;
  return mask;
}

std::string read_id_map(pid_t thread_id, std::string_view name) {
  std::string text;
  std::getline(system::open_thread_file(thread_id, name), text, '\0');
  return text;
}

// For a thread of another user namespace, the second column has the ids of the reader's namespace.
std::vector<UserNamespace::IdRange> parse_id_map(const std::string& text) {
  std::vector<UserNamespace::IdRange> ranges;
  std::istringstream values(text);
  uint64_t inner_id = 0;
  for (UserNamespace::IdRange range; values >> inner_id >> range.first_id >> range.id_count;) {
    ranges.push_back(range);
  }
  return ranges;
}

bool contains_id(const std::vector<UserNamespace::IdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges, [id](const UserNamespace::IdRange& range) {
    return range.first_id <= id && id < range.first_id + range.id_count;
  });
}

// `field_number` is as in proc_pid_stat(5). Blocks while the thread is in execve.
std::optional<uint64_t> read_stat_field(pid_t thread_id, int field_number) {
  constexpr int kFirstFieldAfterName = 3;
  std::string line;
  std::getline(system::open_thread_file(thread_id, "stat"), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int number = kFirstFieldAfterName; number < field_number; ++number) {
    fields >> line;
  }
  uint64_t value = 0;
  return fields >> value ? std::optional(value) : std::nullopt;
}

std::optional<uint64_t> read_task_flags(pid_t thread_id) {
  constexpr int kFlagsField = 9;
  return read_stat_field(thread_id, kFlagsField);
}

}  // namespace

ThreadStatus parse_thread_status(std::istream& stream) {
  ThreadStatus status;
  uint64_t pending_mask = 0;
  uint64_t non_fatal_mask = kNonFatalSignalMask;
  for (std::string line; std::getline(stream, line);) {
    std::istringstream values(line);
    std::string field;
    values >> field;
    if (field == "State:") {
      status.is_runnable = (values >> std::ws).peek() == 'R';
      status.is_uninterruptible = values.peek() == 'D';
    } else if (field == "Tgid:") {
      values >> status.process_id;
    } else if (field == "Threads:") {
      values >> status.thread_count;
    } else if (field == "NStgid:") {
      status.is_namespace_init = line.ends_with("\t1");
    } else if (field == "PPid:") {
      values >> status.parent_process_id;
    } else if (field == "TracerPid:" && read_mask(values) != 0) {
      non_fatal_mask = UINT64_MAX;  // A debugger may discard the signal.
    } else if (field == "Uid:") {
      while (values >> status.file_system_user_id) {  // It is the last of four ids.
      }
    } else if (field == "Gid:") {
      while (values >> status.file_system_group_id) {
      }
    } else if (field == "Groups:") {
      status.group_ids.assign(std::istream_iterator<uint32_t>(values), {});
    } else if (field == "SigPnd:" || field == "ShdPnd:") {
      pending_mask |= read_mask(values);
    } else if (field == "SigBlk:") {  // It follows the pending masks.
      const uint64_t blocked_mask = read_mask(values);
      status.has_unblocked_signal = (pending_mask & ~blocked_mask) != 0;
      non_fatal_mask |= blocked_mask;
    } else if (field == "SigIgn:" || field == "SigCgt:") {
      non_fatal_mask |= read_mask(values);
    } else if (field == "CapEff:") {
      status.capability_mask = read_mask(values);
      break;
    }
  }
  status.has_fatal_signal = (pending_mask & (~non_fatal_mask | get_signal_bit(SIGKILL))) != 0;
  return status;
}

// Reads "status" and not "stat", which takes a lock that a thread holds while execve waits for the
// replies to its FLUSH requests.
std::optional<ThreadStatus> read_thread_status(pid_t thread_id) {
  std::ifstream file = system::open_thread_file(thread_id, "status");
  return file ? std::optional(parse_thread_status(file)) : std::nullopt;
}

// The kernel escapes a newline in the name of the thread, which precedes its state.
bool is_thread_runnable(pid_t thread_id) {
  std::ifstream file = system::open_thread_file(thread_id, "status");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("State:")) {
      return line.starts_with("State:\tR");
    }
  }
  return false;
}

bool UserNamespace::has_user_id(uint32_t user_id) const {
  return is_own || contains_id(user_ranges, user_id);
}

bool UserNamespace::has_group_id(uint32_t group_id) const {
  return is_own || contains_id(group_ranges, group_id);
}

// Compares the maps and not the links in ns/, which only a process that may trace the thread can
// follow. Both maps are absent on a kernel without user namespaces.
UserNamespace read_user_namespace(pid_t thread_id) {
  static const std::string kOwnUserMap = read_id_map(getpid(), "uid_map");
  static const std::string kOwnGroupMap = read_id_map(getpid(), "gid_map");
  const std::string user_map = read_id_map(thread_id, "uid_map");
  const std::string group_map = read_id_map(thread_id, "gid_map");
  if (user_map == kOwnUserMap && group_map == kOwnGroupMap) {
    return {.is_own = true};
  }
  return {.user_ranges = parse_id_map(user_map), .group_ranges = parse_id_map(group_map)};
}

bool has_address_space(pid_t thread_id) {
  uint64_t page_count = 0;
  return system::open_thread_file(thread_id, "statm") >> page_count && page_count != 0;
}

bool is_exiting_by_signal(pid_t thread_id) {
  constexpr uint32_t kSignaledFlag = 0x400;  // PF_SIGNALED.
  // An exiting thread closes its files without an address space. Any other may be in execve.
  return !has_address_space(thread_id) &&
         (read_task_flags(thread_id).value_or(0) & kSignaledFlag) != 0;
}

bool may_be_io_uring_worker(pid_t thread_id) {
  constexpr uint32_t kWorkerFlag = 0x10;  // PF_IO_WORKER.
  return (read_task_flags(thread_id).value_or(kWorkerFlag) & kWorkerFlag) != 0;
}

std::optional<uint64_t> read_thread_start_ticks(pid_t thread_id) {
  constexpr int kStartTimeField = 22;
  return read_stat_field(thread_id, kStartTimeField);
}

}  // namespace epochfs::fuse
