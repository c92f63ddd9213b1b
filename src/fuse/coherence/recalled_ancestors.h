#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.h"
#include "fuse/coherence/kernel.h"
#include "model/identifiers.h"

namespace epochfs::fuse {

// The directories whose permissions or parent another client may have changed after a path walk
// that is still in progress had passed them. No request marks the start or the end of a walk, so
// each caller counts as such a walk until it has been checked. Not thread-safe.
class RecalledAncestors {
 public:
  // A thread id and a user id. Threads that the daemon cannot see all have the thread id 0.
  using CallerId = std::pair<pid_t, uint32_t>;

  // What a walk may have seen of a directory.
  struct FormerState {
    InodeId parent_id = 0;  // 0 for the root.
    KernelAttributes attributes;
    uint32_t acl_hash = 0;

    friend bool operator==(const FormerState&, const FormerState&) = default;
  };

  // Reports a recall of the access key of a directory.
  void add_directory(InodeId directory_id, const FormerState& state);
  [[nodiscard]] std::vector<FormerState> list_former_states(InodeId directory_id) const;
  // Reports that no request waits. A walk that starts before such a time ends soon after it, or
  // sends a request.
  void record_idle_time(TimePoint time);
  [[nodiscard]] bool is_empty() const { return directories_.empty(); }

  [[nodiscard]] bool needs_check(InodeId directory_id, CallerId caller_id,
                                 uint64_t arrival_sequence) const;
  // The requests of the caller that arrive after `sequence` need no check.
  void record_check(InodeId directory_id, CallerId caller_id, uint64_t sequence);

 private:
  struct Directory {
    std::vector<FormerState> former_states;
    absl::flat_hash_map<CallerId, uint64_t> check_sequences;
    bool precedes_idle_time = false;
  };

  absl::flat_hash_map<InodeId, Directory> directories_;
  TimePoint idle_time_;
};

}  // namespace epochfs::fuse
