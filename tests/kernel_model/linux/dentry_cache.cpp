#include "kernel_model/linux/dentry_cache.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "base/probe.h"
#include "kernel_model/linux/attributes.h"

namespace epochfs::kernel_model {
namespace {

void unhash_dentry(Machine& machine, const DentryPointer& dentry) {
  const auto hashed = machine.dentries.find({dentry->parent->id, dentry->name});
  if (hashed != machine.dentries.end() && hashed->second == dentry) {
    machine.dentries.erase(hashed);
  }
}

bool is_ancestor(const Dentry& ancestor, const Dentry& dentry) {
  return dentry.parent &&
         (dentry.parent.get() == &ancestor || is_ancestor(ancestor, *dentry.parent));
}

Result<fuse_entry_param> send_lookup(const EntryPath& entry) {
  const InodeId parent_id = entry.parent->inode->id;
  return entry.get_machine()
      .connection
      .send_request(fmt::format("LOOKUP {:x}/{}", parent_id, entry.name),
                    [parent_id, name = entry.name](const auto& operations, fuse_req_t request) {
                      operations.lookup(request, parent_id, name.c_str());
                    })
      .map([](const FuseReply& reply) { return reply.entry; });
}

// fuse_dentry_revalidate: holds no lock, and sets the timeout after it has applied the attributes,
// on the dentry wherever that is by then.
Result<bool> revalidate_dentry(Machine& machine, Dentry& dentry, bool is_forced) {
  if (!is_forced && dentry.expiry_tick >= machine.scheduler.get_tick()) {
    PROBE("kernel.cached_dentry_used");
    return true;
  }
  if (!dentry.inode) {
    return false;
  }
  PROBE("kernel.dentry_revalidated");
  const uint64_t request_version = machine.attribute_version;
  const Result<fuse_entry_param> reply = send_lookup({dentry.parent, dentry.name});
  if (!reply) {
    return reply.error().code == std::errc::interrupted ? make_failure(EINTR) : Result<bool>(false);
  }
  if (reply->ino != dentry.inode->id) {
    if (reply->ino != 0) {
      send_forget(machine, reply->ino, 1);
    }
    return false;
  }
  ++dentry.inode->lookup_count;
  apply_attributes(*dentry.inode, *reply, request_version);
  machine.scheduler.allow_preemption();
  dentry.expiry_tick = machine.scheduler.get_expiry_tick(reply->entry_timeout);
  return true;
}

// walk_component.
Result<DentryPointer> walk_component(const EntryPath& entry, bool is_forced) {
  ASSIGN_OR_RETURN(DentryPointer dentry, find_valid_dentry(entry, is_forced));
  if (!dentry) {
    const Semaphore::Guard lock(entry.get_machine().scheduler, entry.parent->inode->lock, false);
    ASSIGN_OR_RETURN(dentry, look_up_locked(entry, is_forced));
  }
  return dentry->inode ? Result<DentryPointer>(dentry) : make_failure(ENOENT);
}

auto enter_path_walk(Machine& machine) {
  Thread& thread = machine.scheduler.get_current_thread();
  thread.is_in_path_walk = true;
  return absl::Cleanup([&thread] { thread.is_in_path_walk = false; });
}

}  // namespace

DentryPointer find_dentry(const EntryPath& entry) {
  const auto& dentries = entry.get_machine().dentries;
  const auto dentry = dentries.find(entry.get_key());
  return dentry == dentries.end() ? nullptr : dentry->second;
}

void drop_dentry(Machine& machine, const DentryPointer& dentry) {
  unhash_dentry(machine, dentry);
  prune_dentries(machine, [&](const Dentry& other) { return is_ancestor(*dentry, other); });
}

void move_dentry(const DentryPointer& dentry, const EntryPath& target) {
  unhash_dentry(target.get_machine(), dentry);
  dentry->parent = target.parent;
  dentry->name = target.name;
  target.get_machine().dentries[target.get_key()] = dentry;
}

// Freeing a dentry can leave its parent unused.
void prune_dentries(Machine& machine, const std::function<bool(const Dentry&)>& is_selected) {
  const auto is_freed = [&](const auto& entry) {
    return entry.second.use_count() == 1 && is_selected(*entry.second);
  };
  while (std::erase_if(machine.dentries, is_freed) != 0) {
  }
}

void wait_for_lookup(const EntryPath& entry) {
  Machine& machine = entry.get_machine();
  machine.scheduler.wait_until("parallel lookup",
                               [&] { return !machine.names_in_lookup.contains(entry.get_key()); });
}

// A directory has one dentry. __d_unalias moves it, but only tries the locks for that.
Result<DentryPointer> add_dentry(const EntryPath& entry, const fuse_entry_param& reply,
                                 uint64_t request_version) {
  Machine& machine = entry.get_machine();
  const InodePointer inode =
      reply.ino == 0 ? nullptr : instantiate_inode(machine, reply, request_version);
  machine.scheduler.allow_preemption();
  DentryPointer dentry = inode ? inode->directory_alias.lock() : nullptr;
  if (!dentry) {
    dentry = std::make_shared<Dentry>(Dentry{++machine.last_object_id, entry.parent, {}, inode});
  } else if (dentry->parent != entry.parent) {
    if (machine.rename_lock.has_writer() || dentry->parent->inode->lock.has_writer()) {
      PROBE("kernel.alias_move_refused");
      return tl::unexpected(Error{std::errc{ESTALE}, "the dentry of the directory cannot move"});
    }
    PROBE("kernel.alias_moved");
  }
  if (inode && inode->is_directory()) {
    inode->directory_alias = dentry;
  }
  move_dentry(dentry, entry);
  dentry->expiry_tick = machine.scheduler.get_expiry_tick(reply.entry_timeout);
  return dentry;
}

Result<DentryPointer> find_valid_dentry(const EntryPath& entry, bool is_forced) {
  const DentryPointer dentry = find_dentry(entry);
  if (!dentry) {
    return nullptr;
  }
  ASSIGN_OR_RETURN(const bool is_valid, revalidate_dentry(entry.get_machine(), *dentry, is_forced));
  if (!is_valid) {
    drop_dentry(entry.get_machine(), dentry);
  }
  return is_valid ? dentry : nullptr;
}

// fuse_lookup follows if no dentry is valid.
Result<DentryPointer> look_up_locked(const EntryPath& entry, bool is_forced) {
  Machine& machine = entry.get_machine();
  for (wait_for_lookup(entry); find_dentry(entry); wait_for_lookup(entry)) {
    if (Result<DentryPointer> dentry = find_valid_dentry(entry, is_forced); !dentry || *dentry) {
      return dentry;
    }
  }
  if (entry.parent->inode->is_dead) {
    return make_failure(ENOENT);
  }
  machine.names_in_lookup.insert(entry.get_key());
  const absl::Cleanup end_lookup = [&] { machine.names_in_lookup.erase(entry.get_key()); };
  const uint64_t request_version = machine.attribute_version;
  ASSIGN_OR_RETURN(const fuse_entry_param reply, send_lookup(entry));
  return add_dentry(entry, reply, request_version);
}

// may_lookup precedes each use of a dentry.
Result<EntryPath> walk_to_parent(Machine& machine, std::string_view path, bool is_forced) {
  const auto leave_path_walk = enter_path_walk(machine);
  machine.scheduler.get_current_thread().paths.emplace(path);
  for (DentryPointer parent = machine.root;;) {
    RETURN_IF_ERROR(check_permission(*parent->inode, X_OK));
    machine.scheduler.allow_preemption();
    const size_t separator_index = path.find('/');
    EntryPath entry{parent, std::string(path.substr(0, separator_index))};
    if (separator_index == std::string_view::npos) {
      return entry;
    }
    ASSIGN_OR_RETURN(parent, walk_component(entry, is_forced));
    path.remove_prefix(separator_index + 1);
  }
}

Result<DentryPointer> walk_path(Machine& machine, std::string_view path, bool is_forced) {
  if (path.empty()) {
    return machine.root;
  }
  ASSIGN_OR_RETURN(const EntryPath entry, walk_to_parent(machine, path, is_forced));
  const auto leave_path_walk = enter_path_walk(machine);
  return walk_component(entry, is_forced);
}

}  // namespace epochfs::kernel_model
