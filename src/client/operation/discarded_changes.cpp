#include "client/operation/discarded_changes.h"

#include <string_view>
#include <utility>

#include "model/posix_acl.h"

namespace epochfs::client {
namespace {

std::string_view get_acl_value(const proto::Access& access) {
  const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
  return acl != nullptr ? acl->value() : std::string_view();
}

}  // namespace

DiscardedChanges::DiscardedChanges(const proto::ChangeSet& lost, std::string message)
    : error_{std::errc::io_error, std::move(message)} {
  for (const proto::ObjectChange& change : lost.objects()) {
    for (const proto::EntryChange& entry : change.entries()) {
      entry_keys_.insert({change.inode_id(), get_entry_position(entry.name())});
    }
    if (change.has_access() && change.has_expected_version() && change.inode_id() != kRootInodeId) {
      accesses_.emplace(change.inode_id(), change.access());
    }
  }
}

bool DiscardedChanges::has_lost_permission(const Inode& inode) const {
  const auto element = accesses_.find(inode.inode_id);
  if (element == accesses_.end()) {
    return false;
  }
  const proto::Access& lost = element->second;
  return (lost.mode() & ~inode.access.mode()) != 0 || lost.user_id() != inode.access.user_id() ||
         lost.group_id() != inode.access.group_id() ||
         get_acl_value(lost) != get_acl_value(inode.access);
}

}  // namespace epochfs::client
