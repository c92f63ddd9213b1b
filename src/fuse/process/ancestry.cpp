#include "fuse/process/ancestry.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "fuse/process/thread_status.h"
#include "system/thread_files.h"

namespace epochfs::fuse {
namespace {

struct ChainMember {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  pid_t session_id = 0;
  pid_t group_id = 0;
  bool is_namespace_init = false;

  bool operator==(const ChainMember&) const = default;
};

std::vector<ChainMember> read_chain_once(pid_t thread_id) {
  std::vector<ChainMember> chain;
  for (auto status = read_thread_status(thread_id); status && status->process_id != 0;
       status = read_thread_status(status->parent_process_id)) {
    chain.push_back({status->process_id, status->parent_process_id, getsid(status->process_id),
                     getpgid(status->process_id), status->is_namespace_init});
  }
  return chain;
}

// Returns the process of the thread and its current ancestors. A read ends early if one of them
// exits meanwhile. Its child then has another parent in the next read.
std::vector<ChainMember> read_parent_chain(pid_t thread_id) {
  std::vector<ChainMember> chain = read_chain_once(thread_id);
  while (true) {
    std::vector<ChainMember> next_chain = read_chain_once(thread_id);
    if (next_chain == chain) {
      return chain;
    }
    chain = std::move(next_chain);
  }
}

void add_possible_adoption(const ChainMember& child, const ChainMember& parent,
                           Ancestry& ancestry) {
  const pid_t process_id = child.process_id;
  const pid_t session_id = child.session_id;
  if (session_id == process_id) {
    // Programs such as sshd create session leaders, and /proc does not show subreapers.
    ancestry.origins.push_back(
        {.process_id = process_id,
         .is_detached = true,
         .presumed_creator_id = parent.is_namespace_init ? 0 : parent.process_id});
    return;
  }
  if (!parent.is_namespace_init && parent.session_id == session_id) {
    return;
  }
  const pid_t group_id = child.group_id;
  const bool has_leader = group_id > 0 && group_id != process_id && getpgid(group_id) == group_id;
  const bool has_session_leader = session_id > 0 && getsid(session_id) == session_id;
  ancestry.orphans.push_back(
      {process_id, parent.process_id, session_id, has_leader ? group_id : 0});
  ancestry.origins.push_back(
      {.process_id = process_id, .is_detached = !has_leader && !has_session_leader});
}

void add_ancestors(pid_t thread_id, Ancestry& ancestry) {
  const std::vector<ChainMember> chain = read_parent_chain(thread_id);
  for (size_t index = 0; index < chain.size(); ++index) {
    const pid_t process_id = chain[index].process_id;
    if (std::ranges::count(ancestry.process_ids, process_id) != 0) {
      return;
    }
    ancestry.process_ids.push_back(process_id);
    if (index + 1 < chain.size()) {
      add_possible_adoption(chain[index], chain[index + 1], ancestry);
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

void read_origins(std::vector<ProcessOrigin>& origins) {
  for (ProcessOrigin& origin : origins) {
    origin.cgroup_hash = read_cgroup_hash(origin.process_id);
    if (origin.presumed_creator_id != 0 &&
        read_cgroup_hash(origin.presumed_creator_id) == origin.cgroup_hash) {
      origin.process_id = 0;
    } else {
      origin.start_ticks = read_thread_start_ticks(origin.process_id).value_or(UINT64_MAX);
    }
  }
  std::erase_if(origins, [](const ProcessOrigin& origin) { return origin.process_id == 0; });
}

uint64_t read_cgroup_hash(pid_t thread_id) {
  std::string text;
  std::getline(system::open_thread_file(thread_id, "cgroup"), text, '\0');
  return text.empty() ? 0 : std::hash<std::string>()(text);
}

uint64_t read_boot_ticks() {
  constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;
  static const auto kTicksPerSecond = static_cast<uint64_t>(sysconf(_SC_CLK_TCK));
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return (now.tv_sec * kTicksPerSecond) + (now.tv_nsec * kTicksPerSecond / kNanosecondsPerSecond);
}

// An adopter is an ancestor of the parent that has exited.
bool may_be_former_ancestor(pid_t process_id, const PossibleOrphan& orphan) {
  if (orphan.group_id != 0 ? getpgid(process_id) != orphan.group_id
                           : getsid(process_id) != orphan.session_id) {
    return false;
  }
  const std::vector<ChainMember> chain = read_parent_chain(process_id);
  return std::ranges::count(chain, orphan.adopter_id, &ChainMember::process_id) != 0 &&
         std::ranges::count(chain, orphan.process_id, &ChainMember::process_id) == 0;
}

}  // namespace epochfs::fuse
