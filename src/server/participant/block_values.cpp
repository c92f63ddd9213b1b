#include "server/participant/block_values.h"

#include <utility>

#include "server/packs/pack_records.h"
#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

std::string encode_count_key(std::string_view value_key) {
  return encode_record_key(RecordPrefix::kReferenceCount).append(value_key);
}

}  // namespace

bool has_block_value(const storage::RecordStore& records, const std::string& key) {
  bool is_found = false;
  records.scan_keys(key, key + '\0', [&](std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

uint64_t read_reference_count(const storage::KeyValueReader& records, std::string_view value_key) {
  const std::optional<std::string> count = records.get_value(encode_count_key(value_key));
  return count ? require_well_formed(decode_record_field(*count, 0)) : 1;
}

void store_block_value(storage::RecordStore& records, StoredBlock& block, uint64_t value_index,
                       std::string value) {
  BlockValueId id{block.inode_id, get_default_slot(value_index)};
  while (has_block_value(records, encode_block_value_key(id, block.block_index, value_index))) {
    ++id.slot;
  }
  records.put_record(encode_block_value_key(id, block.block_index, value_index), std::move(value));
  if (id != block.get_value_id(value_index)) {
    block.list_value_ids();
    block.header.value_ids.at(value_index) = id;
  }
}

void retain_block_values(storage::RecordStore& records, const StoredBlock& block) {
  // A block may consist of patches alone. Its key for content must not be given to another header.
  if (block.header.patch_count != 0 && !has_block_value(records, block.get_value_key(0))) {
    records.put_record(block.get_value_key(0), {});
  }
  for (uint64_t value_index = 0; value_index <= block.header.patch_count; ++value_index) {
    const std::string key = block.get_value_key(value_index);
    records.put_record(encode_count_key(key),
                       encode_record_fields({read_reference_count(records, key) + 1}));
  }
}

void release_block_values(storage::RecordStore& records, const StoredBlock& block) {
  for (uint64_t value_index = 0; value_index <= block.header.patch_count; ++value_index) {
    const std::string key = block.get_value_key(value_index);
    if (const uint64_t count = read_reference_count(records, key); count > 2) {
      records.put_record(encode_count_key(key), encode_record_fields({count - 1}));
    } else if (count == 2) {
      records.erase_record(encode_count_key(key));
    } else {
      records.erase_record(key);
      if (value_index == 0 && block.block_index != 0) {
        erase_pack_reference(records, key);
      }
    }
  }
}

}  // namespace epochfs::server
