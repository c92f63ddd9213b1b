// The order of a SETATTR and the page fills of its file.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// If a SETATTR reply has a larger size than the kernel's copy, Linux 6.12 zeroes the cached data
// between the two, although another client may have written it. A refresh does not.
Result<void> Coherence::prepare_setattr(Request& request, client::Operation& operation,
                                        InodeId inode_id, std::optional<uint64_t> size_bytes) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || operation.get_pending_mutation() != nullptr) {
    return {};
  }
  if (size_bytes) {
    // The kernel would crop their write-back without a request, and the loss would go unreported.
    if (*size_bytes < request.lost_stores_end_offset) {
      PROBE("fuse.truncation_would_hide_lost_pages");
      return make_unreserved_error(inode_id);
    }
    RETURN_IF_ERROR(prepare_extension(request, operation, inode_id, *size_bytes));
    return follow_fills(request, operation, std::min(*size_bytes, inode->min_size_bytes));
  }
  if (inode->open_count == 0) {
    return {};
  }
  request.file_id = inode_id;
  request.holds_inode_lock = true;
  end_direct_write(inode_id);
  if (request.is_held) {
    track_request(request);
  }
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  if (inode->is_size_confirmed && inode->reported.size_bytes == view.get_size_bytes()) {
    return {};
  }
  RETURN_IF_ERROR(confirm_attributes(request, operation, view));
  // If this caller cannot reach the inode, the refresh for a held fill still may.
  const auto is_fill = [](const Request& other) { return other.kind == RequestKind::kPageFill; };
  if (!inode->is_size_confirmed && has_held_request(inode_id, is_fill) &&
      ++request.extension_poll_count < kMaxJobPollCount) {
    PROBE("fuse.setattr_follows_fill");
    return postpone_request(request, activities_.at(inode_id).waiters);
  }
  return {};
}

// After its reply, a truncation would sleep on the page of a held fill beyond `size_bytes`, and
// then zero or discard what other clients have written meanwhile. So those fills are answered
// first.
Result<void> Coherence::follow_fills(Request& request, client::Operation& operation,
                                     uint64_t size_bytes) {
  const InodeId inode_id = request.file_id;
  const bool has_fill = has_held_request(inode_id, [&](const Request& other) {
    return other.kind == RequestKind::kPageFill && !other.is_deferred &&
           other.range.end > size_bytes &&
           (request.fill_sequence == 0 || other.arrival_sequence < request.fill_sequence);
  });
  if (!has_fill && request.fill_sequence == 0) {
    return {};
  }
  const uint64_t fill_sequence = std::exchange(request.fill_sequence, 0);
  RETURN_IF_ERROR(reserve_pages(operation, inode_id, {}));
  if (!restart_drains(inode_id, request.arrival_sequence)) {
    return {};
  }
  request.fill_sequence = fill_sequence != 0 ? fill_sequence : ++last_sequence_;
  Activity& activity = activities_.at(inode_id);
  if (has_fill) {
    PROBE("fuse.truncation_follows_fills");
    resume_requests(drain_waiters_);
    resume_requests(activity.waiters);
    return poll_request(request);
  }
  compare_attributes(operation, inode_id);
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  if (inode.is_size_confirmed) {
    return {};
  }
  // An extension zeroes the pages from the kernel's outdated size on. The job blocks at a dirty
  // page, but has then saved its data.
  if (inode.has_pages && !std::exchange(request.excludes_fills, true)) {
    drop_pages(inode_id, kAllPages, nullptr);
  }
  return follow_page_job(request);
}

// The job may be waiting for `request`, so this succeeds after kMaxJobPollCount polls. The job
// first waits for the threads of earlier replies. No request blocks that wait, so it counts as one
// poll.
Result<void> Coherence::follow_page_job(Request& request) {
  const Activity& activity = activities_.at(request.file_id);
  if (activity.job_id == 0 || activity.is_job_complete ||
      ++request.extension_poll_count >= kMaxJobPollCount) {
    return {};
  }
  std::vector<pid_t> thread_ids =
      find_threads({make_object_range(request.file_id)}, /*is_held_only=*/true);
  if (thread_ids.empty()) {
    return poll_request(request);
  }
  PROBE("fuse.page_job_threads_awaited");
  hold_request(request);
  invalidate_inodes({}, std::move(thread_ids),
                    [this, held = request.shared_from_this()](const std::vector<InodeId>&) {
                      resume_request_(held, {});
                    });
  return tl::unexpected(Error{kPostponed});
}

}  // namespace epochfs::fuse
