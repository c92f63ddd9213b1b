#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace epochfs::client {

// The space that the write-back of a file's pages in the UpperCache may need. While a file has this
// record, the session keeps its exclusive lease until the UpperCache has dropped the pages.
struct PageReservation {
  absl::btree_map<uint64_t, uint64_t> block_bytes;  // The possible growth, by block index.
  uint64_t total_bytes = 0;
  // The part of `total_bytes` that is held in the space grant. The file's own reservation, from
  // fallocate, covers the rest.
  uint64_t held_bytes = 0;
};

}  // namespace epochfs::client
