// Waits for the threads that have yet to apply a reply.

#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

// Threads that have exited leave their last reply behind.
constexpr size_t kMaxReplyCount = 256;

}  // namespace

// The kernel caches a reply only once the requesting thread runs again, which may be after an
// invalidation that was sent later.
void ReplyTracker::record_reply(const Request& request, InodeId parent_id, InodeId child_id,
                                bool drops_pages) {
  if (request.thread_id == 0) {
    return;
  }
  inodes_.get_recalled_ancestors().record_change_reply(request.thread_id);
  last_replies_[request.thread_id] = {
      parent_id,
      child_id,
      requests_.allocate_sequence(),
      request.is_held || request.kind == RequestKind::kPageFill || request.is_truncation,
      request.kind == RequestKind::kMutation,
      request.is_truncation,
      request.kind == RequestKind::kListing || (parent_id == 0 && child_id == 0),
      drops_pages};
  if (last_replies_.size() > kMaxReplyCount && !std::exchange(is_trimming_replies_, true)) {
    post_task([this] {
      invalidate_inodes({}, find_threads({kAllKeys}),
                        [this](const std::vector<InodeId>&) { is_trimming_replies_ = false; });
    });
  }
}

std::vector<pid_t> ReplyTracker::find_threads(const std::vector<KeyRange>& ranges,
                                              bool is_held_only) const {
  std::vector<pid_t> thread_ids;
  for (const auto& entry : last_replies_) {
    const Reply& reply = entry.second;
    const auto is_affected = [&](const KeyRange& range) {
      return (reply.affects_all && !is_held_only) ||
             (reply.child_id != 0 && range.overlaps(make_object_range(reply.child_id))) ||
             (reply.parent_id != 0 && range.overlaps(make_object_range(reply.parent_id)));
    };
    if ((reply.was_held || !is_held_only) && std::ranges::any_of(ranges, is_affected)) {
      thread_ids.push_back(entry.first);
    }
  }
  std::ranges::sort(thread_ids);
  return thread_ids;
}

// Postpones `request` until the threads have applied their replies, and then runs `on_done` first.
Result<void> ReplyTracker::follow_threads(Request& request, std::vector<pid_t> thread_ids,
                                          const Task& on_done) {
  if (thread_ids.empty()) {
    return {};
  }
  invalidate_inodes(
      {}, std::move(thread_ids),
      [on_done, resume = requests_.make_resume_task(request)](const std::vector<InodeId>&) {
        on_done();
        resume();
      });
  return tl::unexpected(Error{kPostponed});
}

// Must not be called from an attempt that replies to one of `thread_ids`.
void ReplyTracker::invalidate_inodes(std::vector<InodeId> inode_ids, std::vector<pid_t> thread_ids,
                                     Kernel::InodeListCallback on_done) {
  for (const InodeId inode_id : inode_ids) {
    record_notification(inode_id);
  }
  auto on_invalidated = [this, inode_ids, thread_ids, sequence = requests_.get_last_sequence(),
                         on_done = std::move(on_done)](std::vector<InodeId> missing_ids) {
    for (const InodeId inode_id : inode_ids) {
      record_notification(inode_id);
    }
    for (const pid_t thread_id : thread_ids) {
      if (const auto reply = last_replies_.find(thread_id);
          reply != last_replies_.end() && reply->second.sequence <= sequence) {
        forget_reply(thread_id);
        resizes_.end_applied_setattr(thread_id);
      }
    }
    on_done(std::move(missing_ids));
  };
  kernel_.invalidate_inodes(std::move(inode_ids), std::move(thread_ids), std::move(on_invalidated));
}

void ReplyTracker::record_notification(InodeId inode_id) {
  if (KernelInode* inode = inodes_.find_inode(inode_id)) {
    ++inode->notification_count;
    // The kernel may now ignore the reply that confirm_attributes has relied on.
    inode->are_permissions_confirmed &=
        !last_replies_.contains(std::exchange(inode->last_thread_id, 0));
  }
}

void ReplyTracker::invalidate_attributes(InodeId inode_id) {
  record_notification(inode_id);
  kernel_.invalidate_inode(inode_id);
}

