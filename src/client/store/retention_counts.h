#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>

#include "client/store/packed_table.h"

namespace epochfs::client {

// For each object, the number of times that the eviction clock passes it before it evicts it. The
// counts are outside the immutable pages, and the clock passes a whole page in one step.
class RetentionCounts {
 public:
  static constexpr unsigned kMaxCount = 2;

  void set_count(InodeId inode_id, unsigned count) {
    const auto page = pages_.try_emplace(get_page_index(inode_id)).first;
    const uint64_t slot_bit = get_slot_bit(inode_id);
    auto& [nonzero_mask, maximum_mask] = page->second;
    nonzero_mask = count != 0 ? nonzero_mask | slot_bit : nonzero_mask & ~slot_bit;
    maximum_mask = count == kMaxCount ? maximum_mask | slot_bit : maximum_mask & ~slot_bit;
    if (nonzero_mask == 0) {
      pages_.erase(page);
    }
  }

  // Decrements the nonzero counts of a page, and returns the mask of their slots.
  uint64_t decrement_counts(uint64_t page_index) {
    const auto page = pages_.find(page_index);
    if (page == pages_.end()) {
      return 0;
    }
    const Masks previous = std::exchange(page->second, {.nonzero_mask = page->second.maximum_mask});
    if (previous.maximum_mask == 0) {
      pages_.erase(page);
    }
    return previous.nonzero_mask;
  }

 private:
  struct Masks {
    uint64_t nonzero_mask = 0;
    uint64_t maximum_mask = 0;
  };

  absl::flat_hash_map<uint64_t, Masks> pages_;  // By page index.
};

}  // namespace epochfs::client
