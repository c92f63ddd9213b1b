#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

// Single zstd frames that declare their content size. Thread-safe.
namespace epochfs {

// Returns nullopt if the frame would not be smaller than `data`.
[[nodiscard]] std::optional<std::string> compress_data(std::string_view data, int level);

// Whether `data` starts with the magic number of a frame.
[[nodiscard]] bool is_compressed_data(std::string_view data);

// Replaces `output` with the content of `frame`. Accepts arbitrary input, and allocates at most
// `max_bytes`.
[[nodiscard]] Result<void> decompress_data(std::string_view frame, uint64_t max_bytes,
                                           std::string& output);

}  // namespace epochfs
