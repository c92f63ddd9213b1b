#include "client/overlay/overlay_map.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

#include "model/range_map.h"
#include "support/seeded_random.h"

namespace epochfs::client {
namespace {

struct IdentityCodec {
  static Row pack_value(Row&& row) { return std::move(row); }
  static void unpack_value(InodeId /*inode_id*/, const Row& row, Row& value) { value = row; }
};
using RowMap = OverlayMap<Row, IdentityCodec>;

// Has a constant column, a narrow one with a large minimum, and columns of any width.
Row draw_row(SeededRandom& random) {
  return {.columns = {7, UINT64_MAX - random.draw_below(300),
                      random.draw_number() >> random.draw_below(64),
                      random.draw_chance(2) ? random.draw_number() >> random.draw_below(64) : 0,
                      random.draw_chance(1) ? UINT64_MAX : 0},
          .bytes = std::string(random.draw_chance(20) ? random.draw_below(400) : 0,
                               static_cast<char>(random.draw_number()))};
}

void expect_equal_neighbors(const RowMap& map, const std::map<InodeId, Row>& expected_rows,
                            InodeId inode_id) {
  const auto next = expected_rows.lower_bound(inode_id);
  EXPECT_EQ(map.find_next_id(inode_id),
            next == expected_rows.end() ? std::nullopt : std::optional(next->first));
  EXPECT_EQ(map.find_previous_id(inode_id),
            next == expected_rows.begin() ? std::nullopt : std::optional(std::prev(next)->first));
}

void compare_rows_with_ordered_map(uint64_t seed) {
  SCOPED_TRACE(seed);
  SeededRandom random(seed);
  const auto id_count = draw_one_of<uint64_t>(random, {3, 70, 1000});
  const auto id_stride = draw_one_of<uint64_t>(random, {1, 1, 5, 200});
  const auto first_id = draw_one_of<InodeId>(random, {0, 61, UINT64_MAX - (id_count * id_stride)});
  RowMap map(draw_one_of<uint64_t>(random, {0, 256, 4096}));
  std::map<InodeId, Row> expected_rows;
  std::optional<Row> buffer;
  for (int step = 0; step < 5000 && !testing::Test::HasFailure(); ++step) {
    const InodeId inode_id = first_id + (random.draw_below(id_count) * id_stride);
    ASSERT_EQ(map.has_value(inode_id), expected_rows.contains(inode_id));
    if (random.draw_chance(step % 2000 < 1000 ? 5 : 80)) {
      map.erase_value(inode_id);
      expected_rows.erase(inode_id);
    } else if (Row* row = map.find_value(inode_id)) {
      ASSERT_EQ(*row, expected_rows.at(inode_id));
      if (random.draw_chance(30)) {
        *row = expected_rows[inode_id] = draw_row(random);
      }
    } else {
      ASSERT_FALSE(expected_rows.contains(inode_id));
      map.add_value(inode_id) = expected_rows[inode_id] = draw_row(random);
    }
    map.pack_idle_values([&](const Row&) { return random.draw_chance(90); });
    ASSERT_EQ(map.get_value_count(), expected_rows.size());
    expect_equal_neighbors(map, expected_rows, first_id + random.draw_below(id_count * id_stride));
  }
  std::map<InodeId, Row> rows;
  map.visit_ids(kAllKeys, [&](InodeId inode_id) {
    rows[inode_id] = *map.peek_value(inode_id, buffer);
    map.erase_value(inode_id);
  });
  EXPECT_EQ(rows, expected_rows);
  EXPECT_EQ(map.get_value_count(), 0);
  EXPECT_EQ(map.get_packed_bytes(), 0);
}

TEST(OverlayMap, BehavesLikeAnOrderedMap) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    compare_rows_with_ordered_map(seed);
  }
}

TEST(OverlayMap, KeepsOnlyUsedAndRefusedValuesUnpacked) {
  RowMap map(/*max_unpacked_count=*/320);
  const Row* used = &(map.add_value(1) = {.columns = {1}});
  const Row* refused = &(map.add_value(2) = {.columns = {2}});
  for (InodeId inode_id = 3; inode_id < 6400; ++inode_id) {
    map.add_value(inode_id) = {.columns = {inode_id}};
    ASSERT_EQ(map.find_value(1, [](const Row&) { ADD_FAILURE(); }), used);
    map.pack_idle_values([&](const Row& row) { return &row != refused; });
  }
  EXPECT_EQ(map.find_value(2, [](const Row&) { ADD_FAILURE(); }), refused);
  EXPECT_LE(map.get_unpacked_count(), 12);
  EXPECT_LT(map.get_packed_bytes(), 4 * map.get_value_count());
}

}  // namespace
}  // namespace epochfs::client
