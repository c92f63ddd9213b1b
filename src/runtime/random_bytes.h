#pragma once

#include <cstddef>
#include <string>

#include "runtime/runtime.h"

namespace epochfs {

[[nodiscard]] inline std::string generate_random_bytes(Runtime& runtime, size_t size_bytes) {
  std::string bytes(size_bytes, '\0');
  for (char& byte : bytes) {
    byte = static_cast<char>(runtime.generate_random_number());
  }
  return bytes;
}

}  // namespace epochfs
