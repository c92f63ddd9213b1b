#include "server/participant/block_records.h"

#include <algorithm>

#include "model/limits.h"
#include "server/record_key.h"

namespace epochfs::server {

std::string encode_block_header_key(InodeId inode_id, uint64_t block_index) {
  return encode_record_key(RecordPrefix::kBlockLength, {inode_id, block_index});
}

std::string encode_block_content_key(InodeId inode_id, uint64_t block_index) {
  return encode_record_key(RecordPrefix::kBlock, {inode_id, block_index});
}

std::string encode_block_patch_key(InodeId inode_id, uint64_t block_index, uint64_t patch_index) {
  return encode_record_key(RecordPrefix::kBlockPatch, {inode_id, block_index, patch_index});
}

std::string encode_block_header(const BlockHeader& header) {
  return header.patch_count == 0
             ? encode_record_fields({header.length_bytes})
             : encode_record_fields({header.length_bytes, header.patch_count, header.patch_bytes});
}

Result<BlockHeader> decode_block_header(std::string_view value) {
  BlockHeader header;
  ASSIGN_OR_RETURN(header.length_bytes, decode_record_field(value, 0));
  if (value.size() > kRecordFieldBytes) {
    ASSIGN_OR_RETURN(header.patch_count, decode_record_field(value, 1));
    ASSIGN_OR_RETURN(header.patch_bytes, decode_record_field(value, 2));
  }
  return header;
}

std::string encode_block_patch(uint64_t offset, std::string_view data) {
  return encode_record_fields({offset}).append(data);
}

Result<std::string> merge_block_records(const storage::KeyValueReader& records, InodeId inode_id,
                                        uint64_t block_index, const BlockHeader& header,
                                        DamagePolicy policy) {
  const auto read_value = [&](const std::string& key) -> Result<std::optional<std::string>> {
    if (policy == DamagePolicy::kReturnError) {
      return records.read_value(key);
    }
    return records.get_value(key);
  };
  ASSIGN_OR_RETURN(std::optional<std::string> content,
                   read_value(encode_block_content_key(inode_id, block_index)));
  std::string block = std::move(content).value_or("");
  uint64_t patch_count = 0;
  for (; patch_count < header.patch_count; ++patch_count) {
    ASSIGN_OR_RETURN(const std::optional<std::string> patch,
                     read_value(encode_block_patch_key(inode_id, block_index, patch_count)));
    const uint64_t offset =
        patch ? decode_record_field(*patch, 0).value_or(kBlockBytes) : kBlockBytes;
    if (offset >= kBlockBytes) {
      break;
    }
    if (patch->size() == kRecordFieldBytes) {
      block.resize(offset);
    } else {
      overwrite_bytes(block, offset, std::string_view(*patch).substr(kRecordFieldBytes));
    }
  }
  if (block.size() != header.length_bytes || block.size() > kBlockBytes ||
      patch_count != header.patch_count) {
    return make_error(kMalformedBlockErrorCode,
                      "block_index={} has {} bytes and {} patches, which is not its recorded "
                      "length_bytes={} and patch_count={}",
                      block_index, block.size(), patch_count, header.length_bytes,
                      header.patch_count);
  }
  return block;
}

void overwrite_bytes(std::string& block, uint64_t offset, std::string_view data) {
  block.resize(std::max<uint64_t>(block.size(), offset + data.size()));
  block.replace(offset, data.size(), data);
}

}  // namespace epochfs::server
