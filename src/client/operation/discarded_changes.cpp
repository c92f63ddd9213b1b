#include "client/operation/discarded_changes.h"

#include <sys/stat.h>

#include <utility>

#include "model/access_comparison.h"

namespace epochfs::client {
namespace {

bool may_grant_more(const proto::Access& access, const proto::Access& other) {
  for (uint32_t permission_bits = 1; permission_bits <= S_IRWXO; ++permission_bits) {
    if (grants_to_more_users(access, other, permission_bits)) {
      return true;
    }
  }
  return (access.mode() & ~other.mode()) != 0 || access.user_id() != other.user_id() ||
         access.group_id() != other.group_id();
}

}  // namespace

DiscardedChanges::DiscardedChanges(const proto::ChangeSet& lost, std::string message)
    : error_{std::errc::io_error, std::move(message)} {
  for (const proto::ObjectChange& change : lost.objects()) {
    changed_ids_.insert(changed_ids_.end(), change.inode_id());
    // A removed directory was empty.
    has_directory_access_ |=
        change.has_expected_version() && change.access().type() == proto::FILE_TYPE_DIRECTORY &&
        (!change.access().parent_ids().empty() || change.inode_id() == kRootInodeId);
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
