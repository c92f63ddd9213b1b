// Lookups that find an object whose old name a system call may still be using.
//
// If another client moves the source of a rename to its target between the kernel's two lookups,
// both find one inode, and vfs_rename reports success without a request. A LOOKUP does not say
// whether it is that of the target. So it is answered with a placeholder: the right attributes
// under an inode id that does not exist, without a timeout. Requests that carry only names then
// work, RENAME among them. A readable placeholder also answers the requests of a path walk and a
// stat. Any other request for that id fails with ESTALE, which restarts its call.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// Returns the task to run once the daemon has held the lock of the directory.
Task NameCoherence::track_recalled_names(InodeId directory_id,
                                         const std::vector<std::string>& names, bool has_timeout) {
  std::vector<decltype(recalled_name_keys_)::iterator> keys;
  for (const std::string& name : names) {
    if (const InodeId child_id = inodes_.get_dentry_child(directory_id, name); child_id != 0) {
      keys.push_back(recalled_name_keys_.emplace(
          Key{directory_id, get_entry_position(name)},
          recalled_names_.emplace(child_id, RecalledName{directory_id, name, has_timeout})));
    }
  }
  return [this, keys = std::move(keys)] {
    for (const auto& key : keys) {
      for (const InodeId fenced_id : key->second->second.fenced_ids) {
        lower_move_fence(fenced_id);
      }
      recalled_names_.erase(key->second);
      recalled_name_keys_.erase(key);
    }
  };
}

std::vector<NameCoherence::RecalledNames::iterator> NameCoherence::find_recalled_names(
    InodeId parent_id, std::string_view name) const {
  std::vector<RecalledNames::iterator> entries;
  const auto [begin, end] = recalled_name_keys_.equal_range({parent_id, get_entry_position(name)});
  for (auto key = begin; key != end; ++key) {
    if (key->second->second.name == name && !key->second->second.is_replaced) {
      entries.push_back(key->second);
    }
  }
  return entries;
}

// The kernel applies the reply before it releases the directory's lock.
void NameCoherence::record_replaced_dentry(InodeId parent_id, std::string_view name) {
  for (const RecalledNames::iterator recalled : find_recalled_names(parent_id, name)) {
    recalled->second.is_replaced = true;
  }
}

// At most one job waits for each directory, because its lock can stay held for long.
void NameCoherence::run_after_directory_lock(InodeId directory_id, std::vector<Task> tasks) {
  if (const auto [queue, is_new] = lock_queues_.try_emplace(directory_id); !is_new) {
    queue->second.insert(queue->second.end(), tasks.begin(), tasks.end());
    return;
  }
  kernel_.expire_names(directory_id, {"."}, [this, directory_id, tasks = std::move(tasks)] {
    std::ranges::for_each(tasks, &Task::operator());
    if (auto queue = lock_queues_.extract(directory_id); !queue.mapped().empty()) {
      run_after_directory_lock(directory_id, std::move(queue.mapped()));
    }
  });
}

// Whether the request may come from a rename whose source is a former name of `child`.
Result<bool> NameCoherence::needs_placeholder(Request& request, client::Operation& operation,
                                              InodeId parent_id, std::string_view name,
                                              const client::InodeView& child) {
  if (!options_.has_open_requests) {
    return false;  // The mount is read-only.
  }
  bool is_needed = false;
  const auto [begin, end] = recalled_names_.equal_range(child.inode_id);
  for (auto entry = begin; entry != end; ++entry) {
    RecalledName& other = entry->second;
    // During a rename, __d_unalias refuses to move a directory to another parent.
    const bool is_directory = child.access->type() == proto::FILE_TYPE_DIRECTORY;
    if (other.is_replaced || (other.parent_id == parent_id ? other.name == name : is_directory) ||
        kernel_.is_own_thread(request.thread_id)) {
      continue;
    }
    ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
    if (call.kind != SystemCallKind::kUnknown && !call.may_rename) {
      return false;
    }
    ASSIGN_OR_RETURN(const bool is_revalidation, revalidates_directory(request, child.inode_id));
    if (is_revalidation) {
      return false;  // A directory has one dentry, so this is not also that of the source.
    }
    if (!is_directory && child.get_link_count() > 1) {
      Result<client::InodeView> link = operation.look_up_entry(other.parent_id, other.name);
      if (!link && link.error().code == client::kWouldBlock) {
        return tl::unexpected(std::move(link.error()));
      }
      if (link && link->inode_id == child.inode_id) {
        continue;
      }
    }
    other.placeholder_lookups[{request.thread_id, parent_id}] = call.registers;
    is_needed = true;
  }
  return is_needed;
}

