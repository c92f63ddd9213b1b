#include "client/lease/path_table.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

namespace epochfs::client {

void PathTable::record_entry(InodeId child_id, Key entry_key) {
  entry_keys_[child_id] = entry_key;
  schedule_pruning();
}

void PathTable::record_proof(const proto::LookupProof& proof) {
  proofs_[proof.inode_id()] = {proof.parent_id(), proof.token()};
  schedule_pruning();
}

std::optional<proto::LookupProof> PathTable::find_proof(InodeId inode_id) const {
  const auto entry = proofs_.find(inode_id);
  if (entry == proofs_.end()) {
    return std::nullopt;
  }
  proto::LookupProof proof;
  proof.set_inode_id(inode_id);
  proof.set_token(entry->second.token);
  return proof;
}

// In a later task, because the caller of a lookup adds its reference afterwards.
void PathTable::schedule_pruning() {
  if (entry_keys_.size() + proofs_.size() > pruning_size_ && !pruning_timer_.is_pending()) {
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
  return unleased_key ? unleased_key : find_unleased_proven_key(inode_id, cache);
}

std::optional<Key> PathTable::find_unleased_proven_key(InodeId inode_id,
                                                       const ObjectCache& cache) const {
  std::optional<Key> unleased_key;
  absl::flat_hash_set<InodeId> visited_ids;
  while (visited_ids.insert(inode_id).second) {
    if (const auto proof = proofs_.find(inode_id); proof != proofs_.end()) {
      if (!is_readable(cache.get_mode({inode_id, kAccessPosition}))) {
        unleased_key = Key{inode_id, kAccessPosition};
      }
      inode_id = proof->second.parent_id;
    } else if (const auto entry = entry_keys_.find(inode_id); entry != entry_keys_.end()) {
      inode_id = entry->second.inode_id;
    }
  }
  return unleased_key;
}

void PathTable::erase_unreferenced_paths() {
  absl::flat_hash_set<InodeId> ancestor_ids;
  std::vector<InodeId> unvisited_ids;
  const auto add_ancestor = [&](InodeId inode_id) {
    if (ancestor_ids.insert(inode_id).second) {
      unvisited_ids.push_back(inode_id);
    }
  };
  for (const auto& reference : references_) {
    for (unvisited_ids.push_back(reference.first); !unvisited_ids.empty();) {
      const InodeId inode_id = unvisited_ids.back();
      unvisited_ids.pop_back();
      if (const auto entry = entry_keys_.find(inode_id); entry != entry_keys_.end()) {
        add_ancestor(entry->second.inode_id);
      }
      if (const auto proof = proofs_.find(inode_id); proof != proofs_.end()) {
        add_ancestor(proof->second.parent_id);
      }
    }
  }
  const auto is_unused = [&](const auto& entry) {
    return !references_.contains(entry.first) && !ancestor_ids.contains(entry.first);
  };
  absl::erase_if(entry_keys_, is_unused);
  absl::erase_if(proofs_, is_unused);
  pruning_size_ = kMinPruningSize + ((entry_keys_.size() + proofs_.size()) * 3 / 2);
}

}  // namespace epochfs::client
