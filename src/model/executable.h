#pragma once

#include <cstdint>

#include "proto/model.pb.h"

namespace epochfs {

inline constexpr uint32_t kExecuteBits = 0111;

// Whether a process may be running the object, or may start to.
[[nodiscard]] inline bool may_be_executed(const proto::Access& access) {
  return access.type() == proto::FILE_TYPE_REGULAR &&
         ((access.mode() & kExecuteBits) != 0 || access.was_executable());
}

}  // namespace epochfs
