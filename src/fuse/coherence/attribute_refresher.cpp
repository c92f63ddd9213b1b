#include "fuse/coherence/attribute_refresher.h"

#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

// Under contention a recall directly follows each grant, and would overtake every immediate retry.
constexpr Duration kRetryDelay = std::chrono::milliseconds(2);
constexpr uint32_t kMaxStartedCount = 4;

}  // namespace

void AttributeRefresher::refresh_attributes(InodeId inode_id, pid_t thread_id,
                                            SizeCallback on_refreshed) {
  Refresh& refresh = refreshes_[inode_id];
  refresh.callbacks.push_back(std::move(on_refreshed));
  if (refresh.callbacks.size() == 1) {
    refresh.reader_thread_id = thread_id;
    refresh.retry_timer = std::make_unique<Timer>(runtime_);
    start_refresh(inode_id, refresh);
  }
}

bool AttributeRefresher::is_congested(InodeId inode_id) const {
  const auto count = started_counts_.find(inode_id);
  return count != started_counts_.end() && count->second >= kMaxStartedCount;
}

bool AttributeRefresher::is_refresh_request(InodeId inode_id, pid_t thread_id) const {
  return started_counts_.contains(inode_id) && notifier_.is_own_thread(thread_id);
}

bool AttributeRefresher::record_reply(InodeId inode_id, pid_t thread_id, uint64_t size_bytes) {
  const auto refresh = refreshes_.find(inode_id);
  if (refresh == refreshes_.end() || refresh->second.refresh_id == 0) {
    return false;
  }
  if (refresh->second.notification_count != get_notification_count(inode_id)) {
    PROBE("fuse.attribute_refresh_overtaken");
    refresh->second.refresh_id = 0;
    refresh->second.retry_timer->start_once(
        kRetryDelay, [this, inode_id] { start_refresh(inode_id, refreshes_.at(inode_id)); });
    return false;
  }
  // The thread applies the size, and may then wait for the page of a pending READ.
  notifier_.invalidate_inodes({}, {thread_id},
                              [size_bytes, callbacks = std::move(refresh->second.callbacks)] {
                                for (const SizeCallback& on_refreshed : callbacks) {
                                  on_refreshed(size_bytes);
                                }
                              });
  refreshes_.erase(refresh);
  return true;
}

void AttributeRefresher::start_refresh(InodeId inode_id, Refresh& refresh) {
  PROBE("fuse.attribute_refresh");
  refresh.refresh_id = ++last_refresh_id_;
  refresh.notification_count = get_notification_count(inode_id);
  ++started_counts_[inode_id];
  notifier_.request_attributes(
      refresh.reader_thread_id, inode_id, [this, inode_id, refresh_id = refresh.refresh_id] {
        if (--started_counts_.at(inode_id) == 0) {
          started_counts_.erase(inode_id);
        }
        const auto current = refreshes_.find(inode_id);
        if (current != refreshes_.end() && current->second.refresh_id == refresh_id) {
          PROBE("fuse.attribute_refresh_failed");
          const auto node = refreshes_.extract(current);
          for (const SizeCallback& on_refreshed : node.mapped().callbacks) {
            on_refreshed(std::nullopt);
          }
        }
      });
}

uint32_t AttributeRefresher::get_notification_count(InodeId inode_id) {
  const KernelInode* inode = cache_.find_inode(inode_id);
  return inode == nullptr ? 0 : inode->notification_count;
}

}  // namespace epochfs::fuse
