#include "fuse/handlers/listing_offsets.h"

#include "model/key.h"

namespace epochfs::fuse {
namespace {

// A short offset counts buckets of positions. A long one is a position with this bias.
constexpr uint64_t kMinLongOffset = uint64_t{1} << 31U;
constexpr uint64_t kMaxPosition = kFirstEntryPosition + (uint64_t{1} << 62U);
static_assert(kFirstEntryPosition + kMaxPosition / client::kListingBucketSize + 1 < kMinLongOffset);
constexpr uint64_t kMinNamedOffset = kMinLongOffset + kMaxPosition + 2;

}  // namespace

// A short offset skips the rest of the entry's bucket. POSIX allows that for an entry that is added
// there during the listing.
uint64_t ListingOffsets::get_next_offset(uint64_t handle, const client::EntryView& entry) {
  if (!entry.is_last_at_position) {
    NamedOffsets& named = handles_[handle];
    const auto [offset, is_new] = named.offsets.try_emplace(std::string(entry.name));
    if (is_new) {
      offset->second = kMinNamedOffset + named_offset_count_++;
      named.cursors[offset->second] = {entry.position, offset->first};
    }
    return offset->second;
  }
  return entry.is_last_in_bucket
             ? kFirstEntryPosition + entry.position / client::kListingBucketSize + 1
             : kMinLongOffset + entry.position + 1;
}

Result<ListingCursor> ListingOffsets::get_cursor(uint64_t handle, uint64_t offset) const {
  if (offset <= kFirstEntryPosition) {
    return ListingCursor{kFirstEntryPosition};
  }
  if (offset < kMinLongOffset) {
    return ListingCursor{(offset - kFirstEntryPosition) * client::kListingBucketSize};
  }
  if (offset < kMinNamedOffset) {
    return ListingCursor{offset - kMinLongOffset};
  }
  const auto named = handles_.find(handle);
  if (named == handles_.end() || !named->second.cursors.contains(offset)) {
    return make_error(std::errc::invalid_argument, "offset={} is not one of handle={}", offset,
                      handle);
  }
  return named->second.cursors.at(offset);
}

}  // namespace epochfs::fuse
