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
                                        uint64_t block_index, const BlockHeader& header) {
  std::string block =
      records.get_value(encode_block_content_key(inode_id, block_index)).value_or("");
  uint64_t patch_count = 0;
  if (header.patch_count != 0) {
    records.scan_range(encode_block_patch_key(inode_id, block_index, 0),
                       encode_block_patch_key(inode_id, block_index, header.patch_count),
                       [&](std::string_view, std::string_view patch) {
                         const uint64_t offset =
                             decode_record_field(patch, 0).value_or(kBlockBytes);
                         if (offset >= kBlockBytes) {
                           return false;
                         }
                         overwrite_bytes(block, offset, patch.substr(kRecordFieldBytes));
                         return ++patch_count < header.patch_count;
                       });
  }
  if (block.size() != header.length_bytes || block.size() > kBlockBytes ||
      patch_count != header.patch_count) {
    return make_error(std::errc::bad_message,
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
