#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/peer.pb.h"
#include "storage/key_value_store.h"

// An outbox record holds a BatchPart. It is empty if the part was staged: the part's chunks then
// hold its serialization.
namespace epochfs::server {

struct PartId {
  SessionId session_id = 0;
  ShardId shard_id = 0;
  Sequence last_sequence = 0;

  friend auto operator<=>(const PartId&, const PartId&) = default;
};

[[nodiscard]] std::string encode_outbox_key(const PartId& id);
[[nodiscard]] std::string encode_chunk_key(const PartId& id, uint64_t chunk_index);
// Accepts both kinds of key.
[[nodiscard]] Result<PartId> decode_part_id(std::string_view key);

[[nodiscard]] Result<proto::BatchPart> parse_outbox_part(const PartId& id, std::string_view bytes);
// `value` is that of the part's outbox record.
[[nodiscard]] Result<proto::BatchPart> read_outbox_part(const storage::KeyValueReader& records,
                                                        const PartId& id, std::string_view value);

}  // namespace epochfs::server
