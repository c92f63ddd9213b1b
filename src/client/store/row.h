#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <type_traits>

#include "base/units.h"

namespace epochfs::client {

// One record of a PackedPage. All rows of a page have the same number of columns.
struct Row {
  absl::InlinedVector<uint64_t, 48> columns;
  std::string bytes;

  friend bool operator==(const Row&, const Row&) = default;
};

// Appends integers, time points and optionals of those to the columns of a row.
class ColumnWriter {
 public:
  explicit ColumnWriter(Row& row) : row_(row) {}

  void write_fields(const auto&... fields) { (write_field(fields), ...); }

 private:
  void write_field(TimePoint field) { write_field(field.time_since_epoch().count()); }
  template <typename Field>
  void write_field(const std::optional<Field>& field) {
    write_fields(field.has_value(), field.value_or(Field{}));
  }
  template <typename Field>
    requires std::is_scalar_v<Field>
  void write_field(Field field) {
    row_.columns.push_back(static_cast<uint64_t>(field));
  }

  Row& row_;
};

// Reads the fields that a ColumnWriter has written, in the same order.
class ColumnReader {
 public:
  explicit ColumnReader(const Row& row) : row_(row) {}

  void read_fields(auto&... fields) { (read_field(fields), ...); }
  template <typename Field = uint64_t>
  Field read_value() {
    return static_cast<Field>(row_.columns[next_index_++]);
  }

 private:
  void read_field(TimePoint& field) {
    field = TimePoint(TimePoint::duration(read_value<TimePoint::rep>()));
  }
  template <typename Field>
  void read_field(std::optional<Field>& field) {
    const bool has_value = read_value<bool>();
    read_field(field.emplace());
    if (!has_value) {
      field.reset();
    }
  }
  template <typename Field>
    requires std::is_scalar_v<Field>
  void read_field(Field& field) {
    field = read_value<Field>();
  }

  const Row& row_;
  size_t next_index_ = 0;
};

}  // namespace epochfs::client
