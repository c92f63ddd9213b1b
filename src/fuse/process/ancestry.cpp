#include "fuse/process/ancestry.h"

#include <unistd.h>

#include <algorithm>
#include <optional>

#include "fuse/process/thread_status.h"

namespace epochfs::fuse {
namespace {

// Returns the status of the thread and those of its current ancestors.
std::vector<ThreadStatus> read_parent_chain(pid_t thread_id) {
  std::vector<ThreadStatus> chain;
  for (auto status = read_thread_status(thread_id); status;
       status = read_thread_status(status->parent_process_id)) {
    chain.push_back(*status);
  }
  return chain;
}

// A session leader has left the session of its creator, so nothing relates the two.
std::optional<PossibleOrphan> detect_adoption(pid_t process_id, const ThreadStatus& parent) {
  const pid_t session_id = getsid(process_id);
  if (session_id == process_id ||
      (!parent.is_namespace_init && getsid(parent.process_id) == session_id)) {
    return std::nullopt;
  }
  const pid_t group_id = getpgid(process_id);
  const bool has_leader = group_id > 0 && group_id != process_id && getpgid(group_id) == group_id;
  return PossibleOrphan{process_id, parent.process_id, session_id, has_leader ? group_id : 0};
}

void add_ancestors(pid_t thread_id, Ancestry& ancestry) {
  const std::vector<ThreadStatus> chain = read_parent_chain(thread_id);
  for (size_t index = 0; index < chain.size(); ++index) {
    const pid_t process_id = chain[index].process_id;
    if (std::ranges::count(ancestry.process_ids, process_id) != 0) {
      return;
    }
    ancestry.process_ids.push_back(process_id);
    if (const auto orphan = index + 1 < chain.size() ? detect_adoption(process_id, chain[index + 1])
                                                     : std::nullopt) {
      ancestry.orphans.push_back(*orphan);
    }
  }
}

}  // namespace

Ancestry read_ancestry(pid_t thread_id) {
  Ancestry ancestry;
  add_ancestors(thread_id, ancestry);
  // NOLINTNEXTLINE(modernize-loop-convert): add_ancestors appends further orphans.
  for (size_t index = 0; index < ancestry.orphans.size(); ++index) {
    const PossibleOrphan orphan = ancestry.orphans[index];
    add_ancestors(orphan.group_id, ancestry);
    add_ancestors(orphan.session_id, ancestry);
  }
  return ancestry;
}

// An adopter is an ancestor of the parent that has exited.
bool may_be_former_ancestor(pid_t process_id, const PossibleOrphan& orphan) {
  if (orphan.group_id != 0 ? getpgid(process_id) != orphan.group_id
                           : getsid(process_id) != orphan.session_id) {
    return false;
  }
  const std::vector<ThreadStatus> chain = read_parent_chain(process_id);
  return std::ranges::count(chain, orphan.adopter_id, &ThreadStatus::process_id) != 0 &&
         std::ranges::count(chain, orphan.process_id, &ThreadStatus::process_id) == 0;
}

}  // namespace epochfs::fuse
