#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "net/frame.h"

namespace epochfs::net {

inline constexpr uint8_t kCompressedFrameFlag = 1;

// Encodes a frame with a valid checksum from the specification in docs/formats.md, independently of
// the production encoder.
inline std::string build_frame(FrameType type, uint8_t flags, std::string_view payload,
                               uint16_t version = kProtocolVersion) {
  const uint64_t fields = version | (static_cast<uint64_t>(type) << 16) | (uint64_t{flags} << 24) |
                          (uint64_t{payload.size()} << 32);
  std::string frame;
  for (const uint64_t word :
       {fields, XXH3_64bits_withSeed(payload.data(), payload.size(), fields)}) {
    for (int shift = 0; shift < 64; shift += 8) {
      frame.push_back(static_cast<char>(word >> shift));
    }
  }
  return frame.append(payload);
}

}  // namespace epochfs::net
