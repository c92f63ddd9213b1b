#include "kernel_model/linux/path_calls.h"

#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <list>
#include <utility>

#include "kernel_model/linux/attributes.h"
#include "kernel_model/linux/dentry_cache.h"

namespace epochfs::kernel_model {
namespace {

// filename_create and create_new_entry. `linked_inode` is null for mkdir.
Result<InodeId> create_entry(const EntryPath& entry, Inode* linked_inode) {
  Machine& machine = entry.get_machine();
  Inode& parent = *entry.parent->inode;
  std::list<Semaphore::Guard> locks;
  locks.emplace_back(machine.scheduler, parent.lock, true);
  ASSIGN_OR_RETURN(const DentryPointer existing, look_up_locked(entry, /*is_forced=*/true));
  if (existing->inode) {
    return make_failure(EEXIST);
  }
  RETURN_IF_ERROR(check_permission(parent, W_OK | X_OK));
  if (linked_inode != nullptr) {
    locks.emplace_back(machine.scheduler, linked_inode->lock, true);
    if (linked_inode->attributes.st_nlink == 0) {
      return make_failure(ENOENT);  // vfs_link.
    }
  }
  ASSIGN_OR_RETURN(
      const FuseReply reply,
      machine.connection.send_request(
          fmt::format("{} {:x}/{}", linked_inode ? "LINK" : "MKDIR", parent.id, entry.name),
          [parent_id = parent.id, name = entry.name,
           inode_id = linked_inode ? linked_inode->id : 0](const auto& operations,
                                                           fuse_req_t request) {
            if (inode_id != 0) {
              operations.link(request, inode_id, parent_id, name.c_str());
            } else {
              operations.mkdir(request, parent_id, name.c_str(), ACCESSPERMS);
            }
          }));
  drop_dentry(machine, existing);
  RETURN_IF_ERROR(add_dentry(entry, reply.entry, 0));
  record_directory_change(parent);
  return reply.entry.ino;
}

// fuse_entry_unlinked, and the end of vfs_rmdir or vfs_rename.
void record_unlink(Inode& inode) {
  inode.is_dead = inode.is_directory();
  advance_version(inode);
  inode.attributes.st_nlink -= inode.is_directory()
                                   ? inode.attributes.st_nlink
                                   : std::min<nlink_t>(inode.attributes.st_nlink, 1);
  inode.invalid_mask |= kTimeFields;
}

// do_unlinkat, vfs_unlink and fuse_unlink, or their counterparts for a directory.
Result<void> remove_locked_entry(const EntryPath& entry, bool is_directory, bool is_forced) {
  Machine& machine = entry.get_machine();
  Inode& parent = *entry.parent->inode;
  ASSIGN_OR_RETURN(const DentryPointer dentry, look_up_locked(entry, is_forced));
  if (!dentry->inode) {
    return make_failure(ENOENT);
  }
  RETURN_IF_ERROR(check_permission(parent, W_OK | X_OK));
  const Semaphore::Guard lock(machine.scheduler, dentry->inode->lock, true);
  const Result<FuseReply> reply = machine.connection.send_request(
      fmt::format("{} {:x}/{}", is_directory ? "RMDIR" : "UNLINK", parent.id, entry.name),
      [=, parent_id = parent.id, name = entry.name](const auto& operations, fuse_req_t request) {
        (is_directory ? operations.rmdir : operations.unlink)(request, parent_id, name.c_str());
      });
  if (reply) {
    record_directory_change(parent);
    record_unlink(*dentry->inode);
  }
  if (reply || reply.error().code == std::errc::interrupted) {
    dentry->expiry_tick = 0;
    drop_dentry(machine, dentry);
  }
  return reply.map([](const FuseReply&) {});
}

// fuse_rename_common, followed by d_move or d_exchange of the dentries from before the request.
Result<void> send_rename(const DentryPointer& source, const DentryPointer& target, unsigned flags) {
  const EntryPath from{source->parent, source->name};
  const EntryPath to{target->parent, target->name};
  Machine& machine = from.get_machine();
  const InodeId from_id = from.parent->inode->id;
  const InodeId to_id = to.parent->inode->id;
  const Result<FuseReply> reply = machine.connection.send_request(
      fmt::format("RENAME {:x}/{} {:x}/{} flags={}", from_id, from.name, to_id, to.name, flags),
      [=, from_name = from.name, to_name = to.name](const auto& operations, fuse_req_t request) {
        operations.rename(request, from_id, from_name.c_str(), to_id, to_name.c_str(), flags);
      });
  if (!reply) {
    if (reply.error().code == std::errc::interrupted ||
        reply.error().code == std::errc::no_such_file_or_directory) {
      drop_dentry(machine, source);
      if (target->inode) {
        drop_dentry(machine, target);
      }
    }
    return tl::unexpected(reply.error());
  }
  source->inode->invalid_mask |= kTimeFields;
  record_directory_change(*from.parent->inode);
  record_directory_change(*to.parent->inode);
  move_dentry(source, to);
  if (flags == RENAME_EXCHANGE) {
    target->inode->invalid_mask |= kTimeFields;
    move_dentry(target, from);
  } else if (target->inode) {
    record_unlink(*target->inode);
    target->expiry_tick = 0;
  }
  return {};
}

// lock_rename, do_renameat2 and vfs_rename. Locks are ordered by the age of the dentry or inode id.
Result<void> rename_in_parents(const EntryPath& from, const EntryPath& to, unsigned flags,
                               bool is_forced) {
  Machine& machine = from.get_machine();
  const bool has_one_parent = from.parent == to.parent;
  DentryPointer source;
  DentryPointer target;
  std::list<Semaphore::Guard> locks;
  if (!has_one_parent) {
    locks.emplace_back(machine.scheduler, machine.rename_lock, true);
  }
  const bool is_target_first = from.parent->parent == to.parent;
  locks.emplace_back(machine.scheduler, (is_target_first ? to : from).parent->inode->lock, true);
  if (!has_one_parent) {
    locks.emplace_back(machine.scheduler, (is_target_first ? from : to).parent->inode->lock, true);
  }
  ASSIGN_OR_RETURN(source, look_up_locked(from, is_forced));
  if (!source->inode) {
    return make_failure(ENOENT);
  }
  ASSIGN_OR_RETURN(target, look_up_locked(to, is_forced || flags != RENAME_EXCHANGE));
  if (target->inode ? flags == RENAME_NOREPLACE : flags == RENAME_EXCHANGE) {
    return make_failure(target->inode ? EEXIST : ENOENT);
  }
  if (source->inode == target->inode) {
    return {};
  }
  RETURN_IF_ERROR(check_permission(*from.parent->inode, W_OK | X_OK));
  RETURN_IF_ERROR(check_permission(*to.parent->inode, W_OK | X_OK));
  if (source->inode->is_directory() && !has_one_parent) {
    RETURN_IF_ERROR(check_permission(*source->inode, W_OK));
  }
  const bool locks_target_first = target->inode && target->inode->id < source->inode->id;
  for (const DentryPointer& dentry :
       {locks_target_first ? target : source, locks_target_first ? source : target}) {
    if (dentry->inode) {
      locks.emplace_back(machine.scheduler, dentry->inode->lock, true);
    }
  }
  return send_rename(source, target, flags);
}

}  // namespace

Result<struct stat> stat_path(Machine& machine, std::string_view path) {
  return retry_if_stale([&](bool is_forced) -> Result<struct stat> {
    ASSIGN_OR_RETURN(const DentryPointer dentry, walk_path(machine, path, is_forced));
    machine.scheduler.allow_preemption();
    return update_attributes(*dentry->inode, kAllFields);
  });
}

Result<InodeId> check_access(Machine& machine, std::string_view path, int mask) {
  return retry_if_stale([&](bool is_forced) -> Result<InodeId> {
    ASSIGN_OR_RETURN(const DentryPointer dentry, walk_path(machine, path, is_forced));
    RETURN_IF_ERROR(check_permission(*dentry->inode, mask));
    return dentry->inode->id;
  });
}

// do_utimes_path and fuse_setattr.
Result<void> set_current_times(Machine& machine, std::string_view path) {
  return retry_if_stale([&](bool is_forced) -> Result<void> {
    ASSIGN_OR_RETURN(const DentryPointer dentry, walk_path(machine, path, is_forced));
    const Semaphore::Guard lock(machine.scheduler, dentry->inode->lock, true);
    return set_attributes(*dentry->inode, {},
                          FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME |
                              FUSE_SET_ATTR_MTIME_NOW);
  });
}

// chmod_common and fuse_setattr.
Result<InodeId> change_mode(Machine& machine, std::string_view path, mode_t mode) {
  return retry_if_stale([&](bool is_forced) -> Result<InodeId> {
    ASSIGN_OR_RETURN(const DentryPointer dentry, walk_path(machine, path, is_forced));
    Inode& inode = *dentry->inode;
    const Semaphore::Guard lock(machine.scheduler, inode.lock, true);
    struct stat values{};
    values.st_mode = mode;
    RETURN_IF_ERROR(set_attributes(inode, values, FUSE_SET_ATTR_MODE));
    if (inode.is_directory()) {
      dentry->expiry_tick = 0;
    }
    return inode.id;
  });
}

Result<InodeId> make_directory(Machine& machine, std::string_view path) {
  return retry_if_stale([&](bool is_forced) -> Result<InodeId> {
    ASSIGN_OR_RETURN(const EntryPath entry, walk_to_parent(machine, path, is_forced));
    return create_entry(entry, nullptr);
  });
}

Result<InodeId> link_file(Machine& machine, std::string_view source_path,
                          std::string_view target_path) {
  return retry_if_stale([&](bool is_forced) -> Result<InodeId> {
    ASSIGN_OR_RETURN(const DentryPointer source, walk_path(machine, source_path, is_forced));
    ASSIGN_OR_RETURN(const EntryPath entry, walk_to_parent(machine, target_path, is_forced));
    return create_entry(entry, source->inode.get());
  });
}

Result<void> remove_entry(Machine& machine, std::string_view path, bool is_directory) {
  return retry_if_stale([&](bool is_forced) -> Result<void> {
    ASSIGN_OR_RETURN(const EntryPath entry, walk_to_parent(machine, path, is_forced));
    const Semaphore::Guard lock(machine.scheduler, entry.parent->inode->lock, true);
    return remove_locked_entry(entry, is_directory, is_forced);
  });
}

Result<void> attempt_rename(Machine& machine, std::string_view source_path,
                            std::string_view target_path, unsigned flags, bool is_forced) {
  ASSIGN_OR_RETURN(const EntryPath from, walk_to_parent(machine, source_path, is_forced));
  ASSIGN_OR_RETURN(const EntryPath to, walk_to_parent(machine, target_path, is_forced));
  return rename_in_parents(from, to, flags, is_forced);
}

Result<void> rename_entry(Machine& machine, std::string_view source_path,
                          std::string_view target_path, unsigned flags) {
  return retry_if_stale([&](bool is_forced) {
    return attempt_rename(machine, source_path, target_path, flags, is_forced);
  });
}

}  // namespace epochfs::kernel_model
