#include "fuse/process/call_registers.h"

#include <fmt/core.h>
#include <sys/syscall.h>

#include <algorithm>
#include <iomanip>
#include <sstream>

#include "system/thread_files.h"

namespace epochfs::fuse {

std::string read_call_text(pid_t thread_id) {
  std::string text;
  std::getline(system::open_thread_file(thread_id, "syscall"), text);
  return text;
}

std::optional<CallRegisters> parse_call_registers(std::string_view text) {
  std::istringstream values{std::string(text)};
  CallRegisters call;
  if (!(values >> call.number)) {
    return std::nullopt;
  }
  values >> std::hex;
  if (call.number >= 0) {  // The kernel prints no arguments for a negative number.
    for (uint64_t& argument : call.arguments) {
      values >> argument;
    }
  }
  uint64_t stack_pointer = 0;
  if (uint64_t program_counter = 0;
      values >> stack_pointer >> program_counter && stack_pointer == 0 && program_counter == 0) {
    return CallRegisters{.number = -1, .is_worker = true};
  }
  return call;
}

bool is_truncating_call(const CallRegisters& call) {
  constexpr auto kNumbers = std::to_array<int>({
#ifdef SYS_open
      SYS_creat, SYS_open,
#endif
      SYS_ftruncate, SYS_openat, SYS_openat2, SYS_truncate});
  return std::ranges::count(kNumbers, call.number) != 0;
}

std::optional<uint64_t> read_descriptor_field(pid_t thread_id, uint64_t descriptor,
                                              std::string_view name) {
  auto file =
      system::open_thread_file(thread_id, fmt::format("fdinfo/{}", static_cast<int>(descriptor)));
  for (std::string field; file >> field;) {
    if (uint64_t value = 0; field == name && file >> std::setbase(0) >> value) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace epochfs::fuse
