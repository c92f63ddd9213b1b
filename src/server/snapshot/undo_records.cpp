#include "server/snapshot/undo_records.h"

#include <algorithm>

#include "model/space.h"
#include "server/participant/block_records.h"
#include "server/participant/record_format.h"

namespace epochfs::server {

std::string encode_undo_key(SnapshotNumber number, std::string_view key) {
  return encode_record_key(RecordPrefix::kUndo, {number}).append(key);
}

std::string_view get_original_key(std::string_view undo_key) {
  return undo_key.substr(std::min(undo_key.size(), 1 + kRecordFieldBytes));
}

bool is_versioned_key(std::string_view key) {
  return has_record_prefix(key, RecordPrefix::kObject) ||
         has_record_prefix(key, RecordPrefix::kBlockLength) ||
         has_record_prefix(key, RecordPrefix::kGarbage);
}

InodeId decode_owner_id(std::string_view key) {
  return require_well_formed(decode_record_key_field(key, 0));
}

bool is_inode_key(std::string_view key) {
  return has_record_prefix(key, RecordPrefix::kObject) && !is_entry_key(key);
}

Result<uint64_t> get_retained_bytes(std::string_view key, std::string_view value) {
  if (value.empty() || has_record_prefix(key, RecordPrefix::kGarbage)) {
    return 0;
  }
  if (has_record_prefix(key, RecordPrefix::kBlockLength)) {
    ASSIGN_OR_RETURN(const BlockHeader header, decode_block_header(value));
    return get_block_cost(header.length_bytes).bytes;
  }
  if (is_entry_key(key)) {
    ASSIGN_OR_RETURN(const EntryRecord entry, decode_entry_record(key, value));
    return get_entry_cost(entry.name).bytes;
  }
  proto::Object record;
  RETURN_IF_ERROR(decode_inode_record(value, record));
  return (get_record_cost(record) - get_reservation_cost(record.status())).bytes;
}

}  // namespace epochfs::server
