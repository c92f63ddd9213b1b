// Open files, reads and writes.
//
// The kernel sends no request when a mapping makes a page dirty, nor for mmap itself. So while a
// file has a handle that allows a shared writable mapping, each page is reserved before it is
// filled, and stays reserved until it has been written back and dropped.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr uint16_t kMaxJobPollCount = 50;

}  // namespace

// The page cache splits a write at a partial page, and stores an append at a stale offset. But a
// direct read pins its buffer, and loses its data if that is a mapped page which is dropped
// meanwhile. So a handle that can read is direct only if it appends.
OpenMode Coherence::choose_open_mode(int flags) const {
  if ((flags & O_ACCMODE) != O_RDWR) {
    return {.is_direct = (flags & O_ACCMODE) == O_WRONLY};
  }
  const bool is_direct = (flags & O_APPEND) != 0;
  return {.is_direct = is_direct, .is_mappable = kernel_.has_direct_mappings() || !is_direct};
}

// The first mappable handle must not reach the pages that were filled without a reservation.
Result<void> Coherence::prepare_open(Request& request, const client::Operation& operation,
                                     InodeId inode_id, int flags) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || operation.get_pending_mutation() != nullptr) {
    return {};
  }
  RETURN_IF_ERROR(follow_revalidations(request, inode_id));
  const bool truncates = (flags & O_TRUNC) != 0;
  if (truncates) {
    RETURN_IF_ERROR(restart_truncating_create(request, inode_id));
  }
  const bool is_first_mappable = inode->mappable_count == 0 && choose_open_mode(flags).is_mappable;
  // A refresh that has already started has not acquired the lease that the fills will need.
  if (Activity* activity = find_activity(inode_id);
      is_first_mappable && activity != nullptr && !request.excludes_fills &&
      (activity->is_refreshing || activity->truncation_bytes)) {
    return postpone_request(request, activity->waiters);
  }
  return truncates || is_first_mappable ? exclude_pages(request, inode_id, kAllPages)
                                        : Result<void>();
}

// A thread that revalidates the name of a changed file drops its pages, and only then starts the
// name's timeout. If it could sleep on a page that a new handle has locked, that timeout would
// follow the expiry by a recall.
Result<void> Coherence::follow_revalidations(Request& open, InodeId inode_id) {
  const auto file = revalidated_files_.find(inode_id);
  if (file == revalidated_files_.end()) {
    return {};
  }
  std::vector<pid_t> thread_ids = find_threads({make_object_range(inode_id)});
  std::erase_if(thread_ids, [&](pid_t thread_id) {
    return thread_id == open.thread_id || replies_.at(thread_id).child_id != inode_id;
  });
  if (thread_ids.empty()) {
    revalidated_files_.erase(file);
    return {};
  }
  PROBE("fuse.open_follows_revalidation");
  if (file->second == 0) {
    file->second = ++last_sequence_;
  }
  hold_request(open);
  invalidate_inodes({}, std::move(thread_ids),
                    [this, inode_id, sequence = file->second,
                     held = open.shared_from_this()](const std::vector<InodeId>&) {
                      if (const auto entry = revalidated_files_.find(inode_id);
                          entry != revalidated_files_.end() && entry->second == sequence) {
                        revalidated_files_.erase(entry);
                      }
                      resume_request_(held, {});
                    });
  return tl::unexpected(Error{kPostponed});
}

// Only a CREATE carries O_TRUNC, and it does not lock the existing file. After ESTALE the kernel
// repeats the call once, and truncates with a SETATTR. Succeeds if that restart is used up.
Result<void> Coherence::restart_truncating_create(Request& request, InodeId inode_id) {
  ASSIGN_OR_RETURN(const SystemCall call, read_system_call(request));
  const auto [entry, is_new] = restarted_calls_.try_emplace(request.thread_id);
  if (std::exchange(entry->second, call.registers) == call.registers && !is_new) {
    return {};
  }
  PROBE("fuse.truncating_create_restarted");
  request.restarts_call = true;
  return make_error(std::errc{ESTALE}, "O_TRUNC needs the lock of inode_id={}", inode_id);
}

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

