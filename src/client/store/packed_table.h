#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "client/store/packed_page.h"
#include "model/identifiers.h"

namespace epochfs::client {

// Each page holds an aligned run of ids.
[[nodiscard]] constexpr uint64_t get_page_index(InodeId inode_id) {
  return inode_id / PackedPage::kSlotCount;
}
[[nodiscard]] constexpr unsigned get_slot_index(InodeId inode_id) {
  return inode_id % PackedPage::kSlotCount;
}
[[nodiscard]] constexpr uint64_t get_slot_bit(InodeId inode_id) {
  return uint64_t{1} << get_slot_index(inode_id);
}

// An ordered map from inode ids to rows, in PackedPages.
class PackedTable {
 public:
  using Element = std::pair<InodeId, Row>;

  // Bit i is set if the table has the id of slot i of the page.
  [[nodiscard]] uint64_t get_slot_mask(uint64_t page_index) const;
  [[nodiscard]] bool has_row(InodeId inode_id) const;
  [[nodiscard]] std::optional<Row> find_row(InodeId inode_id) const;
  // Returns the lowest id that is not below `first_id`.
  [[nodiscard]] std::optional<InodeId> find_next_id(InodeId first_id) const;
  // Returns the highest id below `end_id`.
  [[nodiscard]] std::optional<InodeId> find_previous_id(InodeId end_id) const;

  // The ids must be distinct, absent and in one page. The page is rewritten, unless it still stores
  // all these rows from before their erasure.
  void insert_rows(std::span<const Element> elements);
  // Does nothing if the id is absent.
  void erase_row(InodeId inode_id);

  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  // An estimate that includes the index.
  [[nodiscard]] uint64_t get_memory_bytes() const;

 private:
  struct PageEntry {
    PackedPage page;
    uint64_t live_mask = 0;  // The slots whose rows are not erased. Never 0.
  };

  // Replaces the page with one that has its live rows and `elements`.
  void rewrite_page(uint64_t page_index, std::span<const Element> elements);

  absl::btree_map<uint64_t, PageEntry> pages_;  // By page index.
  uint64_t row_count_ = 0;
  uint64_t page_bytes_ = 0;
};

}  // namespace epochfs::client
