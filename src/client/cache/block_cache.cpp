#include "client/cache/block_cache.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.h"
#include "base/probe.h"
#include "client/overlay/pending_change.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// The list node and index element of a block.
constexpr uint64_t kBlockOverheadBytes = 160;

// Applies to a block that is not cached.
bool is_hole(const Inode& inode, uint64_t block_index) {
  return block_index * kBlockBytes >= inode.fetchable_bytes ||
         contains_block(inode.status.holes(), block_index);
}

}  // namespace

bool BlockCache::has_block(const Inode& inode, uint64_t block_index) const {
  return is_hole(inode, block_index) || find_block(inode, block_index) != nullptr;
}

bool BlockCache::load_block(Inode& inode, uint64_t block_index) {
  const auto element = index_.find(Key{inode.inode_id, block_index});
  if (element == index_.end()) {
    return is_hole(inode, block_index);
  }
  const auto block = element->second;
  counters_.used_data_bytes +=
      std::exchange(block->is_prefetched, false) ? block->stored_length : 0;
  if (block->is_resident) {
    resident_blocks_.splice(resident_blocks_.end(), resident_blocks_, block);
    return true;
  }
  std::optional<std::string> data;
  if (block->location && !disk_cache_->is_overwritten(*block->location)) {
    data = disk_cache_->read_record(*block->location);
  }
  if (!data) {
    erase_block(element);
    return has_block(inode, block_index);
  }
  memory_bytes_ -= get_cost_bytes(*block);
  block->data = std::move(*data);
  block->is_resident = true;
  memory_bytes_ += get_cost_bytes(*block);
  resident_blocks_.splice(resident_blocks_.end(), spilled_blocks_, block);
  return true;
}

std::string_view BlockCache::get_data(const Inode& inode, uint64_t block_index) const {
  const Block* block = find_block(inode, block_index);
  CHECK(block == nullptr || block->is_resident);
  return block == nullptr ? std::string_view() : block->data;
}

uint64_t BlockCache::get_stored_length(const Inode& inode, uint64_t block_index) const {
  const Block* block = find_block(inode, block_index);
  return block == nullptr ? 0 : block->stored_length;
}

uint64_t BlockCache::begin_fetch(InodeId inode_id, const BlockRun& run) {
  for (uint64_t block_index = run.begin; block_index < run.end; ++block_index) {
    ++pending_fetches_[Key{inode_id, block_index}].count;
  }
  return last_data_generation_;
}

bool BlockCache::end_fetch(InodeId inode_id, uint64_t block_index, uint64_t fetch_generation) {
  const auto fetches = pending_fetches_.find(Key{inode_id, block_index});
  const bool is_current = fetches->second.eviction_generation <= fetch_generation;
  if (--fetches->second.count == 0) {
    pending_fetches_.erase(fetches);
  }
  return is_current;
}

void BlockCache::insert_block(Inode& inode, uint64_t block_index, std::string data,
                              bool is_prefetched) {
  counters_.data_bytes += is_prefetched ? data.size() : 0;
  if (!has_block(inode, block_index)) {
    add_block(inode, block_index, std::move(data)).is_prefetched = is_prefetched;
  }
}

void BlockCache::write_block(Inode& inode, uint64_t block_index, uint64_t offset,
                             std::string_view data) {
  auto element = index_.find(Key{inode.inode_id, block_index});
  if (element != index_.end() && !element->second->is_resident) {
    erase_block(element);
    element = index_.end();
  }
  Block& block = element == index_.end() ? add_block(inode, block_index, {}) : *element->second;
  memory_bytes_ -= get_cost_bytes(block);
  if (block.data.size() < offset) {
    block.data.resize(offset);
  }
  block.data.replace(offset, data.size(), data);
  memory_bytes_ += get_cost_bytes(block);
  block.location.reset();
  block.is_modified = true;
  block.stored_length = std::max(block.stored_length, offset + data.size());
}

void BlockCache::truncate_file(Inode& inode, uint64_t size_bytes) {
  const uint64_t block_index = size_bytes / kBlockBytes;
  const uint64_t length_bytes = size_bytes % kBlockBytes;
  erase_blocks(inode, {get_block_count(size_bytes), UINT64_MAX});
  inode.fetchable_bytes = std::min(inode.fetchable_bytes, size_bytes);
  inode.data_generation = ++last_data_generation_;
  if (length_bytes == 0) {
    return;
  }
  if (!load_block(inode, block_index)) {
    // The server's copy of the last block still has the removed bytes.
    inode.refetch_sequence = inode.last_change_sequence;
    return;
  }
  if (const auto element = index_.find(Key{inode.inode_id, block_index}); element != index_.end()) {
    Block& block = *element->second;
    block.data.resize(std::min<uint64_t>(block.data.size(), length_bytes));
    block.location.reset();
    block.is_modified = true;
    // Folding may drop the write that extended the block to its new end.
    block.stored_length = 0;
  }
}

