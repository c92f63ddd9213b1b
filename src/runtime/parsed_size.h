#pragma once

#include <google/protobuf/descriptor.h>

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace epochfs {

// Estimates the memory that `bytes` take once they are parsed as a message of type `descriptor`,
// which can be over 100 times their size. Fails if they are malformed, or as soon as the estimate
// exceeds `limit_bytes`.
[[nodiscard]] Result<uint64_t> estimate_parsed_bytes(const google::protobuf::Descriptor& descriptor,
                                                     std::string_view bytes, uint64_t limit_bytes);

}  // namespace epochfs
