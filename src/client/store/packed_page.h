#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

#include "client/store/row.h"

namespace epochfs::client {

// An immutable byte string with up to 64 rows in frame-of-reference encoding: each column stores
// its minimum once, and each row its difference from that, in the fewest bytes that fit all rows.
// A constant column takes no bytes per row, and a row is read without decoding the others. Equal
// rows give equal bytes. journal/packed-store.md has the layout.
class PackedPage {
 public:
  static constexpr unsigned kSlotCount = 64;
  using Rows = std::array<const Row*, kSlotCount>;  // Null for an empty slot.

  // `rows` must contain at least one row.
  explicit PackedPage(const Rows& rows);

  // Bit i is set if slot i has a row.
  [[nodiscard]] uint64_t get_slot_mask() const;
  // The slot must have a row.
  [[nodiscard]] Row read_row(unsigned slot_index) const;
  [[nodiscard]] size_t get_size_bytes() const { return data_.size(); }

 private:
  std::string data_;
};

}  // namespace epochfs::client
