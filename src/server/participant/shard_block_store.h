#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "model/block_set.h"
#include "model/identifiers.h"
#include "storage/record_store.h"

namespace epochfs {

// The blocks of the files that are not stored inline. Each block has a second, small record with
// its length, so that accounting and deletion never read file data.
class ShardBlockStore {
 public:
  // The visitors return whether the scan continues, and must not write.
  using LengthVisitor = absl::FunctionRef<bool(uint64_t block_index, uint64_t length_bytes)>;
  using BlockVisitor = absl::FunctionRef<bool(uint64_t block_index, std::string_view data)>;

  explicit ShardBlockStore(RecordStore& records) : records_(records) {}

  // A hole has length 0 and empty data.
  [[nodiscard]] uint64_t get_length(InodeId inode_id, uint64_t block_index) const;
  [[nodiscard]] std::string read_block(InodeId inode_id, uint64_t block_index) const;
  // Visits the stored blocks in `run`.
  void visit_lengths(InodeId inode_id, const BlockRun& run, LengthVisitor visitor) const;
  // Visits the stored blocks in [begin_index, end_index).
  void visit_blocks(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                    BlockVisitor visitor) const;

  // Empty `data` erases the block.
  void write_block(InodeId inode_id, uint64_t block_index, std::string data);

  struct ErasedBlocks {
    uint64_t block_count = 0;
    uint64_t cost_bytes = 0;
  };
  // Erases the first `count_limit` stored blocks in `run`.
  ErasedBlocks erase_blocks(InodeId inode_id, const BlockRun& run,
                            uint64_t count_limit = UINT64_MAX);

 private:
  RecordStore& records_;
};

}  // namespace epochfs
