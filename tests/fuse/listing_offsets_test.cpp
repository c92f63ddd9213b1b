#include "fuse/handlers/listing_offsets.h"

#include <gtest/gtest.h>

#include <array>

#include "model/key.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kLastPosition = kFirstEntryPosition + (uint64_t{1} << 62U) - 1;
constexpr std::array kPositions{kFirstEntryPosition, client::kListingBucketSize - 1,
                                client::kListingBucketSize, uint64_t{3} << 60U, kLastPosition};

class ListingOffsetsTest : public testing::Test {
 protected:
  ListingOffsets offsets_;
  uint64_t handle_ = offsets_.open_handle();
};

TEST_F(ListingOffsetsTest, TheLastEntryOfABucketHasAShortOffsetToTheNextBucket) {
  for (const uint64_t position : kPositions) {
    const uint64_t offset =
        offsets_.get_next_offset(handle_, {.position = position, .is_last_in_bucket = true});
    EXPECT_LE(offset, INT32_MAX);
    EXPECT_EQ(offsets_.get_cursor(handle_, offset)->position,
              position - position % client::kListingBucketSize + client::kListingBucketSize);
  }
}

TEST_F(ListingOffsetsTest, AnyOtherOffsetSkipsNoPosition) {
  for (const uint64_t position : kPositions) {
    const uint64_t offset = offsets_.get_next_offset(handle_, {.position = position});
    EXPECT_LE(offset, INT64_MAX);
    EXPECT_EQ(offsets_.get_cursor(handle_, offset)->position, position + 1);
  }
}

TEST_F(ListingOffsetsTest, TheDotEntriesPrecedeAllPositions) {
  for (const uint64_t offset : {0, 1, 2}) {
    EXPECT_EQ(offsets_.get_cursor(handle_, offset)->position, kFirstEntryPosition);
  }
}

TEST_F(ListingOffsetsTest, AnOffsetBetweenEqualPositionsHoldsTheNameUntilTheClose) {
  const client::EntryView entry{
      .name = "a", .position = kLastPosition, .is_last_at_position = false};
  const uint64_t offset = offsets_.get_next_offset(handle_, entry);
  EXPECT_LE(offset, INT64_MAX);
  EXPECT_EQ(offsets_.get_next_offset(handle_, entry), offset);
  EXPECT_EQ(offsets_.get_cursor(handle_, offset)->position, kLastPosition);
  EXPECT_EQ(offsets_.get_cursor(handle_, offset)->previous_name, "a");
  EXPECT_FALSE(offsets_.get_cursor(offsets_.open_handle(), offset));
  offsets_.close_handle(handle_);
  EXPECT_FALSE(offsets_.get_cursor(handle_, offset));
}

}  // namespace
}  // namespace epochfs::fuse
