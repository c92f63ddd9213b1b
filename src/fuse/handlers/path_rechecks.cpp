#include "fuse/handlers/path_rechecks.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <functional>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/attribute_calls.h"
#include "fuse/process/call_registers.h"
#include "model/executable.h"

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

// Whether the caller may have passed `former`, which differs from `access`.
bool may_have_searched(const Caller& caller, const RecalledAncestors::FormerState& former,
                       const proto::Access& access) {
  proto::Access old_access;
  old_access.set_type(proto::FILE_TYPE_DIRECTORY);
  old_access.set_mode(former.attributes.mode);
  old_access.set_user_id(former.attributes.user_id);
  old_access.set_group_id(former.attributes.group_id);
  const bool may_be_tighter = (old_access.mode() & ~access.mode() & kExecuteBits) != 0 ||
                              old_access.user_id() != access.user_id() ||
                              old_access.group_id() != access.group_id() ||
                              former.acl_hash != hash_acl(access);
  if (!may_be_tighter || former.acl_hash != 0) {
    return may_be_tighter;
  }
  const Result<void> result = caller.check_access(old_access, X_OK);
  return result || result.error().code != std::errc::permission_denied;
}

// Returns null for a directory that the credential cannot reach, or that was removed.
Result<const proto::Access*> find_access(client::Operation& operation, InodeId directory_id) {
  Result<const proto::Access*> access = operation.get_access(directory_id);
  if (!access && access.error().code != client::kWouldBlock) {
    return nullptr;
  }
  return access;
}

// Whether the caller may not search `parent_id` or an ancestor that `former_parent_id` lacks.
Result<bool> is_moved_out_of_reach(const FuseRequest& request, client::Operation& operation,
                                   InodeId former_parent_id, InodeId parent_id) {
  const std::vector<InodeId> former_ids =
      get_adapter(request.handle).get_coherence().get_inodes().list_path_ids(former_parent_id);
  while (parent_id != kRootInodeId && std::ranges::count(former_ids, parent_id) == 0) {
    ASSIGN_OR_RETURN(const proto::Access* access, find_access(operation, parent_id));
    if (access == nullptr || access->parent_ids().empty() ||
        !request.caller.check_access(*access, X_OK)) {
      return true;
    }
    parent_id = access->parent_ids(0);
  }
  return false;
}

// Whether a change of the recalled directory may have ended the caller's right to pass it.
Result<bool> is_closed_to_caller(const FuseRequest& request, client::Operation& operation,
                                 InodeId directory_id) {
  if (request.caller.may_search_all_directories()) {
    return false;
  }
  ASSIGN_OR_RETURN(const proto::Access* access, find_access(operation, directory_id));
  if (access == nullptr) {
    return true;
  }
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  const bool is_denied = !request.caller.check_access(*access, X_OK);
  const bool has_parent = directory_id != coherence.get_root_id() && directory_id != kRootInodeId &&
                          !access->parent_ids().empty();
  for (const RecalledAncestors::FormerState& former :
       coherence.get_inodes().get_recalled_ancestors().list_former_states(directory_id)) {
    bool is_closed = is_denied && may_have_searched(request.caller, former, *access);
    if (!is_closed && has_parent) {
      ASSIGN_OR_RETURN(is_closed, is_moved_out_of_reach(request, operation, former.parent_id,
                                                        access->parent_ids(0)));
    }
    if (is_closed) {
      return true;
    }
  }
  return false;
}

Result<bool> has_closed_ancestor(const FuseRequest& request, client::Operation& operation,
                                 const std::vector<InodeId>& ancestor_ids) {
  bool is_any_closed = false;
  for (const InodeId ancestor_id : ancestor_ids) {
    ASSIGN_OR_RETURN(const bool is_closed, is_closed_to_caller(request, operation, ancestor_id));
    is_any_closed |= is_closed;
  }
  return is_any_closed;
}

