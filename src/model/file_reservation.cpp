#include "model/file_reservation.h"

#include <algorithm>

#include "model/limits.h"
#include "model/space.h"

namespace epochfs {
namespace {

// Returns the cost of storing `range`, or at least `limit_bytes`. It begins at a block boundary,
// because a block is stored from its start.
uint64_t get_fill_cost_bytes(const proto::Status& status, const ByteRange& range,
                             const StoredLengthGetter& get_stored_length, uint64_t limit_bytes) {
  const uint64_t file_block_count = get_block_count(status.size_bytes());
  uint64_t cost_bytes = 0;
  for (uint64_t offset = range.begin; offset < range.end && cost_bytes < limit_bytes;) {
    const uint64_t index = offset / kBlockBytes;
    const uint64_t data_index = find_block(status.holes(), index, false);
    const uint64_t data_offset =
        data_index < file_block_count ? std::min(data_index * kBlockBytes, range.end) : range.end;
    if (const uint64_t hole_bytes = data_offset - offset; hole_bytes != 0) {
      cost_bytes += (hole_bytes / kBlockBytes * get_block_cost(kBlockBytes).bytes) +
                    get_block_cost(hole_bytes % kBlockBytes).bytes;
      offset = data_offset;
    } else {
      const uint64_t length_bytes = std::min(kBlockBytes, range.end - offset);
      cost_bytes += (get_block_cost(length_bytes) - get_block_cost(get_stored_length(index))).bytes;
      offset += length_bytes;
    }
  }
  return cost_bytes;
}

// Releases before 0.3.0 change the amount without the ranges.
void normalize_ranges(proto::Status& status) {
  if (status.reserved_bytes() == 0) {
    status.clear_reserved_ranges();
    status.clear_has_unpaid_ranges();
  } else if (status.reserved_ranges().empty()) {
    status.set_has_unpaid_ranges(true);
    insert_blocks(*status.mutable_reserved_ranges(),
                  {0, std::min(status.size_bytes() + status.reserved_bytes(), kMaxFileBytes)});
  }
}

// Sets the amount to what the ranges may need, but to at most `limit_bytes`.
void update_amount(proto::Status& status, const StoredLengthGetter& get_stored_length,
                   uint64_t limit_bytes) {
  uint64_t cost_bytes = 0;
  for (int index = 0; index < get_run_count(status.reserved_ranges()) && cost_bytes < limit_bytes;
       ++index) {
    const BlockRun range = get_run(status.reserved_ranges(), index);
    cost_bytes += get_fill_cost_bytes(status, {range.begin, range.end}, get_stored_length,
                                      limit_bytes - cost_bytes);
  }
  status.set_reserved_bytes(std::min(cost_bytes, limit_bytes));
  normalize_ranges(status);
}

}  // namespace

Result<void> check_reservation_limits(const proto::Status& status) {
  const int range_count = get_run_count(status.reserved_ranges());
  if (status.reserved_bytes() > kMaxReservedBytes || range_count > kMaxReservedRangeCount) {
    return make_error(
        std::errc::no_space_on_device, "reserved_bytes={} exceeds {}, or range_count={} exceeds {}",
        status.reserved_bytes(), kMaxReservedBytes, range_count, kMaxReservedRangeCount);
  }
  return {};
}

uint64_t get_reserved_length(const proto::Status& status, uint64_t block_index) {
  const BlockSet& ranges = status.reserved_ranges();
  if (status.reserved_bytes() == 0 || ranges.empty()) {
    return status.reserved_bytes() == 0 ? 0 : kBlockBytes;
  }
  const uint64_t offset = block_index * kBlockBytes;
  return std::min(kBlockBytes, find_block(ranges, offset, false) - offset);
}

uint64_t get_paid_bytes(const proto::Status& status, const ByteRange& range,
                        const StoredLengthGetter& get_stored_length) {
  const auto get_cost_before = [&](uint64_t end_offset) {
    uint64_t cost_bytes = 0;
    for (int index = 0; index < get_run_count(status.reserved_ranges()); ++index) {
      const BlockRun reserved = get_run(status.reserved_ranges(), index);
      const ByteRange overlap{std::max(reserved.begin, range.begin - (range.begin % kBlockBytes)),
                              std::min(reserved.end, end_offset)};
      cost_bytes += get_fill_cost_bytes(status, overlap, get_stored_length, UINT64_MAX);
    }
    return cost_bytes;
  };
  return status.has_unpaid_ranges()
             ? 0
             : std::min(status.reserved_bytes(),
                        get_cost_before(range.end) - get_cost_before(range.begin));
}

void add_reserved_range(proto::Status& status, const ByteRange& range, const BlockRun& freed,
                        const StoredLengthGetter& get_stored_length) {
  normalize_ranges(status);
  const uint64_t block_end =
      std::min(get_block_count(range.end) * kBlockBytes, status.size_bytes());
  const ByteRange aligned{range.begin - (range.begin % kBlockBytes),
                          std::max(range.end, block_end)};
  const uint64_t other_bytes =
      status.reserved_bytes() - get_paid_bytes(status, aligned, get_stored_length);
  insert_blocks(*status.mutable_holes(), freed);
  insert_blocks(*status.mutable_reserved_ranges(), {aligned.begin, aligned.end});
  update_amount(
      status, get_stored_length,
      other_bytes + get_fill_cost_bytes(status, aligned, get_stored_length, kMaxReservedBytes + 1));
}

void remove_reserved_range(proto::Status& status, const ByteRange& range,
                           const StoredLengthGetter& get_stored_length) {
  normalize_ranges(status);
  erase_blocks(*status.mutable_reserved_ranges(), {range.begin, range.end});
  update_amount(status, get_stored_length, status.reserved_bytes());
}

void consume_reserved_bytes(proto::Status& status, uint64_t size_bytes) {
  status.set_reserved_bytes(status.reserved_bytes() - size_bytes);
  if (status.reserved_bytes() == 0) {
    normalize_ranges(status);
  }
}

}  // namespace epochfs
