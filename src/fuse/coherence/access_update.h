#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "fuse/coherence/inode_table.h"
#include "fuse/coherence/request.h"

namespace epochfs::fuse {

// Makes the kernel's copy of a watched object current. It waits like a request of the kernel.
struct AccessUpdate : Request {
  struct NameSearch {
    std::string name;            // Empty while the parent is being listed.
    uint64_t next_position = 0;  // Of that listing.
  };

  struct MisnamedDentry {
    InodeId directory_id = 0;
    InodeId parent_id = 0;
    std::string name;
  };

  AccessUpdate() { is_access_update = true; }

  InodeId inode_id = 0;
  Task on_done;        // Null once it has been scheduled.
  TimePoint deadline;  // `on_done` runs then even if the update is incomplete.
  std::map<std::pair<InodeId, InodeId>, NameSearch> name_searches;  // By parent and child.
  // Stand in for the names that the credential may not list, by parent and child.
  std::map<std::pair<InodeId, InodeId>, std::string> temporary_names;
  std::string last_path;                      // The daemon has looked it up.
  std::string repeated_path;                  // See prepare_repeated_walk.
  NamesByDirectory outdated_names;            // They expire before the next walk.
  std::optional<TimePoint> walk_start_time;   // While the daemon looks up a path.
  std::vector<MisnamedDentry> displacements;  // See displace_directory.
  std::optional<std::vector<MisnamedDentry>> remaining_dentries;  // See unhash_misnamed_dentries.
  size_t restored_count = 0;                 // Those of them whose own update has started.
  std::vector<InodeId> old_path_ids;         // The directory and its ancestors before the update.
  std::optional<std::string> departed_path;  // Its lookup unhashes the dentry.
  uint32_t refused_walk_count = 0;           // See NameCoherence::get_refused_walk_count.
  bool was_walk_refused = false;             // Until the next walk.
  bool has_no_path = false;                  // The credential may not read it.
  uint64_t walk_end_sequence = 0;            // The last sequence at the end of its last walk.
  bool changes_parent = false;               // Until a walk has moved the dentry there.
  bool is_path_current = false;
  bool has_ended = false;
  int64_t blocked_poll_count = 0;  // Consecutive polls of its walk while no request was held.
};

}  // namespace epochfs::fuse