// Succeeds once the kernel has no page in `range`. None is filled until `request` is answered.
Result<void> Coherence::exclude_pages(Request& request, InodeId inode_id, const ByteRange& range) {
  if (request.file_id != inode_id && request.is_tracked) {
    return make_error(std::errc{ESTALE}, "the target of the request is no longer inode_id={}",
                      request.file_id);
  }
  request.file_id = inode_id;
  if (request.is_held) {
    track_request(request);
  }
  if (std::exchange(request.excludes_fills, true) || !may_have_pages(inode_id, range)) {
    return {};
  }
  hold_request(request);
  drop_pages(inode_id, range,
             [this, held = request.shared_from_this()] { resume_request_(held, {}); });
  return tl::unexpected(Error{kPostponed});
}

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

OpenMode Coherence::open_file(pid_t thread_id, InodeId inode_id, int flags) {
  restarted_calls_.erase(thread_id);
  const OpenMode mode = choose_open_mode(flags);
  if (KernelInode* inode = inodes_.find_inode(inode_id)) {
    ++inode->open_count;
    ++inode->recent_open_count;
    inode->mappable_count += mode.is_mappable ? 1 : 0;
    // The lookup of this call may have instantiated the inode with a size from before a change.
    if (std::exchange(inode->has_long_timeout, false) || !inode->is_size_confirmed) {
      invalidate_attributes(inode_id);
    }
  }
  return mode;
}

// If no refresh can reach the inode, the kernel may ignore the reply and check an outdated mode.
// Without an OPEN to repeat that check, the call restarts, and its next GETATTR confirms the mode.
Result<void> Coherence::check_implicit_open(const Request& request, InodeId inode_id) {
  if (options_.has_open_requests || !has_uncertain_access(inode_id) ||
      inodes_.find_inode(inode_id)->is_directory || kernel_.is_own_thread(request.thread_id)) {
    return {};
  }
  PROBE("fuse.implicit_open_restarted");
  return make_error(std::errc{ESTALE}, "the permissions of inode_id={} are unconfirmed", inode_id);
}

// The kernel has written back the pages of a mapping before it releases the handle.
void Coherence::close_file(InodeId inode_id, const OpenMode& mode) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || inode->open_count == 0) {
    return;  // A FORGET has overtaken this RELEASE.
  }
  inode->mappable_count -= mode.is_mappable && inode->mappable_count != 0 ? 1 : 0;
  if (mode.is_mappable && inode->mappable_count == 0) {
    inode->has_refused_pages = false;
    recent_fills_.erase(inode_id);
    end_reservation(inode_id);
  }
  if (--inode->open_count != 0) {
    return;
  }
  inode->has_extending_write = false;
  end_direct_write(inode_id);
  if (std::exchange(inode->has_recalled_name, false)) {
    inodes_.release_file(inode_id);
    evict_unused_entries();
  }
}

