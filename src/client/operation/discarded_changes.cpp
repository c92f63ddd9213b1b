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

bool may_grant_more(const proto::Access& access, const proto::Access& other) {
  return (access.mode() & ~other.mode()) != 0 || access.user_id() != other.user_id() ||
         access.group_id() != other.group_id() || get_acl_value(access) != get_acl_value(other);
}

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
  return element != accesses_.end() && may_grant_more(element->second, inode.access);
}

}  // namespace epochfs::client
