#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "fuse/process/caller.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

struct HandleOwner {
  uint32_t user_id = 0;
  pid_t thread_id = 0;
};

// The caller that has opened each handle of a file or directory. Not thread-safe.
class HandleOwners {
 public:
  void add_handle(InodeId inode_id, uint64_t handle, const Caller& caller) {
    owners_[{inode_id, handle}] = {caller.get_user_id(), caller.get_thread_id()};
  }
  void remove_handle(InodeId inode_id, uint64_t handle) { owners_.erase({inode_id, handle}); }
  [[nodiscard]] bool has_handle(InodeId inode_id,
                                absl::FunctionRef<bool(const HandleOwner&)> predicate) const {
    return std::any_of(owners_.lower_bound({inode_id, 0}), owners_.lower_bound({inode_id + 1, 0}),
                       [=](const auto& entry) { return predicate(entry.second); });
  }

 private:
  absl::btree_map<std::pair<InodeId, uint64_t>, HandleOwner> owners_;
};

}  // namespace epochfs::fuse
