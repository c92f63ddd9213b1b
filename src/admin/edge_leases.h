#pragma once

#include <compare>
#include <span>
#include <string>
#include <vector>

#include "admin/admin_connection.h"

namespace epochfs::admin {

struct LeasedPath {
  std::string path;  // Absolute. A prefix that was renamed meanwhile appears as "<inode N>".
  SessionId session_id = 0;

  friend auto operator<=>(const LeasedPath&, const LeasedPath&) = default;
};

// Returns the objects that the sessions hold edge-backed, sorted by their committed paths. Omits
// those whose directory the same session holds so. Takes and recalls no lease.
[[nodiscard]] Result<std::vector<LeasedPath>> list_edge_leases(
    AdminConnection& connection, std::span<const SessionId> session_ids);

}  // namespace epochfs::admin
