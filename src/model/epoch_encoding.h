#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/compression.h"
#include "model/limits.h"

namespace epochfs {

// The backlog and the edges keep an epoch as a serialized ChangeSet, or as a zstd frame of one.
// Returns the serialized ChangeSet, which is a view of `encoded` or of `buffer`.
[[nodiscard]] inline Result<std::string_view> decode_epoch(std::string_view encoded,
                                                           std::string& buffer) {
  if (!is_compressed_data(encoded)) {
    return encoded;
  }
  RETURN_IF_ERROR(decompress_data(encoded, kMaxChangeSetBytes, buffer));
  return std::string_view(buffer);
}

}  // namespace epochfs
