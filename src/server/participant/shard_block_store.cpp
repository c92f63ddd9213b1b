#include "server/participant/shard_block_store.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/packs/pack_records.h"
#include "server/participant/block_values.h"
#include "server/participant/record_format.h"

namespace epochfs::server {
namespace {

// The number of blocks and patches that are erased in the task that discards them.
constexpr uint64_t kImmediateRecordCount = 8;
// The patches of a block may take this fraction of its length. That bounds the space that no grant
// covers, and the write that merges them costs a fixed multiple of their size.
constexpr uint64_t kPatchBudgetDivisor = 4;
// Exceeds the key and the framing of a patch, and limits a block to 127 patches.
constexpr uint64_t kPatchOverheadBytes = 128;

uint64_t decode_block_index(std::string_view key) {
  return require_well_formed(decode_record_key_field(key, 1));
}

bool is_packed(const Result<std::string>& block) {
  return !block && block.error().code == kPackedBlockErrorCode;
}

}  // namespace

uint64_t ShardBlockStore::get_length(InodeId inode_id, uint64_t block_index) const {
  return garbage_.contains_block(inode_id, block_index)
             ? 0
             : read_header(inode_id, block_index).length_bytes;
}

std::string ShardBlockStore::read_block(InodeId inode_id, uint64_t block_index) const {
  return garbage_.contains_block(inode_id, block_index)
             ? ""
             : *merge_block(inode_id, block_index, read_header(inode_id, block_index),
                            DamagePolicy::kRestartProcess);
}

Result<void> ShardBlockStore::visit_blocks(InodeId inode_id, uint64_t begin_index,
                                           uint64_t end_index, BlockVisitor visitor) const {
  Result<proto::Block> block;
  visit_headers(inode_id, {begin_index, end_index}, [&](const StoredBlock& stored) {
    block = make_reply_block(stored);
    return block && visitor(std::move(*block), stored.header.length_bytes);
  });
  RETURN_IF_ERROR(block);
  return {};
}

Result<proto::Block> ShardBlockStore::make_reply_block(const StoredBlock& stored) const {
  proto::Block block;
  block.set_inode_id(stored.inode_id);
  block.set_block_index(stored.block_index);
  Result<std::string> data =
      merge_block(stored.inode_id, stored.block_index, stored.header, DamagePolicy::kReturnError);
  if (is_packed(data)) {
    ASSIGN_OR_RETURN(const proto::PackedBlock packed, read_packed_block(records_, stored));
    block.set_packed_content(serialize_message(packed));
  } else {
    ASSIGN_OR_RETURN(*block.mutable_data(), std::move(data));
  }
  return block;
}

void ShardBlockStore::visit_headers(InodeId inode_id, BlockRun run,
                                    absl::FunctionRef<bool(StoredBlock)> visitor) const {
  for (bool is_continued = true; is_continued && run.begin < run.end;) {
    const BlockRun skipped =
        garbage_.find_overlap(inode_id, run).value_or(BlockRun{run.end, run.end});
    records_.scan_range(encode_block_header_key(inode_id, run.begin),
                        encode_block_header_key(inode_id, skipped.begin),
                        [&](std::string_view key, std::string_view value) {
                          is_continued =
                              visitor(require_well_formed(decode_stored_block(key, value)));
                          return is_continued;
                        });
    run.begin = skipped.end;
  }
}

UsageChange ShardBlockStore::write_range(InodeId inode_id, uint64_t file_offset, std::string data,
                                         bool may_patch) {
  const uint64_t block_index = file_offset / kBlockBytes;
  const uint64_t offset = file_offset % kBlockBytes;
  UsageChange usage{.removed = erase_garbage_block(inode_id, block_index)};
  const BlockHeader old_header = read_header(inode_id, block_index);
  const BlockHeader header{
      .length_bytes = std::max(old_header.length_bytes, offset + data.size()),
      .patch_count = old_header.patch_count + 1,
      .patch_bytes = old_header.patch_bytes + kPatchOverheadBytes + data.size()};
  const bool fits_budget =
      may_patch && header.patch_bytes <= header.length_bytes / kPatchBudgetDivisor;
  Result<std::string> block;
  if (!fits_budget && data.size() < header.length_bytes) {
    block = merge_block(inode_id, block_index, old_header,
                        may_patch ? DamagePolicy::kReturnError : DamagePolicy::kRestartProcess);
  }
  if (fits_budget || !block) {
    PROBE("participant.block_patched");
    StoredBlock stored{inode_id, block_index, header};
    stored.header.value_ids = old_header.value_ids;
    // The default key for the content of a new block may belong to a snapshot or a clone.
    if (old_header.length_bytes == 0 && has_block_value(records_, stored.get_value_key(0))) {
      store_block_value(records_, stored, 0, {});
    }
    store_block_value(records_, stored, header.patch_count, encode_block_patch(offset, data));
    write_header(stored);
  } else {
    if (data.size() < header.length_bytes) {
      overwrite_bytes(*block, offset, data);
      data = std::move(*block);
    }
    const std::string key =
        replace_content({inode_id, block_index, old_header}, header.length_bytes, std::move(data));
    if (is_packable(block_index, header.length_bytes)) {
      mark_unpacked_value(records_, key);
    }
  }
  if (is_packed(block)) {
    mark_patched_block(inode_id, block_index);
  }
  usage.removed += get_block_cost(old_header.length_bytes);
  usage.added = get_block_cost(header.length_bytes);
  return usage;
}

UsageChange ShardBlockStore::write_packed_block(InodeId inode_id, uint64_t block_index,
                                                const proto::PackReference& reference) {
  const Space garbage_cost = erase_garbage_block(inode_id, block_index);
  const StoredBlock old_block{inode_id, block_index, read_header(inode_id, block_index)};
  add_pack_reference(records_, replace_content(old_block, reference.length_bytes(), {}), reference);
  return {.added = get_block_cost(reference.length_bytes()),
          .removed = garbage_cost + get_block_cost(old_block.header.length_bytes)};
}

std::optional<proto::PackReference> ShardBlockStore::find_pack_reference(
    InodeId inode_id, uint64_t block_index) const {
  const StoredBlock block{inode_id, block_index, read_header(inode_id, block_index)};
  if (block.header.length_bytes == 0 || garbage_.awaits_erasure(inode_id, block_index)) {
    return std::nullopt;
  }
  return load_pack_reference(records_, block.get_value_key(0));
}

bool ShardBlockStore::merge_packed_block(InodeId inode_id, uint64_t block_index,
                                         const proto::PackReference& reference,
                                         std::string content) {
  const std::optional<proto::PackReference> current = find_pack_reference(inode_id, block_index);
  if (!current || serialize_message(*current) != serialize_message(reference)) {
    return false;
  }
  const StoredBlock block{inode_id, block_index, read_header(inode_id, block_index)};
  const Result<proto::PackedBlock> packed = read_packed_block(records_, block);
  if (!packed) {
    return false;
  }
  for (const std::string& patch : packed->patches()) {
    apply_block_patch(content, patch);
  }
  CHECK(content.size() == block.header.length_bytes,
        "inode_id={} block_index={} has {} bytes after its merge", inode_id, block_index,
        content.size());
  std::ignore =
      write_range(inode_id, block_index * kBlockBytes, std::move(content), /*may_patch=*/false);
  return true;
}

Space ShardBlockStore::erase_garbage_block(InodeId inode_id, uint64_t block_index) {
  if (!garbage_.contains_block(inode_id, block_index)) {
    return {};
  }
  PROBE("participant.garbage_overwritten");
  const BlockRun run{block_index, block_index + 1};
  const Space cost = erase_blocks(inode_id, run, 1).cost;
  garbage_.remove_run(inode_id, run);
  return cost;
}

std::string ShardBlockStore::replace_content(const StoredBlock& old_block, uint64_t length_bytes,
                                             std::string content) {
  if (old_block.header.length_bytes != 0) {
    preserve_block(old_block.inode_id, old_block.block_index);
    release_block_values(records_, old_block);
  }
  StoredBlock block{old_block.inode_id, old_block.block_index, {.length_bytes = length_bytes}};
  store_block_value(records_, block, 0, std::move(content));
  write_header(block);
  return block.get_value_key(0);
}

void ShardBlockStore::mark_patched_block(InodeId inode_id, uint64_t block_index) const {
  records_.put_record(encode_pack_index_key(PackIndex::kPatchedBlock, {inode_id, block_index}), {});
}

bool ShardBlockStore::is_readable(InodeId inode_id, uint64_t block_index) const {
  return garbage_.contains_block(inode_id, block_index) ||
         merge_block(inode_id, block_index, read_header(inode_id, block_index),
                     DamagePolicy::kReturnError)
             .has_value();
}

bool ShardBlockStore::shorten_damaged_block(InodeId inode_id, uint64_t block_index,
                                            uint64_t length_bytes) {
  if (is_readable(inode_id, block_index)) {
    return false;
  }
  StoredBlock stored{inode_id, block_index, read_header(inode_id, block_index)};
  BlockHeader& header = stored.header;
  if (length_bytes < header.length_bytes) {
    PROBE("participant.damaged_block_shortened");
    header.length_bytes = length_bytes;
    header.patch_bytes += kPatchOverheadBytes;
    store_block_value(records_, stored, ++header.patch_count, encode_block_patch(length_bytes, {}));
    write_header(stored);
    if (find_pack_reference(inode_id, block_index)) {
      mark_patched_block(inode_id, block_index);
    }
  }
  return true;
}

void ShardBlockStore::preserve_block(InodeId inode_id, uint64_t block_index) {
  const std::string key = encode_block_header_key(inode_id, block_index);
  if (std::optional<std::string> value = records_.get_value(key)) {
    records_.put_record(key, *std::move(value));
  }
}

std::optional<StoredBlock> ShardBlockStore::find_next_block(InodeId inode_id,
                                                            uint64_t first_index) const {
  std::optional<StoredBlock> next;
  visit_headers(inode_id, {first_index, UINT64_MAX}, [&](StoredBlock block) {
    next = std::move(block);
    return false;
  });
  return next;
}

Space ShardBlockStore::share_block(InodeId inode_id, StoredBlock source) {
  retain_block_values(records_, source);
  source.list_value_ids();
  source.inode_id = inode_id;
  write_header(source);
  return get_block_cost(source.header.length_bytes);
}

Space ShardBlockStore::discard_blocks(InodeId inode_id, const BlockRun& run) {
  const ErasedBlocks erased = erase_blocks(inode_id, run, kImmediateRecordCount);
  if (erased.end_index != run.end) {
    PROBE("participant.deferred_block_deletion");
    garbage_.add_run(inode_id, {erased.end_index, run.end});
  }
  return erased.cost;
}

Space ShardBlockStore::discard_file(InodeId inode_id, bool may_overlap_runs) {
  if (!may_overlap_runs || !garbage_.find_overlap(inode_id, {0, UINT64_MAX})) {
    return discard_blocks(inode_id, {0, UINT64_MAX});
  }
  garbage_.add_deleted_file(inode_id);
  return {};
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
    count_limit -= std::clamp<uint64_t>(erased.record_count, 1, count_limit);
  }
  return cost;
}

