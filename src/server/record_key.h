#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/result.h"
#include "server/record_prefix.h"

// A key is a prefix byte followed by big-endian 64-bit fields, so keys sort like their fields.
namespace epochfs::server {

inline constexpr size_t kRecordFieldBytes = sizeof(uint64_t);

// Each encodes `fields` as consecutive big-endian 64-bit integers.
void append_record_fields(std::string& output, std::initializer_list<uint64_t> fields);
[[nodiscard]] std::string encode_record_fields(std::initializer_list<uint64_t> fields);
// Returns field `index` of such a value. A missing field is an error.
[[nodiscard]] Result<uint64_t> decode_record_field(std::string_view value, size_t index);

[[nodiscard]] std::string encode_record_key(RecordPrefix prefix,
                                            std::initializer_list<uint64_t> fields = {});
[[nodiscard]] Result<uint64_t> decode_record_key_field(std::string_view key, size_t index);
[[nodiscard]] inline bool has_record_prefix(std::string_view key, RecordPrefix prefix) {
  return key.starts_with(static_cast<char>(prefix));
}
// Returns the first key after all keys that start with `prefix`.
[[nodiscard]] std::string encode_record_prefix_end(RecordPrefix prefix);

}  // namespace epochfs::server
