#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "model/file_allocation.h"

// Sets of file offsets, as unordered lists of disjoint ranges.
namespace epochfs::fuse {

inline bool are_overlapping(const ByteRange& first, const ByteRange& second) {
  return first.begin < second.end && second.begin < first.end;
}

inline std::optional<ByteRange> intersect_ranges(const ByteRange& first, const ByteRange& second) {
  const ByteRange range{std::max(first.begin, second.begin), std::min(first.end, second.end)};
  return range.begin < range.end ? std::optional(range) : std::nullopt;
}

inline bool overlaps_any(const std::vector<ByteRange>& ranges, const ByteRange& range) {
  return std::ranges::any_of(ranges, std::bind_front(are_overlapping, range));
}

inline ByteRange align_range(const ByteRange& range, uint64_t page_bytes) {
  const uint64_t padding_bytes = (page_bytes - (range.end % page_bytes)) % page_bytes;
  return {range.begin - (range.begin % page_bytes),
          range.end + std::min(padding_bytes, UINT64_MAX - range.end)};
}

inline void subtract_range(std::vector<ByteRange>& ranges, const ByteRange& removed) {
  for (const ByteRange& range : std::exchange(ranges, {})) {
    for (const ByteRange& part : {ByteRange{range.begin, std::min(range.end, removed.begin)},
                                  ByteRange{std::max(range.begin, removed.end), range.end}}) {
      if (part.begin < part.end) {
        ranges.push_back(part);
      }
    }
  }
}

inline void add_range(std::vector<ByteRange>& ranges, const ByteRange& added) {
  subtract_range(ranges, added);
  ranges.push_back(added);
}

}  // namespace epochfs::fuse