// An fstat can have the number of a stat.
bool is_restartable(const SystemCall& call) {
  constexpr auto kAttributeReadNumbers =
      std::to_array<int64_t>({SYS_getxattr, SYS_lgetxattr, SYS_listxattr, SYS_llistxattr});
  const std::optional<CallRegisters> registers = parse_call_registers(call.registers);
  return (call.is_lock_free && !call.is_stat) ||
         parse_call_target(call.registers) == CallTarget::kPath ||
         (registers && std::ranges::count(kAttributeReadNumbers, registers->number) != 0);
}

}  // namespace

Result<void> recheck_paths(const FuseRequest& request, client::Operation& operation,
                           absl::Span<const InodeId> directory_ids) {
  std::vector<InodeId> checked_ids;
  for (const InodeId directory_id : directory_ids) {
    const std::vector<InodeId> ancestor_ids = find_unchecked_ancestors(request, directory_id);
    checked_ids.insert(checked_ids.end(), ancestor_ids.begin(), ancestor_ids.end());
  }
  ASSIGN_OR_RETURN(const bool is_closed, has_closed_ancestor(request, operation, checked_ids));
  FuseAdapter& adapter = get_adapter(request.handle);
  for (const InodeId ancestor_id : checked_ids) {
    // A held request with the same caller id may come from another thread.
    adapter.get_coherence().get_inodes().get_recalled_ancestors().record_check(
        ancestor_id, get_caller_id(request), adapter.get_runner().get_last_held_sequence());
  }
  if (!is_closed) {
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

bool has_unchecked_path(const FuseRequest& request, InodeId directory_id) {
  return !find_unchecked_ancestors(request, directory_id).empty() &&
         !request.caller.may_search_all_directories();
}

Result<void> recheck_object_path(FuseRequest& request, client::Operation& operation,
                                 InodeId inode_id) {
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  if (coherence.get_inodes().get_recalled_ancestors().is_empty() ||
      coherence.is_own_request(request)) {
    return {};
  }
  const std::vector<InodeId> parent_ids = coherence.get_inodes().list_parent_ids(inode_id);
  if (std::ranges::any_of(parent_ids, std::bind_front(has_unchecked_path, std::cref(request)))) {
    ASSIGN_OR_RETURN(const SystemCall call, coherence.read_system_call(request));
    if (!is_restartable(call)) {
      return {};
    }
  }
  return recheck_paths(request, operation, parent_ids);
}

void record_walk_step(const FuseRequest& request, const client::InodeView& inode, bool is_lookup) {
  FuseAdapter& adapter = get_adapter(request.handle);
  RecalledAncestors& recalled = adapter.get_coherence().get_inodes().get_recalled_ancestors();
  // The step of one hidden thread proves nothing for another. But user 0 would restart beneath each
  // directory that only its capabilities let it search.
  if (recalled.is_empty() || (request.thread_id == 0 && !request.caller.is_root())) {
    return;
  }
  const auto has_same_parent = [&](const RecalledAncestors::FormerState& former) {
    return std::ranges::count(inode.access->parent_ids(), former.parent_id) != 0;
  };
  if (is_lookup ||
      std::ranges::all_of(recalled.list_former_states(inode.inode_id), has_same_parent)) {
    recalled.record_check(inode.inode_id, get_caller_id(request),
                          adapter.get_runner().get_last_held_sequence());
  }
}

// The kernel restarts no call after an error from the revalidation of a dentry, or from the last
// name of a creation. The next request of such a call is checked instead.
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
  ASSIGN_OR_RETURN(
      const bool is_closed,
      has_closed_ancestor(request, operation, find_unchecked_ancestors(request, parent_id)));
  if (is_closed) {
    ASSIGN_OR_RETURN(const SystemCall call, coherence.read_system_call(request));
    if (call.accepts_placeholder && !call.is_stat) {  // Its mutation is checked instead.
      return {};
    }
  }
  return recheck_paths(request, operation, {parent_id});
}

}  // namespace epochfs::fuse
