// Updates of the objects that the kernel uses without a lease.
//
// sendfile, splice, copy_file_range and page faults stop at the kernel's size, setattr_prepare
// checks its owner, and getcwd and ".." follow its dentries, all without a request. So a call of
// another client that changes those waits until this kernel has the change.

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// At this interval, an update checks whether it may be waiting for the call that waits for it.
constexpr Duration kDeadlockPollInterval = std::chrono::milliseconds(200);
// After this long, a path walk counts as blocked by another held request, if there is one.
constexpr Duration kWalkTimeout = std::chrono::seconds(2);
// An update acquires no lease if the FORGET of its directory arrives within this time.
constexpr Duration kForgetDelay = std::chrono::milliseconds(5);
constexpr InodeId kRenameLockId = 0;

bool may_need_lock(const AccessUpdate& update, InodeId locked_id) {
  return locked_id == kRenameLockId || std::ranges::count(update.old_path_ids, locked_id) != 0 ||
         std::ranges::any_of(update.name_searches,
                             [=](const auto& search) { return search.first.first == locked_id; });
}

}  // namespace

void WatchUpdater::record_type(InodeId inode_id, proto::FileType type) {
  if (type != proto::FILE_TYPE_REGULAR && type != proto::FILE_TYPE_DIRECTORY &&
      type != proto::FILE_TYPE_SYMLINK) {
    special_file_ids_.insert(inode_id);
  }
}

// No request reports a working directory, a mount point or the open of a special file.
bool WatchUpdater::needs_watch(InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  return inode != nullptr &&
         (inode->is_directory || attributes_.may_be_open(*inode) ||
          special_file_ids_.contains(inode_id)) &&
         (inode_id != kRootInodeId || root_id_ == kRootInodeId);
}

std::vector<InodeId> WatchUpdater::list_watched_inodes(const KeyRange& range) {
  std::vector<InodeId> inode_ids = inodes_.list_inodes(range);
  std::erase_if(inode_ids, [&](InodeId inode_id) {
    return !needs_watch(inode_id) || !range.overlaps(inodes_.find_inode(inode_id)->is_directory
                                                         ? make_key_range(inode_id, kAccessPosition)
                                                         : make_attribute_range(inode_id));
  });
  return inode_ids;
}

bool WatchUpdater::apply_update(const proto::WatchUpdate& update, const Task& on_done) {
  post_task([this, update, on_done] {
    if (!needs_watch(update.inode_id())) {
      client_->stop_watch(update.inode_id());
      on_done();
    } else if (update.kind() == proto::WatchUpdate::KIND_SIZE) {
      update_size(update.inode_id(), on_done);
    } else {
      update_unless_idle(update.inode_id(), on_done);
    }
  });
  return true;
}

// From Linux 6.18 on, the kernel can forget an unused directory or special file. Its watch ends.
void WatchUpdater::update_unless_idle(InodeId inode_id, const Task& on_done) {
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  if (!inode.is_reported) {
    on_done();
    return;
  }
  std::vector<UnusedInode> subtree;
  if (inode.is_directory && inode_id != root_id_) {
    subtree = inodes_.list_idle_subtree(inode_id);
  } else if (special_file_ids_.contains(inode_id)) {
    subtree.push_back({.inode_id = inode_id});
  }
  if (subtree.empty()) {
    update_access(inode_id, on_done);
    return;
  }
  kernel_.release_inodes(std::move(subtree));
  start_timer(kForgetDelay, [=, this] { update_access(inode_id, on_done); });
}

void WatchUpdater::update_access(InodeId inode_id, const Task& on_done) {
  const auto update = std::make_shared<AccessUpdate>();
  update->inode_id = inode_id;
  update->on_done = on_done;
  update->old_path_ids = inodes_.list_path_ids(inode_id);
  update->deadline = recalls_.get_update_deadline();
  requests_.start_request(*update);
  updating_ids_.insert(inode_id);
  run_access_update(update);
  poll_access_update(update);
}

void WatchUpdater::run_access_update(const std::shared_ptr<AccessUpdate>& update) {
  client_->run_operation([this, update](client::Operation& operation) {
    const Result<void> result = advance_access_update(*update, operation);
    if (result ||
        (result.error().code != client::kWouldBlock && result.error().code != kPostponed)) {
      requests_.finish_request(*update, {});
      answer_access_update(*update);
      if (update->is_path_current) {
        names_.record_current_path(update->inode_id);
      }
      for (const auto& [ids, name] : update->temporary_names) {
        if (!inodes_.has_alias(ids.second, ids.first, name)) {  // Later walks can pass an alias.
          temporary_names_.erase(name);
        }
      }
      finish_parent_change(*update);
      if (!std::exchange(update->has_ended, true)) {
        updating_ids_.erase(updating_ids_.find(update->inode_id));
        requests_.resume_requests(update_waiters_);
      }
    }
  });
}

