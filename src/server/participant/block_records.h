#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/identifiers.h"
#include "storage/key_value_store.h"

// The records of one block: a header, the content at its last merge, and the patches since then.
// Bytes that neither the content nor a patch covers are zero.
namespace epochfs::server {

struct BlockHeader {
  uint64_t length_bytes = 0;  // 0 for a hole.
  uint64_t patch_count = 0;
  uint64_t patch_bytes = 0;  // Their data, with an overhead for each.
};

[[nodiscard]] std::string encode_block_header_key(InodeId inode_id, uint64_t block_index);
[[nodiscard]] std::string encode_block_content_key(InodeId inode_id, uint64_t block_index);
[[nodiscard]] std::string encode_block_patch_key(InodeId inode_id, uint64_t block_index,
                                                 uint64_t patch_index);

[[nodiscard]] std::string encode_block_header(const BlockHeader& header);
[[nodiscard]] Result<BlockHeader> decode_block_header(std::string_view value);
// `offset` is relative to the block. Empty `data` truncates the block there.
[[nodiscard]] std::string encode_block_patch(uint64_t offset, std::string_view data);

enum class DamagePolicy : uint8_t {
  kReturnError,     // See KeyValueReader::read_value.
  kRestartProcess,  // See KeyValueReader::get_value.
};

// Returns the `header.length_bytes` bytes of the block. Fails with kMalformedBlockErrorCode if its
// records contradict `header`.
inline constexpr std::errc kMalformedBlockErrorCode = std::errc::illegal_byte_sequence;
[[nodiscard]] Result<std::string> merge_block_records(const storage::KeyValueReader& records,
                                                      InodeId inode_id, uint64_t block_index,
                                                      const BlockHeader& header,
                                                      DamagePolicy policy);

// Writes `data` into `block` at `offset`, and extends `block` with zeros if necessary.
void overwrite_bytes(std::string& block, uint64_t offset, std::string_view data);

}  // namespace epochfs::server
