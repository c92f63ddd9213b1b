#include "fuse/handlers/listing_offsets.h"

#include "model/key.h"

namespace epochfs::fuse {
namespace {

// A short offset counts buckets of positions. A long one is a position with this bias.
constexpr uint64_t kMinLongOffset = uint64_t{1} << 31U;
constexpr uint64_t kMaxPosition = kFirstEntryPosition + (uint64_t{1} << 62U);
static_assert(kFirstEntryPosition + kMaxPosition / client::kListingBucketSize + 1 < kMinLongOffset);

}  // namespace

// A short offset skips the rest of the entry's bucket. POSIX allows that for an entry that is added
// there during the listing.
uint64_t get_next_offset(const client::EntryView& entry) {
  return entry.is_last_in_bucket
             ? kFirstEntryPosition + entry.position / client::kListingBucketSize + 1
             : kMinLongOffset + entry.position + 1;
}

uint64_t get_first_position(uint64_t offset) {
  if (offset <= kFirstEntryPosition) {
    return kFirstEntryPosition;
  }
  return offset < kMinLongOffset ? (offset - kFirstEntryPosition) * client::kListingBucketSize
                                 : offset - kMinLongOffset;
}

}  // namespace epochfs::fuse