Result<void> Coherence::reserve_pages(client::Operation& operation, InodeId inode_id,
                                      const ByteRange& range) {
  RETURN_IF_ERROR(operation.reserve_pages(inode_id, range.begin, range.end - range.begin));
  reserved_ids_.insert(inode_id);
  // With an outdated size, the kernel also fills pages beyond the end, which an extension keeps.
  const std::optional<client::InodeView> view =
      range.end == 0 ? std::nullopt : operation.peek_attributes(inode_id);
  const uint64_t page_bytes = options_.page_bytes;
  const uint64_t offset = view ? std::max(range.begin, (view->get_size_bytes() + page_bytes - 1) /
                                                           page_bytes * page_bytes)
                               : range.end;
  return offset < range.end ? operation.reserve_pages(inode_id, offset, range.end - offset)
                            : Result<void>();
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

Result<void> Coherence::write_data(Request& request, client::Operation& operation,
                                   std::string_view data, client::WriteOptions options) {
  const InodeId inode_id = request.file_id;
  const ByteRange& range = request.range;
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr) {
    return make_error(std::errc{ESTALE}, "the kernel has forgotten inode_id={}", inode_id);
  }
  if (request.kind == RequestKind::kWriteBack) {
    return write_back_pages(request, operation, data);
  }
  // The kernel passes O_APPEND even with RWF_NOAPPEND. But an append starts at the kernel's size.
  options.is_append = options.is_append && range.begin >= inode->min_size_bytes;
  if (operation.get_pending_mutation() == nullptr) {
    request.is_pending = false;
    RETURN_IF_ERROR(prepare_extension(request, operation, inode_id, range.end));
    RETURN_IF_ERROR(request.kind == RequestKind::kCachedWrite
                        ? prepare_cached_write(request, operation)
                        : prepare_direct_write(request, *inode, options.is_append));
  }
  compare_attributes(operation, inode_id);
  Result<uint64_t> result = operation.write_data(inode_id, range.begin, data, options);
  request.is_pending =
      request.kind == RequestKind::kCachedWrite && operation.get_pending_mutation() != nullptr;
  if (request.kind == RequestKind::kDirectWrite &&
      (result || operation.get_pending_mutation() != nullptr)) {
    track_direct_write(request);
  }
  ASSIGN_OR_RETURN(const uint64_t offset, std::move(result));
  request.is_written = true;
  ++inode->change_count;
  inode->has_extending_write |= range.end > inode->reported.size_bytes;
  inode->reported.size_bytes = std::max(inode->reported.size_bytes, range.end);
  if (inode->open_count == 1) {  // No call on another handle can lower the size later.
    inode->min_size_bytes = std::max(inode->min_size_bytes, range.end);
  }
  if (request.kind == RequestKind::kCachedWrite) {
    finish_cached_write(request, *inode, offset);
    track_split_write(request);
  }
  if (options.mode_bits_to_clear != 0) {
    invalidate_attributes(inode_id);
  }
  return {};
}

// A cached page would hide this write, and a dirty one would undo it. The kernel drops all pages
// before the next read anyway, but not before a load from a mapping.
Result<void> Coherence::prepare_direct_write(Request& request, const KernelInode& inode,
                                             bool is_append) {
  if (must_follow_drain(request)) {
    return postpone_request(request, drain_waiters_);
  }
  if (Activity* activity = find_activity(request.file_id); activity && activity->is_refreshing) {
    return postpone_request(request, activity->waiters);  // Its reply would overtake the refresh.
  }
  return exclude_pages(request, request.file_id,
                       inode.mappable_count == 0 || is_append ? kAllPages : request.range);
}

// A WRITE may wait for a drain or a refresh only if no page job can be waiting for its last page.
Result<void> Coherence::prepare_cached_write(Request& request, client::Operation& operation) {
  const InodeId inode_id = request.file_id;
  const std::optional<ByteRange> page = find_locked_page(request);
  request.has_absent_page = page && (request.has_absent_page || !may_have_pages(inode_id, *page));
  if (!page || request.has_absent_page || !reserved_ids_.contains(inode_id)) {
    if (is_draining(inode_id, Drain::Phase::kPages) && !split_writes_.contains(inode_id)) {
      return postpone_request(request, drain_waiters_);
    }
    if (Activity* activity = find_activity(inode_id); activity && activity->is_refreshing) {
      return postpone_request(request, activity->waiters);
    }
  }
  RETURN_IF_ERROR(reserve_pages(operation, inode_id, {}));
  if (!may_have_refilled_page(request)) {
    return {};
  }
  if (!page) {
    return exclude_pages(request, inode_id, request.range);
  }
  // After the reply, the new size would expose the padding of a refilled last page.
  const uint64_t size_bytes = inodes_.find_inode(inode_id)->reported.size_bytes;
  const uint64_t page_bytes = options_.page_bytes;
  if (request.range.end <= size_bytes || size_bytes % page_bytes == 0 ||
      request.range.begin / page_bytes > size_bytes / page_bytes) {
    return {};
  }
  if (!std::exchange(request.excludes_fills, true)) {
    PROBE("fuse.extension_drops_refilled_page");
    drop_pages(inode_id, {size_bytes, size_bytes + 1}, [this, held = request.shared_from_this()] {
      if (std::erase(polled_requests_, held) != 0) {
        resume_request_(held, {});
      }
    });
  }
  return follow_page_job(request);
}

