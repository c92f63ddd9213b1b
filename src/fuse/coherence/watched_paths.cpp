// Moves the dentry of a watched directory that another client has renamed. No notification does
// that, so the daemon looks up the current path.

#include <unistd.h>

#include <algorithm>
#include <functional>
#include <string>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// Each blocked walk occupies a thread.
constexpr uint32_t kMaxWalkCount = 32;
constexpr uint32_t kMaxRefusedWalkCount = 16;

bool has_parent_component(const std::string& path) {
  return ('/' + path + '/').find("/../") != std::string::npos;
}

}  // namespace

// The attributes of such a directory get no timeout. A reply to an update's walk records the new
// parent before the kernel moves the dentry, and even if it cannot.
bool WatchUpdater::is_misplaced(const client::InodeView& view) {
  const InodeId directory_id = view.inode_id;
  return view.access->type() == proto::FILE_TYPE_DIRECTORY && !view.access->parent_ids().empty() &&
         directory_id != root_id_ &&
         (names_.is_moving(directory_id) || reparented_ids_.contains(directory_id) ||
          (inodes_.has_other_parent(directory_id, view.access->parent_ids(0)) &&
           (is_updating(directory_id) ||
            inodes_.list_parent_ids(directory_id).front() != view.access->parent_ids(0))));
}

bool WatchUpdater::has_unanswered_move(InodeId directory_id) const {
  return std::ranges::any_of(unanswered_moves_, [=](const auto& move) {
    return std::ranges::count(move.second, directory_id) != 0;
  });
}

