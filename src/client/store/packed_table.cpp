#include "client/store/packed_table.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace epochfs::client {
namespace {

constexpr uint64_t kPageIndexBytes = 80;
// The allocator rounds a size up by this fraction on average.
constexpr uint64_t kRoundingDivisor = 8;
// A page is compacted when only this fraction of its rows is live.
constexpr int kCompactionDivisor = 4;

}  // namespace

uint64_t PackedTable::get_slot_mask(uint64_t page_index) const {
  const auto entry = pages_.find(page_index);
  return entry == pages_.end() ? 0 : entry->second.live_mask;
}

bool PackedTable::has_row(InodeId inode_id) const {
  return (get_slot_mask(get_page_index(inode_id)) & get_slot_bit(inode_id)) != 0;
}

std::optional<Row> PackedTable::find_row(InodeId inode_id) const {
  const auto entry = pages_.find(get_page_index(inode_id));
  if (entry == pages_.end() || (entry->second.live_mask & get_slot_bit(inode_id)) == 0) {
    return std::nullopt;
  }
  return entry->second.page.read_row(get_slot_index(inode_id));
}

std::optional<InodeId> PackedTable::find_next_id(InodeId first_id) const {
  const uint64_t page_index = get_page_index(first_id);
  for (auto entry = pages_.lower_bound(page_index); entry != pages_.end(); ++entry) {
    const uint64_t skipped_mask = entry->first == page_index ? get_slot_bit(first_id) - 1 : 0;
    if (const uint64_t mask = entry->second.live_mask & ~skipped_mask; mask != 0) {
      return (entry->first * PackedPage::kSlotCount) +
             static_cast<unsigned>(std::countr_zero(mask));
    }
  }
  return std::nullopt;
}

std::optional<InodeId> PackedTable::find_previous_id(InodeId end_id) const {
  const uint64_t page_index = get_page_index(end_id);
  for (auto entry = pages_.upper_bound(page_index); entry != pages_.begin();) {
    --entry;
    const uint64_t lower_mask = entry->first == page_index ? get_slot_bit(end_id) - 1 : UINT64_MAX;
    if (const uint64_t mask = entry->second.live_mask & lower_mask; mask != 0) {
      return (entry->first * PackedPage::kSlotCount) + static_cast<unsigned>(std::bit_width(mask)) -
             1;
    }
  }
  return std::nullopt;
}

void PackedTable::insert_rows(std::span<const Element> elements) {
  if (elements.empty()) {
    return;
  }
  const uint64_t page_index = get_page_index(elements.front().first);
  const auto entry = pages_.find(page_index);
  uint64_t live_mask = entry == pages_.end() ? 0 : entry->second.live_mask;
  for (const Element& element : elements) {
    const InodeId inode_id = element.first;
    CHECK(get_page_index(inode_id) == page_index && (live_mask & get_slot_bit(inode_id)) == 0,
          "inode_id={}", inode_id);
    live_mask |= get_slot_bit(inode_id);
  }
  row_count_ += elements.size();
  const auto is_stored = [&](const Element& element) {
    const PackedPage& page = entry->second.page;
    return (page.get_slot_mask() & get_slot_bit(element.first)) != 0 &&
           page.read_row(get_slot_index(element.first)) == element.second;
  };
  if (entry != pages_.end() && std::ranges::all_of(elements, is_stored)) {
    entry->second.live_mask = live_mask;
  } else {
    rewrite_page(page_index, elements);
  }
}

void PackedTable::erase_row(InodeId inode_id) {
  const auto entry = pages_.find(get_page_index(inode_id));
  if (entry == pages_.end() || (entry->second.live_mask & get_slot_bit(inode_id)) == 0) {
    return;
  }
  auto& [page, live_mask] = entry->second;
  live_mask &= ~get_slot_bit(inode_id);
  --row_count_;
  if (live_mask == 0) {
    page_bytes_ -= page.get_size_bytes();
    pages_.erase(entry);
  } else if (std::popcount(live_mask) * kCompactionDivisor <= std::popcount(page.get_slot_mask())) {
    rewrite_page(entry->first, {});
  }
}

void PackedTable::rewrite_page(uint64_t page_index, std::span<const Element> elements) {
  std::array<Row, PackedPage::kSlotCount> live_rows;
  PackedPage::Rows rows{};
  if (const auto entry = pages_.find(page_index); entry != pages_.end()) {
    for (uint64_t mask = entry->second.live_mask; mask != 0; mask &= mask - 1) {
      const auto slot_index = static_cast<unsigned>(std::countr_zero(mask));
      live_rows[slot_index] = entry->second.page.read_row(slot_index);
      rows[slot_index] = &live_rows[slot_index];
    }
    page_bytes_ -= entry->second.page.get_size_bytes();
  }
  for (const auto& [inode_id, row] : elements) {
    rows[get_slot_index(inode_id)] = &row;
  }
  PackedPage page(rows);
  page_bytes_ += page.get_size_bytes();
  const uint64_t live_mask = page.get_slot_mask();
  pages_.insert_or_assign(page_index, PageEntry{std::move(page), live_mask});
}

uint64_t PackedTable::get_memory_bytes() const {
  return page_bytes_ + (page_bytes_ / kRoundingDivisor) + (kPageIndexBytes * pages_.size());
}

}  // namespace epochfs::client
