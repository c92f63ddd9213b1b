#include "fuse/coherence/recent_replies.h"

#include <algorithm>
#include <chrono>

namespace epochfs::fuse {
namespace {

// A thread that was woken this long ago is assumed to have run.
constexpr Duration kMaxSchedulingDelay = std::chrono::seconds(1);

}  // namespace

void RecentReplies::record_reply(pid_t thread_id, InodeId parent_id, InodeId child_id,
                                 TimePoint now) {
  if (now >= next_cleanup_time_) {
    erase_old_replies(now);
  }
  // All threads outside this PID namespace have the id 0.
  replies_[thread_id] = {parent_id, thread_id == 0 ? kAnyInodeId : child_id, now};
}

void RecentReplies::record_request(pid_t thread_id) {
  if (thread_id != 0) {
    replies_.erase(thread_id);
  }
}

std::vector<pid_t> RecentReplies::find_threads(const std::vector<KeyRange>& ranges, TimePoint now) {
  erase_old_replies(now);
  std::vector<pid_t> thread_ids;
  for (const auto& entry : replies_) {
    const Reply& reply = entry.second;
    const auto is_affected = [&](const KeyRange& range) {
      return reply.child_id == kAnyInodeId || range.overlaps(make_object_range(reply.child_id)) ||
             range.overlaps(make_object_range(reply.parent_id, kFirstEntryPosition));
    };
    if (std::ranges::any_of(ranges, is_affected)) {
      thread_ids.push_back(entry.first);
    }
  }
  return thread_ids;
}

void RecentReplies::erase_old_replies(TimePoint now) {
  absl::erase_if(replies_,
                 [&](const auto& entry) { return now - entry.second.time > kMaxSchedulingDelay; });
  next_cleanup_time_ = now + kMaxSchedulingDelay;
}

}  // namespace epochfs::fuse
