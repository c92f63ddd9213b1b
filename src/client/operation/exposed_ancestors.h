#pragma once

#include "client/session.h"

// A process in a directory can leave it by "..", and so enter its ancestors without passing theirs.
// These functions report that to Session::record_access_grant. The ancestors must be pinned.

namespace epochfs::client {

// Follows a move of `inode` from `old_parent_id`, which is 0 for any other change.
void record_exposed_ancestor(Session& session, const Inode& inode, InodeId old_parent_id);
// Precedes a change of the permissions of `inode` to `access`. Also reports `inode` itself.
void record_permission_grants(Session& session, const Inode& inode, const proto::Access& access);

}  // namespace epochfs::client
