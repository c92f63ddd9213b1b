#pragma once

#include <functional>
#include <string>
#include <vector>

#include "server/packs/pack_context.h"

namespace epochfs::server {

struct FetchedSlots {
  std::vector<std::string> data;   // As stored, and verified. Empty if no server has supplied it.
  bool has_silent_server = false;  // A copy may still have the missing data.
};

// Reads each slot from any intact copy, and records the damaged ones. A slow server delays the
// result by a fraction of a second. `on_done` runs in a later task.
void fetch_slots(PackContext& context, const proto::PackRecord& pack,
                 std::span<const int> slot_indexes, std::function<void(FetchedSlots)> on_done);

// Gives each block of `reply` with `packed_content` its data or cache key. There is at least one.
// Fails with storage::kRepairPendingErrorCode if the caller should read the records again and
// retry, and with EIO if a block is damaged in all its copies.
void read_packed_blocks(PackContext& context, proto::ReadBlocksReply reply,
                        std::function<void(Result<proto::ReadBlocksReply>)> on_done);

}  // namespace epochfs::server
