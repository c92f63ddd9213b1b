#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace epochfs::client {

// The space that the write-back of a file's pages in the UpperCache may need. While a file has this
// record, the session keeps its exclusive lease until the UpperCache has dropped the pages.
struct PageReservation {
  struct Growth {
    uint64_t size_bytes = 0;
    uint64_t reserved_bytes = 0;  // The part that lies in the file's reserved ranges.
  };

  absl::btree_map<uint64_t, Growth> block_growths;  // What is possible, by block index.
  Growth total_growth;
  // The part of `total_growth` that is held in the space grant. The file's own reservation, from
  // fallocate, covers the rest.
  uint64_t held_bytes = 0;
};

}  // namespace epochfs::client
