// The size of an open file that another client has changed. That client keeps its lease until the
// update is answered, so no step may wait for that lease.

#include <chrono>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "runtime/timer.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSizePollInterval = std::chrono::milliseconds(2);
// After this long, a refresh counts as blocked by a held request, if there is one.
constexpr Duration kShrinkTimeout = std::chrono::seconds(1);

}  // namespace

void Coherence::update_size(InodeId inode_id, const Task& on_done) {
  // Without OPEN requests, only a FORGET shows that a file is closed.
  if (!options_.has_open_requests) {
    kernel_.release_inodes({{.inode_id = inode_id}});
  }
  // The check of a restricted credential's path recalls ancestors, which a cut office can hold.
  const Task answer_once = [pending = std::make_shared<Task>(on_done)] {
    if (*pending) {
      std::exchange(*pending, nullptr)();
    }
  };
  const auto timeout = std::make_shared<Timer>(runtime_);
  timeout->start_once(get_update_deadline() - runtime_.get_time(),
                      lifetime_.guard_callback(answer_once));
  client_->read_committed_status(
      inode_id, lifetime_.guard_callback(
                    [=, this, read_sequence = last_sequence_](const proto::Status* status) {
                      timeout->cancel();
                      apply_committed_size(inode_id, read_sequence, answer_once, status);
                    }));
}

void Coherence::apply_committed_size(InodeId inode_id, uint64_t read_sequence, const Task& on_done,
                                     const proto::Status* status) {
  KernelInode* inode = inodes_.find_inode(inode_id);
  if (status == nullptr) {
    update_access(inode_id, [] {});
  }
  if (inode == nullptr || status == nullptr || inode->has_pages) {
    on_done();  // A page was filled at the current size.
    return;
  }
  // This client may have had the lease meanwhile, and changed the size.
  if (inode->invalidation_id > read_sequence || invalidations_.contains(inode->invalidation_id) ||
      is_raising_size(inode_id)) {
    runtime_.start_timer(kSizePollInterval,
                         lifetime_.guard_callback([=, this] { update_size(inode_id, on_done); }));
    return;
  }
  const uint64_t size_bytes = status->size_bytes();
  if (size_bytes < inode->reported.size_bytes || (inode->has_shrunk && !inode->is_size_confirmed)) {
    if ((size_bytes % options_.page_bytes == 0 || !inode->may_be_mapped) &&
        find_activity(inode_id) == nullptr && !has_resize(inode_id)) {
      start_shrink(inode_id, *status, on_done);
      return;
    }
    // The kernel's truncation could sleep on a page whose request needs the lease, and then remove
    // the data of the next extension.
    update_access(inode_id, [] {});
  } else {
    record_size(*inode, size_bytes);
  }
  if (size_bytes == 0) {
    on_done();
    return;
  }
  PROBE("fuse.size_raised");
  inode->has_refreshed_size |= !inode->is_size_confirmed;
  raise_size(inode_id, size_bytes, [=, this] {
    record_raised_size(inode_id);
    post_task(on_done);
  });
}

// No notification lowers the size, so this starts a refresh whose GETATTR needs no lease.
void Coherence::start_shrink(InodeId inode_id, const proto::Status& status, const Task& on_done) {
  PROBE("fuse.size_lowered");
  record_size(*inodes_.find_inode(inode_id), status.size_bytes());
  const auto file = std::make_shared<proto::Object>();
  file->set_inode_id(inode_id);
  *file->mutable_status() = status;
  start_refresh(inode_id, /*thread_id=*/0);
  activities_.at(inode_id).shrunk_file = file;
  poll_shrink(file, runtime_.get_time() + kShrinkTimeout, get_update_deadline(), on_done);
}

// The refresh can need a page or the lock of a directory, whose holder may be waiting for the
// writer.
void Coherence::poll_shrink(const std::shared_ptr<proto::Object>& file, TimePoint stall_time,
                            TimePoint deadline, const Task& on_done) {
  Activity* activity = find_activity(file->inode_id());
  if (activity != nullptr && activity->shrunk_file == file) {
    if ((activity->refresh_call_count != 0 || activity->job_id != 0) &&
        runtime_.get_time() < (held_request_count_ != 0 ? stall_time : deadline)) {
      runtime_.start_timer(kSizePollInterval, lifetime_.guard_callback([=, this] {
        poll_shrink(file, stall_time, deadline, on_done);
      }));
      return;
    }
    activity->shrunk_file = nullptr;
  }
  on_done();
}

// The reply has no timeout, so the kernel uses only its size, mode, owner and link count.
std::optional<AttributeReply> Coherence::make_shrink_reply(const Request& request,
                                                           client::Operation& operation,
                                                           InodeId inode_id) {
  Activity* activity = find_activity(inode_id);
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (activity == nullptr || activity->shrunk_file == nullptr || inode == nullptr ||
      activity->refresh_call_count != 1 || !activity->held_requests.empty() ||
      activity->shrunk_file->status().size_bytes() != inode->reported.size_bytes ||
      operation.peek_attributes(inode_id)) {
    return std::nullopt;
  }
  proto::Access& access = *activity->shrunk_file->mutable_access();
  access.set_type(proto::FILE_TYPE_REGULAR);
  access.set_mode(inode->reported.mode);
  access.set_user_id(inode->reported.user_id);
  access.set_group_id(inode->reported.group_id);
  access.mutable_parent_ids()->Resize(static_cast<int>(inode->reported_link_count), 0);
  refresh_resizes_[inode_id] = {request.kind, request.arrival_sequence, inode->reported.size_bytes,
                                request.thread_id};
  activity->is_refresh_answered = activity->is_refreshing;
  return AttributeReply{
      {inode_id, &access, &activity->shrunk_file->status(), /*is_status_leased=*/false}};
}

// Returns whether `fill` lies beyond the end of a shrinking file. Its empty reply needs no lease,
// and lets the kernel's truncation return before the file can grow.
Result<bool> Coherence::fill_beyond_shrink(Request& fill) {
  const InodeId inode_id = fill.file_id;
  const Activity* activity = find_activity(inode_id);
  if (activity == nullptr || activity->shrunk_file == nullptr ||
      !activity->shrunk_file->has_access()) {
    return false;
  }
  const uint64_t size_bytes = activity->shrunk_file->status().size_bytes();
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  if (fill.range.end <= size_bytes || inode.reported.size_bytes != size_bytes) {
    return false;
  }
  if (activity->is_refreshing) {
    return poll_request(fill);
  }
  const bool is_last_page =
      fill.range.begin < size_bytes && fill.range.end - fill.range.begin <= options_.page_bytes;
  if (!inode.is_size_confirmed || is_last_page) {
    return false;
  }
  if (fill.range.begin < size_bytes) {  // The kernel repeats a failed read-ahead page by page.
    return make_error(std::errc::interrupted, "inode_id={} is shrinking", inode_id);
  }
  PROBE("fuse.fill_beyond_shrink");
  post_task([this, inode_id, range = fill.range] { drop_pages(inode_id, range, nullptr); });
  return true;
}

}  // namespace epochfs::fuse