EntryReply NameCoherence::substitute_entry(InodeId parent_id, std::string_view name,
                                           const client::InodeView& child, bool is_readable) {
  PROBE("fuse.placeholder");
  inodes_.record_name(parent_id, name, child.inode_id, /*is_valid=*/false,
                      /*is_placeholder=*/true);
  if (inodes_.find_inode(child.inode_id) != nullptr) {
    substituted_ids_.insert(child.inode_id);
  }
  return make_placeholder(child, is_readable);
}

EntryReply NameCoherence::make_placeholder(client::InodeView child, bool is_readable) {
  // A shard allocates its ids in ascending order, and so never reaches these.
  const InodeId placeholder_id =
      make_id(get_shard_id(child.inode_id) + 1, 0) - requests_.allocate_sequence();
  if (is_readable) {
    readable_placeholders_[placeholder_id].inode_id = child.inode_id;
    client_->add_reference(child.inode_id);
  }
  child.inode_id = placeholder_id;
  return {.child = child};
}

InodeId NameCoherence::resolve_placeholder(InodeId inode_id) const {
  const auto placeholder = readable_placeholders_.find(inode_id);
  return placeholder == readable_placeholders_.end() ? inode_id : placeholder->second.inode_id;
}

// The call of the thread restarts, and must not get a second placeholder. So its path walk waits
// until the old name is no longer in use.
void NameCoherence::fence_placeholders(Request& request) {
  for (auto& entry : recalled_names_) {
    RecalledName& recalled = entry.second;
    std::erase_if(recalled.placeholder_lookups, [&](const auto& lookup) {
      const auto [thread_id, parent_id] = lookup.first;
      if (thread_id != request.thread_id) {
        return false;
      }
      PROBE("fuse.placeholder_restarted_call");
      if (!request.has_claimed_restart) {  // Otherwise `lookup` may belong to an earlier call.
        claim_restart(request, lookup.second);
      }
      raise_move_fence(parent_id);
      recalled.fenced_ids.push_back(parent_id);
      return true;
    });
  }
}

// The kernel may have moved a placeholder instead, and updated its link count and change time.
void NameCoherence::record_link_change(InodeId inode_id) {
  if (substituted_ids_.contains(inode_id)) {
    replies_.invalidate_attributes(inode_id);
    inodes_.mark_parent_unknown(inode_id);
  }
}

// With a recalled name or a placeholder, the kernel may have locked another inode.
void NameCoherence::record_locked_entry(const Request& request, InodeId parent_id,
                                        std::string_view name) {
  if (const InodeId child_id = inodes_.get_dentry_child(parent_id, name);
      !substituted_ids_.contains(child_id) && find_recalled_names(parent_id, name).empty()) {
    resizes_.record_locked_file(request, child_id);
  }
}

void NameCoherence::forget_placeholder(InodeId placeholder_id) {
  client_->drop_references(readable_placeholders_.extract(placeholder_id).mapped().inode_id, 1);
}

// The kernel keeps the dentry of a placeholder until its name is looked up again. Two reports are
// seconds apart, so the call that needed it has used it by then. Later requests get ESTALE.
void NameCoherence::release_placeholders(InodeId orphan_id) {
  std::vector<InodeId> placeholder_ids;
  for (auto& [placeholder_id, placeholder] : readable_placeholders_) {
    if (placeholder.inode_id == orphan_id && ++placeholder.orphan_report_count > 1) {
      placeholder_ids.push_back(placeholder_id);
    }
  }
  for (const InodeId placeholder_id : placeholder_ids) {
    PROBE("fuse.placeholder_of_orphan_released");
    forget_placeholder(placeholder_id);
  }
}

}  // namespace epochfs::fuse
