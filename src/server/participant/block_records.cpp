#include "server/participant/block_records.h"

#include <algorithm>

#include "base/serialization.h"
#include "model/limits.h"
#include "proto/block_records.pb.h"
#include "server/packs/pack_records.h"
#include "server/record_key.h"

namespace epochfs::server {

std::string encode_block_header_key(InodeId inode_id, uint64_t block_index) {
  return encode_record_key(RecordPrefix::kBlockLength, {inode_id, block_index});
}

std::string encode_block_value_key(const BlockValueId& id, uint64_t block_index,
                                   uint64_t value_index) {
  if (value_index == 0 && id.slot == 0) {
    return encode_record_key(RecordPrefix::kBlock, {id.inode_id, block_index});
  }
  return encode_record_key(value_index == 0 ? RecordPrefix::kBlock : RecordPrefix::kBlockPatch,
                           {id.inode_id, block_index, id.slot});
}

BlockValueId StoredBlock::get_value_id(uint64_t value_index) const {
  return value_index < header.value_ids.size()
             ? header.value_ids[value_index]
             : BlockValueId{inode_id, get_default_slot(value_index)};
}

std::string StoredBlock::get_value_key(uint64_t value_index) const {
  return encode_block_value_key(get_value_id(value_index), block_index, value_index);
}

void StoredBlock::list_value_ids() {
  while (header.value_ids.size() <= header.patch_count) {
    header.value_ids.push_back(get_value_id(header.value_ids.size()));
  }
}

std::string encode_block_header(const BlockHeader& header) {
  if (header.patch_count == 0 && header.value_ids.empty()) {
    return encode_record_fields({header.length_bytes});
  }
  proto::BlockReferences references;
  for (const BlockValueId& id : header.value_ids) {
    references.add_value_ids(id.inode_id);
    references.add_value_ids(id.slot);
  }
  return encode_record_fields({header.length_bytes, header.patch_count, header.patch_bytes}) +
         serialize_message(references);
}

Result<BlockHeader> decode_block_header(std::string_view value) {
  BlockHeader header;
  ASSIGN_OR_RETURN(header.length_bytes, decode_record_field(value, 0));
  if (value.size() > kRecordFieldBytes) {
    ASSIGN_OR_RETURN(header.patch_count, decode_record_field(value, 1));
    ASSIGN_OR_RETURN(header.patch_bytes, decode_record_field(value, 2));
  }
  if (constexpr size_t kFieldBytes = 3 * kRecordFieldBytes; value.size() > kFieldBytes) {
    value.remove_prefix(kFieldBytes);
    proto::BlockReferences references;
    if (!references.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
      return make_error(std::errc::bad_message, "the references of a block header are malformed");
    }
    for (int index = 0; index + 1 < references.value_ids_size(); index += 2) {
      header.value_ids.push_back({references.value_ids(index), references.value_ids(index + 1)});
    }
  }
  return header;
}

Result<StoredBlock> decode_stored_block(std::string_view key, std::string_view value) {
  StoredBlock block;
  ASSIGN_OR_RETURN(block.inode_id, decode_record_key_field(key, 0));
  ASSIGN_OR_RETURN(block.block_index, decode_record_key_field(key, 1));
  ASSIGN_OR_RETURN(block.header, decode_block_header(value));
  return block;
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
  const StoredBlock stored{inode_id, block_index, header};
  ASSIGN_OR_RETURN(std::optional<std::string> content, read_value(stored.get_value_key(0)));
  std::string block = std::move(content).value_or("");
  if (block.empty() && load_pack_reference(records, stored.get_value_key(0))) {
    return tl::unexpected(Error{kPackedBlockErrorCode, "it is in a pack"});
  }
  uint64_t patch_count = 0;
  for (; patch_count < header.patch_count; ++patch_count) {
    ASSIGN_OR_RETURN(const std::optional<std::string> patch,
                     read_value(stored.get_value_key(patch_count + 1)));
    if (!patch || !apply_block_patch(block, *patch)) {
      break;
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

Result<proto::PackedBlock> read_packed_block(const storage::KeyValueReader& records,
                                             const StoredBlock& block) {
  proto::PackedBlock packed;
  *packed.mutable_content() = load_pack_reference(records, block.get_value_key(0)).value();
  for (uint64_t value_index = 1; value_index <= block.header.patch_count; ++value_index) {
    ASSIGN_OR_RETURN(std::optional<std::string> patch,
                     records.read_value(block.get_value_key(value_index)));
    if (!patch) {
      return make_error(kMalformedBlockErrorCode, "block_index={} lacks patch {}",
                        block.block_index, value_index);
    }
    packed.add_patches(*std::move(patch));
  }
  return packed;
}

bool apply_block_patch(std::string& block, std::string_view patch) {
  const uint64_t offset = decode_record_field(patch, 0).value_or(kBlockBytes);
  if (offset >= kBlockBytes) {
    return false;
  }
  if (patch.size() == kRecordFieldBytes) {
    block.resize(offset);
  } else {
    overwrite_bytes(block, offset, patch.substr(kRecordFieldBytes));
  }
  return true;
}

void overwrite_bytes(std::string& block, uint64_t offset, std::string_view data) {
  block.resize(std::max<uint64_t>(block.size(), offset + data.size()));
  block.replace(offset, data.size(), data);
}

}  // namespace epochfs::server
