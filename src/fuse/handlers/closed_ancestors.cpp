#include "fuse/handlers/closed_ancestors.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "fuse/handlers/handlers.h"
#include "model/access_comparison.h"

namespace epochfs::fuse {
namespace {

bool is_search_denied(const Caller& caller, const proto::Access& access) {
  const Result<void> result = caller.check_access(access, X_OK);
  return !result && result.error().code == std::errc::permission_denied;
}

bool may_have_lost_search(const Caller& caller, const proto::Access& former,
                          const proto::Access& access) {
  // Such an owner has passed only by a capability, which no chmod takes away.
  const bool needed_capability =
      former.user_id() == caller.get_user_id() && (former.mode() & S_IXUSR) == 0 &&
      former.user_id() == access.user_id() && former.group_id() == access.group_id();
  return !needed_capability && !caller.check_access(access, X_OK) &&
         !is_search_denied(caller, former) && grants_to_more_users(former, access, X_OK);
}

// Returns null for a directory that the credential cannot reach, or that was removed.
Result<const proto::Access*> find_access(client::Operation& operation, InodeId directory_id) {
  Result<const proto::Access*> access = operation.get_access(directory_id);
  if (!access && access.error().code != client::kWouldBlock) {
    return nullptr;
  }
  return access;
}

// Returns the directory, and the ancestors that it has had throughout each walk in progress.
std::vector<InodeId> list_lasting_path_ids(const FuseRequest& request, InodeId directory_id) {
  std::vector<InodeId> ids =
      get_adapter(request.handle).get_coherence().get_inodes().list_path_ids(directory_id);
  const auto moved = std::ranges::adjacent_find(ids, [&](InodeId child_id, InodeId parent_id) {
    return std::ranges::any_of(get_recalled_ancestors(request).list_former_states(child_id),
                               [=](const auto& former) { return former.parent_id != parent_id; });
  });
  ids.erase(moved == ids.end() ? moved : moved + 1, ids.end());
  return ids;
}

// Returns the parent of a directory that the caller may search, and otherwise 0.
Result<InodeId> pass_directory(const FuseRequest& request, client::Operation& operation,
                               InodeId directory_id) {
  ASSIGN_OR_RETURN(const proto::Access* access, find_access(operation, directory_id));
  if (access == nullptr || !request.caller.check_access(*access, X_OK)) {
    return 0;
  }
  if (directory_id == get_adapter(request.handle).get_coherence().get_root_id()) {
    return directory_id;
  }
  return access->parent_ids().empty() ? 0 : access->parent_ids(0);
}

// Whether the caller can reach `parent_id` neither from `former_parent_id` nor from the root.
Result<bool> is_moved_out_of_reach(const FuseRequest& request, client::Operation& operation,
                                   InodeId former_parent_id, InodeId parent_id) {
  const std::vector<InodeId> former_ids = list_lasting_path_ids(request, former_parent_id);
  for (InodeId directory_id = parent_id;;) {
    ASSIGN_OR_RETURN(const InodeId next_id, pass_directory(request, operation, directory_id));
    if (next_id == 0 || next_id == directory_id) {
      return next_id == 0;
    }
    const auto common = std::ranges::find(former_ids, directory_id);
    bool is_reachable = common != former_ids.end();
    for (auto id = former_ids.begin(); is_reachable && id != common; ++id) {
      ASSIGN_OR_RETURN(const InodeId passed_id, pass_directory(request, operation, *id));
      is_reachable = passed_id != 0;
    }
    if (is_reachable) {
      return false;
    }
    directory_id = next_id;
  }
}

bool may_have_gained_access(const Caller& caller, const proto::Access& former,
                            const proto::Access& access) {
  const auto is_gained = [&](uint32_t mask) {
    if (!grants_to_more_users(access, former, mask) || caller.check_access(former, mask)) {
      return false;
    }
    const Result<void> result = caller.check_access(access, mask);
    return result || result.error().code != std::errc::permission_denied;
  };
  return (access.user_id() == caller.get_user_id() && former.user_id() != access.user_id()) ||
         std::ranges::any_of(std::array<uint32_t, 3>{R_OK, W_OK, X_OK}, is_gained);
}

// Among several links, those without a dentry do not count. Their leases could take long.
Result<bool> has_reachable_link(const FuseRequest& request, client::Operation& operation,
                                InodeId inode_id, std::vector<InodeId> parent_ids,
                                InodeId former_parent_id) {
  if (parent_ids.size() > 1) {
    const std::vector<InodeId> known_ids =
        get_adapter(request.handle).get_coherence().get_inodes().list_parent_ids(inode_id);
    std::erase_if(parent_ids,
                  [&](InodeId id) { return !std::ranges::binary_search(known_ids, id); });
  }
  for (const InodeId parent_id : parent_ids) {
    ASSIGN_OR_RETURN(const bool is_unreachable,
                     is_moved_out_of_reach(request, operation, former_parent_id, parent_id));
    if (!is_unreachable) {
      return true;
    }
  }
  return false;
}

std::vector<RecalledAncestors::FormerState> list_observable_states(const FuseRequest& request,
                                                                   InodeId inode_id) {
  return get_recalled_ancestors(request).list_observable_states(inode_id, get_caller_id(request),
                                                                request.arrival_sequence);
}

std::vector<RecalledAncestors::FormerState> list_states_in_lost_parents(
    const FuseRequest& request, InodeId inode_id, const proto::Access& access) {
  std::vector<RecalledAncestors::FormerState> states = list_observable_states(request, inode_id);
  std::erase_if(states, [&](const RecalledAncestors::FormerState& former) {
    return former.parent_id == 0 || std::ranges::count(access.parent_ids(), former.parent_id) != 0;
  });
  return states;
}

Result<bool> may_have_departed(FuseRequest& request, const client::Operation& operation,
                               InodeId inode_id, const proto::Access& access,
                               bool includes_orphans) {
  const bool is_directory = access.type() == proto::FILE_TYPE_DIRECTORY;
  const bool has_waited = is_directory ? operation.has_waited() : request.is_held;
  const auto is_affected = [&](const RecalledAncestors::FormerState& former) {
    // Such a request has the result that it would have had before the local change.
    const bool is_unaffected = request.kind != RequestKind::kMutation && !has_waited &&
                               former.has_extended_attributes_of(access);
    return (!is_unaffected && (includes_orphans || !access.parent_ids().empty())) ||
           may_have_gained_access(request.caller, former.make_min_access(access), access);
  };
  const std::vector<RecalledAncestors::FormerState> states =
      list_states_in_lost_parents(request, inode_id, access);
  if (std::ranges::any_of(states, is_affected)) {
    return true;
  }
  // A walk that searches the directory is affected, because ".." leads to its new parent.
  Coherence& coherence = get_adapter(request.handle).get_coherence();
  if (states.empty() || !is_directory || access.parent_ids().empty() ||
      request.caller.may_search_all_directories() ||
      !coherence.get_inodes().may_have_closed_path(inode_id) ||
      !get_recalled_ancestors(request).record_request(inode_id, get_caller_id(request),
                                                      request.arrival_sequence)) {
    return false;
  }
  ASSIGN_OR_RETURN(const SystemCall call, coherence.get_requests().read_system_call(request));
  return call.kind == SystemCallKind::kPathWalk;
}

// Needs the leases on the new ancestors, so no call on a descriptor may get here.
Result<std::optional<ClosedAncestor>> find_departure(const FuseRequest& request,
                                                     client::Operation& operation,
                                                     const PassedAncestor& object) {
  const InodeId inode_id = object.ancestor_id;
  ASSIGN_OR_RETURN(const proto::Access* access, find_access(operation, inode_id));
  if (access == nullptr) {
    return std::nullopt;
  }
  for (const RecalledAncestors::FormerState& former :
       list_states_in_lost_parents(request, inode_id, *access)) {
    bool is_harmless = false;
    if (!may_have_gained_access(request.caller, former.make_min_access(*access), *access)) {
      ASSIGN_OR_RETURN(is_harmless, has_reachable_link(
                                        request, operation, inode_id,
                                        {access->parent_ids().begin(), access->parent_ids().end()},
                                        former.parent_id));
    }
    if (!is_harmless) {
      return ClosedAncestor{{inode_id, inode_id, /*is_target=*/true, former.parent_id},
                            /*is_moved=*/true};
    }
  }
  return std::nullopt;
}

Result<std::optional<ClosedAncestor>> find_closing_change(const FuseRequest& request,
                                                          client::Operation& operation,
                                                          const PassedAncestor& ancestor) {
  if (ancestor.is_target) {
    return find_departure(request, operation, ancestor);
  }
  const InodeId ancestor_id = ancestor.ancestor_id;
  ASSIGN_OR_RETURN(const proto::Access* access, find_access(operation, ancestor_id));
  if (access == nullptr) {
    return ClosedAncestor{ancestor};
  }
  get_recalled_ancestors(request).record_current_access(ancestor_id, *access);
  const bool has_parent =
      ancestor_id != get_adapter(request.handle).get_coherence().get_root_id() &&
      ancestor_id != kRootInodeId && !access->parent_ids().empty();
  std::optional<ClosedAncestor> closed;
  for (const RecalledAncestors::FormerState& former :
       list_observable_states(request, ancestor_id)) {
    const bool has_moved = has_parent && former.parent_id != access->parent_ids(0);
    if (may_have_lost_search(request.caller, former.make_access(access), *access)) {
      return ClosedAncestor{ancestor, /*is_moved=*/false,
                            !has_moved && is_search_denied(request.caller, *access)};
    }
    if (has_moved && !closed) {
      ASSIGN_OR_RETURN(
          const bool is_unreachable,
          is_moved_out_of_reach(request, operation, former.parent_id, access->parent_ids(0)));
      if (is_unreachable) {
        closed = ClosedAncestor{ancestor, /*is_moved=*/true};
        closed->former_parent_id = former.parent_id;
      }
    }
  }
  return !closed && ancestor.precedes_orphan ? ClosedAncestor{ancestor} : closed;
}

}  // namespace

RecalledAncestors& get_recalled_ancestors(const FuseRequest& request) {
  return get_adapter(request.handle).get_coherence().get_inodes().get_recalled_ancestors();
}

RecalledAncestors::CallerId get_caller_id(const FuseRequest& request) {
  return {request.thread_id, request.caller.get_user_id()};
}

std::vector<PassedAncestor> find_unchecked_ancestors(const FuseRequest& request,
                                                     absl::Span<const InodeId> directory_ids) {
  RecalledAncestors& recalled = get_recalled_ancestors(request);
  if (recalled.is_empty() || request.is_replayed) {
    return {};
  }
  FuseAdapter& adapter = get_adapter(request.handle);
  if (adapter.get_runner().get_last_held_sequence() == 0) {
    recalled.record_idle_time(adapter.get_runtime().get_time());
  }
  std::vector<PassedAncestor> ancestors;
  for (const InodeId directory_id : directory_ids) {
    for (const InodeId id : adapter.get_coherence().get_inodes().list_path_ids(directory_id)) {
      if (recalled.record_request(id, get_caller_id(request), request.arrival_sequence)) {
        ancestors.push_back({id, directory_id});
      }
    }
  }
  return ancestors;
}

bool had_closed_ancestor(const FuseRequest& request, InodeId inode_id, uint64_t sequence) {
  const RecalledAncestors& recalled = get_recalled_ancestors(request);
  if (recalled.is_empty()) {
    return false;
  }
  InodeTable& inodes = get_adapter(request.handle).get_coherence().get_inodes();
  const auto was_closed = [&](InodeId directory_id) {
    return recalled.has_change_before(directory_id, sequence) &&
           std::ranges::any_of(recalled.list_former_states(directory_id), [&](const auto& former) {
             return inodes.has_other_parent(directory_id, former.parent_id) ||
                    is_search_denied(request.caller, former.make_access(nullptr));
           });
  };
  return std::ranges::any_of(inodes.list_parent_ids(inode_id), [&](InodeId parent_id) {
    return std::ranges::any_of(inodes.list_path_ids(parent_id), was_closed);
  });
}

Result<std::optional<PassedAncestor>> find_departed_object(FuseRequest& request,
                                                           client::Operation& operation,
                                                           InodeId inode_id,
                                                           bool includes_orphans) {
  RecalledAncestors& recalled = get_recalled_ancestors(request);
  if (request.is_replayed ||
      inode_id == get_adapter(request.handle).get_coherence().get_root_id()) {
    return std::nullopt;
  }
  if (recalled.list_former_states(inode_id).empty()) {
    return std::nullopt;
  }
  const Result<const proto::Access*> result = operation.get_access(inode_id);
  if (!result && result.error().code == client::kWouldBlock) {
    return tl::unexpected(result.error());
  }
  const proto::Access* access = result.value_or(nullptr);
  const bool is_unreachable = !result && result.error().code == std::errc::permission_denied;
  if (access == nullptr && !is_unreachable) {
    return std::nullopt;
  }
  if (access != nullptr) {
    ASSIGN_OR_RETURN(const bool has_departed,
                     may_have_departed(request, operation, inode_id, *access, includes_orphans));
    if (!has_departed) {
      return std::nullopt;
    }
  }
  recalled.track_callers(inode_id);
  if (!recalled.record_request(inode_id, get_caller_id(request), request.arrival_sequence)) {
    return std::nullopt;
  }
  return PassedAncestor{.ancestor_id = inode_id,
                        .directory_id = inode_id,
                        .is_target = true,
                        .is_unreachable = is_unreachable};
}

Result<std::vector<ClosedAncestor>> find_closed_ancestors(
    const FuseRequest& request, client::Operation& operation,
    const std::vector<PassedAncestor>& ancestors) {
  std::vector<ClosedAncestor> closed_ancestors;
  for (const PassedAncestor& ancestor : ancestors) {
    if (ancestor.is_unreachable) {
      closed_ancestors.push_back({ancestor, /*is_moved=*/true});
    }
    if (ancestor.is_unreachable || request.caller.may_search_all_directories()) {
      continue;
    }
    ASSIGN_OR_RETURN(const std::optional<ClosedAncestor> closed,
                     find_closing_change(request, operation, ancestor));
    if (closed) {
      closed_ancestors.push_back(*closed);
    }
  }
  return closed_ancestors;
}

}  // namespace epochfs::fuse
