#include "client/cache/block_cache.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <vector>

#include "base/probe.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

using disk_cache::Retention;

// The list node and index element of a block.
constexpr uint64_t kBlockOverheadBytes = 160;
constexpr uint64_t kHintBytes = 32;
// No file has this version.
constexpr DataVersion kChangedTag{};
constexpr BlockRun kAllBlocks{0, UINT64_MAX};
// The status of a file up to this size lists all its holes.
constexpr uint64_t kMaxSmallFileBytes = kBlockBytes * 2 * kMaxHoleCount;
// Replacing a tag visits each cached block. This many large files therefore keep kChangedTag after
// their commit, and with it their known holes.
constexpr size_t kRetainedLargeFileCount = 64;
// Each report of a file as written takes writes of this fraction of its size.
constexpr uint64_t kWrittenSizeDivisor = 4;

KeyRange make_block_range(InodeId inode_id, const BlockRun& run) {
  return {{inode_id, run.begin}, {inode_id, run.end}};
}

Retention get_retention(const DataVersion& tag) {
  return tag == kChangedTag ? Retention::kTemporary : Retention::kPersistent;
}

}  // namespace

bool BlockCache::has_block(const Inode& inode, uint64_t block_index) const {
  return is_block_loaded(inode, block_index) ||
         (disk_cache_ != nullptr &&
          disk_cache_->has_record({get_record_name(inode.inode_id, get_tag(inode)), block_index}));
}

bool BlockCache::has_blocks(const Inode& inode, const BlockRun& run) const {
  for (uint64_t block_index = run.begin; block_index < run.end; ++block_index) {
    if (!has_block(inode, block_index)) {
      return false;
    }
  }
  return true;
}

bool BlockCache::use_block(const Inode& inode, uint64_t block_index) {
  auto element = find_block(inode, block_index);
  if (element == index_.end()) {
    if (is_hole(inode, block_index)) {
      return true;
    }
    std::optional<std::string> data =
        disk_cache_ == nullptr
            ? std::nullopt
            : disk_cache_->try_read_record(
                  {get_record_name(inode.inode_id, get_tag(inode)), block_index});
    if (!data) {
      return false;
    }
    insert_block(inode, block_index, *std::move(data), BlockSource::kDisk);
    element = find_block(inode, block_index);
  }
  const auto block = element->second;
  counters_.used_data_bytes +=
      std::exchange(block->is_prefetched, false) ? block->stored_length : 0;
  blocks_.splice(blocks_.end(), blocks_, block);
  return true;
}

std::string_view BlockCache::get_data(const Inode& inode, uint64_t block_index) const {
  const auto element = find_block(inode, block_index);
  return element == index_.end() ? std::string_view() : element->second->data;
}

uint64_t BlockCache::get_stored_length(const Inode& inode, uint64_t block_index) const {
  const auto element = find_block(inode, block_index);
  return std::max(element == index_.end() ? 0 : element->second->stored_length,
                  evicted_lengths_.get_value({inode.inode_id, block_index}).value_or(0));
}

DataVersion BlockCache::get_tag(const Inode& inode) const {
  return find_changed_file(inode) != nullptr ? kChangedTag : get_data_version(inode.status);
}

Sequence BlockCache::get_refetch_sequence(InodeId inode_id) const {
  const auto file = changed_files_.find(inode_id);
  return file == changed_files_.end() ? 0 : file->second.refetch_sequence;
}

uint64_t BlockCache::begin_fetch(InodeId inode_id, const BlockRun& run, const DataVersion& tag) {
  ++last_fetch_id_;
  for (uint64_t block_index = run.begin; block_index < run.end; ++block_index) {
    fetch_tags_[{Key{inode_id, block_index}, last_fetch_id_}] = tag;
  }
  return last_fetch_id_;
}

std::optional<DataVersion> BlockCache::end_fetch(const Key& block_key, uint64_t fetch_id) {
  const auto fetch = fetch_tags_.extract({block_key, fetch_id});
  return fetch ? std::optional(fetch.mapped()) : std::nullopt;
}

