// Removals and renames whose name another client has changed since the kernel looked it up.
//
// Their requests carry only names, and the kernel applies the reply to the dentries that it holds.
// It moves the dentry of a source together with its timeout, and marks a removed or replaced
// directory as dead for as long as that inode is in use. So such a call restarts, unless the effect
// is harmless: the next use of a dentry without a timeout replaces it.

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// Also true for a directory that the credential may not reach.
Result<bool> may_have_name(client::Operation& operation, InodeId directory_id) {
  const Result<const proto::Access*> access = operation.get_access(directory_id);
  if (access) {
    return !(*access)->parent_ids().empty();
  }
  if (access.error().code == client::kWouldBlock) {
    return tl::unexpected(access.error());
  }
  return access.error().code != std::errc{ESTALE};
}

}  // namespace

Result<bool> NameCoherence::check_dentry(Request& request, client::Operation& operation,
                                         const client::ChangedEntry& entry) {
  const InodeId child_id = entry.child ? entry.child->inode_id : 0;
  bool is_outdated = inodes_.get_dentry_child(entry.parent_id, entry.name) != child_id;
  for (const RecalledNames::iterator recalled : find_recalled_names(entry.parent_id, entry.name)) {
    const InodeId old_id = recalled->first;
    const KernelInode* old_inode = inodes_.find_inode(old_id);
    // vfs_rename sends no request if the source and the target have the same inode.
    const bool is_source = entry.new_parent_id == 0 && old_id == request.renamed_inode_id;
    if (old_id == child_id || is_source || old_inode == nullptr ||
        recalled->second.updated_thread_ids.contains(request.thread_id)) {
      continue;
    }
    bool must_restart = entry.new_parent_id != 0 && recalled->second.has_timeout;
    if (!must_restart && old_inode->is_directory) {
      ASSIGN_OR_RETURN(must_restart, may_have_name(operation, old_id));
    }
    if (must_restart) {
      return restart_entry_change(request, entry);
    }
    PROBE("fuse.outdated_dentry_accepted");
    request.misapplied_inode_ids.push_back(old_id);
    is_outdated = true;
  }
  if (is_outdated) {
    request.misapplied_inode_ids.push_back(child_id);
  }
  if (entry.new_parent_id != 0) {
    request.renamed_inode_id = is_outdated ? 0 : child_id;
  }
  return is_outdated;
}

// The restart finds no name with a timeout, and gets a placeholder for a new directory.
tl::unexpected<Error> NameCoherence::restart_entry_change(Request& request,
                                                          const client::ChangedEntry& entry) {
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  PROBE("fuse.outdated_dentry_restarted_call");
  claim_restart(request, call.registers);
  if (entry.new_parent_id != 0) {
    fence_directory(entry.parent_id);
    fence_directory(entry.new_parent_id);
  }
  return make_error(std::errc{ESTALE}, "the dentry of name={:?} in directory_id={} is outdated",
                    entry.name, entry.parent_id);
}

// The kernel updates the link count and change time of the wrong inode. It uses its link count even
// while the attributes are invalid, so the names expire too, once the thread has run.
void NameCoherence::invalidate_misapplied_inodes(const Request& request) {
  for (const InodeId inode_id : request.misapplied_inode_ids) {
    if (inodes_.find_inode(inode_id) != nullptr) {
      replies_.invalidate_attributes(inode_id);
      post_task([this, inode_id] {
        recalls_.start_invalidation({make_key_range(inode_id, kAccessPosition)}, [] {});
      });
    }
  }
}

}  // namespace epochfs::fuse
