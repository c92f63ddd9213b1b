#include "model/range_map.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <vector>

namespace epochfs {
namespace {

constexpr uint64_t kKeyCount = 32;

RC_GTEST_PROP(RangeMap, MatchesAnArrayWithTheFewestBoundaries,
              (const std::vector<std::tuple<uint8_t, uint8_t, uint8_t>>& assignments)) {
  RangeMap<int> map;
  std::array<int, kKeyCount + 1> expected_values{};
  for (const auto& [first, second, value] : assignments) {
    const uint64_t begin = std::min(first % kKeyCount, second % kKeyCount);
    const uint64_t end = std::max(first % kKeyCount, second % kKeyCount);
    map.assign_value({{1, begin}, {1, end}}, value % 3);
    std::fill(expected_values.begin() + begin, expected_values.begin() + end, value % 3);
  }

  std::array<int, kKeyCount + 1> visited_values{};
  map.visit_runs({{1, 0}, {1, kKeyCount + 1}}, [&](const KeyRange& range, int value) {
    std::fill(visited_values.begin() + range.begin.position,
              visited_values.begin() + range.end.position, value);
  });
  RC_ASSERT(visited_values == expected_values);
  size_t boundary_count = 0;
  for (uint64_t position = 0; position <= kKeyCount; ++position) {
    RC_ASSERT(map.get_value({1, position}) == expected_values[position]);
    if (expected_values[position] != (position == 0 ? 0 : expected_values[position - 1])) {
      ++boundary_count;
    }
  }
  RC_ASSERT(map.get_boundary_count() == boundary_count);
}

}  // namespace
}  // namespace epochfs
