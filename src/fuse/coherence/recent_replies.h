#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <vector>

#include "base/units.h"
#include "model/key.h"

namespace epochfs::fuse {

// The kernel caches a reply only once the requesting thread runs again, which may be after an
// invalidation that was sent later. This class names the threads for which an invalidation must
// wait. A thread has at most one such reply.
class RecentReplies {
 public:
  // As `child_id`, stands for all children, as in the reply to a READDIRPLUS.
  static constexpr InodeId kAnyInodeId = UINT64_MAX;

  void record_reply(pid_t thread_id, InodeId parent_id, InodeId child_id, TimePoint now);
  // A new request proves that the thread has applied its previous reply.
  void record_request(pid_t thread_id);

  [[nodiscard]] std::vector<pid_t> find_threads(const std::vector<KeyRange>& ranges, TimePoint now);

 private:
  struct Reply {
    InodeId parent_id = 0;
    InodeId child_id = 0;
    TimePoint time;
  };

  void erase_old_replies(TimePoint now);

  absl::flat_hash_map<pid_t, Reply> replies_;
  TimePoint next_cleanup_time_;
};

}  // namespace epochfs::fuse
