#pragma once

#include "model/identifiers.h"
#include "proto/shard.pb.h"

namespace epochfs {

[[nodiscard]] inline proto::WatchUpdate make_watch_update(InodeId inode_id,
                                                          proto::WatchUpdate::Kind kind) {
  proto::WatchUpdate update;
  update.set_inode_id(inode_id);
  update.set_kind(kind);
  return update;
}

}  // namespace epochfs
