// Directories that another client has moved out of a mounted subdirectory.
//
// ".." follows the parent even of an unhashed dentry, and the new parent has none. So their node
// ids are revoked, and each use of them fails with ESTALE. Open files keep their node ids and their
// pages.

#include <string>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// Whether the directory has a new parent that is not beneath `root_id_`. False if an ancestor is
// unreadable.
Result<bool> WatchUpdater::has_left_mount(client::Operation& operation, InodeId directory_id) {
  if (root_id_ == kRootInodeId) {
    return false;
  }
  InodeId ancestor_id = directory_id;
  while (ancestor_id != root_id_ && ancestor_id != kRootInodeId) {
    const Result<const proto::Access*> access = operation.get_access(ancestor_id);
    if (!access && access.error().code == client::kWouldBlock) {
      return tl::unexpected(access.error());
    }
    if (!access || (*access)->parent_ids().empty() ||
        (ancestor_id == directory_id &&
         !inodes_.has_other_parent(directory_id, (*access)->parent_ids(0)))) {
      return false;
    }
    ancestor_id = (*access)->parent_ids(0);
  }
  return ancestor_id != root_id_;
}

// After the invalidation, each search of a directory sends a GETATTR, which fails.
tl::unexpected<Error> WatchUpdater::revoke_subtree(AccessUpdate& update) {
  PROBE("fuse.directory_left_mount");
  const absl::btree_set<InodeId> directory_ids = inodes_.list_subtree_directories(update.inode_id);
  std::vector<KeyRange> ranges;
  ranges.reserve(directory_ids.size());
  for (const InodeId directory_id : directory_ids) {
    ranges.push_back(make_key_range(directory_id, kAccessPosition));
  }
  const Task on_invalidated = [this, &update, directory_ids,
                               resume = requests_.make_resume_task(update)] {
    update.departed_path = inodes_.find_path(update.inode_id);
    revoke_directories(directory_ids, resume);
  };
  post_task(
      [this, ranges, on_invalidated] { recalls_.start_invalidation(ranges, on_invalidated); });
  return tl::unexpected(Error{kPostponed});
}

// getcwd fails only if the dentry of the working directory itself is unhashed. A name in a revoked
// directory can denote nothing else any more, so it is dropped.
void WatchUpdater::revoke_directories(const absl::btree_set<InodeId>& directory_ids,
                                      const Task& on_done) {
  NamesByDirectory names = inodes_.list_aliases(directory_ids);
  absl::flat_hash_map<InodeId, uint64_t> node_ids;
  for (const InodeId directory_id : directory_ids) {
    node_ids[directory_id] = revoke_directory_(directory_id);
  }
  absl::erase_if(names, [&](const auto& element) { return !node_ids.contains(element.first); });
  drop_names(std::move(names), [&](InodeId id) { return node_ids.at(id); }, on_done);
}

}  // namespace epochfs::fuse
