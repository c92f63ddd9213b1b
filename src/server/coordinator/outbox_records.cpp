#include "server/coordinator/outbox_records.h"

#include "server/record_key.h"

namespace epochfs::server {

std::string encode_outbox_key(const PartId& id) {
  return encode_record_key(RecordPrefix::kOutbox, {id.session_id, id.shard_id, id.last_sequence});
}

std::string encode_chunk_key(const PartId& id, uint64_t chunk_index) {
  return encode_record_key(RecordPrefix::kStagedChunk,
                           {id.session_id, id.shard_id, id.last_sequence, chunk_index});
}

Result<PartId> decode_part_id(std::string_view key) {
  PartId id;
  ASSIGN_OR_RETURN(id.session_id, decode_record_key_field(key, 0));
  ASSIGN_OR_RETURN(id.shard_id, decode_record_key_field(key, 1));
  ASSIGN_OR_RETURN(id.last_sequence, decode_record_key_field(key, 2));
  return id;
}

Result<proto::BatchPart> read_outbox_part(const storage::KeyValueReader& records, const PartId& id,
                                          std::string_view value) {
  std::string chunks;
  if (value.empty()) {
    records.scan_range(encode_chunk_key(id, 0), encode_chunk_key(id, UINT64_MAX),
                       [&](std::string_view, std::string_view chunk) {
                         chunks += chunk;
                         return true;
                       });
    value = chunks;
  }
  return parse_outbox_part(id, value);
}

Result<proto::BatchPart> parse_outbox_part(const PartId& id, std::string_view bytes) {
  proto::BatchPart part;
  if (!part.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      part.change_set().last_sequence() != id.last_sequence) {
    return make_error(
        std::errc::bad_message,
        "the outbox record of session_id={} shard_id={} last_sequence={} is malformed",
        id.session_id, id.shard_id, id.last_sequence);
  }
  return part;
}

}  // namespace epochfs::server
