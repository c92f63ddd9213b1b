#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"

// Describes a target by approximate copies from a base, as bsdiff does. A linker shifts many
// offsets by the same amount, so their bytewise differences compress far better than exact copies
// would.
namespace epochfs::delta {

// Both sizes must be below 4 GiB. Takes linear time.
[[nodiscard]] std::string encode_delta(std::string_view base, std::string_view target);

// Accepts arbitrary input, and allocates a small multiple of `target_bytes`.
[[nodiscard]] Result<std::string> decode_delta(std::string_view base, std::string_view delta,
                                               size_t target_bytes);

}  // namespace epochfs::delta
