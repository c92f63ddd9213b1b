#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "model/identifiers.h"

namespace epochfs::fuse {

// The user who has opened each handle of a file or directory. Not thread-safe.
class HandleOwners {
 public:
  void add_handle(InodeId inode_id, uint64_t handle, uint32_t user_id) {
    user_ids_[{inode_id, handle}] = user_id;
  }
  void remove_handle(InodeId inode_id, uint64_t handle) { user_ids_.erase({inode_id, handle}); }
  [[nodiscard]] bool has_handle(InodeId inode_id, uint32_t user_id) const {
    return std::any_of(user_ids_.lower_bound({inode_id, 0}),
                       user_ids_.lower_bound({inode_id + 1, 0}),
                       [=](const auto& entry) { return entry.second == user_id; });
  }

 private:
  absl::btree_map<std::pair<InodeId, uint64_t>, uint32_t> user_ids_;
};

}  // namespace epochfs::fuse
