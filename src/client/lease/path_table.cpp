#include "client/lease/path_table.h"

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "model/limits.h"

namespace epochfs::client {

void PathTable::record_entry(InodeId child_id, Key entry_key) {
  entry_keys_[child_id] = entry_key;
  // In a later task, because the caller of a lookup adds its reference afterwards.
  if (entry_keys_.size() > pruning_size_ && !pruning_timer_.is_pending()) {
    pruning_timer_.start_once(Duration::zero(), [this] { erase_unused_entries(); });
  }
}

void PathTable::record_proofs(const proto::AcquireReply& grant, const ObjectCache& cache) {
  for (const proto::LookupProof& proof : grant.lookup_proofs()) {
    const InodeId first_id = proof.first_inode_id();
    proofs_.assign_value({{first_id, 0}, {first_id + proof.inode_count(), 0}},
                         {first_id, proof.inode_count(), proof.parent_id(), proof.token()});
  }
  if (proofs_.get_boundary_count() > proof_pruning_size_) {
    erase_unused_proofs(cache);
  }
}

std::optional<proto::LookupProof> PathTable::find_proof(InodeId inode_id) const {
  const Proof& proof = proofs_.get_value({inode_id, kAccessPosition});
  if (proof.inode_count == 0) {
    return std::nullopt;
  }
  proto::LookupProof message;
  message.set_first_inode_id(proof.first_inode_id);
  message.set_inode_count(proof.inode_count);
  message.set_token(proof.token);
  return message;
}

void PathTable::add_entry_hint(InodeId inode_id, proto::AcquireRequest& request) const {
  if (const auto entry = entry_keys_.find(inode_id);
      entry != entry_keys_.end() && request.entry_hints_size() < kMaxEntryHintCount) {
    *request.add_entry_hints() = make_lease(
        make_key_range(entry->second.inode_id, entry->second.position), proto::LEASE_MODE_SHARED);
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
    const Key key{inode_id, kAccessPosition};
    const Proof& proof = proofs_.get_value(key);
    if (proof.inode_count != 0 && !is_readable(cache.get_mode(key))) {
      unleased_key = key;
    }
    if (proof.parent_id != 0) {
      inode_id = proof.parent_id;
    } else if (const auto entry = entry_keys_.find(inode_id); entry != entry_keys_.end()) {
      inode_id = entry->second.inode_id;
    }
  }
  return unleased_key;
}

absl::btree_set<InodeId> PathTable::list_used_objects() const {
  absl::btree_set<InodeId> used_ids;
  std::vector<InodeId> unvisited_ids;
  for (const auto& reference : references_) {
    for (unvisited_ids.push_back(reference.first); !unvisited_ids.empty();) {
      const InodeId inode_id = unvisited_ids.back();
      unvisited_ids.pop_back();
      if (!used_ids.insert(inode_id).second) {
        continue;
      }
      if (const auto entry = entry_keys_.find(inode_id); entry != entry_keys_.end()) {
        unvisited_ids.push_back(entry->second.inode_id);
      }
      unvisited_ids.push_back(proofs_.get_value({inode_id, kAccessPosition}).parent_id);
    }
  }
  return used_ids;
}

void PathTable::erase_unused_entries() {
  const absl::btree_set<InodeId> used_ids = list_used_objects();
  absl::erase_if(entry_keys_, [&](const auto& entry) { return !used_ids.contains(entry.first); });
  pruning_size_ = kMinPruningSize + (entry_keys_.size() * 3 / 2);
}

// A leased object can get a reference without another grant.
void PathTable::erase_unused_proofs(const ObjectCache& cache) {
  const absl::btree_set<InodeId> used_ids = list_used_objects();
  proofs_.update_runs(kAllKeys, [&](const KeyRange& run, Proof& proof) {
    if (proof.inode_count == 0) {
      return;
    }
    bool is_used =
        used_ids.lower_bound(run.begin.inode_id) != used_ids.lower_bound(run.end.inode_id);
    cache.get_leases().visit_runs(
        run, [&](const KeyRange&, LeaseMode mode) { is_used = is_used || is_readable(mode); });
    if (!is_used) {
      proof = {};
    }
  });
  proof_pruning_size_ =
      kMinPruningSize + (proofs_.get_boundary_count() * 3 / 2) + (used_ids.size() / 8);
}

}  // namespace epochfs::client
