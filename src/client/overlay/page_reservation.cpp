#include "client/overlay/page_reservation.h"

#include <utility>

#include "model/limits.h"

namespace epochfs::client {

void PageReservation::keep_blocks(const BlockRun& run) {
  if (run.begin < run.end) {
    recalled_indexes.erase(recalled_indexes.lower_bound(run.begin),
                           recalled_indexes.lower_bound(run.end));
  }
}

void PageReservation::release_recalled_blocks(const KeptPages& kept) {
  for (const ByteRange& range : kept.ranges) {
    keep_blocks({range.begin / kBlockBytes, ((range.end - 1) / kBlockBytes) + 1});
  }
  if (!kept.has_write) {
    write_run = {};
    unknown_write_bytes = 0;
  }
  keep_blocks(write_run);
  for (const uint64_t block_index : std::exchange(recalled_indexes, {})) {
    if (const auto element = block_growths.extract(block_index)) {
      total_growth.size_bytes -= element.mapped().size_bytes;
      total_growth.reserved_bytes -= element.mapped().reserved_bytes;
    }
  }
}

}  // namespace epochfs::client
