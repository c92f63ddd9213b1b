// Direct reads and page fills.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {

// Until a thread has applied the reply to its truncation, the kernel keeps the previous size and
// pads a short fill with zeros up to it.
Result<void> Coherence::follow_truncation_replies(Request& fill) {
  if (has_held_request(fill.file_id, [](const Request& other) {
        return other.is_truncation && other.is_written;
      })) {
    return postpone_request(fill, activities_.at(fill.file_id).waiters);
  }
  std::vector<pid_t> thread_ids;
  for (const auto& [thread_id, reply] : replies_) {
    if (reply.is_truncation && reply.child_id == fill.file_id) {
      thread_ids.push_back(thread_id);
    }
  }
  if (thread_ids.empty()) {
    return {};
  }
  PROBE("fuse.fill_follows_truncation");
  std::ranges::sort(thread_ids);
  hold_request(fill);
  fill.follows_truncation = true;
  invalidate_inodes({}, std::move(thread_ids),
                    [this, held = fill.shared_from_this()](const std::vector<InodeId>&) {
                      held->follows_truncation = false;
                      resume_request_(held, {});
                    });
  return tl::unexpected(Error{kPostponed});
}

// A direct write that has outlasted its lease will raise the kernel's size above `size_bytes`. It
// may first sleep on this short fill, so only the polls that find it runnable are unlimited.
Result<void> Coherence::follow_direct_write(Request& fill, uint64_t size_bytes) {
  const auto write = direct_writes_.find(fill.file_id);
  if (write == direct_writes_.end() || write->second.end_offset <= size_bytes ||
      fill.extension_poll_count >= kMaxJobPollCount) {
    return {};
  }
  PROBE("fuse.fill_follows_direct_write");
  if (kernel_.read_system_call(write->second.thread_id).kind != SystemCallKind::kRunning) {
    ++fill.extension_poll_count;
  }
  watch_direct_write(fill.file_id);
  return poll_request(fill);
}

// A SETATTR waits for the fill in follow_fills. A refresh waits in the
// kernel, to remove its pages beyond the end of the file.
bool Coherence::blocks_truncation(const Request& fill, client::Operation& operation) {
  const InodeId inode_id = fill.file_id;
  if (has_held_request(inode_id, &Request::fill_sequence) ||
      (fill.is_deferred && !inodes_.find_inode(inode_id)->unapplied_size_bytes)) {
    return true;
  }
  const Activity* activity = find_activity(inode_id);
  if (activity == nullptr || activity->truncation_bytes.value_or(UINT64_MAX) > fill.range.begin) {
    return false;
  }
  const std::optional<client::InodeView> view = operation.peek_attributes(inode_id);
  return view && view->get_size_bytes() <= fill.range.begin;
}