// The kernel checks the permissions of a directory before it follows "..". So a path walk, which
// holds no lock, waits until the dentry has moved. The update of that move may have been answered
// early, or lost with a session. A symlink can contain "..", so each walk waits.
Result<void> WatchUpdater::follow_missed_move(Request& request, const client::InodeView& view) {
  const InodeId directory_id = view.inode_id;
  if (!is_misplaced(view) || kernel_.is_own_thread(request.thread_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  if (call.kind != SystemCallKind::kPathWalk) {
    return {};
  }
  if (is_updating(directory_id)) {
    PROBE("fuse.path_walk_follows_update");
    return requests_.postpone_request(request, update_waiters_);
  }
  if (names_.is_moving(directory_id) || has_unanswered_move(directory_id)) {
    return requests_.poll_request(request);
  }
  if (!std::exchange(request.has_followed_move, true)) {
    post_task([this, directory_id, resume = requests_.make_resume_task(request)] {
      update_access(directory_id, resume);
    });
    return tl::unexpected(Error{kPostponed});
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> paths, requests_.read_paths(request, call));
  if (!paths.empty() && std::ranges::none_of(paths, has_parent_component)) {
    return {};
  }
  PROBE("fuse.walk_to_old_parent_refused");
  return make_error(std::errc{ESTALE}, "cannot move the dentry of directory_id={} to parent_id={}",
                    directory_id, view.access->parent_ids(0));
}

// Succeeds without a move if the directory was removed, or the credential may not read its path.
Result<void> WatchUpdater::update_path(AccessUpdate& update, client::Operation& operation) {
  if (!update.is_path_current && !update.has_no_path && update.inode_id != root_id_) {
    // The path would lead through dentries that the kernel has yet to move.
    if (std::ranges::any_of(inodes_.list_path_ids(update.inode_id),
                            std::bind_front(&WatchUpdater::has_unanswered_move, this))) {
      update.walk_start_time = update.walk_start_time.value_or(runtime_.get_time());
      return requests_.poll_request(update);
    }
    update.walk_start_time.reset();
    ASSIGN_OR_RETURN(const bool is_outside_mount, has_left_mount(operation, update.inode_id));
    if (is_outside_mount) {
      return revoke_subtree(update);
    }
    Result<std::string> path = find_current_path(update, operation);
    if (!path && path.error().code == client::kWouldBlock) {
      return tl::unexpected(std::move(path.error()));
    }
    update.has_no_path = !path && path.error().code == std::errc::permission_denied;
    if (update.has_no_path) {
      return requests_.poll_request(update);
    }
    if (path && *path != update.last_path) {
      if (walk_count_ >= kMaxWalkCount) {
        return requests_.postpone_request(update, walk_waiters_);
      }
      if (!update.outdated_names.empty()) {
        auto names = update.outdated_names.extract(update.outdated_names.begin());
        kernel_.expire_names(names.key(), std::move(names.mapped()), start_walk(update));
        return tl::unexpected(Error{kPostponed});
      }
      ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(update.inode_id));
      if (inodes_.has_other_parent(update.inode_id, access->parent_ids(0)) &&
          !std::exchange(update.changes_parent, true)) {
        reparented_ids_.insert(update.inode_id);
        replies_.invalidate_attributes(update.inode_id);
      }
      RETURN_IF_ERROR(displace_directory(update, operation, *path));
      PROBE("fuse.watched_directory_looked_up");
      update.last_path = *path;
      return walk_path(update, *std::move(path), [this, &update] {
        if (update.is_path_current) {
          finish_parent_change(update);
        }
        record_temporary_names(update);
        prepare_repeated_walk(update);
      });
    }
  }
  if (update.restored_count < update.displacements.size()) {
    const InodeId displaced_id = update.displacements[update.restored_count++].directory_id;
    post_task([this, displaced_id, resume = requests_.make_resume_task(update)] {
      update_access(displaced_id, resume);
    });
    return tl::unexpected(Error{kPostponed});
  }
  if (update.is_path_current && !update.remaining_dentries) {
    // The timeouts of a walk also end this wait.
    if (update.on_done && names_.may_unhash_dentry(update)) {
      update.walk_start_time = update.walk_start_time.value_or(runtime_.get_time());
      return requests_.poll_request(update);
    }
    update.walk_start_time.reset();
  }
  return unhash_misnamed_dentries(update, operation);
}

void WatchUpdater::finish_parent_change(AccessUpdate& update) {
  if (std::exchange(update.changes_parent, false)) {
    reparented_ids_.erase(reparented_ids_.find(update.inode_id));
    requests_.resume_requests(update_waiters_);
  }
}

// After an exchange, `path` leads through another directory's dentry. Its failed revalidation would
// detach the mounts beneath it, so a lookup first moves the highest such dentry to a temporary
// name.
Result<void> WatchUpdater::displace_directory(AccessUpdate& update, client::Operation& operation,
                                              const std::string& path) {
  InodeId other_id = 0;
  InodeId other_parent_id = 0;
  size_t name_offset = 0;
  std::string prefix = path;
  for (InodeId directory_id = update.inode_id; directory_id != root_id_;) {
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(directory_id));
    const InodeId parent_id = access->parent_ids(0);
    const size_t offset = prefix.rfind('/') + 1;
    const std::string name = prefix.substr(offset);
    if (const InodeId child_id = inodes_.get_dentry_child(parent_id, name);
        child_id != directory_id && inodes_.has_alias(child_id, parent_id, name) &&
        (update.was_walk_refused ||
         (!inodes_.has_other_parent(child_id, parent_id) &&
          std::ranges::count(update.displacements, child_id,
                             &AccessUpdate::MisnamedDentry::directory_id) == 0))) {
      const Result<const proto::Access*> other = operation.get_access(child_id);
      if (!other && other.error().code == client::kWouldBlock) {
        return tl::unexpected(other.error());
      }
      ASSIGN_OR_RETURN(const bool is_outside_mount, has_left_mount(operation, child_id));
      if (other && !(*other)->parent_ids().empty() && !is_outside_mount) {
        other_id = child_id;
        other_parent_id = parent_id;
        name_offset = offset;
      }
    }
    prefix.resize(offset == 0 ? 0 : offset - 1);
    directory_id = parent_id;
  }
  if (other_id == 0) {
    return {};
  }
  PROBE("fuse.directory_displaced");
  const std::string name = add_temporary_name(other_id);
  update.displacements.push_back({other_id, other_parent_id, name});
  return walk_path(update, path.substr(0, name_offset) + name,
                   [this, name] { temporary_names_.erase(name); });
}

// Precedes an effect that can wait for the lock of a directory. The result must follow it.
Task WatchUpdater::start_walk(AccessUpdate& update) {
  requests_.begin_own_call();
  ++walk_count_;
  update.walk_start_time = runtime_.get_time();
  return [this, &update, resume = requests_.make_resume_task(update)] {
    requests_.end_own_call();
    --walk_count_;
    update.walk_start_time.reset();
    requests_.resume_requests(walk_waiters_);
    resume();
  };
}

tl::unexpected<Error> WatchUpdater::walk_path(AccessUpdate& update, std::string path,
                                              const Task& on_done) {
  kernel_.look_up_path(
      std::move(path), [this, &update, on_done, refused_count = names_.get_refused_walk_count(),
                        end_walk = start_walk(update)](InodeId found_id, const Task& close_path) {
        update.is_path_current = found_id == update.inode_id;
        update.walk_end_sequence = requests_.get_last_sequence();
        update.was_walk_refused = found_id == 0 &&
                                  refused_count != names_.get_refused_walk_count() &&
                                  ++update.refused_walk_count <= kMaxRefusedWalkCount;
        if (update.was_walk_refused) {
          update.last_path.clear();
        }
        close_path();
        on_done();
        end_walk();
      });
  return tl::unexpected(Error{kPostponed});
}

