#pragma once

#include <absl/types/span.h>

#include <optional>
#include <vector>

#include "fuse/handlers/request_runner.h"

namespace epochfs::fuse {

// A recalled directory that the walk to `directory_id` may have passed.
struct PassedAncestor {
  InodeId ancestor_id = 0;
  InodeId directory_id = 0;
  bool is_target = false;  // Both ids are instead that of the object; see find_departed_object.
  InodeId former_parent_id = 0;  // Set once it is known to have left that directory.
  bool is_unreachable = false;   // The servers deny that object to the credential.
  // The object has no name left, and may have had one only while an ancestor was closed.
  bool precedes_orphan = false;
};

// One whose change may have ended the caller's right to pass it.
struct ClosedAncestor : PassedAncestor {
  bool is_moved = false;   // The caller may search it, but may not reach its new location.
  bool is_denied = false;  // It has kept its parent, and the caller certainly may not search it.
};

[[nodiscard]] RecalledAncestors& get_recalled_ancestors(const FuseRequest& request);
[[nodiscard]] RecalledAncestors::CallerId get_caller_id(const FuseRequest& request);

// Includes `directory_ids` themselves.
[[nodiscard]] std::vector<PassedAncestor> find_unchecked_ancestors(
    const FuseRequest& request, absl::Span<const InodeId> directory_ids);
// Whether a former state of an ancestor has denied search to the caller, or had another parent.
// Only the ancestors that have changed before the request with `sequence` count.
[[nodiscard]] bool had_closed_ancestor(const FuseRequest& request, InodeId inode_id,
                                       uint64_t sequence = UINT64_MAX);
// Returns the object of the request if the caller may have found it by a name that it has lost,
// and since then it has moved out of the reach of the caller or credential, or admits more. Without
// `includes_orphans`, only the latter counts for an object without a name.
[[nodiscard]] Result<std::optional<PassedAncestor>> find_departed_object(
    FuseRequest& request, client::Operation& operation, InodeId inode_id, bool includes_orphans);
// Needs the lease on each of `ancestors`.
[[nodiscard]] Result<std::vector<ClosedAncestor>> find_closed_ancestors(
    const FuseRequest& request, client::Operation& operation,
    const std::vector<PassedAncestor>& ancestors);

}  // namespace epochfs::fuse
