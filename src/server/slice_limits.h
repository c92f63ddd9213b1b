#pragma once

#include <cstdint>

#include "base/units.h"
#include "model/cluster_map.h"

namespace epochfs::server {

// The format version that introduces block patches, staged parts and partially applied parts.
inline constexpr uint32_t kSlicedFormatVersion = 2;

[[nodiscard]] inline bool has_sliced_format(const proto::ClusterMap& map) {
  return has_format_version(map, kSlicedFormatVersion);
}

// What one task may do for a batch. A slice ends with the record that reaches either limit.
struct SliceLimits {
  uint64_t record_count = UINT64_MAX;  // Objects, entries, writes and punched runs.
  uint64_t written_bytes = UINT64_MAX;
};

// Reading or writing this much takes about as long as handling one small record.
inline constexpr uint64_t kSliceBytesPerRecord = 512;

// See ShardNodeOptions::slice_record_count.
[[nodiscard]] constexpr SliceLimits make_slice_limits(uint64_t record_count) {
  return {record_count, kSliceBytesPerRecord * record_count};
}

}  // namespace epochfs::server
