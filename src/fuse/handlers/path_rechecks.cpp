#include "fuse/handlers/path_rechecks.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"

namespace epochfs::fuse {
namespace {

RecalledAncestors::CallerId get_caller_id(const FuseRequest& request) {
  return {request.thread_id, request.caller.get_user_id()};
}

// Returns the recalled directories that the walk to `directory_id` may have passed.
std::vector<InodeId> find_unchecked_ancestors(const FuseRequest& request, InodeId directory_id) {
  FuseAdapter& adapter = get_adapter(request.handle);
  RecalledAncestors& recalled = adapter.get_coherence().get_inodes().get_recalled_ancestors();
  if (recalled.is_empty() || request.is_replayed) {
    return {};
  }
  if (adapter.get_runner().get_last_held_sequence() == 0) {
    recalled.record_idle_time(adapter.get_runtime().get_time());
  }
  std::vector<InodeId> ids = adapter.get_coherence().get_inodes().list_path_ids(directory_id);
  std::erase_if(ids, [&](InodeId id) {
    return !recalled.needs_check(id, get_caller_id(request), request.arrival_sequence);
  });
  return ids;
}

// Whether the caller may search `directory_id` and each of its ancestors within the mount.
Result<bool> is_path_searchable(const FuseRequest& request, client::Operation& operation,
                                InodeId directory_id) {
  const InodeId root_id = get_adapter(request.handle).get_coherence().get_root_id();
  while (!request.caller.may_search_all_directories()) {
    const Result<const proto::Access*> access = operation.get_access(directory_id);
    if (!access && access.error().code == client::kWouldBlock) {
      return tl::unexpected(access.error());
    }
    if (!access || !request.caller.check_access(**access, X_OK)) {
      return false;
    }
    if (directory_id == root_id || directory_id == kRootInodeId ||
        (*access)->parent_ids().empty()) {
      break;
    }
    directory_id = (*access)->parent_ids(0);
  }
  return true;
}

}  // namespace

Result<void> recheck_paths(const FuseRequest& request, client::Operation& operation,
                           absl::Span<const InodeId> directory_ids) {
  std::vector<InodeId> checked_ids;
  bool are_all_searchable = true;
  for (const InodeId directory_id : directory_ids) {
    const std::vector<InodeId> ancestor_ids = find_unchecked_ancestors(request, directory_id);
    if (!ancestor_ids.empty()) {
      ASSIGN_OR_RETURN(const bool is_searchable,
                       is_path_searchable(request, operation, directory_id));
      are_all_searchable &= is_searchable;
      checked_ids.insert(checked_ids.end(), ancestor_ids.begin(), ancestor_ids.end());
    }
  }
  FuseAdapter& adapter = get_adapter(request.handle);
  for (const InodeId ancestor_id : checked_ids) {
    // A held request with the same caller id may come from another thread.
    adapter.get_coherence().get_inodes().get_recalled_ancestors().record_check(
        ancestor_id, get_caller_id(request), adapter.get_runner().get_last_held_sequence());
  }
  if (are_all_searchable) {
    return {};
  }
  PROBE("fuse.closed_ancestor_restarted_call");
  return make_error(std::errc{ESTALE}, "an ancestor of directory_id={} may have been closed",
                    directory_ids.front());
}

// The lease can have ended since the kernel's check, even if the request has not waited here.
Result<void> recheck_open(const FuseRequest& request, client::Operation& operation,
                          InodeId inode_id, uint32_t mask) {
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  if (has_access_changed(request, inode_id, *access)) {
    RETURN_IF_ERROR(request.caller.check_access(*access, mask));
  }
  InodeTable& inodes = get_adapter(request.handle).get_coherence().get_inodes();
  return recheck_paths(request, operation, inodes.list_parent_ids(inode_id));
}

void record_walk_step(const FuseRequest& request, const client::InodeView& inode, bool is_lookup) {
  FuseAdapter& adapter = get_adapter(request.handle);
  RecalledAncestors& recalled = adapter.get_coherence().get_inodes().get_recalled_ancestors();
  // The step of one hidden thread proves nothing for another. But user 0 would restart beneath each
  // directory that only its capabilities let it search.
  if (recalled.is_empty() || (request.thread_id == 0 && !request.caller.is_root())) {
    return;
  }
  const auto& parent_ids = inode.access->parent_ids();
  if (is_lookup ||
      (!parent_ids.empty() && !recalled.had_other_parent(inode.inode_id, parent_ids[0]))) {
    recalled.record_check(inode.inode_id, get_caller_id(request),
                          adapter.get_runner().get_last_held_sequence());
  }
}

// The kernel restarts no call after an error from the revalidation of a dentry, or from the last
// name of a creation. Neither of them, nor an absent name, gives access to anything.
Result<void> recheck_lookup_path(FuseRequest& request, client::Operation& operation,
                                 InodeId parent_id, std::string_view name) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  if (find_unchecked_ancestors(request, parent_id).empty() ||
      coherence.get_inodes().get_dentry_child(parent_id, name) != 0) {
    return {};
  }
  operation.set_status_lease_optional(true);
  if (const Result<client::InodeView> child = operation.look_up_entry(parent_id, name); !child) {
    return child.error().code == client::kWouldBlock ? tl::unexpected(child.error())
                                                     : Result<void>();
  }
  ASSIGN_OR_RETURN(const bool is_searchable, is_path_searchable(request, operation, parent_id));
  if (!is_searchable) {
    ASSIGN_OR_RETURN(const SystemCall call, coherence.read_system_call(request));
    if (call.accepts_placeholder && !call.is_stat) {  // Its mutation is checked instead.
      return {};
    }
  }
  return recheck_paths(request, operation, {parent_id});
}

}  // namespace epochfs::fuse
