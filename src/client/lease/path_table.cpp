#include "client/lease/path_table.h"

#include <absl/container/flat_hash_set.h>

namespace epochfs::client {

void PathTable::record_entry(InodeId child_id, Key entry_key) {
  entry_keys_[child_id] = entry_key;
  // In a later task, because the caller of a lookup adds its reference afterwards.
  if (entry_keys_.size() > pruning_size_ && !pruning_timer_.is_pending()) {
    pruning_timer_.start_once(Duration::zero(), [this] { erase_unreferenced_paths(); });
  }
}

std::optional<Key> PathTable::find_unleased_key(InodeId inode_id, const ObjectCache& cache,
                                                CredentialRights rights) const {
  std::optional<Key> unleased_key;
  absl::flat_hash_set<InodeId> visited_ids;  // Outdated entries may form a cycle.
  for (auto entry = entry_keys_.find(inode_id);
       entry != entry_keys_.end() && visited_ids.insert(entry->first).second;
       entry = entry_keys_.find(entry->second.inode_id)) {
    const Key entry_key = entry->second;
    const Key access_key{entry_key.inode_id, kAccessPosition};
    if (!is_readable(cache.get_mode(access_key))) {
      unleased_key = access_key;
    } else if (const Inode* parent = cache.peek_inode(entry_key.inode_id);
               parent != nullptr && !rights.may_read(parent->access) &&
               !is_readable(cache.get_mode(entry_key))) {
      unleased_key = entry_key;
    }
  }
  return unleased_key;
}

void PathTable::erase_unreferenced_paths() {
  absl::flat_hash_set<InodeId> ancestor_ids;
  for (const auto& [inode_id, count] : references_) {
    auto entry = entry_keys_.find(inode_id);
    while (entry != entry_keys_.end() && ancestor_ids.insert(entry->second.inode_id).second) {
      entry = entry_keys_.find(entry->second.inode_id);
    }
  }
  absl::erase_if(entry_keys_, [&](const auto& entry) {
    return !references_.contains(entry.first) && !ancestor_ids.contains(entry.first);
  });
  pruning_size_ = kMinPruningSize + (entry_keys_.size() * 3 / 2);
}

}  // namespace epochfs::client
