#include "server/participant/shard_block_store.h"

#include <utility>
#include <vector>

#include "model/space.h"
#include "server/participant/record_format.h"

namespace epochfs {
namespace {

std::string encode_block_key(InodeId inode_id, uint64_t block_index) {
  return encode_record_key(RecordPrefix::kBlock, {inode_id, block_index});
}

std::string encode_length_key(InodeId inode_id, uint64_t block_index) {
  return encode_record_key(RecordPrefix::kBlockLength, {inode_id, block_index});
}

uint64_t decode_block_index(std::string_view key) {
  return require_well_formed(decode_record_key_field(key, 1));
}

uint64_t decode_length(std::string_view value) {
  return require_well_formed(decode_record_field(value, 0));
}

}  // namespace

uint64_t ShardBlockStore::get_length(InodeId inode_id, uint64_t block_index) const {
  const auto value = records_.get_value(encode_length_key(inode_id, block_index));
  return value ? decode_length(*value) : 0;
}

std::string ShardBlockStore::read_block(InodeId inode_id, uint64_t block_index) const {
  return records_.get_value(encode_block_key(inode_id, block_index)).value_or("");
}

void ShardBlockStore::visit_lengths(InodeId inode_id, const BlockRun& run,
                                    LengthVisitor visitor) const {
  records_.scan_range(encode_length_key(inode_id, run.begin), encode_length_key(inode_id, run.end),
                      [&](std::string_view key, std::string_view value) {
                        return visitor(decode_block_index(key), decode_length(value));
                      });
}

void ShardBlockStore::visit_blocks(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                                   BlockVisitor visitor) const {
  records_.scan_range(encode_block_key(inode_id, begin_index),
                      encode_block_key(inode_id, end_index),
                      [&](std::string_view key, std::string_view value) {
                        return visitor(decode_block_index(key), value);
                      });
}

void ShardBlockStore::write_block(InodeId inode_id, uint64_t block_index, std::string data) {
  const std::string length_key = encode_length_key(inode_id, block_index);
  const std::string block_key = encode_block_key(inode_id, block_index);
  if (data.empty()) {
    records_.erase_record(length_key);
    records_.erase_record(block_key);
  } else {
    records_.put_record(length_key, encode_record_fields({data.size()}));
    records_.put_record(block_key, std::move(data));
  }
}

ShardBlockStore::ErasedBlocks ShardBlockStore::erase_blocks(InodeId inode_id, const BlockRun& run,
                                                            uint64_t count_limit) {
  std::vector<uint64_t> block_indexes;
  uint64_t cost_bytes = 0;
  visit_lengths(inode_id, run, [&](uint64_t block_index, uint64_t length_bytes) {
    if (block_indexes.size() == count_limit) {
      return false;
    }
    block_indexes.push_back(block_index);
    cost_bytes += get_block_cost(length_bytes).bytes;
    return true;
  });
  for (const uint64_t block_index : block_indexes) {
    write_block(inode_id, block_index, {});
  }
  return {block_indexes.size(), cost_bytes};
}

}  // namespace epochfs
