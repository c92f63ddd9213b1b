// Revalidations of the old name of a moved directory.
//
// After a failed revalidation the kernel unhashes the dentry, even if another lookup has moved it
// meanwhile, and getcwd then gives ENOENT. So the daemon looks up the directory again once the
// thread has applied that reply. A RENAME that fails with ENOENT has the same effect.

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// The reply to an earlier revalidation may have replaced the record of the name already. Once that
// reply is applied, no walk finds the dentry under the name.
void NameCoherence::track_revalidation(Request& request, InodeId parent_id, std::string_view name) {
  const InodeId recorded_id = request.revalidation.value().directory_id;
  absl::btree_set<InodeId> directory_ids{recorded_id};
  for (const auto& [key, other] : tracked_revalidations_) {
    if (other.was_recorded && other.rehash_sequence == UINT64_MAX && other.parent_id == parent_id &&
        other.name == name) {
      directory_ids.insert(key.second);
    }
  }
  directory_ids.erase(0);
  for (const InodeId directory_id : directory_ids) {
    tracked_revalidations_[{request.arrival_sequence, directory_id}] = {
        request.shared_from_this(), parent_id, std::string(name), directory_id == recorded_id};
  }
}

// The record has no name, so the directory counts as moved.
void NameCoherence::track_failed_rename(Request& request, InodeId directory_id) {
  tracked_revalidations_[{request.arrival_sequence, directory_id}].request =
      request.shared_from_this();
}

void NameCoherence::finish_revalidation(const Request& request, std::errc code) {
  auto entry = tracked_revalidations_.lower_bound({request.arrival_sequence, 0});
  while (entry != tracked_revalidations_.end() && entry->first.first == request.arrival_sequence) {
    auto& [key, revalidation] = *entry;
    // The kernel keeps the dentry after EINTR and ENOMEM. The daemon's walks would repeat an error.
    const bool keeps_dentry =
        revalidation.name.empty() ? code != std::errc::no_such_file_or_directory
        : code == std::errc{}
            ? inodes_.get_dentry_child(revalidation.parent_id, revalidation.name) == key.second
            : code == std::errc::interrupted || code == std::errc::not_enough_memory ||
                  kernel_.is_own_thread(request.thread_id);
    if (keeps_dentry) {
      entry = tracked_revalidations_.erase(entry);
      continue;
    }
    revalidation.request = nullptr;
    post_task([this, key = key, thread_id = request.thread_id] {
      replies_.invalidate_inodes({}, {thread_id},
                                 [this, key](const std::vector<InodeId>&) { rehash_dentry(key); });
    });
    ++entry;
  }
}

// A dentry that still has the old name is hashed by the lookup that moves it.
void NameCoherence::rehash_dentry(const RevalidationKey& key) {
  const InodeId directory_id = key.second;
  TrackedRevalidation& revalidation = tracked_revalidations_.at(key);
  if (inodes_.find_inode(directory_id) == nullptr ||
      inodes_.has_alias(directory_id, revalidation.parent_id, revalidation.name)) {
    tracked_revalidations_.erase(key);
    return;
  }
  PROBE("fuse.moved_dentry_rehashed");
  revalidation.rehash_sequence = requests_.allocate_sequence();
  watches_.update_access(directory_id, [this, key] { tracked_revalidations_.erase(key); });
}

// A LOOKUP with `has_followed_move` waits for an update itself. An update that has started after a
// rehash needs no other.
bool NameCoherence::may_unhash_dentry(const AccessUpdate& update) const {
  return std::ranges::any_of(tracked_revalidations_, [&](const auto& entry) {
    const auto& [key, revalidation] = entry;
    return key.second == update.inode_id && key.first <= update.walk_end_sequence &&
           revalidation.rehash_sequence > update.arrival_sequence &&
           (revalidation.request == nullptr || !revalidation.request->has_followed_move) &&
           !inodes_.has_alias(update.inode_id, revalidation.parent_id, revalidation.name);
  });
}

}  // namespace epochfs::fuse