// Such a thread decrements the kernel's link count when it runs, even if a later reply has set it.
std::vector<pid_t> ReplyTracker::find_unlinking_threads(const Request& request,
                                                        InodeId inode_id) const {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, unlinked_id] : unlinked_ids_) {
    if (unlinked_id == inode_id && thread_id != request.thread_id &&
        last_replies_.contains(thread_id)) {
      thread_ids.push_back(thread_id);
    }
  }
  return thread_ids;
}

// Later changes do not count, because a series of them could starve the request.
Result<void> ReplyTracker::follow_directory_changes(Request& request, InodeId directory_id) {
  std::vector<pid_t> thread_ids =
      inodes_.get_recalled_ancestors().list_changing_threads(directory_id);
  std::erase_if(thread_ids, [&](pid_t thread_id) {
    return !has_reply(thread_id) || last_replies_.at(thread_id).sequence > request.arrival_sequence;
  });
  return follow_threads(request, std::move(thread_ids));
}

// A thread that revalidates the name of a changed file drops its pages, and only then starts the
// name's timeout. If it could sleep on a page that a new handle has locked, that timeout would
// follow the expiry by a recall.
Result<void> ReplyTracker::follow_revalidations(Request& open, InodeId inode_id) {
  const auto file = revalidated_files_.find(inode_id);
  if (file == revalidated_files_.end()) {
    return {};
  }
  std::vector<pid_t> thread_ids = find_threads({make_object_range(inode_id)});
  std::erase_if(thread_ids, [&](pid_t thread_id) {
    return thread_id == open.thread_id || last_replies_.at(thread_id).child_id != inode_id;
  });
  if (thread_ids.empty()) {
    revalidated_files_.erase(file);
    return {};
  }
  PROBE("fuse.open_follows_revalidation");
  if (file->second == 0) {
    file->second = requests_.allocate_sequence();
  }
  return follow_threads(open, std::move(thread_ids), [this, inode_id, sequence = file->second] {
    if (const auto entry = revalidated_files_.find(inode_id);
        entry != revalidated_files_.end() && entry->second == sequence) {
      revalidated_files_.erase(entry);
    }
  });
}

// If the inode were changed and evicted first, these threads would instantiate it unchanged.
std::vector<pid_t> ReplyTracker::find_lookup_threads(InodeId inode_id) const {
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, reply] : last_replies_) {
    if (reply.parent_id != 0 && (reply.child_id == inode_id || reply.affects_all)) {
      thread_ids.push_back(thread_id);
    }
  }
  std::ranges::sort(thread_ids);
  return thread_ids;
}

Result<void> ReplyTracker::follow_lookups(Request& request, const client::Operation& operation,
                                          InodeId inode_id) {
  if (request.follows_lookups || operation.get_pending_mutation() != nullptr) {
    return {};
  }
  std::vector<pid_t> thread_ids = find_lookup_threads(inode_id);
  if (!thread_ids.empty()) {
    request.follows_lookups = true;
    request.file_id = inode_id;
    requests_.track_request(request);
  }
  return follow_threads(request, std::move(thread_ids));
}

Result<void> ReplyTracker::prepare_removal(Request& request, client::Operation& operation,
                                           InodeId parent_id, std::string_view name) {
  const InodeId child_id = inodes_.get_dentry_child(parent_id, name);
  const std::optional<client::InodeView> child =
      child_id == 0 ? std::nullopt : operation.peek_attributes(child_id);
  return child && child->access->parent_ids_size() > 1
             ? follow_lookups(request, operation, child_id)
             : Result<void>();
}

void ReplyTracker::run_after_lookups(InodeId inode_id, const Task& task) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  std::vector<pid_t> thread_ids;
  if (inode != nullptr && inode->open_count == 0 && inode->change_count != 0) {
    thread_ids = find_lookup_threads(inode_id);
  }
  if (thread_ids.empty()) {
    task();
  } else {
    invalidate_inodes({}, std::move(thread_ids), [task](const std::vector<InodeId>&) { task(); });
  }
}