void BlockCache::insert_block(const Inode& inode, uint64_t block_index, std::string data,
                              BlockSource source) {
  counters_.data_bytes += source == BlockSource::kPrefetch ? data.size() : 0;
  if (find_block(inode, block_index) != index_.end() || is_hole(inode, block_index)) {
    return;
  }
  Block& block = add_block(inode, block_index, std::move(data));
  const bool was_prefetched = unused_prefetches_.erase(block.key) != 0;
  block.is_prefetched =
      source == BlockSource::kPrefetch || (source == BlockSource::kDisk && was_prefetched);
  // Inline data arrives with each lease, so it needs the disk only after its eviction.
  if (source != BlockSource::kGrant) {
    copy_to_disk(block);
  }
}

void BlockCache::begin_change(const Inode& inode, const DataVersion& version) {
  const InodeId inode_id = inode.inode_id;
  if (find_changed_file(inode) == nullptr) {
    // Each mutation changes the data version of an empty file, whose truncation may be uncommitted.
    const ChangedFile added{.refetch_sequence = get_refetch_sequence(inode_id)};
    forget_change(inode_id);
    changed_files_.emplace(inode_id, added);
    if (inode.status.size_bytes() != 0) {
      replace_tag(inode_id, get_data_version(inode.status), kChangedTag);
    }
  }
  ChangedFile& file = changed_files_.at(inode_id);
  change_order_.erase({file.version.sequence, inode_id});
  change_order_.emplace_hint(change_order_.end(), version.sequence, inode_id);
  file.version = version;
  file.is_write_only = !rights_.may_read(inode.access);
  if (inode.status.size_bytes() > kMaxSmallFileBytes &&
      !std::exchange(file.has_known_holes, true)) {
    BlockSet holes = inode.status.holes();
    insert_blocks(holes, {get_block_count(inode.status.size_bytes()), UINT64_MAX});
    for (int index = 0; index < get_run_count(holes); ++index) {
      known_holes_.assign_value(make_block_range(inode_id, get_run(holes, index)), true);
    }
  }
}

void BlockCache::write_block(const Inode& inode, uint64_t block_index, uint64_t offset,
                             std::string_view data) {
  const BlockRun run{block_index, block_index + 1};
  invalidate_copies(inode.inode_id, run);
  if (known_holes_.get_value({inode.inode_id, block_index})) {
    known_holes_.assign_value(make_block_range(inode.inode_id, run), false);
  }
  const auto element = find_block(inode, block_index);
  Block& block = element == index_.end() ? add_block(inode, block_index, {}) : *element->second;
  block_bytes_ -= get_cost_bytes(block);
  if (block.data.size() < offset) {
    block.data.resize(offset);
  }
  block.data.replace(offset, data.size(), data);
  block_bytes_ += get_cost_bytes(block);
  ChangedFile& file = changed_files_.at(inode.inode_id);
  file.size_bytes = inode.status.size_bytes();
  file.written_bytes += data.size();
  block.write_sequence = file.version.sequence;
  block.stored_length = std::max(block.stored_length, offset + data.size());
}

void BlockCache::retain_stored_lengths(const Inode& inode) {
  if (!length_retaining_ids_.insert(inode.inode_id).second) {
    return;
  }
  const DataVersion tag = get_tag(inode);  // The lengths of an older version must not count.
  for (auto element = index_.lower_bound(Key{inode.inode_id, 0});
       element != index_.end() && element->first.inode_id == inode.inode_id;) {
    element = element->second->tag == tag ? std::next(element) : erase_block(element);
  }
}

void BlockCache::forget_stored_lengths(InodeId inode_id) {
  if (length_retaining_ids_.erase(inode_id) != 0) {
    evicted_lengths_.assign_value(make_block_range(inode_id, kAllBlocks), std::nullopt);
  }
}

void BlockCache::record_evicted_length(const Block& block) {
  if (length_retaining_ids_.contains(block.key.inode_id)) {
    evicted_lengths_.assign_value(
        make_key_range(block.key.inode_id, block.key.position),
        std::max(block.stored_length, evicted_lengths_.get_value(block.key).value_or(0)));
  }
}

void BlockCache::erase_partial_block(InodeId inode_id, uint64_t block_index) {
  record_evicted_length(*index_.at(Key{inode_id, block_index}));
  erase_blocks(inode_id, {block_index, block_index + 1});
  ChangedFile& file = changed_files_.at(inode_id);
  file.refetch_sequence = file.version.sequence;
}

