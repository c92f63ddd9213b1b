#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/block_set.h"
#include "model/identifiers.h"
#include "model/space.h"
#include "proto/shard.pb.h"
#include "server/participant/block_records.h"
#include "server/participant/garbage_runs.h"
#include "storage/record_store.h"

namespace epochfs::server {

// Records that cost `added` replace records that cost `removed`.
struct UsageChange {
  Space added;
  Space removed;
};

// The blocks of the files that are not stored inline. Each block has a small header with its
// length, so that accounting and deletion never read file data. A small write is stored as a patch,
// and the write that exceeds the block's budget for patches merges them into its content. While
// that content is damaged or in a pack, all partial writes stay patches.
//
// Discarding any number of blocks takes a bounded time. Those that stay stored are garbage: they
// read as holes, and occupy space until they are erased or overwritten.
class ShardBlockStore {
 public:
  // Returns whether the scan continues. Must not write.
  // The block has its data or its `packed_content`.
  using BlockVisitor = absl::FunctionRef<bool(proto::Block block, uint64_t length_bytes)>;

  explicit ShardBlockStore(storage::RecordStore& records) : records_(records), garbage_(records) {}

  // A hole has length 0 and empty data.
  [[nodiscard]] uint64_t get_length(InodeId inode_id, uint64_t block_index) const;
  [[nodiscard]] std::string read_block(InodeId inode_id, uint64_t block_index) const;
  // Visits the stored blocks in [begin_index, end_index). Fails like KeyValueReader::read_value.
  [[nodiscard]] Result<void> visit_blocks(InodeId inode_id, uint64_t begin_index,
                                          uint64_t end_index, BlockVisitor visitor) const;

  // `data` is not empty, and lies within one block. The result includes the garbage that it
  // replaces. `may_patch` requires has_sliced_format.
  [[nodiscard]] UsageChange write_range(InodeId inode_id, uint64_t file_offset, std::string data,
                                        bool may_patch);
  // Like write_range, for a content that is at least as long as the block.
  [[nodiscard]] UsageChange write_packed_block(InodeId inode_id, uint64_t block_index,
                                               const proto::PackReference& reference);
  [[nodiscard]] std::optional<proto::PackReference> find_pack_reference(InodeId inode_id,
                                                                        uint64_t block_index) const;
  // Merges the patches into `content`, which `reference` names. Returns false if the block has
  // another content by now, or a damaged patch.
  [[nodiscard]] bool merge_packed_block(InodeId inode_id, uint64_t block_index,
                                        const proto::PackReference& reference, std::string content);
  // False if the block's content is damaged or packed.
  [[nodiscard]] bool is_readable(InodeId inode_id, uint64_t block_index) const;
  // If the block's content is damaged or packed, shortens it to `length_bytes` with a patch and
  // returns true.
  [[nodiscard]] bool shorten_damaged_block(InodeId inode_id, uint64_t block_index,
                                           uint64_t length_bytes);
  // Rewrites the header unchanged, so that a snapshot saves it as for an overwrite.
  void preserve_block(InodeId inode_id, uint64_t block_index);
  [[nodiscard]] std::optional<StoredBlock> find_next_block(InodeId inode_id,
                                                           uint64_t first_index) const;
  // Gives a new file the values of `source`, at the same index. Returns the cost.
  [[nodiscard]] Space share_block(InodeId inode_id, StoredBlock source);
  // Turns `run` into holes. Returns the cost of the blocks that it erases at once.
  // It absorbs the garbage runs within `run`, so first repeat join_garbage until that is false.
  [[nodiscard]] Space discard_blocks(InodeId inode_id, const BlockRun& run);
  // Discards the blocks between two garbage runs in `run`. Returns false if there are no two.
  [[nodiscard]] bool join_garbage(InodeId inode_id, const BlockRun& run) {
    return garbage_.join_first_runs(inode_id, run);
  }
  // Discards all blocks of a file that is never read or written again. Returns like discard_blocks.
  // `may_overlap_runs` bounds its time, and requires has_sliced_format.
  [[nodiscard]] Space discard_file(InodeId inode_id, bool may_overlap_runs);

  [[nodiscard]] bool may_have_garbage() const { return !garbage_.is_empty(); }
  // Erases blocks until they and their patches number `count_limit`, and returns their cost.
  [[nodiscard]] Space erase_garbage(uint64_t count_limit);

 private:
  struct ErasedBlocks {
    uint64_t record_count = 0;  // Blocks and patches.
    uint64_t end_index = 0;     // No block of the run remains before it.
    Space cost;
  };

  void visit_headers(InodeId inode_id, BlockRun run,
                     absl::FunctionRef<bool(StoredBlock)> visitor) const;
  // These do not distinguish garbage.
  [[nodiscard]] BlockHeader read_header(InodeId inode_id, uint64_t block_index) const;
  [[nodiscard]] Result<proto::Block> make_reply_block(const StoredBlock& stored) const;
  // Fails only for a damaged or packed block.
  [[nodiscard]] Result<std::string> merge_block(InodeId inode_id, uint64_t block_index,
                                                const BlockHeader& header,
                                                DamagePolicy policy) const;
  // Returns the cost of the garbage at this index.
  Space erase_garbage_block(InodeId inode_id, uint64_t block_index);
  // Replaces the block's values and header, and returns the key of `content`.
  std::string replace_content(const StoredBlock& old_block, uint64_t length_bytes,
                              std::string content);
  void mark_patched_block(InodeId inode_id, uint64_t block_index) const;
  void write_header(const StoredBlock& block);
  ErasedBlocks erase_blocks(InodeId inode_id, const BlockRun& run, uint64_t count_limit);

  storage::RecordStore& records_;
  GarbageRuns garbage_;
};

}  // namespace epochfs::server
