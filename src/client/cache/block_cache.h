#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/overlay/inode.h"
#include "client/prefetch_counters.h"
#include "disk_cache/disk_cache.h"
#include "model/block_set.h"
#include "model/credential_rights.h"
#include "model/data_version.h"
#include "model/range_map.h"

namespace epochfs::client {

enum class BlockSource : uint8_t { kGrant, kRequest, kPrefetch, kDisk };

// A committed file of which the session has written a large part.
struct WrittenFile {
  InodeId inode_id = 0;
  DataVersion version;
  uint64_t size_bytes = 0;
};

struct VersionedBlock {
  Key key;  // (inode id, block index)
  DataVersion version;
};

// File data in memory, in LRU order, above the disk cache. Each block has a tag, and is served only
// for a leased status with that tag, so the loss of a lease needs no invalidation.
//
// The tag is the data version. While the session changes a file, its blocks have one constant tag
// instead, and are temporary records of the disk cache. They get their version after its commit.
class BlockCache {
 public:
  // `disk_cache` may be null.
  BlockCache(disk_cache::DiskCache* disk_cache, CredentialRights rights, PrefetchCounters& counters)
      : disk_cache_(disk_cache), rights_(rights), counters_(counters) {}

  // Whether the block is in memory or known to be a hole.
  [[nodiscard]] bool is_block_loaded(const Inode& inode, uint64_t block_index) const {
    return find_block(inode, block_index) != index_.end() || is_hole(inode, block_index);
  }
  // Whether the block is in memory, on disk, or known to be a hole.
  [[nodiscard]] bool has_block(const Inode& inode, uint64_t block_index) const;
  [[nodiscard]] bool has_blocks(const Inode& inode, const BlockRun& run) const;
  // Loads the block from the disk cache if that needs no wait. Returns whether it is in memory or
  // known to be a hole. That then holds until the next call of evict_blocks.
  bool use_block(const Inode& inode, uint64_t block_index);
  // Requires use_block. Bytes after the end of the result are zero.
  [[nodiscard]] std::string_view get_data(const Inode& inode, uint64_t block_index) const;
  // Whether the block is in memory or known to be a hole.
  [[nodiscard]] bool has_stored_length(const Inode& inode, uint64_t block_index) const {
    return evicted_lengths_.get_value({inode.inode_id, block_index}).has_value() ||
           is_block_loaded(inode, block_index);
  }
  // A lower bound on the length of the block on the server, after all accepted mutations.
  [[nodiscard]] uint64_t get_stored_length(const Inode& inode, uint64_t block_index) const;

  [[nodiscard]] DataVersion get_tag(const Inode& inode) const;
  [[nodiscard]] static disk_cache::RecordName get_record_name(InodeId inode_id,
                                                              const DataVersion& tag) {
    return {inode_id, tag.session_id, tag.sequence};
  }
  // A block that is not cached must be fetched after this mutation is committed.
  [[nodiscard]] Sequence get_refetch_sequence(InodeId inode_id) const;
  // Bracket each fetch of a block. end_fetch takes the result of begin_fetch. It returns the tag of
  // the fetched data, which is absent if that may lack a change of this session.
  uint64_t begin_fetch(InodeId inode_id, const BlockRun& run, const DataVersion& tag);
  std::optional<DataVersion> end_fetch(const Key& block_key, uint64_t fetch_id);
  // Adds current data, unless the block is in memory or a hole.
  void insert_block(const Inode& inode, uint64_t block_index, std::string data,
                    BlockSource source = BlockSource::kGrant);

  // Precedes each mutation of the content or size, which gives the file `version`.
  void begin_change(const Inode& inode, const DataVersion& version);
  // Requires use_block, unless `data` replaces all of the block's content or the credential may not
  // read the file.
  void write_block(const Inode& inode, uint64_t block_index, uint64_t offset,
                   std::string_view data);
  // Must follow a write_block that lacked use_block although it requires it, once that is sealed.
  void erase_partial_block(InodeId inode_id, uint64_t block_index);
  // Between these calls, the stored lengths of the file's blocks outlast their eviction, so that a
  // write-back needs no request. No other session may change the file meanwhile.
  void retain_stored_lengths(const Inode& inode);
  void forget_stored_lengths(InodeId inode_id);
  // Removes the data from `size_bytes` on.
  void truncate_file(const Inode& inode, uint64_t size_bytes);
  void punch_blocks(const Inode& inode, const BlockRun& run);
  // Forgets a destroyed file.
  void erase_file(InodeId inode_id);

