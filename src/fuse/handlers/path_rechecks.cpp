#include "fuse/handlers/path_rechecks.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <functional>
#include <iterator>
#include <vector>

#include "base/probe.h"
#include "fuse/handlers/closed_ancestors.h"
#include "fuse/handlers/handlers.h"
#include "fuse/process/path_calls.h"
#include "fuse/transport/thread_state.h"
#include "model/access_comparison.h"
#include "model/posix_acl.h"

namespace epochfs::fuse {
namespace {

using Names = std::vector<std::string>;

// Parts of the names of kernel functions that can keep the object of a path without a request.
constexpr auto kPathOpenFrames =
    std::to_array<std::string_view>({"path_openat", "open_tree", "sys_mount", "fsconfig"});

Coherence& get_coherence(const FuseRequest& request) {
  return get_adapter(request.handle).get_coherence();
}

bool is_kernel_directory(const FuseRequest& request, InodeId inode_id) {
  const KernelInode* inode = get_coherence(request).get_inodes().find_inode(inode_id);
  return inode != nullptr && inode->is_directory;
}

MountedFile get_mounted_file(const FuseRequest& request, InodeId inode_id) {
  return {get_adapter(request.handle).get_channel().get_locator().get_device_number(), inode_id};
}

bool is_denied(const Result<const proto::Access*>& access) {
  return !access && access.error().code == std::errc::permission_denied;
}

Names split_path(const std::string& path) {
  Names names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  return names;
}

// Returns the names that lead from the ancestor, or from its parent, to the directory.
Names list_passed_names(const FuseRequest& request, const PassedAncestor& ancestor,
                        bool includes_ancestor) {
  InodeTable& inodes = get_coherence(request).get_inodes();
  const std::vector<InodeId> ids = inodes.list_path_ids(ancestor.directory_id);
  const ptrdiff_t name_count =
      std::ranges::find(ids, ancestor.ancestor_id) - ids.begin() + (includes_ancestor ? 1 : 0);
  const Names names = split_path(inodes.find_path(ancestor.directory_id).value_or(""));
  return {names.end() - std::min(name_count, std::ssize(names)), names.end()};
}

bool contains_names(const std::vector<std::string>& paths, const Names& names) {
  return names.empty() || std::ranges::any_of(paths, [&](const std::string& path) {
           const Names path_names = split_path(path);
           return !std::ranges::search(path_names, names).empty();
         });
}

bool ends_with_names(const Names& names, const Names& suffix) {
  return suffix.size() <= names.size() &&
         std::equal(suffix.rbegin(), suffix.rend(), names.rbegin());
}

tl::unexpected<Error> make_closed_error(std::errc code, const ClosedAncestor& closed) {
  return make_error(code, "ancestor_id={} of directory_id={} was closed or moved",
                    closed.ancestor_id, closed.directory_id);
}

// Succeeds if the restarted call has started beneath the ancestor. Its lookups do not show whether
// it has ended since, and its paths do not show symlinks and mount points, so both must agree.
Result<void> check_restarted_walk(const FuseRequest& request,
                                  const RecalledAncestors::Restart& restart,
                                  const ClosedAncestor& closed) {
  const bool is_found = restart.found_sequences.contains(closed.ancestor_id);
  if (is_found && closed.is_denied &&
      contains_names(restart.paths,
                     list_passed_names(request, closed, /*includes_ancestor=*/true))) {
    return make_closed_error(std::errc::permission_denied, closed);
  }
  if (is_found || (!closed.is_moved && restart.searched_ids.contains(closed.ancestor_id)) ||
      contains_names(restart.paths, list_passed_names(request, closed, closed.is_moved))) {
    return make_closed_error(std::errc{ESTALE}, closed);
  }
  return {};
}

// The kernel restarts a call only once, so a later closing is judged by the walk of that restart.
Result<void> restart_walk(FuseRequest& request, const std::vector<ClosedAncestor>& ancestors) {
  Coherence& coherence = get_coherence(request);
  ASSIGN_OR_RETURN(const SystemCall call, coherence.get_requests().read_system_call(request));
  ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                   coherence.get_requests().read_paths(request, call));
  std::optional<RecalledAncestors::Restart>& restart =
      get_recalled_ancestors(request).add_walk(get_caller_id(request)).restart;
  const InodeId cause_id = restart ? restart->closed_id : 0;
  const auto is_beneath_cause = [&](const ClosedAncestor& closed) {
    return std::ranges::count(coherence.get_inodes().list_path_ids(closed.directory_id),
                              cause_id) != 0;
  };
  Result<void> result = make_closed_error(std::errc{ESTALE}, ancestors.front());
  if (restart && !paths.empty() && restart->registers == call.registers &&
      restart->paths == paths && std::ranges::any_of(ancestors, is_beneath_cause)) {
    result = {};
    for (const ClosedAncestor& closed : ancestors) {
      if (result) {
        result = check_restarted_walk(request, *restart, closed);
      }
    }
  }
  if (!result && result.error().code == std::errc{ESTALE}) {
    PROBE("fuse.closed_ancestor_restarted_call");
    const auto moved = std::ranges::find_if(ancestors, [&](const ClosedAncestor& closed) {
      return closed.former_parent_id != 0 && is_kernel_directory(request, closed.ancestor_id);
    });
    if (moved != ancestors.end() && !paths.empty()) {
      coherence.get_names().prepare_restart_after_move(request, moved->former_parent_id, call);
    }
    // A local change is applied once its request has returned.
    const RequestRunner& runner = get_adapter(request.handle).get_runner();
    restart = RecalledAncestors::Restart{
        .registers = call.registers,
        .paths = paths,
        .closed_id = ancestors.front().ancestor_id,
        .applied_sequence = std::min({request.arrival_sequence, runner.get_first_held_sequence(),
                                      coherence.get_recalls().get_first_invalidation_id()}),
        .request_sequence = std::max(request.arrival_sequence, runner.get_last_held_sequence())};
  }
  return result;
}

bool has_waited_during_recall(const FuseRequest& request, const PassedAncestor& ancestor) {
  return get_recalled_ancestors(request).has_waited(ancestor.ancestor_id, get_caller_id(request));
}

// Whether the caller needed no capability to search the ancestor at some time during its wait.
bool was_searchable_during_wait(const FuseRequest& request, const PassedAncestor& ancestor) {
  return std::ranges::any_of(
      get_recalled_ancestors(request).list_states_during_wait(ancestor.ancestor_id,
                                                              get_caller_id(request)),
      [&](const RecalledAncestors::FormerState& former) {
        return request.caller.check_access(former.make_access(nullptr), X_OK).has_value();
      });
}

// Returns those of `ancestors` for which the request on `inode_id` may fail with ESTALE.
Result<std::vector<PassedAncestor>> select_ancestors_of_call(
    FuseRequest& request, InodeId inode_id, std::vector<PassedAncestor> ancestors) {
  // A real root passes the closed ancestor again, and must not restart twice for one closing.
  if (request.caller.is_root() && !request.caller.is_inspectable() &&
      std::ranges::none_of(ancestors,
                           std::bind_front(was_searchable_during_wait, std::cref(request)))) {
    return std::vector<PassedAncestor>();
  }
  if (request.is_truncation) {
    return ancestors;  // ftruncate names its file handle.
  }
  ASSIGN_OR_RETURN(const SystemCall call,
                   get_coherence(request).get_requests().read_system_call(request));
  // If a security module forbids the trace, the call may have no path, so only a race fails it.
  const PathUse use = call.kind == SystemCallKind::kUnknown
                          ? PathUse::kUnrestartable
                          : classify_path_use(call, get_mounted_file(request, inode_id),
                                              is_kernel_directory(request, inode_id));
  std::erase_if(ancestors, [&](const PassedAncestor& ancestor) {
    if (use == PathUse::kUnrestartable) {
      return !has_waited_during_recall(request, ancestor) &&
             (ancestor.is_target || call.kind != SystemCallKind::kPathWalk);
    }
    // No later request could restart an entry call whose parent is denied.
    return use != PathUse::kRestartable &&
           !(use == PathUse::kPrecedesEntry && call.accepts_placeholder && ancestor.is_unreachable);
  });
  return ancestors;
}

// Whether the LOOKUP may only revalidate a dentry. One that finds another object is followed by a
// second LOOKUP, possibly before the FORGET of that object.
bool may_revalidate_dentry(const FuseRequest& request, InodeId parent_id, std::string_view name) {
  const RecalledAncestors::Walk* walk =
      get_recalled_ancestors(request).find_walk(get_caller_id(request));
  return get_coherence(request).get_inodes().get_dentry_child(parent_id, name) != 0 &&
         (walk == nullptr || walk->replaced_key != Key{parent_id, get_entry_position(name)});
}

// Whether the LOOKUP is for the last name of an open with O_PATH or a similar call.
// False if no ancestor of `parent_id` can be closed to the caller.
Result<bool> is_last_lookup_of_path_open(FuseRequest& request, InodeId parent_id) {
  if (!get_coherence(request).get_inodes().may_have_closed_path(parent_id) ||
      request.caller.may_search_all_directories()) {
    return false;
  }
  RETURN_IF_ERROR(get_coherence(request).get_requests().read_system_call(request));
  const std::string stack = read_kernel_stack(request.thread_id);
  const auto has_frame = [&](std::string_view name) {
    return stack.find(name) != std::string::npos;
  };
  return std::ranges::any_of(kPathOpenFrames, has_frame) && has_frame("path_lookupat") &&
         !has_frame("link_path_walk");
}

// Whether the child may have got its name after the walk had passed the parent and a closed
// ancestor. Each walk that reaches the parent later is checked by its GETATTR, or has a descriptor
// of it.
bool may_find_protected_child(const FuseRequest& request, const SystemCall& call, InodeId parent_id,
                              InodeId child_id) {
  const RecalledAncestors& recalled = get_recalled_ancestors(request);
  return recalled.has_entry_beneath_closed_ancestor(child_id) &&
         recalled.is_closed_parent(parent_id) &&
         !has_descriptor_argument(call, get_mounted_file(request, parent_id));
}

void record_check(const FuseRequest& request, InodeId ancestor_id) {
  // A held request with the same caller id may come from another thread.
  get_recalled_ancestors(request).record_check(
      ancestor_id, get_caller_id(request),
      get_adapter(request.handle).get_runner().get_last_held_sequence());
}

// A call restarts only once. So after a restart, a recall with an unseen result does not count.
bool may_have_had_only_closed_path(const FuseRequest& request, InodeId inode_id) {
  RecalledAncestors& recalled = get_recalled_ancestors(request);
  if (!recalled.has_entry_beneath_closed_ancestor(inode_id)) {
    return false;
  }
  const RecalledAncestors::Walk* walk = recalled.find_walk(get_caller_id(request));
  const bool is_found_after_restart =
      walk != nullptr && walk->restart && walk->restart->found_sequences.contains(inode_id);
  return !is_found_after_restart || had_closed_ancestor(request, inode_id);
}

Result<std::vector<PassedAncestor>> find_object_ancestors(FuseRequest& request,
                                                          client::Operation& operation,
                                                          InodeId inode_id,
                                                          bool includes_orphans = false) {
  if (get_recalled_ancestors(request).is_empty()) {
    return std::vector<PassedAncestor>();
  }
  std::vector<PassedAncestor> ancestors = find_unchecked_ancestors(
      request, is_kernel_directory(request, inode_id)
                   ? std::vector{inode_id}
                   : get_coherence(request).get_inodes().list_parent_ids(inode_id));
  std::erase_if(ancestors,
                [=](const PassedAncestor& passed) { return passed.ancestor_id == inode_id; });
  if (!ancestors.empty() && may_have_had_only_closed_path(request, inode_id)) {
    const Result<const proto::Access*> access = operation.get_access(inode_id);
    if (!access && access.error().code == client::kWouldBlock) {
      return tl::unexpected(access.error());
    }
    for (PassedAncestor& ancestor : ancestors) {
      ancestor.precedes_orphan = access && (*access)->parent_ids().empty();
    }
  }
  ASSIGN_OR_RETURN(const std::optional<PassedAncestor> object,
                   find_departed_object(request, operation, inode_id, includes_orphans));
  if (object) {
    ancestors.push_back(*object);
  }
  return ancestors;
}

bool has_lost_parent(const FuseRequest& request, const client::InodeView& inode) {
  return std::ranges::any_of(get_recalled_ancestors(request).list_former_states(inode.inode_id),
                             [&](const RecalledAncestors::FormerState& former) {
                               return std::ranges::count(inode.access->parent_ids(),
                                                         former.parent_id) == 0;
                             });
}

proto::Access apply_permission_changes(proto::Access access,
                                       const client::AttributeChanges& changes) {
  access.set_mode(changes.mode.value_or(access.mode()));
  access.set_user_id(changes.user_id.value_or(access.user_id()));
  access.set_group_id(changes.group_id.value_or(access.group_id()));
  return access;
}

// Whether the object denies `mask` to the caller's known credentials, and its permissions have
// changed since an ancestor was closed.
Result<bool> may_have_used_loosened_mode(const FuseRequest& request, client::Operation& operation,
                                         InodeId inode_id, uint32_t mask) {
  if (request.is_replayed || request.caller.is_root() ||
      get_recalled_ancestors(request).is_empty()) {
    return false;
  }
  const KernelInode* inode = get_coherence(request).get_inodes().find_inode(inode_id);
  if (inode == nullptr || inode->access_sequence == 0 ||
      !had_closed_ancestor(request, inode_id, inode->access_sequence)) {
    return false;
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  return !request.caller.check_access(*access, mask);
}

// Only the kernel can repeat the check for unknown credentials, so the call restarts once.
Result<void> recheck_loosened_open(FuseRequest& request, client::Operation& operation,
                                   InodeId inode_id, uint32_t mask) {
  ASSIGN_OR_RETURN(const bool is_refused,
                   may_have_used_loosened_mode(request, operation, inode_id, mask));
  if (!is_refused || request.caller.is_inspectable()) {
    return recheck_loosened_access(request, operation, inode_id, mask);
  }
  uint64_t& sequence =
      get_recalled_ancestors(request).add_walk(get_caller_id(request)).open_restart_sequence;
  if (sequence > get_coherence(request).get_inodes().find_inode(inode_id)->access_sequence) {
    return {};
  }
  // overlayfs also opens a lower file in getdents or fchmod, which the kernel does not restart.
  RETURN_IF_ERROR(get_coherence(request).get_requests().read_system_call(request));
  if (read_kernel_stack(request.thread_id).find("path_openat") == std::string::npos) {
    return {};
  }
  sequence = get_coherence(request).get_requests().allocate_sequence();
  return request.caller.make_unconfirmed_error();
}

Result<void> recheck_ancestors(FuseRequest& request, client::Operation& operation,
                               const std::vector<PassedAncestor>& ancestors) {
  for (const PassedAncestor& ancestor : ancestors) {
    RETURN_IF_ERROR(get_coherence(request).get_replies().follow_directory_changes(
        request, ancestor.ancestor_id));
  }
  ASSIGN_OR_RETURN(const std::vector<ClosedAncestor> closed_ancestors,
                   find_closed_ancestors(request, operation, ancestors));
  Result<void> result =
      closed_ancestors.empty() ? Result<void>() : restart_walk(request, closed_ancestors);
  // After EACCES, a permission check of the kernel repeats its requests without a new walk.
  if (result || result.error().code == std::errc{ESTALE}) {
    for (const PassedAncestor& ancestor : ancestors) {
      record_check(request, ancestor.ancestor_id);
    }
  }
  return result;
}

// Returns the unchecked ancestors of a directory that the servers deny to the credential. `check`
// is the result of its recheck_access.
std::vector<PassedAncestor> find_unreachable_ancestors(FuseRequest& request,
                                                       client::Operation& operation,
                                                       InodeId directory_id,
                                                       const Result<void>& check) {
  if (check || check.error().code != std::errc::permission_denied ||
      get_coherence(request).get_requests().is_own_request(request) ||
      !is_denied(operation.get_access(directory_id))) {
    return {};
  }
  std::vector<PassedAncestor> ancestors = find_unchecked_ancestors(request, {directory_id});
  for (PassedAncestor& ancestor : ancestors) {
    ancestor.is_unreachable = true;
  }
  return ancestors;
}

}  // namespace

Result<void> recheck_changed_parent(FuseRequest& request, client::Operation& operation,
                                    InodeId parent_id) {
  Result<void> check = recheck_access(request, operation, parent_id, W_OK | X_OK);
  RETURN_IF_ERROR(recheck_ancestors(
      request, operation, find_unreachable_ancestors(request, operation, parent_id, check)));
  return check;
}

// See recheck_lookup_path for the lookups whose error restarts no call.
Result<void> recheck_searched_parent(FuseRequest& request, client::Operation& operation,
                                     InodeId parent_id) {
  Result<void> check = recheck_access(request, operation, parent_id, X_OK);
  const std::vector<PassedAncestor> ancestors =
      find_unreachable_ancestors(request, operation, parent_id, check);
  if (ancestors.empty()) {
    return check;
  }
  ASSIGN_OR_RETURN(const SystemCall call,
                   get_coherence(request).get_requests().read_system_call(request));
  const std::string stack = read_kernel_stack(request.thread_id);
  if (is_revalidation_stack(stack)) {
    // A refusal would unhash a working directory, and the daemon could not look it up again.
    const bool is_directory = request.revalidation && request.revalidation->directory_id != 0;
    return is_directory ? check : make_closed_error(kDentryRefused, {ancestors.front()});
  }
  if (!call.may_create_entry) {
    RETURN_IF_ERROR(recheck_ancestors(request, operation, ancestors));
  } else if (stack.find("filename_create") != std::string::npos) {
    // The kernel then continues with the creation, which restarts or is denied.
    return make_closed_error(std::errc::no_such_file_or_directory, {ancestors.front()});
  }
  return check;
}

Result<void> recheck_paths(FuseRequest& request, client::Operation& operation,
                           absl::Span<const InodeId> directory_ids) {
  return recheck_ancestors(request, operation, find_unchecked_ancestors(request, directory_ids));
}

Result<void> recheck_creation_path(FuseRequest& request, client::Operation& operation,
                                   InodeId parent_id) {
  std::vector<PassedAncestor> ancestors = find_unchecked_ancestors(request, {parent_id});
  std::erase_if(ancestors, [&](const PassedAncestor& ancestor) {
    return !has_waited_during_recall(request, ancestor);
  });
  ASSIGN_OR_RETURN(const std::vector<ClosedAncestor> closed_ancestors,
                   find_closed_ancestors(request, operation, ancestors));
  if (closed_ancestors.empty()) {
    return {};
  }
  Coherence& coherence = get_coherence(request);
  ASSIGN_OR_RETURN(const SystemCall call, coherence.get_requests().read_system_call(request));
  ASSIGN_OR_RETURN(const std::vector<std::string> paths,
                   coherence.get_requests().read_paths(request, call));
  Names names = paths.empty() ? Names() : split_path(paths.back());
  if (names.empty()) {
    return make_closed_error(std::errc{ESTALE}, closed_ancestors.front());
  }
  names.pop_back();
  names.erase(names.begin(), std::find(names.rbegin(), names.rend(), "..").base());
  for (const ClosedAncestor& closed : closed_ancestors) {
    const Names passed_names = list_passed_names(request, closed, closed.is_moved);
    const bool has_passed = ends_with_names(names, passed_names);
    if (has_passed || paths.back().starts_with('/') || !ends_with_names(passed_names, names)) {
      return make_closed_error(
          has_passed && closed.is_denied ? std::errc::permission_denied : std::errc{ESTALE},
          closed);
    }
  }
  return {};
}

Result<void> recheck_loosened_access(const FuseRequest& request, client::Operation& operation,
                                     InodeId inode_id, uint32_t mask) {
  ASSIGN_OR_RETURN(const bool is_refused,
                   may_have_used_loosened_mode(request, operation, inode_id, mask));
  if (is_refused && request.caller.is_inspectable()) {
    return make_error(std::errc::permission_denied, "inode_id={} denies mask={:o} to user_id={}",
                      inode_id, mask, request.caller.get_user_id());
  }
  return {};
}

void record_attribute_timeout(const FuseRequest& request, InodeId inode_id, Duration timeout) {
  if (timeout != Duration::zero()) {
    get_recalled_ancestors(request).record_attribute_timeout(inode_id);
  }
}

// The lease can have ended since the kernel's check, even if the request has not waited here.
Result<void> recheck_open(FuseRequest& request, client::Operation& operation, InodeId inode_id,
                          uint32_t mask) {
  const auto recheck_path = [&]() -> Result<void> {
    ASSIGN_OR_RETURN(const std::vector<PassedAncestor> ancestors,
                     find_object_ancestors(request, operation, inode_id));
    return recheck_ancestors(request, operation, ancestors);
  };
  const Result<const proto::Access*> access = operation.get_access(inode_id);
  if (is_denied(access) && !get_coherence(request).get_requests().is_own_request(request)) {
    RETURN_IF_ERROR(recheck_path());
  }
  RETURN_IF_ERROR(access);
  RETURN_IF_ERROR(check_changed_access(request, inode_id, **access, mask));
  RETURN_IF_ERROR(recheck_loosened_open(request, operation, inode_id, mask));
  // Commands open the root to reach the daemon, which opens any mount point to reach an inode.
  if (inode_id != get_coherence(request).get_root_id() &&
      !get_adapter(request.handle)
           .get_channel()
           .get_locator()
           .is_opening_mount(request.thread_id)) {
    RETURN_IF_ERROR(operation.authorize_access(inode_id, mask));
  }
  return recheck_path();
}

Result<const proto::Access*> get_reachable_access(FuseRequest& request,
                                                  client::Operation& operation, InodeId inode_id) {
  Result<const proto::Access*> access = operation.get_access(inode_id);
  if (is_denied(access)) {
    RETURN_IF_ERROR(recheck_object_path(request, operation, inode_id));
  }
  return access;
}

Result<void> recheck_link_paths(FuseRequest& request, client::Operation& operation,
                                InodeId inode_id, InodeId parent_id) {
  ASSIGN_OR_RETURN(std::vector<PassedAncestor> ancestors,
                   find_object_ancestors(request, operation, inode_id));
  std::ranges::copy(find_unchecked_ancestors(request, {parent_id}), std::back_inserter(ancestors));
  return recheck_ancestors(request, operation, ancestors);
}

// The walks of other callers can sleep behind a held request, and then use its reply.
bool has_unchecked_path(const FuseRequest& request, InodeId directory_id) {
  return !find_unchecked_ancestors(request, {directory_id}).empty() &&
         (request.is_held || !request.caller.may_search_all_directories());
}

Result<void> recheck_object_path(FuseRequest& request, client::Operation& operation,
                                 InodeId inode_id, bool returns_value) {
  if (get_recalled_ancestors(request).is_empty() ||
      get_coherence(request).get_requests().is_own_request(request)) {
    return {};
  }
  ASSIGN_OR_RETURN(std::vector<PassedAncestor> ancestors,
                   find_object_ancestors(request, operation, inode_id, returns_value));
  if (!ancestors.empty() &&
      (ancestors.back().is_unreachable || !request.caller.may_search_all_directories())) {
    ASSIGN_OR_RETURN(ancestors, select_ancestors_of_call(request, inode_id, std::move(ancestors)));
  }
  return recheck_ancestors(request, operation, ancestors);
}

// The kernel restarts no call after an error from the revalidation of a dentry, or from the last
// name of a creation. The next request of such a call is checked instead.
Result<void> recheck_lookup_path(FuseRequest& request, client::Operation& operation,
                                 InodeId parent_id, std::string_view name) {
  const std::vector<PassedAncestor> ancestors = find_unchecked_ancestors(request, {parent_id});
  if (ancestors.empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const bool is_last_request, is_last_lookup_of_path_open(request, parent_id));
  if (!is_last_request && may_revalidate_dentry(request, parent_id, name)) {
    return {};
  }
  operation.set_status_lease_optional(true);
  const Result<client::InodeView> child = operation.look_up_entry(parent_id, name);
  if (!child && child.error().code != std::errc::no_such_file_or_directory) {
    return tl::unexpected(child.error());
  }
  ASSIGN_OR_RETURN(const std::vector<ClosedAncestor> closed_ancestors,
                   find_closed_ancestors(request, operation, ancestors));
  if (!closed_ancestors.empty()) {
    ASSIGN_OR_RETURN(const SystemCall call,
                     get_coherence(request).get_requests().read_system_call(request));
    // Concurrent lookups can have replaced the record of the name. After an error, the kernel may
    // only repeat this LOOKUP, which would then count as part of a restart.
    if (is_revalidation_stack(read_kernel_stack(request.thread_id))) {
      return is_last_request && child &&
                     may_find_protected_child(request, call, parent_id, child->inode_id)
                 ? make_closed_error(kDentryRefused, closed_ancestors.front())
                 : Result<void>();
    }
    if (call.may_create_entry) {
      Result<void> result = recheck_creation_path(request, operation, parent_id);
      return !result && result.error().code == std::errc{ESTALE} ? Result<void>() : result;
    }
    const bool is_entry_call = call.accepts_placeholder && !call.is_stat;
    // Its mutation is checked instead.
    if (child ? is_entry_call : !is_entry_call && !call.is_lock_free) {
      return {};
    }
  }
  return recheck_paths(request, operation, {parent_id});
}

void record_lookup_step(const FuseRequest& request, InodeId parent_id, std::string_view name,
                        InodeId old_child_id, const std::optional<client::InodeView>& child) {
  RecalledAncestors& recalled = get_recalled_ancestors(request);
  Coherence& coherence = get_coherence(request);
  // The GETATTR of the next permission check then confirms the mode, unless the kernel omits it.
  const bool may_use_former_mode =
      child && coherence.get_names().may_use_lost_search_permission(child->inode_id);
  recalled.record_lookup(get_caller_id(request), parent_id, child ? child->inode_id : 0,
                         may_use_former_mode ? 0 : coherence.get_requests().allocate_sequence());
  if (recalled.is_empty() || !child) {
    return;
  }
  if (old_child_id != 0 && old_child_id != child->inode_id) {
    recalled.add_walk(get_caller_id(request)).replaced_key =
        Key{parent_id, get_entry_position(name)};
  }
  if (has_lost_parent(request, *child)) {
    recalled.track_callers(child->inode_id);
  }
  if (may_use_former_mode) {
    recalled.forget_check(child->inode_id, get_caller_id(request));
  } else {
    record_check(request, child->inode_id);
  }
}

void record_permission_step(const FuseRequest& request, const client::InodeView& inode) {
  if (!get_recalled_ancestors(request).is_empty() && !has_lost_parent(request, inode)) {
    record_check(request, inode.inode_id);
  }
}

Result<void> record_attribute_change(const FuseRequest& request, client::Operation& operation,
                                     InodeId inode_id, const client::AttributeChanges& changes) {
  const bool changes_acl =
      changes.extended_attribute && changes.extended_attribute->name == kAccessAclName;
  if (request.is_replayed || !is_kernel_directory(request, inode_id) ||
      (!changes_acl && !changes.mode && !changes.user_id && !changes.group_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const proto::Access* access, operation.get_access(inode_id));
  // A reopening is recorded too, because its former state shows to whom the directory was closed.
  if (changes_acl || !get_recalled_ancestors(request).list_former_states(inode_id).empty() ||
      grants_to_more_users(*access, apply_permission_changes(*access, changes), X_OK)) {
    get_recalled_ancestors(request).add_local_change(
        inode_id, access->parent_ids().empty() ? 0 : access->parent_ids(0), *access,
        get_coherence(request).get_requests().get_last_sequence(), request.thread_id);
  }
  return {};
}

void record_entry_change(const FuseRequest& request, const client::ChangedEntry& entry) {
  if (entry.child && entry.new_parent_id != entry.parent_id &&
      (entry.new_parent_id != 0 || entry.child->access->type() != proto::FILE_TYPE_DIRECTORY)) {
    get_recalled_ancestors(request).add_local_change(
        entry.child->inode_id, entry.parent_id, *entry.child->access,
        get_coherence(request).get_requests().get_last_sequence(), request.thread_id);
    get_recalled_ancestors(request).record_current_access(
        entry.child->inode_id, *entry.child->access, entry.new_parent_id);
  }
}

}  // namespace epochfs::fuse
