// Requests that add, remove or move directory entries, except CREATE.

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <string>
#include <vector>

#include "client/attribute_conversion.h"
#include "fuse/handlers/descriptor_changes.h"
#include "fuse/handlers/handlers.h"
#include "fuse/handlers/path_rechecks.h"
#include "fuse/handlers/watcher_waits.h"
#include "model/limits.h"
#include "model/range_map.h"

namespace epochfs::fuse {
namespace {

struct EntryName {
  InodeId parent_id = 0;
  std::string name;
};

Result<void> reply_with_entry(const FuseRequest& request, const EntryName& entry,
                              const client::InodeView& child) {
  const fuse_entry_param parameters =
      prepare_entry_reply(request, get_adapter(request.handle)
                                       .get_coherence()
                                       .get_names()
                                       .make_entry(request, entry.parent_id, entry.name, child));
  fuse_reply_entry(request.handle, &parameters);
  return {};
}

// Repeats those checks of may_delete and vfs_rename that concern the object of `entry`.
Result<void> recheck_entry(FuseRequest& request, client::Operation& operation,
                           const client::ChangedEntry& entry) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  ASSIGN_OR_RETURN(const bool is_replaced,
                   coherence.get_names().check_dentry(request, operation, entry));
  if (!entry.child) {
    return {};
  }
  const proto::Access& child = *entry.child->access;
  if (entry.new_parent_id != 0 && child.type() == proto::FILE_TYPE_DIRECTORY) {
    coherence.get_watches().record_watchers(request, entry.child->inode_id);
  }
  const bool has_changed = is_replaced || has_access_changed(request, entry.child->inode_id, child);
  ASSIGN_OR_RETURN(const proto::Access* parent, operation.get_access(entry.parent_id));
  if (has_changed || has_access_changed(request, entry.parent_id, *parent)) {
    RETURN_IF_ERROR(request.caller.check_sticky_bit(*parent, child));
    if ((parent->mode() & S_ISVTX) != 0 && parent->user_id() != 0 && child.user_id() != 0) {
      RETURN_IF_ERROR(confirm_owner_rights(request, entry.parent_id, *parent));
      RETURN_IF_ERROR(confirm_owner_rights(request, entry.child->inode_id, child));
    }
  }
  if (entry.new_parent_id == 0) {
    return coherence.get_attributes().confirm_link_count(request, *entry.child);
  }
  const bool changes_parent = entry.new_parent_id != entry.parent_id;
  if (has_changed && changes_parent && child.type() == proto::FILE_TYPE_DIRECTORY) {
    return request.caller.check_access(child, W_OK);
  }
  return {};
}

void enable_entry_rechecks(FuseRequest& request, client::Operation& operation) {
  operation.set_entry_check([&request, &operation](const client::ChangedEntry& entry) {
    return recheck_entry(request, operation, entry).map([&] {
      record_entry_change(request, entry);
    });
  });
}

// may_linkat uses the kernel's copy of the mode and owner, even if that is invalid.
Result<void> recheck_link_source(const FuseRequest& request, client::Operation& operation,
                                 InodeId inode_id) {
  if (!may_be_outdated(request, operation, inode_id) && !operation.peek_attributes(inode_id)) {
    return {};  // link_object must wait, and requests the exclusive lease at once.
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  if (!has_access_changed(request, inode_id, *access)) {
    return {};
  }
  RETURN_IF_ERROR(confirm_owner_rights(request, inode_id, *access));
  return request.caller.check_link(*access);
}

void create_entry(fuse_req_t handle, EntryName entry, mode_t mode, dev_t device_number,
                  std::string symlink_target) {
  get_adapter(handle).run_mutation(
      handle,
      [mode, device_number, entry = std::move(entry), target = std::move(symlink_target)](
          FuseRequest& request, client::Operation& operation) -> Result<void> {
        const client::CreateOptions options{.type = client::get_file_type(mode),
                                            .mode = mode & kModeMask,
                                            .symlink_target = target,
                                            .device_number = device_number};
        ASSIGN_OR_RETURN(const client::InodeView child,
                         create_object(request, operation, entry.parent_id, entry.name, options));
        return reply_with_entry(request, entry, child);
      });
}

void handle_mknod(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode,
                  dev_t device_number) {
  create_entry(handle, {parent_id, name}, mode, device_number, {});
}

void handle_mkdir(fuse_req_t handle, fuse_ino_t parent_id, const char* name, mode_t mode) {
  create_entry(handle, {parent_id, name}, S_IFDIR | (mode & kModeMask), 0, {});
}

void handle_symlink(fuse_req_t handle, const char* target, fuse_ino_t parent_id, const char* name) {
  create_entry(handle, {parent_id, name}, S_IFLNK | ACCESSPERMS, 0, target);
}

// Another mount may have replaced the name since, so it gets no timeout.
void reply_with_uncached_entry(FuseRequest& request, const EntryName& entry,
                               const client::InodeView& child) {
  EntryReply reply = get_adapter(request.handle)
                         .get_coherence()
                         .get_names()
                         .make_entry(request, entry.parent_id, entry.name, child);
  reply.entry_timeout = Duration::zero();
  const fuse_entry_param parameters = prepare_entry_reply(request, reply);
  fuse_reply_entry(request.handle, &parameters);
}

Result<void> reply_to_earlier_link(InodeId inode_id, const EntryName& entry, FuseRequest& request,
                                   client::Operation& operation) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  RETURN_IF_ERROR(coherence.get_attributes().confirm_size(request, operation, inode_id));
  ASSIGN_OR_RETURN(const client::InodeView child, operation.get_access_attributes(inode_id));
  reply_with_uncached_entry(request, entry, child);
  return {};
}

// The link is applied, so after EINTR the kernel would keep the absent name and the old attributes.
// An invalidation of the name needs the caller's lock of the parent, so it is only the last resort.
void reply_to_killed_link(InodeId inode_id, const EntryName& entry, FuseRequest& request) {
  FuseAdapter& adapter = get_adapter(request.handle);
  adapter.get_client().run_operation([&](client::Operation& operation) {
    if (const std::optional<client::InodeView> child = operation.peek_attributes(inode_id);
        child && !adapter.get_coherence().get_attributes().would_resize(*child)) {
      reply_with_uncached_entry(request, entry, *child);
      return;
    }
    std::vector ranges{make_attribute_range(inode_id), make_attribute_range(entry.parent_id),
                       make_key_range(entry.parent_id, get_entry_position(entry.name))};
    std::ranges::sort(ranges, {}, &KeyRange::begin);
    adapter.get_runtime().post_task(
        [&adapter, ranges] { adapter.get_coherence().invalidate_ranges(ranges, [] {}); });
    fuse_reply_err(request.handle, EINTR);
  });
}

// A new link can loosen access to the file, so its mapped pages are written back first.
void handle_link(fuse_req_t handle, fuse_ino_t inode_id, fuse_ino_t parent_id, const char* name) {
  const FuseRequestPointer link_request = get_adapter(handle).make_mutation_request(
      handle,
      [inode_id, entry = EntryName{parent_id, name}](FuseRequest& request,
                                                     client::Operation& operation) -> Result<void> {
        RETURN_IF_ERROR(recheck_changed_parent(request, operation, entry.parent_id));
        RETURN_IF_ERROR(recheck_link_source(request, operation, inode_id));
        Coherence& coherence = get_adapter(request.handle).get_coherence();
        RETURN_IF_ERROR(recheck_link_paths(request, operation, inode_id, entry.parent_id));
        RETURN_IF_ERROR(coherence.get_replies().follow_lookups(request, operation, inode_id));
        RETURN_IF_ERROR(coherence.get_attributes().confirm_size(request, operation, inode_id));
        ASSIGN_OR_RETURN(const client::InodeView child,
                         operation.link_object(inode_id, entry.parent_id, entry.name));
        request.reply_to_signal = [=, &request] { reply_to_killed_link(inode_id, entry, request); };
        RETURN_IF_ERROR(
            save_descriptor_link(request, std::bind_front(reply_to_earlier_link, inode_id, entry)));
        return reply_with_entry(request, entry, child);
      });
  get_adapter(handle).get_coherence().get_resizes().record_locked_file(*link_request, inode_id);
  get_adapter(handle).run_after_write_back(make_object_range(inode_id), link_request);
}

// After EINTR, the kernel would detach the mounts beneath the directory. The killed caller sees no
// error.
void keep_dentry_after_signal(FuseRequest& request, const EntryName& entry) {
  InodeTable& inodes = get_adapter(request.handle).get_coherence().get_inodes();
  if (const InodeId child_id = inodes.get_dentry_child(entry.parent_id, entry.name);
      child_id != 0 && inodes.find_inode(child_id)->is_directory) {
    request.reply_to_signal = [handle = request.handle] { fuse_reply_err(handle, ECANCELED); };
  }
}

template <Result<void> (client::Operation::*Remove)(InodeId, std::string_view)>
void handle_removal(fuse_req_t handle, fuse_ino_t parent_id, const char* name) {
  FuseAdapter& adapter = get_adapter(handle);
  const FuseRequestPointer removal_request = adapter.make_mutation_request(
      handle,
      [entry = EntryName{parent_id, name}](FuseRequest& request,
                                           client::Operation& operation) -> Result<void> {
        keep_dentry_after_signal(request, entry);
        RETURN_IF_ERROR(recheck_changed_parent(request, operation, entry.parent_id));
        RETURN_IF_ERROR(recheck_paths(request, operation, {entry.parent_id}));
        enable_entry_rechecks(request, operation);
        Coherence& coherence = get_adapter(request.handle).get_coherence();
        RETURN_IF_ERROR(coherence.get_replies().prepare_removal(request, operation, entry.parent_id,
                                                                entry.name));
        RETURN_IF_ERROR((operation.*Remove)(entry.parent_id, entry.name));
        coherence.get_names().record_removal(request, entry.parent_id, entry.name);
        return reply_with_success(request);
      });
  adapter.get_coherence().get_names().record_locked_entry(*removal_request, parent_id, name);
  adapter.get_runner().run_request(removal_request);
}

// After ENOENT the kernel would unhash the source and the target, even if one of them still has its
// name. The restart fails earlier, in a lookup or in check_removed_directory.
Result<void> keep_renamed_dentries(FuseRequest& request, client::Operation& operation,
                                   const EntryName& source, const EntryName& target) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  bool must_restart = false;
  if (source.parent_id != target.parent_id) {
    const Result<const proto::Access*> parent = operation.get_access(target.parent_id);
    must_restart = parent && (*parent)->parent_ids().empty();
  }
  for (const EntryName* entry : {&source, &target}) {
    const InodeId child_id = coherence.get_inodes().get_dentry_child(entry->parent_id, entry->name);
    if (!coherence.get_inodes().has_alias(child_id, entry->parent_id, entry->name)) {
      continue;
    }
    const Result<client::InodeView> child = operation.look_up_entry(entry->parent_id, entry->name);
    if (!child && child.error().code == client::kWouldBlock) {
      return tl::unexpected(child.error());
    }
    if (child && child->inode_id == child_id) {
      must_restart = true;
      coherence.get_names().track_failed_rename(request, child_id);
    }
  }
  return must_restart ? coherence.get_names().restart_call_once(request) : Result<void>();
}

