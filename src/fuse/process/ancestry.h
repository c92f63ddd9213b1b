#pragma once

#include <sys/types.h>

#include <vector>

// The processes that a caller descends from. When a parent exits, Linux gives its children to an
// init process or a subreaper, and keeps only their process groups and sessions.
namespace epochfs::fuse {

// A process whose parent may be an adopter instead of its creator.
struct PossibleOrphan {
  pid_t process_id = 0;
  pid_t adopter_id = 0;
  pid_t session_id = 0;
  pid_t group_id = 0;  // 0 unless another process leads that group.
};

struct Ancestry {
  // The caller's process is first. Includes the leaders of each orphan's group and session, with
  // their ancestors.
  std::vector<pid_t> process_ids;
  std::vector<PossibleOrphan> orphans;  // Among those.
};

// The result is empty if the thread cannot be inspected.
[[nodiscard]] Ancestry read_ancestry(pid_t thread_id);

// Whether the process could be a former ancestor of `orphan`, if it has not started later.
[[nodiscard]] bool may_be_former_ancestor(pid_t process_id, const PossibleOrphan& orphan);

}  // namespace epochfs::fuse
