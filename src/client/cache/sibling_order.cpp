#include "client/cache/sibling_order.h"

#include <algorithm>
#include <cstddef>

namespace epochfs {
namespace {

constexpr size_t kMaxRecentCount = 64;
// Each subdirectory is compared with the one that was entered this many subdirectories earlier.
constexpr size_t kComparedDistance = 16;
constexpr size_t kMinPairCount = 16;
// At most this fraction of the pairs may descend. A random order passes in 0.2% of the cases.
constexpr size_t kDescentDivisor = 8;

}  // namespace

void SiblingOrder::record_visit(const Inode& directory) {
  if (std::ranges::find(recent_directories_, directory.inode_id, &EnteredDirectory::inode_id) !=
      recent_directories_.end()) {
    return;
  }
  if (recent_directories_.size() == kMaxRecentCount) {
    recent_directories_.erase(recent_directories_.begin());
  }
  const InodeId parent_id = directory.get_parent_id();
  recent_directories_.push_back({directory.inode_id, parent_id});
  if (are_children_ascending(parent_id)) {
    parent_id_ = parent_id;
    entry_count_ =
        directory.has_status ? directory.status.entry_count() : directory.entries.get_entry_count();
  } else if (parent_id == parent_id_) {
    parent_id_ = 0;
  }
}

bool SiblingOrder::are_children_ascending(InodeId parent_id) const {
  std::vector<InodeId> child_ids;
  for (const EnteredDirectory& directory : recent_directories_) {
    if (directory.parent_id == parent_id) {
      child_ids.push_back(directory.inode_id);
    }
  }
  if (parent_id == 0 || child_ids.size() < kComparedDistance + kMinPairCount) {
    return false;
  }
  const size_t pair_count = child_ids.size() - kComparedDistance;
  size_t descent_count = 0;
  for (size_t index = 0; index < pair_count; ++index) {
    descent_count += child_ids[index] > child_ids[index + kComparedDistance] ? 1 : 0;
  }
  return descent_count <= pair_count / kDescentDivisor;
}

}  // namespace epochfs
