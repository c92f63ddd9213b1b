#include "client/operation/space_plan.h"

#include <algorithm>

#include "client/operation.h"
#include "model/file_reservation.h"

namespace epochfs::client {

SpacePlan::SpacePlan(const BlockCache& blocks, Inode& inode, const StoredLengthQuery* lengths)
    : blocks_(blocks),
      inode_(inode),
      lengths_(lengths != nullptr && lengths->is_exact(inode) ? lengths : nullptr) {
  if (inode.page_reservation) {
    total_page_growth_ = inode.page_reservation->total_growth;
    unknown_write_bytes_ = inode.page_reservation->unknown_write_bytes;
  }
}

void SpacePlan::add_pages(uint64_t block_index, uint64_t end_offset) {
  page_run_ = {std::min(page_run_.begin, block_index), std::max(page_run_.end, block_index + 1)};
  const Growth growth = compute_growth(block_index, end_offset);
  const bool is_whole_block =
      end_offset >= std::min(inode_.status.size_bytes(), (block_index + 1) * kBlockBytes);
  if (is_whole_block || growth.size_bytes > get_page_growth(block_index).size_bytes) {
    set_page_growth(block_index, growth);
  }
}

void SpacePlan::add_announced_write(const std::optional<ByteRange>& range) {
  const uint64_t file_bytes = inode_.status.size_bytes();
  write_run_.emplace();
  unknown_write_bytes_ = 0;
  if (!range) {
    unknown_write_bytes_ = get_block_cost(std::min(file_bytes, kBlockBytes)).bytes *
                           get_block_count(std::min(file_bytes, kUnknownWriteBytes + kBlockBytes));
  } else if (const uint64_t end_offset = std::min(range->end, file_bytes);
             range->begin < end_offset) {
    write_run_ = {range->begin / kBlockBytes, get_block_count(end_offset)};
    for (uint64_t index = write_run_->begin; index < write_run_->end; ++index) {
      add_pages(index, end_offset);
    }
  }
}

void SpacePlan::add_write(const ByteRange& range) {
  for (uint64_t index = range.begin / kBlockBytes; index < get_block_count(range.end); ++index) {
    const Growth growth = compute_growth(index, range.end);
    // An overestimate would consume what other blocks need, so the grant pays for it.
    const bool may_consume = growth.reserved_bytes != 0 &&
                             (lengths_ != nullptr || blocks_.has_stored_length(inode_, index));
    const uint64_t consumed_bytes = std::min(may_consume ? growth.reserved_bytes : 0,
                                             inode_.status.reserved_bytes() - consumed_bytes_);
    consumed_bytes_ += consumed_bytes;
    charge_bytes_ += growth.size_bytes - consumed_bytes;
    const Growth pages = get_page_growth(index);
    // The pages may have been reserved before the stored length of their block was known.
    const uint64_t max_bytes =
        pages.size_bytes == 0 ? 0 : compute_growth(index, (index + 1) * kBlockBytes).size_bytes;
    const uint64_t size_bytes = std::min(pages.size_bytes, max_bytes);
    set_page_growth(index,
                    {size_bytes - std::min(size_bytes, growth.size_bytes),
                     pages.reserved_bytes - std::min(pages.reserved_bytes, growth.reserved_bytes)});
  }
}

void SpacePlan::add_removal(const ByteRange& range) {
  removed_range_ = range;
  if (!inode_.page_reservation) {
    return;
  }
  const auto& growths = inode_.page_reservation->block_growths;
  for (auto element = growths.lower_bound(range.begin / kBlockBytes);
       element != growths.end() && element->first < get_block_count(range.end); ++element) {
    const auto& [index, pages] = *element;
    const uint64_t kept_bytes =
        index * kBlockBytes < range.begin ? compute_growth(index, range.begin).size_bytes : 0;
    set_page_growth(index, {std::min(pages.size_bytes, kept_bytes), pages.reserved_bytes});
  }
}

ShardCost SpacePlan::get_charge() const {
  return {get_shard_id(inode_.inode_id), Space{charge_bytes_}};
}

ShardCost SpacePlan::get_needed_space() const {
  const Space held{inode_.page_reservation ? inode_.page_reservation->held_bytes : 0};
  return {get_shard_id(inode_.inode_id), Space{charge_bytes_ + get_held_bytes()} - held};
}

void SpacePlan::update_pages(SpaceGrants& grants) const {
  if (!inode_.page_reservation) {
    return;
  }
  for (const auto& [block_index, growth] : page_changes_) {
    if (growth.size_bytes == 0) {
      inode_.page_reservation->block_growths.erase(block_index);
    } else {
      inode_.page_reservation->block_growths[block_index] = growth;
    }
  }
  PageReservation& reservation = *inode_.page_reservation;
  reservation.total_growth = total_page_growth_;
  reservation.unknown_write_bytes = unknown_write_bytes_;
  reservation.write_run = write_run_.value_or(reservation.write_run);
  reservation.keep_blocks(page_run_);
  if (removed_range_) {
    reservation.full_block_count =
        std::min(reservation.full_block_count, removed_range_->begin / kBlockBytes);
  }
  grants.set_held_bytes(inode_, get_held_bytes());
}

// The remaining pages lie in the remaining ranges, so the remaining amount still covers them.
void SpacePlan::update_status() const {
  consume_reserved_bytes(inode_.status, consumed_bytes_);
  if (removed_range_) {
    remove_reserved_range(inode_.status, *removed_range_, [this](uint64_t block_index) {
      return blocks_.get_stored_length(inode_, block_index);
    });
  }
}

SpacePlan::Growth SpacePlan::compute_growth(uint64_t block_index, uint64_t end_offset) const {
  const uint64_t length_bytes = std::min(kBlockBytes, end_offset - (block_index * kBlockBytes));
  const uint64_t reserved_length =
      std::min(length_bytes, get_reserved_length(inode_.status, block_index));
  const Space stored =
      get_block_cost(lengths_ != nullptr ? lengths_->get_stored_length(blocks_, inode_, block_index)
                                         : blocks_.get_stored_length(inode_, block_index));
  return {(get_block_cost(length_bytes) - stored).bytes,
          (get_block_cost(reserved_length) - stored).bytes};
}

SpacePlan::Growth SpacePlan::get_page_growth(uint64_t block_index) const {
  if (!inode_.page_reservation) {
    return {};
  }
  const auto& growths = inode_.page_reservation->block_growths;
  const auto element = growths.find(block_index);
  return element == growths.end() ? Growth{} : element->second;
}

void SpacePlan::set_page_growth(uint64_t block_index, const Growth& growth) {
  const Growth previous = get_page_growth(block_index);
  const Growth next{growth.size_bytes, std::min(growth.size_bytes, growth.reserved_bytes)};
  if (next.size_bytes != previous.size_bytes || next.reserved_bytes != previous.reserved_bytes) {
    total_page_growth_.size_bytes += next.size_bytes - previous.size_bytes;
    total_page_growth_.reserved_bytes += next.reserved_bytes - previous.reserved_bytes;
    page_changes_.emplace_back(block_index, next);
  }
}

uint64_t SpacePlan::get_held_bytes() const {
  return total_page_growth_.get_uncovered_bytes(inode_.status.reserved_bytes() - consumed_bytes_) +
         unknown_write_bytes_;
}

bool is_fully_stored(const BlockCache& blocks, Inode& inode) {
  uint64_t& block_count = inode.page_reservation->full_block_count;
  const uint64_t file_bytes = inode.status.size_bytes();
  while (block_count < file_bytes / kBlockBytes &&
         blocks.get_stored_length(inode, block_count) == kBlockBytes) {
    ++block_count;
  }
  return (block_count * kBlockBytes) + blocks.get_stored_length(inode, block_count) >= file_bytes;
}

void limit_reservation(Inode& inode, uint64_t limit_bytes) {
  if (inode.page_reservation) {
    limit_bytes = std::max(limit_bytes, inode.page_reservation->total_growth.reserved_bytes);
  }
  if (inode.status.reserved_bytes() > limit_bytes) {
    consume_reserved_bytes(inode.status, inode.status.reserved_bytes() - limit_bytes);
  }
}

}  // namespace epochfs::client
