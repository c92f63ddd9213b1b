#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace epochfs::fuse {

// Descriptors are lower than the default of fs.nr_open, and the addresses of programs are higher.
inline constexpr uint64_t kMinAddress = uint64_t{1} << 20U;

using CallArguments = std::array<uint64_t, 6>;

struct CallRegisters {
  int64_t number = 0;  // -1 for a thread that sleeps outside a system call, as in a page fault.
  CallArguments arguments{};
  // A worker of io_uring shows the call of its creator, so its `number` is replaced by -1.
  bool is_worker = false;
};

// The text of a thread that is not asleep, whose system call the kernel does not show.
inline constexpr std::string_view kRunningCallText = "running";
// A text that parses as that of a worker of io_uring.
inline constexpr std::string_view kWorkerCallText = "-1 0x0 0x0";

// Returns the line of /proc/PID/syscall, which is empty if the thread cannot be inspected. For a
// read, write or open it can show an earlier call, which only read_system_call detects.
[[nodiscard]] std::string read_call_text(pid_t thread_id);
// Parses the format of /proc/PID/syscall. Returns nothing if `text` has no call number.
[[nodiscard]] std::optional<CallRegisters> parse_call_registers(std::string_view text);
// Whether the call is truncate, ftruncate or an open.
[[nodiscard]] bool is_truncating_call(const CallRegisters& call);
// Returns a field of /proc/PID/fdinfo, such as "flags:".
[[nodiscard]] std::optional<uint64_t> read_descriptor_field(pid_t thread_id, uint64_t descriptor,
                                                            std::string_view name);

}  // namespace epochfs::fuse
