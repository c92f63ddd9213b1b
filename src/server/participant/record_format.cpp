#include "server/participant/record_format.h"

#include "model/limits.h"

namespace epochfs::server {
namespace {

constexpr size_t kEntryNameOffset = 1 + (2 * kRecordFieldBytes);

}  // namespace

std::string encode_inode_key(InodeId inode_id) {
  return encode_record_key(RecordPrefix::kObject, {inode_id});
}

Result<void> decode_inode_record(std::string_view value, proto::Object& record) {
  if (!record.ParseFromArray(value.data(), static_cast<int>(value.size())) ||
      !record.has_access() || !record.has_status()) {
    return make_error(std::errc::bad_message, "inode record of size_bytes={} is not an Object",
                      value.size());
  }
  return {};
}

bool is_stored_inline(proto::FileType type, uint64_t size_bytes) {
  return type == proto::FILE_TYPE_REGULAR && size_bytes <= kMaxInlineDataBytes;
}

void append_entry_key(std::string& output, Key key, std::string_view name) {
  output.push_back(static_cast<char>(RecordPrefix::kObject));
  append_record_fields(output, {key.inode_id, key.position});
  output.append(name);
}

std::string encode_entry_key(InodeId directory_id, std::string_view name) {
  std::string key;
  key.reserve(kEntryNameOffset + name.size());
  append_entry_key(key, {directory_id, get_entry_position(name)}, name);
  return key;
}

std::string encode_entry_value(InodeId child_id, proto::FileType child_type) {
  std::string value = encode_record_fields({child_id});
  value.push_back(static_cast<char>(child_type));
  return value;
}

bool is_entry_key(std::string_view key) { return key.size() > kEntryNameOffset; }

Result<EntryRecord> decode_entry_record(std::string_view key, std::string_view value) {
  if (!is_entry_key(key) || value.size() != kRecordFieldBytes + 1) {
    return make_error(std::errc::bad_message, "entry record has key_bytes={} and value_bytes={}",
                      key.size(), value.size());
  }
  return EntryRecord{.key = {*decode_record_key_field(key, 0), *decode_record_key_field(key, 1)},
                     .name = key.substr(kEntryNameOffset),
                     .child_id = *decode_record_field(value, 0),
                     .child_type = static_cast<proto::FileType>(value.back())};
}

}  // namespace epochfs::server
