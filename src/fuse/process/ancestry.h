#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

// The processes that a caller descends from. When a parent exits, Linux gives its children to an
// init process or a subreaper, and keeps only their process groups, sessions and cgroups.
namespace epochfs::fuse {

// A process whose parent may be an adopter instead of its creator.
struct PossibleOrphan {
  pid_t process_id = 0;
  pid_t adopter_id = 0;
  pid_t session_id = 0;
  pid_t group_id = 0;  // 0 unless another process leads that group.
};

// When and where a possible orphan or a session leader was created.
struct ProcessOrigin {
  pid_t process_id = 0;
  // It leads its session, or the leaders of its group and session have exited. So any older process
  // of its cgroup may be a former ancestor.
  bool is_detached = false;
  // Unless it is 0, that parent counts as the creator if both have the same cgroup.
  pid_t presumed_creator_id = 0;
  // The results of read_origins. The defaults mean unknown.
  uint64_t start_ticks = UINT64_MAX;
  uint64_t cgroup_hash = 0;
};

struct Ancestry {
  // The caller's process is first. Includes the leaders of each orphan's group and session, with
  // their ancestors.
  std::vector<pid_t> process_ids;
  std::vector<PossibleOrphan> orphans;  // Among those.
  std::vector<ProcessOrigin> origins;
};

// The result is empty if the thread cannot be inspected.
[[nodiscard]] Ancestry read_ancestry(pid_t thread_id);

// Completes `origins`, and removes those whose parent counts as the creator. Blocks while one of
// the processes is in execve.
void read_origins(std::vector<ProcessOrigin>& origins);

// Identifies the cgroups of a thread. Returns 0 if it cannot be inspected.
[[nodiscard]] uint64_t read_cgroup_hash(pid_t thread_id);
// Returns the current time in the unit of ProcessOrigin::start_ticks.
[[nodiscard]] uint64_t read_boot_ticks();

// Whether the process could be a former ancestor of `orphan`, if it has not started later.
[[nodiscard]] bool may_be_former_ancestor(pid_t process_id, const PossibleOrphan& orphan);

}  // namespace epochfs::fuse
