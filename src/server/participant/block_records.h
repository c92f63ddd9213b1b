#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/identifiers.h"
#include "proto/pack_records.pb.h"
#include "storage/key_value_store.h"

// The records of one block: a header, the content at its last merge, and the patches since then.
// Bytes that neither the content nor a patch covers are zero.
namespace epochfs::server {

// With the block index, names a content or a patch. See block_values.h.
struct BlockValueId {
  InodeId inode_id = 0;  // The file to which it was written.
  uint64_t slot = 0;

  bool operator==(const BlockValueId&) const = default;
};

struct BlockHeader {
  uint64_t length_bytes = 0;  // 0 for a hole.
  uint64_t patch_count = 0;
  uint64_t patch_bytes = 0;  // Their data, with an overhead for each.
  // Of the content, then of each patch. Those beyond its end belong to the block's own file, and
  // have their default slot. Needs format version 4.
  std::vector<BlockValueId> value_ids{};
};

struct StoredBlock {
  InodeId inode_id = 0;
  uint64_t block_index = 0;
  BlockHeader header;

  // Value 0 is the content, and the patches follow.
  [[nodiscard]] BlockValueId get_value_id(uint64_t value_index) const;
  [[nodiscard]] std::string get_value_key(uint64_t value_index) const;
  // Completes `header.value_ids`, so that the header is valid in any file.
  void list_value_ids();
};

[[nodiscard]] std::string encode_block_header_key(InodeId inode_id, uint64_t block_index);
[[nodiscard]] std::string encode_block_value_key(const BlockValueId& id, uint64_t block_index,
                                                 uint64_t value_index);
[[nodiscard]] constexpr uint64_t get_default_slot(uint64_t value_index) {
  return value_index == 0 ? 0 : value_index - 1;
}

[[nodiscard]] std::string encode_block_header(const BlockHeader& header);
[[nodiscard]] Result<BlockHeader> decode_block_header(std::string_view value);
[[nodiscard]] Result<StoredBlock> decode_stored_block(std::string_view key, std::string_view value);
// `offset` is relative to the block. Empty `data` truncates the block there.
[[nodiscard]] std::string encode_block_patch(uint64_t offset, std::string_view data);

enum class DamagePolicy : uint8_t {
  kReturnError,     // See KeyValueReader::read_value.
  kRestartProcess,  // See KeyValueReader::get_value.
};

// Returns the `header.length_bytes` bytes of the block. Fails with kMalformedBlockErrorCode if its
// records contradict `header`, and with kPackedBlockErrorCode if its content is in a pack.
inline constexpr std::errc kPackedBlockErrorCode = std::errc::operation_would_block;
inline constexpr std::errc kMalformedBlockErrorCode = std::errc::illegal_byte_sequence;
[[nodiscard]] Result<std::string> merge_block_records(const storage::KeyValueReader& records,
                                                      InodeId inode_id, uint64_t block_index,
                                                      const BlockHeader& header,
                                                      DamagePolicy policy);

// For a block whose content is in a pack. Fails like merge_block_records.
[[nodiscard]] Result<proto::PackedBlock> read_packed_block(const storage::KeyValueReader& records,
                                                           const StoredBlock& block);

// Returns false if `patch` is malformed.
bool apply_block_patch(std::string& block, std::string_view patch);

// Writes `data` into `block` at `offset`, and extends `block` with zeros if necessary.
void overwrite_bytes(std::string& block, uint64_t offset, std::string_view data);

}  // namespace epochfs::server