// Until a thread has applied the reply to its truncation, the kernel keeps the previous size and
// pads a short fill with zeros up to it.
Result<void> ReplyTracker::follow_truncations(Request& fill) {
  const InodeId inode_id = fill.file_id;
  if (requests_.has_held_request(
          inode_id, [](const Request& other) { return other.is_truncation && other.is_written; })) {
    return requests_.wait_for_activity(fill, inode_id);
  }
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, reply] : last_replies_) {
    if (reply.is_truncation && reply.child_id == inode_id) {
      PROBE("fuse.fill_follows_truncation");
      thread_ids.push_back(thread_id);
    }
  }
  std::ranges::sort(thread_ids);
  return follow_threads(fill, std::move(thread_ids));
}

// Runs `on_stalled` if the file does not change and `is_progressing` stays false while every
// runnable thread runs.
void ReplyTracker::probe_stall(InodeId inode_id, const std::function<bool()>& is_progressing,
                               const Task& on_stalled) {
  const auto get_idle_change_count = [=, this]() -> std::optional<uint64_t> {
    const KernelInode* inode = inodes_.find_inode(inode_id);
    return inode == nullptr || is_progressing() ? std::nullopt : std::optional(inode->change_count);
  };
  if (const std::optional<uint64_t> change_count = get_idle_change_count()) {
    PROBE("fuse.lock_holder_probed");
    run_after_all_threads(inode_id, [=] {
      if (get_idle_change_count() == change_count) {
        on_stalled();
      }
    });
  }
}

// Also waits until their requests have arrived. The second pass covers the threads that the first
// has woken.
void ReplyTracker::run_after_all_threads(InodeId inode_id, Task task) {
  const auto run_pass = [this, inode_id](Task on_done) {
    thread_scan_tasks_[inode_id].push_back(std::move(on_done));
    start_thread_scan();
  };
  run_pass(std::bind_front(run_pass, std::move(task)));
}

// A scan occupies a thread of the daemon, so one runs at a time and serves all earlier tasks.
void ReplyTracker::start_thread_scan() {
  if (thread_scan_tasks_.empty() || std::exchange(is_scanning_threads_, true)) {
    return;
  }
  auto on_scanned = [this, tasks_by_inode =
                               std::exchange(thread_scan_tasks_, {})](const std::vector<InodeId>&) {
    for (const auto& entry : tasks_by_inode) {
      requests_.get_background_queue().run_after_queued_requests(entry.first,
                                                                 [tasks = entry.second] {
                                                                   for (const Task& task : tasks) {
                                                                     task();
                                                                   }
                                                                 });
    }
    is_scanning_threads_ = false;
    start_thread_scan();
  };
  kernel_.invalidate_inodes({}, {kAllThreads}, std::move(on_scanned));
}

// Until its thread has applied the reply, a created name stays absent and a removed one present.
bool ReplyTracker::wait_for_mutations(const std::vector<KeyRange>& ranges, const Task& on_done) {
  std::vector<pid_t> thread_ids = find_threads(ranges);
  std::erase_if(thread_ids, [this](pid_t id) { return !last_replies_.at(id).is_mutation; });
  if (thread_ids.empty()) {
    return false;
  }
  invalidate_inodes({}, std::move(thread_ids),
                    [on_done](const std::vector<InodeId>&) { on_done(); });
  return true;
}

void ReplyTracker::forget_reply(pid_t thread_id) {
  last_replies_.erase(thread_id);
  unlinked_ids_.erase(thread_id);
  inodes_.get_recalled_ancestors().finish_local_changes(thread_id, requests_.get_last_sequence());
}

bool ReplyTracker::has_truncation_reply(pid_t thread_id) const {
  return has_reply(thread_id) && last_replies_.at(thread_id).is_truncation;
}

bool ReplyTracker::has_page_dropping_reply(InodeId inode_id) const {
  return std::ranges::any_of(last_replies_, [&](const auto& entry) {
    return entry.second.drops_pages && entry.second.child_id == inode_id;
  });
}

}  // namespace epochfs::fuse