  // handle_commit calls `handler`, but not for inline files.
  void set_written_file_handler(std::function<void(const std::vector<WrittenFile>&)> handler) {
    on_files_written_ = std::move(handler);
  }
  // Passes the data of each block that is cached to `on_copied`, possibly before it returns.
  void copy_blocks(const std::vector<VersionedBlock>& sources,
                   disk_cache::DiskCache::ReadCallback on_copied) const;

  // Writes the blocks of `run` that are only in memory to the disk cache. Returns their size.
  uint64_t copy_blocks_to_disk(const Inode& inode, const BlockRun& run);

  void handle_commit(Sequence committed_sequence);
  // Leaves only committed versions in the disk cache.
  void end_session(Sequence committed_sequence);

  // Keeps the blocks that were written after `sealed_sequence`, which the open epoch needs.
  void evict_blocks(uint64_t limit_bytes, Sequence sealed_sequence);
  // Returns how many blocks `limit_bytes` of memory hold if half of it is data.
  [[nodiscard]] static uint64_t get_max_block_count(uint64_t limit_bytes);
  [[nodiscard]] uint64_t get_memory_bytes() const { return block_bytes_ + get_hint_bytes(); }

 private:
  struct Block {
    Key key;  // (inode id, block index)
    DataVersion tag;
    std::string data;
    uint64_t stored_length = 0;
    Sequence write_sequence = 0;
    bool is_prefetched = false;  // And not used yet.
    bool was_on_disk = false;    // With this tag.
  };
  // A file whose blocks have the constant tag.
  struct ChangedFile {
    DataVersion version;
    Sequence refetch_sequence = 0;
    uint64_t size_bytes = 0;         // After the latest write or truncation.
    uint64_t written_bytes = 0;      // Less what its reports as a WrittenFile have taken.
    Sequence reported_sequence = 0;  // Of the latest version that was considered for such a report.
    // The credential could not read the file, so its blocks may hold only the session's writes.
    bool is_write_only = false;
    bool has_known_holes = false;
  };
  using BlockList = std::list<Block>;
  using BlockIndex = absl::btree_map<Key, BlockList::iterator>;

  // Returns null also if another session has changed the file since.
  [[nodiscard]] const ChangedFile* find_changed_file(const Inode& inode) const;
  [[nodiscard]] BlockIndex::const_iterator find_block(const Inode& inode,
                                                      uint64_t block_index) const;
  [[nodiscard]] bool is_hole(const Inode& inode, uint64_t block_index) const;
  Block& add_block(const Inode& inode, uint64_t block_index, std::string data);
  BlockIndex::iterator erase_block(BlockIndex::iterator element);
  void erase_blocks(InodeId inode_id, const BlockRun& run);
  // Invalidates the copies that are on disk or being fetched.
  void invalidate_copies(InodeId inode_id, const BlockRun& run);
  void invalidate_fetches(InodeId inode_id, const BlockRun& run);
  void finish_change(InodeId inode_id);
  void record_evicted_length(const Block& block);
  void forget_change(InodeId inode_id);
  void replace_tag(InodeId inode_id, const DataVersion& old_tag, const DataVersion& new_tag);
  // Returns whether the disk cache lacked the block.
  bool copy_to_disk(Block& block);
  [[nodiscard]] uint64_t get_hint_bytes() const;
  static uint64_t get_cost_bytes(const Block& block);

  disk_cache::DiskCache* disk_cache_;
  CredentialRights rights_;
  PrefetchCounters& counters_;
  std::function<void(const std::vector<WrittenFile>&)> on_files_written_;
  BlockIndex index_;
  BlockList blocks_;  // Least recently used first.
  absl::btree_set<InodeId> length_retaining_ids_;
  RangeMap<std::optional<uint64_t>> evicted_lengths_;  // Of their blocks.
  uint64_t block_bytes_ = 0;
  absl::flat_hash_map<InodeId, ChangedFile> changed_files_;
  absl::btree_set<std::pair<Sequence, InodeId>> change_order_;  // Of `changed_files_`.
  // By block and fetch id. The tags are replaced together with those of the cached blocks.
  absl::btree_map<std::pair<Key, uint64_t>, DataVersion> fetch_tags_;
  uint64_t last_fetch_id_ = 0;

  // Hints, which are dropped when they outgrow their share of the memory.
  RangeMap<bool> known_holes_;              // Of large changed files. A status lists only some.
  absl::btree_set<Key> unused_prefetches_;  // Those that were evicted from memory.
};

}  // namespace epochfs::client
