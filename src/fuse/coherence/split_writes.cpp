// Writes through the page cache that arrive as two requests.
//
// The kernel ends a WRITE at a page that is written in part and has no valid data. If the lease
// were released before the rest arrives, another client could append in the middle of the record.
// The first request does not say whether a second follows, but the call holds the lock of the
// inode.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// A second part starts at a page boundary, so it never counts as a first part itself.
void Coherence::track_split_write(const Request& request) {
  const ByteRange& range = request.range;
  if (range.end % options_.page_bytes == 0 && range.end - range.begin < options_.page_bytes) {
    split_writes_[request.file_id] = {.sequence = request.arrival_sequence};
  } else {
    split_writes_.erase(request.file_id);
  }
}

// Returns whether the files of the drain have no incomplete write. If `has_timed_out` and no WRITE
// has arrived, it assumes that another call holds the lock and waits for a lease.
bool Coherence::pass_split_writes(const Drain& drain, bool has_timed_out) {
  bool is_complete = true;
  for (auto& [inode_id, write] : split_writes_) {
    if (!drain.contains_inode(inode_id)) {
      continue;
    }
    if (!std::exchange(write.is_lock_awaited, true)) {
      PROBE("fuse.recall_waits_for_split_write");
      kernel_.expire_names(inode_id, {"."}, [this, file_id = inode_id, sequence = write.sequence] {
        if (const auto current = split_writes_.find(file_id);
            current != split_writes_.end() && current->second.sequence == sequence) {
          split_writes_.erase(current);
          review_drains();
        }
      });
    }
    const Activity* activity = find_activity(inode_id);
    is_complete =
        is_complete && has_timed_out && held_request_count_ != 0 &&
        (activity == nullptr || std::ranges::count(activity->held_requests,
                                                   RequestKind::kCachedWrite, &Request::kind) == 0);
  }
  return is_complete;
}

}  // namespace epochfs::fuse