void BlockCache::truncate_file(const Inode& inode, uint64_t size_bytes) {
  changed_files_.at(inode.inode_id).size_bytes = size_bytes;
  punch_blocks(inode, {get_block_count(size_bytes), UINT64_MAX});
  const uint64_t block_index = size_bytes / kBlockBytes;
  invalidate_copies(inode.inode_id, {block_index, block_index + 1});
  evicted_lengths_.assign_value(make_key_range(inode.inode_id, block_index), std::nullopt);
  if (const auto element = find_block(inode, block_index); element != index_.end()) {
    Block& block = *element->second;
    block.data.resize(std::min<uint64_t>(block.data.size(), size_bytes % kBlockBytes));
    // Folding may drop the write that extended the block to its new end.
    block.stored_length = 0;
  }
}

void BlockCache::punch_blocks(const Inode& inode, const BlockRun& run) {
  erase_blocks(inode.inode_id, run);
  evicted_lengths_.assign_value(make_block_range(inode.inode_id, run), std::nullopt);
  invalidate_copies(inode.inode_id, run);
  ChangedFile& file = changed_files_.at(inode.inode_id);
  file.refetch_sequence = file.version.sequence;  // The server still has the removed bytes.
  if (file.has_known_holes) {
    known_holes_.assign_value(make_block_range(inode.inode_id, run), true);
  }
}

void BlockCache::erase_file(InodeId inode_id) {
  erase_blocks(inode_id, kAllBlocks);
  forget_change(inode_id);
}

void BlockCache::handle_commit(Sequence committed_sequence) {
  const std::vector<std::pair<Sequence, InodeId>> latest_first(
      std::make_reverse_iterator(change_order_.upper_bound({committed_sequence, UINT64_MAX})),
      change_order_.rend());
  size_t large_file_count = 0;
  std::vector<WrittenFile> written_files;
  for (const auto& [sequence, inode_id] : latest_first) {
    ChangedFile& file = changed_files_.at(inode_id);
    if (!file.is_write_only && std::exchange(file.reported_sequence, sequence) != sequence &&
        file.size_bytes > kMaxInlineDataBytes &&
        file.written_bytes >= file.size_bytes / kWrittenSizeDivisor) {
      written_files.push_back({inode_id, file.version, file.size_bytes});
      file.written_bytes -= file.size_bytes / kWrittenSizeDivisor;
    }
    if (!file.has_known_holes || ++large_file_count > kRetainedLargeFileCount) {
      finish_change(inode_id);
    }
  }
  if (!written_files.empty()) {
    on_files_written_(written_files);
  }
}

void BlockCache::copy_blocks(const std::vector<VersionedBlock>& sources,
                             disk_cache::DiskCache::ReadCallback on_copied) const {
  std::vector<std::optional<std::string>> copies;
  std::vector<disk_cache::RecordKey> record_keys;
  for (const auto& [key, version] : sources) {
    const auto file = changed_files_.find(key.inode_id);
    const DataVersion tag =
        file != changed_files_.end() && file->second.version == version ? kChangedTag : version;
    if (const auto element = index_.find(key);
        element != index_.end() && element->second->tag == tag) {
      copies.emplace_back(element->second->data);
    } else {
      copies.emplace_back();
      record_keys.push_back({get_record_name(key.inode_id, tag), key.position});
    }
  }
  if (disk_cache_ == nullptr || record_keys.empty()) {
    on_copied(std::move(copies));
    return;
  }
  disk_cache_->read_records(std::move(record_keys),
                            [copies = std::move(copies), on_copied = std::move(on_copied)](
                                std::vector<std::optional<std::string>> values) mutable {
                              auto value = values.begin();
                              for (std::optional<std::string>& copy : copies) {
                                if (!copy) {
                                  copy = std::move(*value++);
                                }
                              }
                              on_copied(std::move(copies));
                            });
}

