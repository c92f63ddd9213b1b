#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/result.h"
#include "client/overlay/inode.h"

namespace epochfs::client {

// What discarded epochs had changed. The kernel looks up names and checks permissions before it
// sends a mutation. Unless those reads fail with EIO too, the writer's first error is ENOENT,
// EEXIST or EACCES, which it may take for the state of its own making.
class DiscardedChanges {
 public:
  // `lost` is the net effect of the epochs.
  DiscardedChanges(const proto::ChangeSet& lost, std::string message);

  // Always EIO.
  [[nodiscard]] tl::unexpected<Error> get_error() const { return tl::unexpected(error_); }
  [[nodiscard]] bool has_entry(InodeId directory_id, const EntryName& name) const {
    return entry_keys_.contains(Key{directory_id, name.position});
  }
  // Whether the epochs may have granted a permission that `inode` lacks. False for the root, which
  // must stay reachable for the acknowledgement.
  [[nodiscard]] bool has_lost_permission(const Inode& inode) const;
  // See Client::may_discard_affect_descriptor.
  [[nodiscard]] bool may_affect_descriptor(InodeId inode_id, bool is_writable) const {
    return changed_ids_.contains(inode_id) || (is_writable && has_directory_access_);
  }

 private:
  Error error_;
  absl::btree_set<Key> entry_keys_;
  absl::btree_set<InodeId> changed_ids_;
  bool has_directory_access_ = false;  // They changed the permissions or the parent of a directory.
  absl::flat_hash_map<InodeId, proto::Access> accesses_;  // Of the objects that existed before.
};

}  // namespace epochfs::client