Result<void> rename_entry(FuseRequest& request, client::Operation& operation,
                          const EntryName& source, const EntryName& target,
                          client::RenameMode mode) {
  keep_dentry_after_signal(request, source);
  keep_dentry_after_signal(request, target);
  RETURN_IF_ERROR(recheck_changed_parent(request, operation, source.parent_id));
  RETURN_IF_ERROR(recheck_changed_parent(request, operation, target.parent_id));
  RETURN_IF_ERROR(recheck_paths(request, operation, {source.parent_id, target.parent_id}));
  enable_entry_rechecks(request, operation);
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  RETURN_IF_ERROR(
      coherence.get_replies().prepare_removal(request, operation, target.parent_id, target.name));
  if (!request.is_replayed) {
    RETURN_IF_ERROR(
        coherence.get_names().prepare_mount_move(request, source.parent_id, source.name));
  }
  if (!request.is_replayed && mode == client::RenameMode::kExchange) {
    RETURN_IF_ERROR(
        coherence.get_names().prepare_mount_move(request, target.parent_id, target.name));
  }
  Result<void> result =
      operation.rename_entry(source.parent_id, source.name, target.parent_id, target.name, mode);
  if (result || operation.get_pending_mutation() != nullptr) {
    coherence.get_watches().record_local_move(request);
  }
  if (!result) {
    if (result.error().code == std::errc::no_such_file_or_directory && !request.is_replayed) {
      RETURN_IF_ERROR(keep_renamed_dentries(request, operation, source, target));
    }
    return result;
  }
  request.reply_to_signal = [=, &coherence, &request] {
    coherence.get_names().record_rename(request, source.parent_id, source.name, target.parent_id,
                                        target.name, mode == client::RenameMode::kExchange);
    fuse_reply_err(request.handle, 0);
  };
  const auto reply = [&coherence, source_id = source.parent_id, target_id = target.parent_id](
                         FuseRequest& current, client::Operation&) -> Result<void> {
    RETURN_IF_ERROR(coherence.get_names().fence_mount_move(current, {source_id, target_id}));
    current.reply_to_signal();
    return {};
  };
  NamesByDirectory names{{source.parent_id, {source.name}}};
  names[target.parent_id].push_back(target.name);
  RETURN_IF_ERROR(wait_for_watchers(request, names, reply));
  return reply(request, operation);
}

