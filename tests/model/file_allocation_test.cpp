#include "model/file_allocation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <array>

#include "model/space.h"

#include "model/file_reservation.h"

namespace epochfs {
namespace {

using testing::ElementsAre;

RC_GTEST_PROP(BlockSet, MatchesAnArrayOfFlags, ()) {
  constexpr uint64_t kEndIndex = 24;
  const auto index_generator = rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kEndIndex));
  BlockSet set;
  std::array<bool, kEndIndex> flags{};
  for (int step = 0; step < 20; ++step) {
    const BlockRun run{*index_generator, *index_generator};
    const bool is_member = *rc::gen::arbitrary<bool>();
    (is_member ? insert_blocks : erase_blocks)(set, run);
    std::fill(flags.begin() + run.begin, flags.begin() + std::max(run.begin, run.end), is_member);
    RC_ASSERT(is_valid_block_set(set, kEndIndex));
    for (uint64_t index = 0; index < kEndIndex; ++index) {
      RC_ASSERT(contains_block(set, index) == flags.at(index));
    }
  }
}

TEST(FileAllocation, AppendsListNoHoles) {
  proto::Status status;
  for (uint64_t offset = 0; offset < 4 * kBlockBytes; offset += 4096) {
    mark_written(status, {offset, offset + 4096});
  }
  EXPECT_THAT(status.holes(), ElementsAre());
  EXPECT_EQ(get_allocated_bytes(status), 4 * kBlockBytes);
  EXPECT_EQ(find_hole_offset(status, 5), 4 * kBlockBytes);
  EXPECT_EQ(find_hole_offset(status, 4 * kBlockBytes), std::nullopt);
}

TEST(FileAllocation, SeeksWorkInAFileOfTheMaximumSize) {
  proto::Status status;
  set_file_size(status, kMaxFileBytes);
  mark_written(status, {kBlockBytes + 5, kBlockBytes + 6});
  EXPECT_EQ(get_allocated_bytes(status), kBlockBytes);
  EXPECT_EQ(find_data_offset(status, 0), kBlockBytes);
  EXPECT_EQ(find_data_offset(status, kBlockBytes + 9), kBlockBytes + 9);
  EXPECT_EQ(find_hole_offset(status, kBlockBytes), 2 * kBlockBytes);
  EXPECT_EQ(find_data_offset(status, 2 * kBlockBytes), std::nullopt);
  EXPECT_EQ(find_hole_offset(status, kMaxFileBytes - 1), kMaxFileBytes - 1);
}

TEST(FileAllocation, TheShortestHoleIsUnlistedAboveTheLimit) {
  proto::Status status;
  for (int index = 0; index <= kMaxHoleCount; ++index) {
    const uint64_t offset = status.size_bytes() + ((index == 1 ? 1 : 2) * kBlockBytes);
    mark_written(status, {offset, offset + kBlockBytes});
  }
  EXPECT_EQ(get_run_count(status.holes()), kMaxHoleCount);
  EXPECT_EQ(find_hole_offset(status, 2 * kBlockBytes), 5 * kBlockBytes);
}

TEST(FileAllocation, AReservationCoversEachUnwrittenBlockOnce) {
  const uint64_t block_cost_bytes = get_block_cost(kBlockBytes).bytes;
  proto::Status status;
  mark_written(status, {0, kBlockBytes});
  set_file_size(status, 5 * kBlockBytes);
  const auto get_stored_length = [](uint64_t) { return kBlockBytes; };
  const auto reserve_blocks = [&](uint64_t begin, uint64_t end) {
    add_reserved_range(status, {begin * kBlockBytes, end * kBlockBytes}, {}, get_stored_length);
    return status.reserved_bytes();
  };
  EXPECT_EQ(reserve_blocks(0, 2), block_cost_bytes);
  EXPECT_EQ(reserve_blocks(2, 5), 4 * block_cost_bytes);
  EXPECT_EQ(reserve_blocks(0, 5), 4 * block_cost_bytes);
  mark_punched(status, {4 * kBlockBytes, kMaxFileBytes});
  remove_reserved_range(status, {4 * kBlockBytes, 5 * kBlockBytes}, get_stored_length);
  EXPECT_EQ(status.reserved_bytes(), 3 * block_cost_bytes);
  set_file_size(status, 2 * kBlockBytes);
  remove_reserved_range(status, {2 * kBlockBytes, kMaxFileBytes}, get_stored_length);
  EXPECT_EQ(status.reserved_bytes(), block_cost_bytes);
}

TEST(ReservedRanges, StayExactUpToTheLimitAndAreRefusedBeyondIt) {
  const auto get_stored_length = [](uint64_t) { return uint64_t{0}; };
  const uint64_t block_cost_bytes = get_block_cost(kBlockBytes).bytes;
  proto::Status status;
  for (uint64_t index = 0; index + 1 < kMaxReservedRangeCount; ++index) {
    status.add_reserved_ranges(4 * index * kBlockBytes);
    status.add_reserved_ranges(((4 * index) + 3) * kBlockBytes);
    status.set_reserved_bytes(status.reserved_bytes() + (3 * block_cost_bytes));
  }
  const uint64_t expected_bytes = status.reserved_bytes() - block_cost_bytes;

  remove_reserved_range(status, {kBlockBytes, 2 * kBlockBytes}, get_stored_length);
  EXPECT_EQ(status.reserved_bytes(), expected_bytes);
  EXPECT_FALSE(status.has_unpaid_ranges());
  EXPECT_TRUE(check_reservation_limits(status));

  remove_reserved_range(status, {5 * kBlockBytes, 6 * kBlockBytes}, get_stored_length);
  EXPECT_EQ(check_reservation_limits(status).error().code, std::errc::no_space_on_device);
}

}  // namespace
}  // namespace epochfs