Result<std::string> Coherence::read_data(Request& request, client::Operation& operation,
                                         const OpenMode& mode) {
  const InodeId inode_id = request.file_id;
  const ByteRange& range = request.range;
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (request.kind != RequestKind::kPageFill || inode == nullptr) {
    return operation.read_data(inode_id, range.begin, range.end - range.begin);
  }
  request.is_ready = false;
  // A page of a held WRITE may have been dropped. With its old data, a store would undo that WRITE.
  const auto excludes_fill = [&](const RequestPointer& other) {
    return other->excludes_fills ||
           (other->kind == RequestKind::kCachedWrite && other->range.begin < range.end &&
            range.begin < other->range.end);
  };
  // A fill for which a truncation waits must not wait for a page job, a WRITE or a refresh.
  const bool precedes_truncation = blocks_truncation(request, operation);
  if (Activity* activity = find_activity(inode_id); activity != nullptr && precedes_truncation) {
    for (const RequestPointer& other : activity->held_requests) {
      other->excludes_fills &= other->is_truncation;  // An open drops the pages again.
    }
  } else if (activity != nullptr && std::ranges::any_of(activity->held_requests, excludes_fill)) {
    return postpone_request(request, activity->waiters);
  } else if (!precedes_truncation && inode->mappable_count != 0 &&
             is_draining(inode_id, Drain::Phase::kPages)) {
    return postpone_request(request, drain_waiters_);
  }
  if (inode->mappable_count != 0) {
    RETURN_IF_ERROR(prepare_fill(request, operation, mode));
  }
  ASSIGN_OR_RETURN(std::string data,
                   operation.read_data(inode_id, range.begin, range.end - range.begin));
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  if (range.end > view.get_size_bytes()) {
    // If another client has shrunk the file, only the held truncation can lower the kernel's size.
    const uint64_t size_bytes = view.get_size_bytes();
    const bool needs_truncation = (inode->reported.size_bytes > size_bytes ||
                                   (!inode->is_size_confirmed && inode->has_shrunk)) &&
                                  has_held_request(inode_id, &Request::fill_sequence);
    request.is_deferred |= needs_truncation;
    if (needs_truncation) {
      return postpone_request(request, activities_.at(inode_id).waiters);
    }
    RETURN_IF_ERROR(follow_truncation_replies(request));
    RETURN_IF_ERROR(follow_direct_write(request, size_bytes));
  }
  request.is_ready = true;
  const int64_t reported_time_ns = inode->reported_time_ns;  // A READ carries no attributes.
  const Result<void> confirmation =
      precedes_truncation ? Result<void>() : confirm_attributes(request, operation, view);
  inode->reported_time_ns = reported_time_ns;
  RETURN_IF_ERROR(confirmation);
  record_fill(request, *inode);
  inode->has_pages = true;
  std::ignore = begin_lease_timeout();
  if (request.is_held || inode->mappable_count != 0) {
    record_reply(request, 0, inode_id);
  }
  if (request.refuses_stores) {
    discard_pages(inode_id, range);
  } else if (request.is_unreserved) {
    post_task([this, inode_id, range] { drop_pages(inode_id, range, nullptr); });
  }
  return data;
}

// Without the space or the right to write, a page fault through a mappable handle fails, and the
// process receives SIGBUS. A plain read still succeeds, and its pages are dropped after its reply.
Result<void> Coherence::prepare_fill(Request& request, client::Operation& operation,
                                     const OpenMode& mode) {
  // Each refusal takes round trips, so after the first one a read does not ask again.
  KernelInode& inode = *inodes_.find_inode(request.file_id);
  if (!request.is_unreserved && !request.refuses_stores &&
      !(inode.has_refused_pages && is_plain_read(request, mode))) {
    const Result<void> result = reserve_pages(operation, request.file_id, request.range);
    if (result || result.error().code == client::kWouldBlock) {
      return result;
    }
    PROBE("fuse.page_reservation_refused");
    if (!inode.has_refused_pages) {
      spdlog::warn("cannot reserve pages of inode_id={}, so its mappings receive SIGBUS: {}",
                   request.file_id, result.error().message);
    }
  }
  request.is_unreserved = inode.has_refused_pages = true;
  if (is_plain_read(request, mode)) {
    // With the lease alone, a store that precedes that drop is kept unless it needs space.
    const Result<void> result = reserve_pages(operation, request.file_id, {});
    return !result && result.error().code == client::kWouldBlock ? result : Result<void>();
  }
  // The kernel repeats a failed read-ahead page by page, and the caller then sleeps.
  if (request.range.end - request.range.begin <= options_.page_bytes && !request.is_classified) {
    return poll_request(request);
  }
  return make_error(std::errc::no_space_on_device, "cannot reserve offset={} of inode_id={}",
                    request.range.begin, request.file_id);
}

// Returns false for a fault in a mapping that may be writable, and while the caller is running.
// Through a direct handle, only page faults and the relatives of splice fill pages. A read of
// another file faults if its buffer is a mapping of this one.
bool Coherence::is_plain_read(Request& request, const OpenMode& mode) {
  if (mode.is_mappable && !request.is_classified) {
    const SystemCall call = kernel_.read_system_call(request.thread_id);
    request.is_classified = call.kind != SystemCallKind::kRunning;
    request.is_plain_read =
        (call.is_read && call.source_id.value_or(request.file_id) == request.file_id &&
         !(call.has_buffer && mode.is_direct)) ||
        (call.kind == SystemCallKind::kUnknown && !mode.is_direct);
  }
  return !mode.is_mappable || request.is_plain_read;
}

}  // namespace epochfs::fuse
