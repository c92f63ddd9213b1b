#pragma once

#include <optional>
#include <string_view>

#include "model/block_set.h"
#include "model/identifiers.h"
#include "storage/record_store.h"

namespace epochfs::server {

// The runs of block indexes that were removed from their files, but may still have stored blocks.
// They are kept only in the records. The runs of one file are disjoint, except that the last run of
// a deleted file covers the earlier ones.
class GarbageRuns {
 public:
  struct FileRun {
    InodeId inode_id = 0;
    BlockRun run;
  };

  explicit GarbageRuns(storage::RecordStore& records);

  // These two take time in proportion to the number of runs that overlap `run`.
  void add_run(InodeId inode_id, const BlockRun& run);
  void remove_run(InodeId inode_id, const BlockRun& run);
  // Joins the first two runs that overlap `run`, with the blocks between them. Returns false if
  // fewer than two overlap it.
  [[nodiscard]] bool join_first_runs(InodeId inode_id, const BlockRun& run);
  // Covers all blocks in constant time. find_overlap may then miss those between the earlier runs.
  void add_deleted_file(InodeId inode_id) { write_run(inode_id, {0, UINT64_MAX}); }

  [[nodiscard]] bool is_empty() const { return is_empty_; }
  // Returns the lowest run of all files, or nullopt, which also makes is_empty() true.
  [[nodiscard]] std::optional<FileRun> find_first_run();
  // Returns the first garbage run that overlaps `run`, whole.
  [[nodiscard]] std::optional<BlockRun> find_overlap(InodeId inode_id, const BlockRun& run) const;
  [[nodiscard]] bool contains_block(InodeId inode_id, uint64_t block_index) const {
    return find_overlap(inode_id, {block_index, block_index + 1}).has_value();
  }
  // Is exact for a deleted file too.
  [[nodiscard]] bool awaits_erasure(InodeId inode_id, uint64_t block_index) const;

 private:
  [[nodiscard]] std::optional<FileRun> read_run(std::string_view begin_key,
                                                std::string_view end_key) const;
  void write_run(InodeId inode_id, const BlockRun& run);

  storage::RecordStore& records_;
  bool is_empty_ = false;  // Spares the lookups. It may be false although no run exists.
};

}  // namespace epochfs::server
