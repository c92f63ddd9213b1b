#include "fuse/coherence/cache_invalidator.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::fuse {
namespace {

// Time without progress after which a batch counts as stalled, if a request may be blocking it.
constexpr Duration kStallTimeout = std::chrono::milliseconds(2);
// The same if only unrelated requests are blocked. Those can occupy all notification threads.
constexpr Duration kUnrelatedStallTimeout = std::chrono::seconds(1);

}  // namespace

CacheInvalidator::CacheInvalidator(Runtime& runtime, Notifier& notifier, KernelCache& cache,
                                   InodeFences& fences, RecentReplies& recent_replies,
                                   FileCallback on_open_file_recalled)
    : runtime_(runtime),
      notifier_(notifier),
      cache_(cache),
      fences_(fences),
      recent_replies_(recent_replies),
      on_open_file_recalled_(std::move(on_open_file_recalled)),
      timer_(runtime) {}

void CacheInvalidator::invalidate_ranges(std::vector<KeyRange> ranges, Task on_done) {
  const TimePoint now = runtime_.get_time();
  StaleState state = cache_.take_stale_state(ranges, now);
  const auto batch = std::make_shared<Batch>();
  batch->on_done = std::move(on_done);
  invalidations_.push_back(batch);
  for (const InodeNotification& inode : state.inodes) {
    fences_.begin_data_invalidation(inode.inode_id);
  }
  for (const InodeId file_id : state.files_with_pages) {
    if (batch->file_ids.insert(file_id).second) {
      fences_.begin_data_invalidation(file_id);
    }
  }
  for (const auto& [directory_id, stale] : state.live_names) {
    batch->directory_ids.insert(directory_id);
    fences_.begin_name_invalidation(directory_id, stale.expiry_time);
  }
  for (const InodeId inode_id : state.access_ids) {
    cache_.find_inode(inode_id)->has_uncertain_access = true;
  }
  std::ranges::for_each(state.open_file_ids, on_open_file_recalled_);
  const bool has_inodes = !state.inodes.empty();
  std::vector<InodeNotification> inodes = select_needed_notifications(state.inodes);
  Task on_invalidated = [this, batch, inodes, state = std::move(state)]() mutable {
    for (const InodeNotification& inode : inodes) {
      record_notification(inode.inode_id);
    }
    start_blocking_jobs(batch, std::move(state));
  };
  if (!has_inodes) {
    runtime_.post_task(std::move(on_invalidated));
  } else {
    notifier_.invalidate_inodes(std::move(inodes), recent_replies_.find_threads(ranges, now),
                                std::move(on_invalidated));
  }
}

// A needless notification would make the kernel ignore the replies to its pending requests.
std::vector<InodeNotification> CacheInvalidator::select_needed_notifications(
    const std::vector<InodeNotification>& candidates) {
  std::vector<InodeNotification> inodes;
  for (const InodeNotification& candidate : candidates) {
    KernelInode& inode = *cache_.find_inode(candidate.inode_id);
    inode.recall_time = runtime_.get_time();
    const bool drops_listing = candidate.drops_listing && std::exchange(inode.has_listing, false);
    if (std::exchange(inode.has_attributes, false) || drops_listing) {
      ++inode.notification_count;
      inodes.push_back({.inode_id = candidate.inode_id, .drops_listing = drops_listing});
    }
  }
  return inodes;
}

void CacheInvalidator::record_notification(InodeId inode_id) {
  if (KernelInode* inode = cache_.find_inode(inode_id)) {
    inode->notification_time = runtime_.get_time();
    inode->has_long_timeout = false;
  }
}

void CacheInvalidator::start_blocking_jobs(const BatchPointer& batch, StaleState state) {
  batch->has_invalidated_inodes = true;
  for (const InodeNotification& inode : state.inodes) {
    fences_.end_data_invalidation(inode.inode_id);
  }
  for (const InodeId file_id : batch->file_ids) {
    write_back_files({file_id}, [this, batch, file_id] {
      fences_.end_data_invalidation(file_id);
      batch->file_ids.erase(file_id);
      record_progress(*batch);
    });
  }
  for (auto& entry : state.live_names) {
    const InodeId directory_id = entry.first;
    notifier_.invalidate_names(directory_id, std::move(entry.second.names),
                               [this, batch, directory_id] {
                                 fences_.end_name_invalidation(directory_id, !batch->on_done);
                                 batch->directory_ids.erase(directory_id);
                                 record_progress(*batch);
                               });
  }
  drop_unused_names();
  record_progress(*batch);
}

bool CacheInvalidator::write_back_ranges(const std::vector<KeyRange>& ranges, Task on_done) {
  const std::vector<InodeId> file_ids = cache_.find_mapped_files(ranges);
  if (file_ids.empty()) {
    return false;
  }
  const auto batch = std::make_shared<Batch>(Batch{.on_done = std::move(on_done),
                                                   .has_invalidated_inodes = true,
                                                   .file_ids = {file_ids.begin(), file_ids.end()},
                                                   .progress_time = runtime_.get_time()});
  write_backs_.push_back(batch);
  for (const InodeId file_id : file_ids) {
    write_back_files({file_id}, [this, batch, file_id] {
      batch->file_ids.erase(file_id);
      record_progress(*batch);
    });
  }
  timer_.start_once(kStallTimeout, [this] { review_batches(); });
  return true;
}

void CacheInvalidator::write_back_files(const std::vector<InodeId>& inode_ids, Task on_done) {
  const auto remaining_count = std::make_shared<size_t>(inode_ids.size());
  for (const InodeId inode_id : inode_ids) {
    write_back_file(inode_id, [remaining_count, on_done] {
      if (--*remaining_count == 0) {
        on_done();
      }
    });
  }
}

