#pragma once

#include "client/overlay/inode.h"
#include "client/store/row.h"

namespace epochfs::client {

// Converts between an Inode and a row. See OverlayMap.
struct InodeCodec {
  // False if other state points to the object, or if it is too large to be copied with its page.
  [[nodiscard]] static bool is_packable(const Inode& inode);
  static Row pack_value(Inode&& inode);
  static void unpack_value(InodeId inode_id, const Row& row, Inode& inode);
};

}  // namespace epochfs::client
