#include "storage/record_page.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/binary_struct.h"

namespace epochfs::storage {
namespace {

constexpr char kPageVersion = 1;
// In `value_bytes`: the value is stored outside the page.
constexpr uint16_t kExternalValue = UINT16_MAX;

struct RecordHeader {
  uint16_t key_bytes;
  uint16_t value_bytes;

  [[nodiscard]] size_t get_record_bytes() const {
    return sizeof(RecordHeader) + key_bytes + (value_bytes == kExternalValue ? 0 : value_bytes);
  }
};

// Equivalent to `left < right`, but compares whole words without calling memcmp.
bool is_less(std::string_view left, std::string_view right) {
  while (left.size() >= sizeof(uint64_t) && right.size() >= sizeof(uint64_t)) {
    const auto left_word = decode_struct<uint64_t>(left);
    const auto right_word = decode_struct<uint64_t>(right);
    if (left_word != right_word) {
      return __builtin_bswap64(left_word) < __builtin_bswap64(right_word);
    }
    left.remove_prefix(sizeof(uint64_t));
    right.remove_prefix(sizeof(uint64_t));
  }
  return std::lexicographical_compare(left.begin(), left.end(), right.begin(), right.end(),
                                      std::char_traits<char>::lt);
}

}  // namespace

RecordPage::RecordPage() : encoding_(1, kPageVersion) {}

RecordPage::RecordPage(std::string encoding) : encoding_(std::move(encoding)) {
  const Result<void> result = validate_encoding(encoding_);
  CHECK(result.has_value(), "{}", result.error().message);
}

Result<void> RecordPage::validate_encoding(std::string_view encoding) {
  if (!encoding.starts_with(kPageVersion)) {
    return make_error(std::errc::not_supported, "page has unknown format version={}, expected {}",
                      encoding.empty() ? -1 : int{encoding[0]}, int{kPageVersion});
  }
  std::optional<std::string_view> previous_key;
  size_t offset = kFirstOffset;
  while (offset + sizeof(RecordHeader) <= encoding.size()) {
    const auto header = decode_struct<RecordHeader>(encoding.substr(offset));
    const std::string_view key = encoding.substr(offset + sizeof(header), header.key_bytes);
    if (previous_key && !is_less(*previous_key, key)) {
      break;
    }
    previous_key = key;
    offset += header.get_record_bytes();
  }
  if (offset != encoding.size()) {
    return make_error(std::errc::bad_message, "page of size_bytes={} is malformed at offset={}",
                      encoding.size(), offset);
  }
  return {};
}

std::optional<RecordPage::Record> RecordPage::get_record(size_t offset) const {
  if (offset >= encoding_.size()) {
    return std::nullopt;
  }
  const std::string_view encoding = encoding_;
  const auto header = decode_struct<RecordHeader>(encoding.substr(offset));
  offset += sizeof(header);
  Record record{.key = encoding.substr(offset, header.key_bytes)};
  offset += header.key_bytes;
  if (header.value_bytes != kExternalValue) {
    record.inline_value = encoding.substr(offset, header.value_bytes);
    offset += header.value_bytes;
  }
  record.end_offset = offset;
  return record;
}

// The hot loop of every access, so it decodes only the headers and keys.
size_t RecordPage::find_offset(std::string_view key) const {
  const std::string_view encoding = encoding_;
  const auto skip_lower_records = [&](size_t offset) {
    while (offset < encoding.size()) {
      const auto header = decode_struct<RecordHeader>(encoding.substr(offset));
      if (!is_less(encoding.substr(offset + sizeof(header), header.key_bytes), key)) {
        break;
      }
      cursor_offset_ = offset;
      offset += header.get_record_bytes();
    }
    return offset;
  };
  const size_t start_offset = cursor_offset_;
  const size_t offset = skip_lower_records(start_offset);
  if (offset != start_offset || start_offset == kFirstOffset) {
    return offset;
  }
  cursor_offset_ = kFirstOffset;
  return skip_lower_records(kFirstOffset);
}

std::optional<RecordPage::Record> RecordPage::match_record(size_t offset,
                                                           std::string_view key) const {
  const std::optional<Record> record = get_record(offset);
  return record && record->key == key ? record : std::nullopt;
}

void RecordPage::put_record(size_t offset, std::string_view key,
                            std::optional<std::string_view> inline_value) {
  const std::string_view value = inline_value.value_or("");
  CHECK(key.size() <= kMaxFieldBytes && value.size() <= kMaxFieldBytes);
  const RecordHeader header{static_cast<uint16_t>(key.size()),
                            inline_value ? static_cast<uint16_t>(value.size()) : kExternalValue};
  const std::optional<Record> old_record = match_record(offset, key);
  cursor_offset_ = std::min(cursor_offset_, offset);
  encoding_.replace(offset, old_record ? old_record->end_offset - offset : 0,
                    sizeof(header) + key.size() + value.size(), '\0');
  for (const std::string_view field : {get_struct_bytes(header), key, value}) {
    offset += field.copy(encoding_.data() + offset, field.size());
  }
}

void RecordPage::erase_record(size_t offset, const Record& record) {
  cursor_offset_ = std::min(cursor_offset_, offset);
  encoding_.erase(offset, record.end_offset - offset);
}

std::optional<RecordPage> RecordPage::split_lower_part(size_t min_offset) {
  min_offset = std::max(min_offset, (encoding_.size() / 2) + 1);
  size_t split_offset = kFirstOffset;
  for (auto record = get_record(split_offset);
       record && record->end_offset < encoding_.size() && split_offset < min_offset;
       record = get_record(split_offset)) {
    split_offset = record->end_offset;
  }
  if (split_offset == kFirstOffset) {
    return std::nullopt;
  }
  RecordPage lower_page;
  lower_page.encoding_.assign(encoding_, 0, split_offset);
  cursor_offset_ = kFirstOffset;
  encoding_.erase(kFirstOffset, split_offset - kFirstOffset);
  return lower_page;
}

}  // namespace epochfs::storage
