#include "fuse/process/call_registers.h"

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
  for (uint64_t& argument : call.arguments) {
    values >> std::hex >> argument;
  }
  return call;
}

}  // namespace epochfs::fuse