Result<void> WatchUpdater::advance_access_update(AccessUpdate& update,
                                                 client::Operation& operation) {
  const InodeId inode_id = update.inode_id;
  if (std::optional<std::string> path = std::exchange(update.departed_path, std::nullopt)) {
    return walk_path(update, *std::move(path));  // The failed revalidation unhashes its dentry.
  }
  if (!needs_watch(inode_id)) {
    return {};
  }
  if (inodes_.find_inode(inode_id)->is_directory) {
    operation.set_status_lease_optional(true);
    RETURN_IF_ERROR(update_path(update, operation));
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
    if (!attributes_.has_access_changed(update, inode_id, *access)) {
      return {};
    }
  }
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  return attributes_.confirm_attributes(update, view);
}

// A call that waits for watchers holds locks in its kernel. Two of them on different mounts could
// each block the path walk for which the other waits, and so can any call that waits for a cut
// office. That walk then continues after the answer.
void WatchUpdater::poll_access_update(const std::shared_ptr<AccessUpdate>& update) {
  if (!update->on_done) {
    return;
  }
  start_timer(kDeadlockPollInterval, [this, update] {
    const TimePoint now = runtime_.get_time();
    if (update->walk_start_time && requests_.has_held_own_request()) {
      update->walk_start_time = now;  // It may be waiting for a lease instead of a lock.
    }
    const bool may_deadlock = std::ranges::any_of(
        watcher_wait_locks_, [&](const auto& lock) { return may_need_lock(*update, lock.second); });
    // The path to this mount can lead through the mount of the waiting call. The polls are counted,
    // because a pause of this daemon blocks no walk.
    update->blocked_poll_count =
        update->walk_start_time && requests_.get_held_count() <= walk_count_
            ? update->blocked_poll_count + 1
            : 0;
    const bool is_blocked = update->blocked_poll_count > kWalkTimeout / kDeadlockPollInterval ||
                            (update->walk_start_time && requests_.get_held_count() > walk_count_ &&
                             now >= *update->walk_start_time +
                                        (may_deadlock ? 2 * kDeadlockPollInterval : kWalkTimeout));
    if (update->on_done && (is_blocked || now >= update->deadline)) {
      PROBE("fuse.update_answered_early");
      answer_access_update(*update);
    }
    poll_access_update(update);
  });
}

void WatchUpdater::answer_access_update(AccessUpdate& update) {
  if (update.on_done) {
    post_task(std::exchange(update.on_done, nullptr));
  }
}

// Each attempt may be the one that applies the mutation, and holds the exclusive lease.
void WatchUpdater::record_watchers(Request& request, InodeId inode_id) {
  if (std::ranges::count(request.changed_ids, inode_id) == 0) {
    request.changed_ids.push_back(inode_id);
  }
  request.has_watchers |= client_->has_watchers(inode_id);
}

// Other mounts see the change before this kernel gets the reply, so it must not answer from its
// caches meanwhile.
void WatchUpdater::start_watcher_wait(Request& request, const NamesByDirectory& changed_names) {
  PROBE("fuse.call_waits_for_watchers");
  if (changed_names.size() > 1) {
    watcher_wait_locks_.emplace(request.arrival_sequence, kRenameLockId);
  }
  for (const InodeId inode_id : request.changed_ids) {
    watcher_wait_locks_.emplace(request.arrival_sequence, inode_id);
    replies_.invalidate_attributes(inode_id);
  }
  for (const auto& [directory_id, names] : changed_names) {
    watcher_wait_locks_.emplace(request.arrival_sequence, directory_id);
    names_.fence_directory(directory_id, names);
  }
}

// The kernel gets an error, so it lacks the change like that of a watcher.
void WatchUpdater::record_cancelled_change(const Request& request) {
  const InodeId attributes_id = request.changed_attributes_id;
  // Precedes the reply, because a call that waits for the lock of the inode runs right after it.
  if (KernelInode* inode = attributes_id == 0 ? nullptr : inodes_.find_inode(attributes_id)) {
    inode->are_permissions_confirmed = false;
    inode->may_have_old_group = true;
    inode->lost_access_mask |= request.lost_access_mask;
    inode->access_sequence = requests_.get_last_sequence();
    replies_.invalidate_attributes(attributes_id);
  }
  post_task([this, attributes_id, inode_ids = request.changed_ids,
             file_id = attributes_id != 0 ? attributes_id : request.file_id,
             has_watchers = request.has_watchers] {
    if (attributes_id != 0) {
      recalls_.start_invalidation({make_key_range(attributes_id, kAccessPosition)}, [] {});
    }
    if (has_watchers) {
      client_->run_operation([inode_ids](client::Operation& operation) {
        std::ignore = operation.update_watchers(inode_ids);
      });
    }
    for (const InodeId inode_id :
         inode_ids.empty() && file_id != 0 ? std::vector{file_id} : inode_ids) {
      if (KernelInode* inode = inodes_.find_inode(inode_id)) {
        inode->are_permissions_confirmed &= inode_ids.empty();
      }
      update_access(inode_id, [] {});
    }
  });
}

}  // namespace epochfs::fuse
