#pragma once

#include <functional>
#include <memory>

#include "server/packs/pack_context.h"

namespace epochfs::server {

[[nodiscard]] bool should_pack_part(const PackContext& context, const proto::ChangeSet& part);

// Writes the whole blocks of a part that `reply` accepts to packs, which stay pinned until the part
// is applied or no longer can be. `on_done` gets `reply` with their references. It runs at once if
// the part stays as it is.
void pack_part(PackContext& context, SessionId session_id,
               const std::shared_ptr<const proto::ChangeSet>& part, proto::ValidateReply reply,
               std::function<void(proto::ValidateReply)> on_done);

// Replaces the data that `reply` lists by its references, and returns the size of that data.
[[nodiscard]] uint64_t replace_packed_writes(const proto::ValidateReply& reply,
                                             proto::ChangeSet& part);

}  // namespace epochfs::server