void BlockCache::punch_blocks(Inode& inode, const BlockRun& run) {
  erase_blocks(inode, run);
  inode.data_generation = ++last_data_generation_;
  // The server still has the blocks, which matters if the hole becomes unlisted.
  inode.refetch_sequence = inode.last_change_sequence;
}

void BlockCache::reset_file(Inode& inode) {
  erase_blocks(inode, {0, UINT64_MAX});
  inode.fetchable_bytes = inode.status.size_bytes();
  inode.data_generation = ++last_data_generation_;
}

uint64_t BlockCache::get_max_spilled_count(uint64_t limit_bytes) {
  return limit_bytes / 2 / kBlockOverheadBytes;
}

void BlockCache::evict_blocks(uint64_t limit_bytes) {
  while (!spilled_blocks_.empty() &&
         (spilled_blocks_.size() > get_max_spilled_count(limit_bytes) ||
          disk_cache_->is_overwritten(
              spilled_blocks_.front().location.value_or(DiskCache::Location{})))) {
    const Block& block = spilled_blocks_.front();
    erase_block(index_.find(Key{block.inode->inode_id, block.block_index}));
  }
  for (auto next = resident_blocks_.begin();
       memory_bytes_ > limit_bytes && next != resident_blocks_.end();) {
    const auto block = next++;
    const PendingChange* change = block->inode->pending_change;
    if (change == nullptr || !change->written_ranges.contains(block->block_index)) {
      evict_block(block);
    }
  }
}

void BlockCache::evict_block(BlockList::iterator block) {
  Inode& inode = *block->inode;
  if (std::exchange(block->is_modified, false)) {
    PROBE("client.evict_modified_block");
    inode.refetch_sequence = inode.last_change_sequence;
    if (const auto fetches = pending_fetches_.find(Key{inode.inode_id, block->block_index});
        fetches != pending_fetches_.end()) {
      fetches->second.eviction_generation = ++last_data_generation_;
    }
    inode.fetchable_bytes =
        std::max(inode.fetchable_bytes, (block->block_index * kBlockBytes) + block->data.size());
  }
  if (disk_cache_ != nullptr &&
      (!block->location || disk_cache_->is_overwritten(*block->location))) {
    block->location = disk_cache_->write_record(block->data);
  }
  if (!block->location) {
    erase_block(index_.find(Key{inode.inode_id, block->block_index}));
    return;
  }
  memory_bytes_ -= get_cost_bytes(*block);
  std::string().swap(block->data);
  block->is_resident = false;
  memory_bytes_ += get_cost_bytes(*block);
  spilled_blocks_.splice(spilled_blocks_.end(), resident_blocks_, block);
}

const BlockCache::Block* BlockCache::find_block(const Inode& inode, uint64_t block_index) const {
  if (inode.cached_block_count == 0) {
    return nullptr;
  }
  const auto element = index_.find(Key{inode.inode_id, block_index});
  return element == index_.end() ? nullptr : &*element->second;
}

BlockCache::Block& BlockCache::add_block(Inode& inode, uint64_t block_index, std::string data) {
  const uint64_t stored_length = data.size();
  Block& block = resident_blocks_.emplace_back(Block{.inode = &inode,
                                                     .block_index = block_index,
                                                     .data = std::move(data),
                                                     .stored_length = stored_length});
  index_.emplace(Key{inode.inode_id, block_index}, std::prev(resident_blocks_.end()));
  ++inode.cached_block_count;
  memory_bytes_ += get_cost_bytes(block);
  return block;
}

BlockCache::BlockIndex::iterator BlockCache::erase_block(BlockIndex::iterator element) {
  const auto block = element->second;
  memory_bytes_ -= get_cost_bytes(*block);
  --block->inode->cached_block_count;
  (block->is_resident ? resident_blocks_ : spilled_blocks_).erase(block);
  return index_.erase(element);
}

void BlockCache::erase_blocks(const Inode& inode, const BlockRun& run) {
  if (inode.cached_block_count == 0) {
    return;
  }
  auto element = index_.lower_bound(Key{inode.inode_id, run.begin});
  while (element != index_.end() && element->first < Key{inode.inode_id, run.end}) {
    element = erase_block(element);
  }
}

uint64_t BlockCache::get_cost_bytes(const Block& block) {
  return kBlockOverheadBytes + block.data.capacity();
}

}  // namespace epochfs::client
