#include "model/tree_check.h"

#include <fmt/core.h>

#include <utility>
#include <vector>

namespace epochfs {

InodeId find_top_directory(absl::btree_map<InodeId, InodeId>& ancestor_ids, InodeId directory_id) {
  std::vector<InodeId*> path;
  // Each step leaves a 0 behind, which ends a walk that returns to it.
  for (auto step = ancestor_ids.find(directory_id); step != ancestor_ids.end();
       step = ancestor_ids.find(directory_id)) {
    directory_id = std::exchange(step->second, 0);
    path.push_back(&step->second);
  }
  for (InodeId* ancestor_id : path) {
    *ancestor_id = directory_id;
  }
  return directory_id;
}

std::string describe_link_imbalance(InodeId parent_id, InodeId child_id, int64_t count) {
  return count > 0
             ? fmt::format(
                   "directory inode_id={} has {} entries for inode_id={} that match no "
                   "parent pointer",
                   parent_id, count, child_id)
             : fmt::format("inode_id={} has {} parent pointers to inode_id={} that match no entry",
                           child_id, -count, parent_id);
}

}  // namespace epochfs
