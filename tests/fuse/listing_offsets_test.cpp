#include "fuse/handlers/listing_offsets.h"

#include <gtest/gtest.h>

#include <array>

#include "model/key.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kLastPosition = kFirstEntryPosition + (uint64_t{1} << 62U) - 1;
constexpr std::array kPositions{kFirstEntryPosition, client::kListingBucketSize - 1,
                                client::kListingBucketSize, uint64_t{3} << 60U, kLastPosition};

TEST(ListingOffsets, TheLastEntryOfABucketHasAShortOffsetToTheNextBucket) {
  for (const uint64_t position : kPositions) {
    const uint64_t offset = get_next_offset({.position = position, .is_last_in_bucket = true});
    EXPECT_LE(offset, INT32_MAX);
    EXPECT_EQ(get_first_position(offset),
              position - position % client::kListingBucketSize + client::kListingBucketSize);
  }
}

TEST(ListingOffsets, AnyOtherOffsetSkipsNoPosition) {
  for (const uint64_t position : kPositions) {
    const uint64_t offset = get_next_offset({.position = position});
    EXPECT_LE(offset, INT64_MAX);
    EXPECT_EQ(get_first_position(offset), position + 1);
  }
}

TEST(ListingOffsets, TheDotEntriesPrecedeAllPositions) {
  for (const uint64_t offset : {0, 1, 2}) {
    EXPECT_EQ(get_first_position(offset), kFirstEntryPosition);
  }
}

}  // namespace
}  // namespace epochfs::fuse