// Only a mappable handle writes through the page cache.
void Coherence::record_fill(const Request& fill, const KernelInode& inode) {
  if (inode.mappable_count == 0) {
    return;
  }
  RecentFills& fills =
      recent_fills_.try_emplace(fill.file_id, RecentFills{fill.range, fill.thread_id})
          .first->second;
  fills.range = {std::min(fills.range.begin, fill.range.begin),
                 std::max(fills.range.end, fill.range.end)};
  fills.thread_id = fills.thread_id == fill.thread_id ? fill.thread_id : 0;
}

// The kernel unlocks the valid pages of a WRITE before it sends the request. If it then drops one,
// a fill restores the previous data. The fills of the writer itself precede its call.
bool Coherence::may_have_refilled_page(const Request& write) {
  const auto fills = recent_fills_.find(write.file_id);
  const ByteRange& range = write.range;
  if (fills == recent_fills_.end() || range.end <= fills->second.range.begin ||
      fills->second.range.end <= range.begin || !may_have_pages(write.file_id, range)) {
    return false;
  }
  return write.thread_id == 0 || write.thread_id != fills->second.thread_id;
}

// The kernel has copied the data into its pages before it sent the request.
void Coherence::finish_cached_write(const Request& request, KernelInode& inode, uint64_t offset) {
  const InodeId inode_id = request.file_id;
  const Activity* activity = find_activity(inode_id);
  const bool may_be_refilled = may_have_refilled_page(request);
  recent_fills_.erase(inode_id);
  std::ignore = begin_lease_timeout();
  if (request.refuses_stores) {
    discard_pages(inode_id, request.range);
  }
  if (offset != request.range.begin) {
    PROBE("fuse.append_at_stale_offset");
    drop_pages(inode_id, kAllPages, nullptr);
  } else if (request.is_held || may_be_refilled || (activity != nullptr && activity->job_id != 0) ||
             is_draining(inode_id, Drain::Phase::kPages)) {
    // A job may have dropped one of those pages, and a READ filled it with the previous data.
    drop_pages(inode_id, request.range, nullptr);
  } else {
    inode.has_pages = true;
    return;
  }
  activities_.at(inode_id).has_wrong_pages = true;
  invalidate_attributes(inode_id);
}

tl::unexpected<Error> Coherence::make_unreserved_error(InodeId inode_id) {
  return make_error(std::errc::io_error, "the pages of inode_id={} are not reserved", inode_id);
}

// Without a reservation, only the pages that a held WRITE has filled can be dirty and current.
Result<void> Coherence::write_back_pages(Request& request, client::Operation& operation,
                                         std::string_view data) {
  const InodeId inode_id = request.file_id;
  const Activity* activity = find_activity(inode_id);
  const auto has_filled_pages = [&](const RequestPointer& write) {
    return write->kind == RequestKind::kCachedWrite && write->range.begin <= request.range.begin &&
           request.range.end <= write->range.end;
  };
  Result<uint64_t> result = make_unreserved_error(inode_id);
  if (!request.refuses_stores && !discarding_ids_.contains(inode_id) &&
      (reserved_ids_.contains(inode_id) ||
       (activity != nullptr && std::ranges::any_of(activity->held_requests, has_filled_pages)))) {
    result = operation.write_data(inode_id, request.range.begin, data, {.is_write_back = true});
  }
  if (result) {
    ++inodes_.find_inode(inode_id)->change_count;
    return {};
  }
  if (result.error().code != client::kWouldBlock) {
    const bool has_session_ended = activity != nullptr && activity->has_lost_reservation;
    report_lost_pages(inode_id, has_session_ended ? std::nullopt : std::optional(result.error()));
  }
  return tl::unexpected(std::move(result.error()));
}

Result<void> Coherence::allocate_range(client::Operation& operation, InodeId inode_id,
                                       uint64_t offset, uint64_t size_bytes,
                                       const client::AllocationOptions& options) {
  compare_attributes(operation, inode_id);
  RETURN_IF_ERROR(operation.allocate_range(inode_id, offset, size_bytes, options));
  if (KernelInode* inode = inodes_.find_inode(inode_id)) {
    ++inode->change_count;
    if (!options.keeps_size) {
      inode->reported.size_bytes = std::max(inode->reported.size_bytes, offset + size_bytes);
    }
  }
  if (options.mode_bits_to_clear != 0) {
    invalidate_attributes(inode_id);
  }
  return {};
}

}  // namespace epochfs::fuse
