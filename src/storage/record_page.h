#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace epochfs::storage {

// Sorted records, kept in their stored encoding (docs/formats.md). A page holds few records, so
// searches are linear.
class RecordPage {
 public:
  struct Record {
    std::string_view key;
    // Absent if the value is stored outside the page.
    std::optional<std::string_view> inline_value;
    size_t end_offset = 0;  // The offset of the next record.
  };

  static constexpr size_t kFirstOffset = 1;
  // Limit on a key and on an inline value.
  static constexpr size_t kMaxFieldBytes = UINT16_MAX - 1;

  RecordPage();
  // Terminates the process unless validate_encoding accepts `encoding`.
  explicit RecordPage(std::string encoding);
  // Checks the version, and that the records are complete and ascending.
  [[nodiscard]] static Result<void> validate_encoding(std::string_view encoding);

  [[nodiscard]] const std::string& get_encoding() const { return encoding_; }
  [[nodiscard]] bool is_empty() const { return encoding_.size() == kFirstOffset; }

  // Returns nullopt at the end of the page. Any change to the page invalidates the result.
  [[nodiscard]] std::optional<Record> get_record(size_t offset) const;
  // Returns the offset of the first record whose key is at least `key`.
  [[nodiscard]] size_t find_offset(std::string_view key) const;
  // Returns the record at `offset` if it has `key`.
  [[nodiscard]] std::optional<Record> match_record(size_t offset, std::string_view key) const;

  // `offset` is the result of find_offset(key). Replaces an existing record.
  void put_record(size_t offset, std::string_view key,
                  std::optional<std::string_view> inline_value);
  void erase_record(size_t offset, const Record& record);
  // Moves the records before `min_offset`, or about half of the bytes if that is more, to the
  // result. Returns nullopt if the page has fewer than two records.
  [[nodiscard]] std::optional<RecordPage> split_lower_part(size_t min_offset = 0);

 private:
  std::string encoding_;
  // The start of a record, or the end of the page. Searches for ascending keys continue from here.
  mutable size_t cursor_offset_ = kFirstOffset;
};

}  // namespace epochfs::storage
