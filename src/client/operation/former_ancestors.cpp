#include "client/operation/former_ancestors.h"

#include <linux/posix_acl.h>
#include <sys/stat.h>

#include <algorithm>

#include "model/access_comparison.h"
#include "model/limits.h"
#include "model/posix_acl.h"

namespace epochfs::client {
namespace {

// A process may drop its groups, so only an entry for its user can deny what others may do.
bool is_searchable_by_all(const proto::Access& access) {
  if ((access.mode() & S_IXOTH) == 0) {
    return false;
  }
  const std::optional<PosixAcl> acl = PosixAcl::find_in(access);
  return !acl || std::ranges::all_of(acl->get_entries(), [&](const AclEntry& entry) {
    return entry.tag != ACL_USER ||
           ((entry.permission_bits & ACL_EXECUTE) != 0 && (access.mode() & S_IXGRP) != 0);
  });
}

}  // namespace

void record_former_ancestors(const ObjectCache& cache, const Inode& parent, proto::Access& orphan) {
  uint64_t total_bytes = 0;
  for (const Inode* directory = &parent; directory != nullptr;
       directory = cache.find_inode(directory->get_parent_id())) {
    const proto::Access& access = directory->access;
    const proto::ExtendedAttribute* acl = find_extended_attribute(access, kAccessAclName);
    if (is_searchable_by_all(access)) {
      continue;
    }
    // A credential has every permission on the directories of its users.
    const auto is_as_tight = [&](const proto::Access& other) {
      return other.user_id() == access.user_id() &&
             !grants_to_more_users(other, access, ACL_EXECUTE);
    };
    if (std::ranges::any_of(orphan.former_ancestors(), is_as_tight)) {
      continue;
    }
    proto::Access& ancestor = *orphan.add_former_ancestors();
    ancestor.set_type(proto::FILE_TYPE_DIRECTORY);
    ancestor.set_mode(access.mode());
    ancestor.set_user_id(access.user_id());
    ancestor.set_group_id(access.group_id());
    if (acl != nullptr) {
      *ancestor.add_extended_attributes() = *acl;
    }
    total_bytes += ancestor.ByteSizeLong();
    if (total_bytes > kMaxFormerAncestorBytes ||
        orphan.former_ancestors_size() > kMaxFormerAncestorCount) {
      orphan.clear_former_ancestors();
      proto::Access& owner_only = *orphan.add_former_ancestors();
      owner_only.set_type(proto::FILE_TYPE_DIRECTORY);
      owner_only.set_user_id(orphan.user_id());
      return;
    }
  }
}

}  // namespace epochfs::client
