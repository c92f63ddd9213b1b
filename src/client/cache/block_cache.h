#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <string_view>

#include "client/cache/disk_cache.h"
#include "client/cache/prefetch_counters.h"
#include "client/overlay/inode.h"
#include "model/block_set.h"
#include "model/key.h"

namespace epochfs::client {

// The cached data of the files whose status is leased. Blocks move from memory to the disk cache in
// LRU order. Only blocks that the open epoch has written must stay in memory.
class BlockCache {
 public:
  // `disk_cache` may be null.
  BlockCache(DiskCache* disk_cache, PrefetchCounters& counters)
      : disk_cache_(disk_cache), counters_(counters) {}

  // Whether the block is cached or known to be a hole.
  [[nodiscard]] bool has_block(const Inode& inode, uint64_t block_index) const;
  // Brings the block into memory, and returns whether has_block holds. It then stays in memory
  // until the next call of evict_blocks.
  bool load_block(Inode& inode, uint64_t block_index);
  // Requires load_block. Bytes after the end of the result are zero.
  [[nodiscard]] std::string_view get_data(const Inode& inode, uint64_t block_index) const;
  // A lower bound on the length of the block on the server, after all accepted mutations.
  [[nodiscard]] uint64_t get_stored_length(const Inode& inode, uint64_t block_index) const;

  // Bracket each fetch of a block. end_fetch takes the result of begin_fetch, and returns false if
  // a modified copy of the block was evicted in between, so that the fetched data is outdated.
  uint64_t begin_fetch(InodeId inode_id, const BlockRun& run);
  bool end_fetch(InodeId inode_id, uint64_t block_index, uint64_t fetch_generation);
  // Adds committed data, unless has_block holds.
  void insert_block(Inode& inode, uint64_t block_index, std::string data,
                    bool is_prefetched = false);
  // Requires load_block, unless `data` replaces all of the block's content.
  void write_block(Inode& inode, uint64_t block_index, uint64_t offset, std::string_view data);
  // Removes the data from `size_bytes` on, for the mutation inode.last_change_sequence.
  void truncate_file(Inode& inode, uint64_t size_bytes);
  // Removes the blocks in `run`, for the mutation inode.last_change_sequence.
  void punch_blocks(Inode& inode, const BlockRun& run);
  // Forgets the file's blocks, and those being fetched. Its size must be in inode.status.
  void reset_file(Inode& inode);

  void evict_blocks(uint64_t limit_bytes);
  // Returns how many blocks on disk a cache of `limit_bytes` can index.
  [[nodiscard]] static uint64_t get_max_spilled_count(uint64_t limit_bytes);
  [[nodiscard]] uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Block {
    Inode* inode = nullptr;
    uint64_t block_index = 0;
    std::string data;
    std::optional<DiskCache::Location> location;  // Valid while `data` is unchanged.
    bool is_resident = true;
    bool is_modified = false;
    bool is_prefetched = false;  // And not used yet.
    uint64_t stored_length = 0;
  };
  struct PendingFetches {
    uint64_t count = 0;
    uint64_t eviction_generation = 0;  // Fetches that began before it are outdated.
  };
  using BlockList = std::list<Block>;
  using BlockIndex = absl::btree_map<Key, BlockList::iterator>;

  [[nodiscard]] const Block* find_block(const Inode& inode, uint64_t block_index) const;
  Block& add_block(Inode& inode, uint64_t block_index, std::string data);
  BlockIndex::iterator erase_block(BlockIndex::iterator element);
  void erase_blocks(const Inode& inode, const BlockRun& run);
  void evict_block(BlockList::iterator block);
  static uint64_t get_cost_bytes(const Block& block);

  DiskCache* disk_cache_;
  PrefetchCounters& counters_;
  BlockIndex index_;           // By (inode id, block index).
  BlockList resident_blocks_;  // Least recently used first.
  BlockList spilled_blocks_;   // Oldest first.
  absl::btree_map<Key, PendingFetches> pending_fetches_;
  uint64_t memory_bytes_ = 0;
  uint64_t last_data_generation_ = 0;
};

}  // namespace epochfs::client