// A write-back in progress suffices if no page was filled since its start. A new one for each
// recall would keep overtaking the attribute refresh for which the READ that blocks them all is
// waiting.
void CacheInvalidator::write_back_file(InodeId inode_id, Task on_done) {
  KernelInode* inode = cache_.find_inode(inode_id);
  std::shared_ptr<std::vector<Task>>& waiters = write_back_waiters_[inode_id];
  if (waiters && inode != nullptr && inode->write_back_count != 0 && !inode->has_pages) {
    waiters->push_back(std::move(on_done));
    return;
  }
  waiters = std::make_shared<std::vector<Task>>(1, std::move(on_done));
  if (inode != nullptr) {
    inode->has_pages = false;
    ++inode->write_back_count;
    ++inode->notification_count;
  }
  notifier_.invalidate_pages(inode_id, [this, inode_id, own_waiters = waiters] {
    KernelInode* current = cache_.find_inode(inode_id);
    if (current != nullptr && current->write_back_count != 0) {
      --current->write_back_count;
    }
    record_notification(inode_id);
    if (const auto latest = write_back_waiters_.find(inode_id);
        latest != write_back_waiters_.end() && latest->second == own_waiters) {
      write_back_waiters_.erase(latest);
    }
    for (const Task& waiter : *own_waiters) {
      waiter();
    }
  });
}

void CacheInvalidator::invalidate_file(InodeId inode_id) {
  fences_.begin_data_invalidation(inode_id);
  notifier_.invalidate_attributes(inode_id);
  write_back_files({inode_id}, [this, inode_id] { fences_.end_data_invalidation(inode_id); });
}

void CacheInvalidator::invalidate_name(InodeId parent_id, std::string_view name,
                                       TimePoint expiry_time) {
  cache_.record_name(parent_id, name, 0, runtime_.get_time(), expiry_time);
  expire_directory(parent_id);
  notifier_.invalidate_attributes(parent_id);
}

// Expires every name behind a fence, which also makes the directory contended. So a system call
// that one fence restarts does not meet a second one, for which it could not be restarted again.
void CacheInvalidator::expire_directory(InodeId directory_id) {
  const TimePoint now = runtime_.get_time();
  StaleNames stale = cache_.expire_names(directory_id, now);
  if (stale.names.empty()) {
    return;
  }
  fences_.begin_name_invalidation(directory_id, stale.expiry_time);
  fences_.raise_name_fence(directory_id);
  const Task on_expired = [this, directory_id] {
    fences_.end_name_invalidation(directory_id, /*has_raised_fence=*/true);
  };
  notifier_.invalidate_inodes(
      {}, recent_replies_.find_threads({make_object_range(directory_id)}, now),
      [this, directory_id, on_expired, names = std::move(stale.names)]() mutable {
        notifier_.invalidate_names(directory_id, std::move(names), on_expired);
      });
}

void CacheInvalidator::drop_unused_names() {
  if (std::vector<InodeId> directory_ids = cache_.take_excess_directories();
      !directory_ids.empty()) {
    notifier_.prune_inodes(std::move(directory_ids));
  }
  if (cache_.has_unused_names()) {
    for (const auto& entry : cache_.take_unused_names()) {
      notifier_.invalidate_names(entry.first, entry.second,
                                 [this, entry] { cache_.confirm_drop(entry.first, entry.second); });
    }
  }
}

void CacheInvalidator::add_blocked_request(InodeId file_id) { ++blocked_request_counts_[file_id]; }

void CacheInvalidator::remove_blocked_request(InodeId file_id) {
  if (--blocked_request_counts_.at(file_id) == 0) {
    blocked_request_counts_.erase(file_id);
  }
}

bool CacheInvalidator::is_finished_or_stalled(const Batch& batch) const {
  if (!batch.has_invalidated_inodes) {
    return false;
  }
  if (batch.file_ids.empty() && batch.directory_ids.empty()) {
    return true;
  }
  const Duration idle_duration = runtime_.get_time() - batch.progress_time;
  if (idle_duration < kStallTimeout || !has_blocked_requests()) {
    return false;
  }
  // Any blocked request can block a directory, because a rename waits for one lock with another.
  return idle_duration >= kUnrelatedStallTimeout ||
         std::ranges::all_of(batch.file_ids, [this](InodeId file_id) {
           return blocked_request_counts_.contains(file_id);
         });
}

void CacheInvalidator::record_progress(Batch& batch) {
  batch.progress_time = runtime_.get_time();
  review_batches();
}

void CacheInvalidator::review_batches() {
  std::vector<Task> completions;
  while (!invalidations_.empty() && is_finished_or_stalled(*invalidations_.front())) {
    Batch& batch = *invalidations_.front();
    for (const InodeId directory_id : batch.directory_ids) {
      fences_.raise_name_fence(directory_id);
      expire_directory(directory_id);
    }
    if (!batch.file_ids.empty()) {
      PROBE("fuse.page_fence");
    }
    completions.push_back(std::exchange(batch.on_done, nullptr));
    invalidations_.pop_front();
  }
  for (const BatchPointer& batch : write_backs_) {
    if (is_finished_or_stalled(*batch)) {
      completions.push_back(std::exchange(batch->on_done, nullptr));
    }
  }
  std::erase_if(write_backs_, [](const BatchPointer& batch) { return !batch->on_done; });
  if ((!invalidations_.empty() || !write_backs_.empty()) && !timer_.is_pending()) {
    timer_.start_once(kStallTimeout, [this] { review_batches(); });
  }
  for (const Task& on_done : completions) {
    on_done();
  }
}

}  // namespace epochfs::fuse
