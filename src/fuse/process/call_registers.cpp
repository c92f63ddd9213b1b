#include "fuse/process/call_registers.h"

#include <sstream>
#include <string>

namespace epochfs::fuse {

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
