#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "proto/cache.pb.h"

// The keys, values and limits of the cache service. The functions are thread-safe.
namespace epochfs::shared_cache {

inline constexpr uint32_t kCacheServiceId = 1U << 16U;  // Above every shard id.
inline constexpr size_t kKeyBytes = 16;
inline constexpr uint64_t kMaxValueBytes = (2 * kMiB) - 2;
// Limit on the keys and entries of one request.
inline constexpr int kMaxRequestKeyCount = 1024;
// A message ends with the value that takes it to this size.
inline constexpr uint64_t kMessageValueBytes = 2 * kMiB;
// A claim ends after this long, or with its connection.
inline constexpr Duration kClaimDuration = std::chrono::seconds(5);

// Returns the first kKeyBytes of the SHA-256 of `data`.
[[nodiscard]] std::string compute_key(std::string_view data);

// An empty value encodes to nothing. Any other has a first byte: 0 before the value itself, or 1
// before a zstd frame.
[[nodiscard]] std::string encode_value(std::string_view value);
// Accepts arbitrary input. Returns nullopt unless the value is valid for `key` in `key_space`.
[[nodiscard]] std::optional<std::string> decode_value(proto::KeySpace key_space,
                                                      std::string_view key,
                                                      std::string_view encoded_value);

}  // namespace epochfs::shared_cache