BlockHeader ShardBlockStore::read_header(InodeId inode_id, uint64_t block_index) const {
  const auto value = records_.get_value(encode_block_header_key(inode_id, block_index));
  return value ? require_well_formed(decode_block_header(*value)) : BlockHeader{};
}

Result<std::string> ShardBlockStore::merge_block(InodeId inode_id, uint64_t block_index,
                                                 const BlockHeader& header,
                                                 DamagePolicy policy) const {
  if (header.length_bytes == 0) {
    return "";
  }
  Result<std::string> block = merge_block_records(records_, inode_id, block_index, header, policy);
  CHECK(block || block.error().code != kMalformedBlockErrorCode, "malformed record: {}",
        block.error().message);
  return block;
}

void ShardBlockStore::write_header(const StoredBlock& block) {
  records_.put_record(encode_block_header_key(block.inode_id, block.block_index),
                      encode_block_header(block.header));
}

ShardBlockStore::ErasedBlocks ShardBlockStore::erase_blocks(InodeId inode_id, const BlockRun& run,
                                                            uint64_t count_limit) {
  std::vector<std::pair<uint64_t, BlockHeader>> headers;  // With their block indexes.
  ErasedBlocks erased{.end_index = run.end};
  records_.scan_range(encode_block_header_key(inode_id, run.begin),
                      encode_block_header_key(inode_id, run.end),
                      [&](std::string_view key, std::string_view value) {
                        if (erased.record_count >= count_limit) {
                          erased.end_index = decode_block_index(key);
                          return false;
                        }
                        const BlockHeader header = require_well_formed(decode_block_header(value));
                        headers.emplace_back(decode_block_index(key), header);
                        erased.record_count += 1 + header.patch_count;
                        erased.cost += get_block_cost(header.length_bytes);
                        return true;
                      });
  for (const auto& [block_index, header] : headers) {
    records_.erase_record(encode_block_header_key(inode_id, block_index));
    release_block_values(records_, {inode_id, block_index, header});
  }
  return erased;
}

}  // namespace epochfs::server