void BlockCache::end_session(Sequence committed_sequence) {
  while (!change_order_.empty()) {
    if (const auto [sequence, inode_id] = *change_order_.begin(); sequence <= committed_sequence) {
      finish_change(inode_id);
    } else {
      forget_change(inode_id);
    }
  }
  // A revalidated status arrives without its inline data. A block that the disk cache has
  // evicted would displace newer ones.
  for (Block& block : std::views::reverse(blocks_)) {
    if (!block.was_on_disk) {
      copy_to_disk(block);
    }
  }
}

void BlockCache::finish_change(InodeId inode_id) {
  if (const ChangedFile& file = changed_files_.at(inode_id); !file.is_write_only) {
    replace_tag(inode_id, kChangedTag, file.version);
  }
  forget_change(inode_id);
}

void BlockCache::forget_change(InodeId inode_id) {
  const auto file = changed_files_.extract(inode_id);
  if (!file) {
    return;
  }
  change_order_.erase({file.mapped().version.sequence, inode_id});
  for (auto element = index_.lower_bound(Key{inode_id, 0});
       element != index_.end() && element->first.inode_id == inode_id;) {
    element = element->second->tag == kChangedTag ? erase_block(element) : std::next(element);
  }
  if (disk_cache_ != nullptr) {
    disk_cache_->erase_records(get_record_name(inode_id, kChangedTag), 0, UINT64_MAX);
  }
  for (auto fetch = fetch_tags_.lower_bound({Key{inode_id, 0}, 0});
       fetch != fetch_tags_.end() && fetch->first.first.inode_id == inode_id;) {
    fetch = fetch->second == kChangedTag ? fetch_tags_.erase(fetch) : std::next(fetch);
  }
  if (file.mapped().has_known_holes) {
    known_holes_.assign_value(make_block_range(inode_id, kAllBlocks), false);
  }
}

void BlockCache::replace_tag(InodeId inode_id, const DataVersion& old_tag,
                             const DataVersion& new_tag) {
  if (disk_cache_ != nullptr) {
    disk_cache_->rename_records(get_record_name(inode_id, old_tag),
                                get_record_name(inode_id, new_tag), get_retention(new_tag));
  }
  for (auto fetch = fetch_tags_.lower_bound({Key{inode_id, 0}, 0});
       fetch != fetch_tags_.end() && fetch->first.first.inode_id == inode_id; ++fetch) {
    if (fetch->second == old_tag) {
      fetch->second = new_tag;
    }
  }
  for (auto element = index_.lower_bound(Key{inode_id, 0});
       element != index_.end() && element->first.inode_id == inode_id; ++element) {
    if (Block& block = *element->second; block.tag == old_tag) {
      block.tag = new_tag;
      block.was_on_disk = false;
      if (new_tag != kChangedTag &&
          (block.key.position != 0 || block.data.size() > kMaxInlineDataBytes)) {
        copy_to_disk(block);
      }
    }
  }
}

uint64_t BlockCache::copy_blocks_to_disk(const Inode& inode, const BlockRun& run) {
  const DataVersion tag = get_tag(inode);
  uint64_t size_bytes = 0;
  for (auto element = index_.lower_bound(Key{inode.inode_id, run.begin});
       element != index_.end() && element->first < Key{inode.inode_id, run.end}; ++element) {
    if (Block& block = *element->second; block.tag == tag && copy_to_disk(block)) {
      size_bytes += block.data.size();
    }
  }
  return size_bytes;
}

bool BlockCache::copy_to_disk(Block& block) {
  const disk_cache::RecordKey key{get_record_name(block.key.inode_id, block.tag),
                                  block.key.position};
  if (disk_cache_ == nullptr || disk_cache_->has_record(key)) {
    block.was_on_disk = disk_cache_ != nullptr;
    return false;
  }
  // The length of a record becomes `stored_length`. The server stores each byte that is not 0.
  const std::string_view data = block.data;
  const uint64_t length_bytes =
      block.stored_length + (data.substr(block.stored_length).find_last_not_of('\0') + 1);
  block.was_on_disk =
      disk_cache_->put_record(key, data.substr(0, length_bytes), get_retention(block.tag));
  return true;
}

void BlockCache::invalidate_copies(InodeId inode_id, const BlockRun& run) {
  if (disk_cache_ != nullptr) {
    disk_cache_->erase_records(get_record_name(inode_id, kChangedTag), run.begin, run.end);
  }
  invalidate_fetches(inode_id, run);
}

