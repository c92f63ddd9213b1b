#include <sys/stat.h>

#include <array>
#include <optional>
#include <utility>

#include "client/operation/exposed_ancestors.h"
#include "client/operation/extended_attributes.h"
#include "client/operation/mutation.h"
#include "client/operation/operation_attempt.h"
#include "client/operation/privileges.h"
#include "client/operation/space_plan.h"
#include "model/executable.h"
#include "model/limits.h"
#include "model/watch_update.h"

namespace epochfs::client {
namespace {

Result<proto::Access> apply_access_changes(proto::Access access, const AttributeChanges& changes) {
  const bool may_be_running = may_be_executed(access);
  access.set_mode(changes.mode.value_or(access.mode()) & kModeMask);
  access.set_was_executable(may_be_running && (access.mode() & kExecuteBits) == 0);
  access.set_user_id(changes.user_id.value_or(access.user_id()));
  access.set_group_id(changes.group_id.value_or(access.group_id()));
  if (changes.size_bytes) {
    remove_privileges(access, 0);
  }
  if (changes.extended_attribute) {
    RETURN_IF_ERROR(change_extended_attribute(*changes.extended_attribute, access));
  }
  return access;
}

}  // namespace

Result<InodeView> OperationAttempt::set_attributes(InodeId inode_id,
                                                   const AttributeChanges& changes) {
  RETURN_IF_ERROR(check_file_range(0, changes.size_bytes.value_or(0)));
  ASSIGN_OR_RETURN(LeaseCheck check, begin_write(inode_id));
  const bool is_access_changed =
      changes.mode || changes.user_id || changes.group_id || changes.extended_attribute ||
      (changes.size_bytes && has_privileges(session_->cache.find_inode(inode_id), 0));
  const bool changes_times = changes.access_time_ns || changes.modification_time_ns;
  check.require_object_change(inode_id, is_access_changed);
  RETURN_IF_ERROR(wait_for_leases(check));
  ASSIGN_OR_RETURN(Inode* const inode,
                   changes.size_bytes ? get_regular_file(inode_id) : get_inode(inode_id));
  proto::Access access;
  std::array<ShardCost, 1> costs = {{{.shard_id = get_shard_id(inode_id)}}};
  if (is_access_changed) {
    ASSIGN_OR_RETURN(access, apply_access_changes(inode->access, changes));
  }
  RETURN_IF_ERROR(
      session_->rights.authorize_update({.before = &inode->access,
                                         .after = is_access_changed ? access : inode->access,
                                         .changes_data = changes.size_bytes.has_value(),
                                         .changes_times = changes_times}));
  uint64_t reserved_bytes = inode->status.reserved_bytes();
  if (changes.size_bytes && *changes.size_bytes <= inode->status.size_bytes()) {
    ASSIGN_OR_RETURN(reserved_bytes,
                     get_remaining_reservation(*inode, {*changes.size_bytes, kMaxFileBytes}));
  }
  if (changes.size_bytes) {
    RETURN_IF_ERROR(adjust_page_reservation(*inode, *changes.size_bytes, /*is_truncation=*/true));
  }
  if (is_access_changed) {
    costs[0].space = get_object_cost(access) - get_object_cost(inode->access);
    RETURN_IF_ERROR(wait_for_space(costs));
  }

  // A watcher's kernel also uses its sticky bit without a request, to refuse a setxattr.
  if (changes.user_id || changes.group_id ||
      (is_sticky_directory(inode->access) && (changes.mode.value_or(S_ISVTX) & S_ISVTX) == 0)) {
    check.record_owner_or_path_change(*inode);
  }
  check.record_new_size(*inode, changes.size_bytes.value_or(inode->status.size_bytes()));
  Mutation mutation = begin_mutation(check, costs);
  mutation.change_status(*inode);
  if (is_access_changed) {
    record_permission_grants(*session_, *inode, access);
    inode->access = std::move(access);
    mutation.change_access(*inode);
  }
  if (changes.size_bytes) {
    mutation.resize_file(*inode, *changes.size_bytes);
    limit_reservation(*inode, reserved_bytes);
  }
  mutation.set_times(*inode, changes);
  return finish_mutation(mutation, *inode);
}

Result<void> OperationAttempt::update_watchers(std::span<const InodeId> inode_ids) {
  RETURN_IF_ERROR(gate_.check_nothing_discarded());
  RETURN_IF_ERROR(begin_read());
  for (const InodeId inode_id : inode_ids.subspan(state_.update_requests.size())) {
    proto::ShardRequest request;
    *request.mutable_relinquish()->mutable_awaited_update() =
        make_watch_update(inode_id, proto::WatchUpdate::KIND_ACCESS);
    state_.update_requests.push_back(session_->requester.send_request(
        std::move(request),
        {.shard_id = get_shard_id(inode_id),
         .after_sequence = session_->pipeline.get_accepted_sequence()},
        [](const Result<proto::ShardReply>&) {}));
  }
  for (const SharedOutcome& request : state_.update_requests) {
    // A failure means that the session is ending. The next one repeats the request.
    if (!request->is_finished() || request->error) {
      return wait_in_queue(request->waiters);
    }
  }
  return {};
}

}  // namespace epochfs::client
