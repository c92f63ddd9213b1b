#include "server/participant/part_cursor.h"

#include <array>
#include <string>

#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

std::string encode_cursor_key(SessionId session_id) {
  return encode_record_key(RecordPrefix::kPartCursor, {session_id});
}

}  // namespace

Result<PartCursor> decode_part_cursor(std::string_view value) {
  std::array<uint64_t, 8> fields{};
  for (size_t index = 0; index < fields.size(); ++index) {
    ASSIGN_OR_RETURN(fields[index], decode_record_field(value, index));
  }
  return PartCursor{.last_sequence = fields[0],
                    .inode_id = fields[1],
                    .has_attributes = fields[2] != 0,
                    .item_index = fields[3],
                    .consumed_charge = {fields[4], fields[5]},
                    .freed_space = {fields[6], fields[7]}};
}

std::optional<PartCursor> read_part_cursor(const storage::RecordStore& records,
                                           SessionId session_id) {
  const std::optional<std::string> value = records.get_value(encode_cursor_key(session_id));
  return value ? std::optional(require_well_formed(decode_part_cursor(*value))) : std::nullopt;
}

void write_part_cursor(storage::RecordStore& records, SessionId session_id,
                       const PartCursor& cursor) {
  records.put_record(
      encode_cursor_key(session_id),
      encode_record_fields({cursor.last_sequence, cursor.inode_id, cursor.has_attributes ? 1U : 0U,
                            cursor.item_index, cursor.consumed_charge.bytes,
                            cursor.consumed_charge.inodes, cursor.freed_space.bytes,
                            cursor.freed_space.inodes}));
}

void erase_part_cursor(storage::RecordStore& records, SessionId session_id) {
  records.erase_record(encode_cursor_key(session_id));
}

}  // namespace epochfs::server
