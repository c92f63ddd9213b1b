#include "server/record_key.h"

#include <endian.h>

#include <cstring>

namespace epochfs::server {

void append_record_fields(std::string& output, std::initializer_list<uint64_t> fields) {
  size_t offset = output.size();
  output.resize(offset + (fields.size() * kRecordFieldBytes));
  for (const uint64_t field : fields) {
    const uint64_t big_endian_field = htobe64(field);
    std::memcpy(&output[offset], &big_endian_field, kRecordFieldBytes);
    offset += kRecordFieldBytes;
  }
}

std::string encode_record_fields(std::initializer_list<uint64_t> fields) {
  std::string value;
  append_record_fields(value, fields);
  return value;
}

Result<uint64_t> decode_record_field(std::string_view value, size_t index) {
  if (value.size() < (index + 1) * kRecordFieldBytes) {
    return make_error(std::errc::bad_message, "size_bytes={} is too short for field index={}",
                      value.size(), index);
  }
  uint64_t big_endian_field = 0;
  std::memcpy(&big_endian_field, &value[index * kRecordFieldBytes], kRecordFieldBytes);
  return be64toh(big_endian_field);
}

std::string encode_record_key(RecordPrefix prefix, std::initializer_list<uint64_t> fields) {
  std::string key(1, static_cast<char>(prefix));
  append_record_fields(key, fields);
  return key;
}

Result<uint64_t> decode_record_key_field(std::string_view key, size_t index) {
  return decode_record_field(key.substr(key.empty() ? 0 : 1), index);
}

std::string encode_record_prefix_end(RecordPrefix prefix) {
  return {static_cast<char>(static_cast<char>(prefix) + 1)};
}

}  // namespace epochfs::server