Result<std::string> WatchUpdater::find_current_path(AccessUpdate& update,
                                                    client::Operation& operation) {
  std::string path;
  for (InodeId directory_id = update.inode_id; directory_id != root_id_;) {
    ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(directory_id));
    if (access->parent_ids().empty() || directory_id == kRootInodeId) {
      return make_error(std::errc::no_such_file_or_directory,
                        "inode_id={} is not beneath the root of the mount", update.inode_id);
    }
    const InodeId parent_id = access->parent_ids(0);
    Result<std::string> name = find_current_name(update, operation, parent_id, directory_id);
    // If the credential may not list the parent, ".." must still lead there.
    if (!name && name.error().code == std::errc::permission_denied &&
        inodes_.find_inode(directory_id) != nullptr) {
      std::string& temporary_name = update.temporary_names[{parent_id, directory_id}];
      if (temporary_name.empty()) {
        const std::string known_path = inodes_.find_path(directory_id).value_or("");
        temporary_name = known_path.substr(known_path.rfind('/') + 1);
        if (!temporary_names_.contains(temporary_name)) {
          temporary_name = add_temporary_name(directory_id);
        }
      }
      name = temporary_name;
    }
    RETURN_IF_ERROR(name);
    path.insert(0, path.empty() ? *name : *name + '/');
    directory_id = parent_id;
  }
  return path;
}

// Follows the walk of `update.last_path`.
void WatchUpdater::record_temporary_names(const AccessUpdate& update) {
  for (const auto& [ids, name] : update.temporary_names) {
    if (update.is_path_current &&
        ('/' + update.last_path + '/').find('/' + name + '/') != std::string::npos) {
      inodes_.record_name(ids.first, name, ids.second, /*is_valid=*/false);
    }
  }
}

// The daemon's walk passes each fence, and so can use an outdated name whose expiry waits for the
// lock of its directory. So a failed walk of `update.last_path` is repeated after such an expiry.
void WatchUpdater::prepare_repeated_walk(AccessUpdate& update) {
  if (update.is_path_current || update.was_walk_refused ||
      update.last_path == update.repeated_path) {
    return;
  }
  PROBE("fuse.watched_directory_looked_up_again");
  update.repeated_path = std::exchange(update.last_path, {});
  for (const auto& [ids, search] : update.name_searches) {
    const auto [parent_id, child_id] = ids;
    if (!search.name.empty() && inodes_.find_inode(parent_id) != nullptr &&
        inodes_.get_dentry_child(parent_id, search.name) != child_id) {
      update.outdated_names[parent_id].push_back(search.name);
    }
  }
}

// An object does not store its name, so the parent is listed unless the last known name is right.
Result<std::string> WatchUpdater::find_current_name(AccessUpdate& update,
                                                    client::Operation& operation, InodeId parent_id,
                                                    InodeId directory_id) {
  const auto [entry, is_new] = update.name_searches.try_emplace({parent_id, directory_id});
  AccessUpdate::NameSearch& search = entry->second;
  if (const auto path = is_new ? inodes_.find_path(directory_id) : std::nullopt) {
    search.name = path->substr(path->rfind('/') + 1);
  }
  if (!search.name.empty()) {
    const Result<client::InodeView> child = operation.look_up_entry(parent_id, search.name);
    if (child && child->inode_id == directory_id) {
      return search.name;
    }
    if (!child && child.error().code != std::errc::no_such_file_or_directory) {
      return tl::unexpected(child.error());
    }
    search = {};
  }
  RETURN_IF_ERROR(operation.authorize_access(parent_id, R_OK));
  while (search.name.empty()) {
    const uint64_t first_position = search.next_position;
    RETURN_IF_ERROR(
        operation.list_entries(parent_id, first_position, [&](const client::EntryView& listed) {
          search.next_position = listed.position + 1;
          if (listed.child_id == directory_id) {
            search.name = listed.name;
          }
          return search.name.empty();
        }));
    if (search.next_position == first_position) {  // A later rename has its own update.
      return make_error(std::errc::no_such_file_or_directory,
                        "the listing of parent_id={} lacks inode_id={}", parent_id, directory_id);
    }
  }
  return search.name;
}

}  // namespace epochfs::fuse
