#include "client/store/packed_page.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/check.h"

namespace epochfs::client {
namespace {

static_assert(std::endian::native == std::endian::little);

// The column descriptors follow it, then the rows, then their `bytes`, then the padding. A
// descriptor is one byte with the widths of the minimum and of a difference, and then the minimum.
struct PageHeader {
  uint64_t slot_mask = 0;
  uint16_t column_count = 0;
  uint16_t row_bytes = 0;
  uint32_t rows_offset = 0;
};

// Two further columns hold the offset and the size of Row::bytes.
constexpr size_t kExtentColumnCount = 2;
// Integers of any width are loaded and stored as whole words.
constexpr size_t kPaddingBytes = sizeof(uint64_t);
constexpr unsigned kWidthBits = 4;

unsigned get_width_bytes(uint64_t value) {
  return (static_cast<unsigned>(std::bit_width(value)) + 7) / 8;
}

struct ColumnRange {
  uint64_t minimum = UINT64_MAX;
  uint64_t maximum = 0;
  unsigned width_bytes = 0;
};

uint64_t read_integer(const char*& input, unsigned width_bytes) {
  uint64_t word = 0;
  std::memcpy(&word, input, sizeof(word));
  input += width_bytes;
  return width_bytes == sizeof(word) ? word : word & ((uint64_t{1} << (8 * width_bytes)) - 1);
}

void write_integer(char*& output, uint64_t value, unsigned width_bytes) {
  std::memcpy(output, &value, sizeof(value));
  output += width_bytes;
}

// Calls `visitor(column_index, value)` for each column of each row. Returns the size of the rows'
// `bytes`.
size_t visit_cells(const PackedPage::Rows& rows, auto visitor) {
  size_t offset = 0;
  for (const Row* row : rows) {
    if (row != nullptr) {
      size_t column_index = 0;
      for (const uint64_t value : row->columns) {
        visitor(column_index++, value);
      }
      visitor(column_index, offset);
      visitor(column_index + 1, row->bytes.size());
      offset += row->bytes.size();
    }
  }
  return offset;
}

PageHeader read_page_header(const std::string& data) {
  PageHeader header;
  std::memcpy(&header, data.data(), sizeof(header));
  return header;
}

}  // namespace

PackedPage::PackedPage(const Rows& rows) {
  PageHeader header{.rows_offset = sizeof(PageHeader)};
  for (unsigned slot_index = 0; slot_index < kSlotCount; ++slot_index) {
    if (const Row* row = rows[slot_index]) {
      CHECK(header.slot_mask == 0 || header.column_count == row->columns.size());
      header.slot_mask |= uint64_t{1} << slot_index;
      header.column_count = static_cast<uint16_t>(row->columns.size());
    }
  }
  CHECK(header.slot_mask != 0);

  absl::InlinedVector<ColumnRange, 64> ranges(header.column_count + kExtentColumnCount);
  const size_t total_bytes = visit_cells(rows, [&](size_t column_index, uint64_t value) {
    ColumnRange& range = ranges[column_index];
    range.minimum = std::min(range.minimum, value);
    range.maximum = std::max(range.maximum, value);
  });
  for (ColumnRange& range : ranges) {
    range.width_bytes = get_width_bytes(range.maximum - range.minimum);
    header.row_bytes = static_cast<uint16_t>(header.row_bytes + range.width_bytes);
    header.rows_offset += 1 + get_width_bytes(range.minimum);
  }

  const auto row_count = static_cast<size_t>(std::popcount(header.slot_mask));
  data_.resize(header.rows_offset + (row_count * header.row_bytes) + total_bytes + kPaddingBytes);
  std::memcpy(data_.data(), &header, sizeof(header));
  char* output = data_.data() + sizeof(header);
  for (const ColumnRange& range : ranges) {
    const unsigned minimum_bytes = get_width_bytes(range.minimum);
    write_integer(output, (minimum_bytes << kWidthBits) | range.width_bytes, 1);
    write_integer(output, range.minimum, minimum_bytes);
  }
  visit_cells(rows, [&](size_t column_index, uint64_t value) {
    const ColumnRange& range = ranges[column_index];
    write_integer(output, value - range.minimum, range.width_bytes);
  });
  for (const Row* row : rows) {
    if (row != nullptr) {
      output = std::ranges::copy(row->bytes, output).out;
    }
  }
}

uint64_t PackedPage::get_slot_mask() const { return read_page_header(data_).slot_mask; }

Row PackedPage::read_row(unsigned slot_index) const {
  const PageHeader header = read_page_header(data_);
  const uint64_t slot_bit = uint64_t{1} << slot_index;
  CHECK((header.slot_mask & slot_bit) != 0, "slot_index={}", slot_index);
  const auto skip_rows = [&](uint64_t slot_mask) {
    return data_.data() + header.rows_offset + (std::popcount(slot_mask) * header.row_bytes);
  };
  const char* descriptor = data_.data() + sizeof(header);
  const char* cell = skip_rows(header.slot_mask & (slot_bit - 1));
  const auto read_cell = [&] {
    const auto widths = static_cast<unsigned>(read_integer(descriptor, 1));
    return read_integer(descriptor, widths >> kWidthBits) +
           read_integer(cell, widths % (1U << kWidthBits));
  };
  Row row;
  row.columns.resize(header.column_count);
  std::ranges::generate(row.columns, read_cell);
  const uint64_t offset = read_cell();
  row.bytes.assign(skip_rows(header.slot_mask) + offset, read_cell());
  return row;
}

}  // namespace epochfs::client