void BlockCache::invalidate_fetches(InodeId inode_id, const BlockRun& run) {
  fetch_tags_.erase(fetch_tags_.lower_bound({Key{inode_id, run.begin}, 0}),
                    fetch_tags_.lower_bound({Key{inode_id, run.end}, 0}));
}

uint64_t BlockCache::get_max_block_count(uint64_t limit_bytes) {
  return limit_bytes / 2 / kBlockOverheadBytes;
}

void BlockCache::evict_blocks(uint64_t limit_bytes, Sequence sealed_sequence) {
  if (get_hint_bytes() > limit_bytes / 2) {
    known_holes_ = {};
    unused_prefetches_.clear();
  }
  for (auto next = blocks_.begin(); get_memory_bytes() > limit_bytes && next != blocks_.end();) {
    Block& block = *next++;
    if (block.write_sequence > sealed_sequence) {
      continue;
    }
    if (block.write_sequence != 0) {
      // A fetch that includes cached blocks does not wait for their commit.
      invalidate_fetches(block.key.inode_id, {block.key.position, block.key.position + 1});
    }
    if (block.tag == kChangedTag && block.write_sequence != 0) {
      PROBE("client.evict_modified_block");
      Sequence& sequence = changed_files_.at(block.key.inode_id).refetch_sequence;
      sequence = std::max(sequence, block.write_sequence);
    }
    if (block.is_prefetched && disk_cache_ != nullptr) {
      unused_prefetches_.insert(block.key);
    }
    copy_to_disk(block);
    record_evicted_length(block);
    erase_block(index_.find(block.key));
  }
}

const BlockCache::ChangedFile* BlockCache::find_changed_file(const Inode& inode) const {
  const auto element = changed_files_.find(inode.inode_id);
  if (element == changed_files_.end()) {
    return nullptr;
  }
  const ChangedFile& file = element->second;
  const bool is_current = file.version == get_data_version(inode.status) &&
                          (!file.is_write_only || !rights_.may_read(inode.access));
  return is_current ? &file : nullptr;
}

BlockCache::BlockIndex::const_iterator BlockCache::find_block(const Inode& inode,
                                                              uint64_t block_index) const {
  const auto element = index_.find(Key{inode.inode_id, block_index});
  return element != index_.end() && element->second->tag == get_tag(inode) ? element : index_.end();
}

bool BlockCache::is_hole(const Inode& inode, uint64_t block_index) const {
  return block_index >= get_block_count(inode.status.size_bytes()) ||
         contains_block(inode.status.holes(), block_index) ||
         (known_holes_.get_value({inode.inode_id, block_index}) &&
          find_changed_file(inode) != nullptr);
}

BlockCache::Block& BlockCache::add_block(const Inode& inode, uint64_t block_index,
                                         std::string data) {
  erase_blocks(inode.inode_id, {block_index, block_index + 1});  // It may exist with another tag.
  const uint64_t stored_length = data.size();
  Block& block = blocks_.emplace_back(Block{.key = {inode.inode_id, block_index},
                                            .tag = get_tag(inode),
                                            .data = std::move(data),
                                            .stored_length = stored_length});
  index_.emplace(block.key, std::prev(blocks_.end()));
  block_bytes_ += get_cost_bytes(block);
  return block;
}

BlockCache::BlockIndex::iterator BlockCache::erase_block(BlockIndex::iterator element) {
  block_bytes_ -= get_cost_bytes(*element->second);
  blocks_.erase(element->second);
  return index_.erase(element);
}

void BlockCache::erase_blocks(InodeId inode_id, const BlockRun& run) {
  auto element = index_.lower_bound(Key{inode_id, run.begin});
  while (element != index_.end() && element->first < Key{inode_id, run.end}) {
    element = erase_block(element);
  }
}

uint64_t BlockCache::get_hint_bytes() const {
  return kHintBytes * (known_holes_.get_boundary_count() + unused_prefetches_.size());
}

uint64_t BlockCache::get_cost_bytes(const Block& block) {
  return kBlockOverheadBytes + block.data.capacity();
}

}  // namespace epochfs::client
