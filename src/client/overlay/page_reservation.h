#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>
#include <vector>

#include "model/file_allocation.h"

namespace epochfs::client {

// The result of UpperCache::release_page_space.
struct KeptPages {
  std::vector<ByteRange> ranges;  // Their pages were not dropped.
  bool has_write = false;         // The call of the last reserve_write may still be running.
  bool is_write_stalled = false;  // It has held the lock of the inode until a probe.
};

// The space that the write-back of a file's pages in the UpperCache may need. While a file has this
// record, the session keeps its exclusive lease until the UpperCache has dropped the pages.
struct PageReservation {
  struct Growth {
    // Returns the part that a file reservation of `file_reserved_bytes` does not pay for.
    [[nodiscard]] uint64_t get_uncovered_bytes(uint64_t file_reserved_bytes) const {
      return size_bytes - std::min(reserved_bytes, file_reserved_bytes);
    }

    uint64_t size_bytes = 0;
    uint64_t reserved_bytes = 0;  // The part that lies in the file's reserved ranges.
  };

  // Removes `run` from `recalled_indexes`.
  void keep_blocks(const BlockRun& run);
  // Removes the growth of `recalled_indexes`, except for `kept`. Does not change `held_bytes`.
  void release_recalled_blocks(const KeptPages& kept);

  absl::btree_map<uint64_t, Growth> block_growths;  // What is possible, by block index.
  Growth total_growth;
  // The blocks whose pages a space recall is dropping, unless they were reserved again since.
  absl::btree_set<uint64_t> recalled_indexes;
  BlockRun write_run;                // Of the last reserve_write with a range.
  uint64_t unknown_write_bytes = 0;  // What is left of the last reserve_write without a range.
  // The space grant holds this much for `total_growth` and `unknown_write_bytes`. The file's own
  // reservation, from fallocate, covers the rest.
  uint64_t held_bytes = 0;
  uint64_t full_block_count = 0;  // This many blocks from offset 0 are known to be stored entirely.
};

}  // namespace epochfs::client
