#include "server/participant/change_authorizer.h"

#include <algorithm>

#include "model/data_version.h"

namespace epochfs::server {
namespace {

// The entry changes that balance the parent pointers are authorized with their directories.
Result<void> authorize_parent_change(CredentialRights rights, const proto::Access& before,
                                     const proto::Access& after) {
  if (after.parent_ids_size() > before.parent_ids_size()) {
    return rights.authorize_link(after);
  }
  if (!after.parent_ids().empty() && !std::ranges::equal(before.parent_ids(), after.parent_ids())) {
    return rights.authorize_move(before);
  }
  return {};
}

Result<void> authorize_entry_changes(CredentialRights rights, const proto::Access& directory,
                                     const proto::ObjectChange& change,
                                     proto::Entitlements& needed) {
  if (change.entries().empty()) {
    return {};
  }
  if (rights.must_own_removed_child(directory)) {
    for (const proto::EntryChange& entry : change.entries()) {
      if (entry.expected_child_id() != 0) {
        needed.add_owned_inode_ids(entry.expected_child_id());
      }
    }
  }
  return rights.authorize_entry_change(directory);
}

}  // namespace

Result<void> authorize_change(CredentialRights rights, const proto::Object& record,
                              const proto::ObjectChange& change, proto::ValidateReply& reply) {
  if (!change.has_expected_version()) {
    if (!rights.has_group(change.access().group_id())) {
      reply.mutable_needed()->add_inherited_group_ids(change.access().group_id());
    }
    return rights.authorize_update(
        {.after = change.access(), .changes_data = changes_data(record.status(), change)});
  }
  const proto::Access& before = record.access();
  const proto::Access& after = change.has_access() ? change.access() : before;
  const proto::Status& status = change.status();
  RETURN_IF_ERROR(rights.authorize_update(
      {.before = &before,
       .after = after,
       .changes_data = changes_data(record.status(), change),
       .changes_times = status.access_time_ns() != record.status().access_time_ns() ||
                        status.modification_time_ns() != record.status().modification_time_ns()}));
  RETURN_IF_ERROR(authorize_parent_change(rights, before, after));
  RETURN_IF_ERROR(authorize_entry_changes(rights, before, change, *reply.mutable_needed()));
  if (change.has_access() && rights.is_owner(before)) {
    reply.mutable_proven()->add_owned_inode_ids(change.inode_id());
  }
  // A creation changes the directory's status even if folding cancels the entry.
  if (is_set_group_id_directory(before) && rights.authorize_entry_change(before)) {
    reply.mutable_proven()->add_inherited_group_ids(before.group_id());
  }
  return {};
}

}  // namespace epochfs::server