void handle_rename(fuse_req_t handle, fuse_ino_t source_parent_id, const char* source_name,
                   fuse_ino_t target_parent_id, const char* target_name, unsigned int flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    fuse_reply_err(handle, EINVAL);
    return;
  }
  const client::RenameMode mode = flags == RENAME_EXCHANGE    ? client::RenameMode::kExchange
                                  : flags == RENAME_NOREPLACE ? client::RenameMode::kNoReplace
                                                              : client::RenameMode::kReplace;
  const FuseRequestPointer rename_request = get_adapter(handle).make_mutation_request(
      handle, [mode, source = EntryName{source_parent_id, source_name},
               target = EntryName{target_parent_id, target_name}](FuseRequest& request,
                                                                  client::Operation& operation) {
        return rename_entry(request, operation, source, target, mode);
      });
  // A move between directories can loosen access to everything below the moved entry.
  FuseAdapter& adapter = get_adapter(handle);
  KeyRange range;
  if (source_parent_id != target_parent_id) {
    range = flags == RENAME_EXCHANGE ? kAllKeys
                                     : adapter.get_coherence().get_pages().get_range_below_name(
                                           source_parent_id, source_name);
  }
  adapter.get_coherence().get_names().record_locked_entry(*rename_request, source_parent_id,
                                                          source_name);
  adapter.get_coherence().get_names().record_locked_entry(*rename_request, target_parent_id,
                                                          target_name);
  adapter.run_after_write_back(range, rename_request);
}

}  // namespace

void add_entry_handlers(fuse_lowlevel_ops& operations) {
  operations.mknod = handle_mknod;
  operations.mkdir = handle_mkdir;
  operations.symlink = handle_symlink;
  operations.link = handle_link;
  operations.unlink = handle_removal<&client::Operation::unlink_file>;
  operations.rmdir = handle_removal<&client::Operation::remove_directory>;
  operations.rename = handle_rename;
}

}  // namespace epochfs::fuse
