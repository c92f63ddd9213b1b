#include "client/operation/exposed_ancestors.h"

#include <absl/container/flat_hash_set.h>
#include <linux/posix_acl.h>

#include "model/access_comparison.h"

namespace epochfs::client {
namespace {

// Returns the highest directory that some user can reach from `directory_id` although the user may
// not search its parent, or 0. One that was as reachable from `old_directory_id` does not count.
InodeId find_exposed_ancestor(const ObjectCache& cache, InodeId directory_id,
                              InodeId old_directory_id) {
  const Inode* const start =
      directory_id == old_directory_id ? nullptr : cache.find_inode(directory_id);
  if (start == nullptr) {
    return 0;
  }
  const auto is_tighter = [](const Inode& directory, const Inode& other) {
    return grants_to_more_users(other.access, directory.access, ACL_EXECUTE);
  };
  absl::flat_hash_set<InodeId> reached_ids;
  for (const Inode* old = cache.find_inode(old_directory_id);
       old != nullptr && !is_tighter(*old, *start); old = cache.find_inode(old->get_parent_id())) {
    reached_ids.insert(old->inode_id);
  }
  InodeId exposed_id = 0;
  for (const Inode* child = start; const Inode* parent = cache.find_inode(child->get_parent_id());
       child = parent) {
    if (!reached_ids.contains(child->inode_id) && is_tighter(*parent, *child) &&
        is_tighter(*parent, *start)) {
      exposed_id = child->inode_id;
    }
  }
  return exposed_id;
}

}  // namespace

void record_exposed_ancestor(Session& session, const Inode& inode, InodeId old_parent_id) {
  if (!inode.is_directory()) {
    return;
  }
  if (const Inode* ancestor = session.cache.find_inode(
          find_exposed_ancestor(session.cache, inode.get_parent_id(), old_parent_id))) {
    session.record_access_grant(*ancestor);
  }
}

// The kernel checks write permission at each change, so no descriptor retains it.
void record_permission_grants(Session& session, const Inode& inode, const proto::Access& access) {
  if (!inode.is_directory()) {
    return;
  }
  const bool grants_search = grants_to_more_users(access, inode.access, ACL_EXECUTE);
  if (grants_search || grants_to_more_users(access, inode.access, ACL_READ)) {
    session.record_access_grant(inode);
  }
  if (grants_search) {
    record_exposed_ancestor(session, inode, /*old_parent_id=*/0);
  }
}

}  // namespace epochfs::client
