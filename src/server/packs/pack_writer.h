#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "server/packs/pack_context.h"

namespace epochfs::server {

struct PackInput {
  struct Block {
    InodeId inode_id = 0;
    uint64_t block_index = 0;
    std::string_view data;
  };

  std::vector<Block> blocks;          // One for each slot.
  std::shared_ptr<const void> owner;  // Of the data, which must not change until `on_done` runs.
};

// Compresses the blocks in the background, and writes them as a new pack. A failed or slow server
// causes another pack on other servers. In a later task, `on_done` gets a pack whose copies are all
// synced, for add_pack in that task, or nothing if too few servers are available.
void write_pack(PackContext& context, PackInput input,
                std::function<void(std::optional<proto::PackRecord>)> on_done);

[[nodiscard]] proto::PackReference make_pack_reference(const proto::PackRecord& pack,
                                                       int slot_index);

}  // namespace epochfs::server
