#include "server/participant/shard_block_store.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

// The number of blocks that are erased in the task that discards them.
constexpr uint64_t kImmediateBlockCount = 8;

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
  return value && !garbage_.contains_block(inode_id, block_index) ? decode_length(*value) : 0;
}

std::string ShardBlockStore::read_block(InodeId inode_id, uint64_t block_index) const {
  return garbage_.contains_block(inode_id, block_index)
             ? ""
             : records_.get_value(encode_block_key(inode_id, block_index)).value_or("");
}

void ShardBlockStore::visit_blocks(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                                   BlockVisitor visitor) const {
  for (bool is_continued = true; is_continued && begin_index < end_index;) {
    const BlockRun skipped = garbage_.find_overlap(inode_id, {begin_index, end_index})
                                 .value_or(BlockRun{end_index, end_index});
    records_.scan_range(encode_block_key(inode_id, begin_index),
                        encode_block_key(inode_id, skipped.begin),
                        [&](std::string_view key, std::string_view value) {
                          is_continued = visitor(decode_block_index(key), value);
                          return is_continued;
                        });
    begin_index = skipped.end;
  }
}

Space ShardBlockStore::write_block(InodeId inode_id, uint64_t block_index, std::string data) {
  Space replaced_cost;
  if (garbage_.contains_block(inode_id, block_index)) {
    PROBE("participant.garbage_overwritten");
    const BlockRun run{block_index, block_index + 1};
    replaced_cost = erase_blocks(inode_id, run, 1).cost;
    garbage_.remove_run(inode_id, run);
  }
  records_.put_record(encode_length_key(inode_id, block_index),
                      encode_record_fields({data.size()}));
  records_.put_record(encode_block_key(inode_id, block_index), std::move(data));
  return replaced_cost;
}

Space ShardBlockStore::discard_blocks(InodeId inode_id, const BlockRun& run) {
  const ErasedBlocks erased = erase_blocks(inode_id, run, kImmediateBlockCount);
  if (erased.end_index != run.end) {
    PROBE("participant.deferred_block_deletion");
    garbage_.add_run(inode_id, {erased.end_index, run.end});
  }
  return erased.cost;
}

Space ShardBlockStore::erase_garbage(uint64_t count_limit) {
  Space cost;
  while (count_limit > 0) {
    const std::optional<GarbageRuns::FileRun> first = garbage_.find_first_run();
    if (!first) {
      break;
    }
    const ErasedBlocks erased = erase_blocks(first->inode_id, first->run, count_limit);
    garbage_.remove_run(first->inode_id, {first->run.begin, erased.end_index});
    cost += erased.cost;
    count_limit -= std::max<uint64_t>(erased.block_count, 1);
  }
  return cost;
}

ShardBlockStore::ErasedBlocks ShardBlockStore::erase_blocks(InodeId inode_id, const BlockRun& run,
                                                            uint64_t count_limit) {
  std::vector<uint64_t> block_indexes;
  ErasedBlocks erased{.end_index = run.end};
  records_.scan_range(encode_length_key(inode_id, run.begin), encode_length_key(inode_id, run.end),
                      [&](std::string_view key, std::string_view value) {
                        if (block_indexes.size() == count_limit) {
                          erased.end_index = decode_block_index(key);
                          return false;
                        }
                        block_indexes.push_back(decode_block_index(key));
                        erased.cost += get_block_cost(decode_length(value));
                        return true;
                      });
  for (const uint64_t block_index : block_indexes) {
    records_.erase_record(encode_length_key(inode_id, block_index));
    records_.erase_record(encode_block_key(inode_id, block_index));
  }
  erased.block_count = block_indexes.size();
  return erased;
}

}  // namespace epochfs::server
