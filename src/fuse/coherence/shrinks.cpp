// A refresh that lowers the size of a watched file without its lease.

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "model/limits.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kShrinkPollInterval = std::chrono::milliseconds(2);
// After this long, a refresh counts as blocked by a held request, if there is one.
constexpr Duration kShrinkTimeout = std::chrono::seconds(1);

}  // namespace

// No notification lowers the size, so this starts a refresh whose GETATTR needs no lease.
void AttributeCoherence::start_shrink(InodeId inode_id, const proto::Status& status,
                                      const Task& on_done) {
  PROBE("fuse.size_lowered");
  record_size(*inodes_.find_inode(inode_id), status.size_bytes());
  const auto file = std::make_shared<ShrunkFile>();
  file->object.set_inode_id(inode_id);
  *file->object.mutable_status() = status;
  start_refresh(inode_id, /*thread_id=*/0);
  refreshes_.at(inode_id).shrunk_file = file;
  poll_shrink(file, runtime_.get_time() + kShrinkTimeout, recalls_.get_update_deadline(), on_done);
}

// The refresh can need a page or the lock of a directory, whose holder may be waiting for the
// writer.
void AttributeCoherence::poll_shrink(const std::shared_ptr<ShrunkFile>& file, TimePoint stall_time,
                                     TimePoint deadline, const Task& on_done) {
  const Refresh& refresh = get_refresh(file->object.inode_id());
  if (refresh.shrunk_file == file) {
    if ((refresh.call_count != 0 || pages_.has_page_job(file->object.inode_id())) &&
        runtime_.get_time() < (requests_.get_held_count() != 0 ? stall_time : deadline)) {
      start_timer(kShrinkPollInterval,
                  [=, this] { poll_shrink(file, stall_time, deadline, on_done); });
      return;
    }
    refreshes_.at(file->object.inode_id()).shrunk_file = nullptr;
  }
  on_done();
}

// The reply has no timeout, so the kernel uses only its size, mode, owner and link count.
std::optional<AttributeReply> AttributeCoherence::make_shrink_reply(const Request& request,
                                                                    client::Operation& operation,
                                                                    InodeId inode_id) {
  const Refresh& refresh = get_refresh(inode_id);
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (refresh.shrunk_file == nullptr || inode == nullptr || refresh.call_count != 1 ||
      !requests_.get_held_requests(inode_id).empty() ||
      refresh.shrunk_file->object.status().size_bytes() != inode->reported.size_bytes ||
      operation.peek_attributes(inode_id)) {
    return std::nullopt;
  }
  proto::Access& access = *refresh.shrunk_file->object.mutable_access();
  access.set_type(proto::FILE_TYPE_REGULAR);
  access.set_mode(inode->reported.mode);
  access.set_user_id(inode->reported.user_id);
  access.set_group_id(inode->reported.group_id);
  access.mutable_parent_ids()->Resize(static_cast<int>(inode->reported_link_count), 0);
  resizes_.track_refresh_resize(request, inode_id, inode->reported.size_bytes);
  refreshes_.at(inode_id).is_answered = refresh.is_running;
  return AttributeReply{
      {inode_id, &access, &refresh.shrunk_file->object.status(), /*is_status_leased=*/false}};
}

// Returns the data for a `fill` that ends beyond a shrinking file. It needs no lease, and lets the
// kernel's truncation return before the file can grow.
Result<std::optional<std::string>> AttributeCoherence::fill_beyond_shrink(Request& fill) {
  const InodeId inode_id = fill.file_id;
  const Refresh& refresh = get_refresh(inode_id);
  if (refresh.shrunk_file == nullptr || !refresh.shrunk_file->object.has_access()) {
    return std::nullopt;
  }
  const uint64_t size_bytes = refresh.shrunk_file->object.status().size_bytes();
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  if (fill.range.end <= size_bytes || inode.reported.size_bytes != size_bytes) {
    return std::nullopt;
  }
  if (refresh.is_running) {
    return requests_.poll_request(fill);
  }
  if (!inode.is_size_confirmed) {
    return std::nullopt;
  }
  std::optional<std::string> data(std::in_place);
  if (fill.range.begin < size_bytes) {
    // The kernel repeats a failed read-ahead page by page.
    if (fill.range.end - fill.range.begin > options_.page_bytes) {
      return make_error(std::errc::interrupted, "inode_id={} is shrinking", inode_id);
    }
    if (inode.mappable_count != 0) {  // A store to the page would need the lease.
      return std::nullopt;
    }
    ASSIGN_OR_RETURN(data, read_last_page(fill, refresh.shrunk_file));
  }
  if (data) {
    PROBE("fuse.fill_beyond_shrink");
    post_task(
        [this, inode_id, range = fill.range] { pages_.drop_pages(inode_id, range, nullptr); });
  }
  return data;
}

// `fill` polls, because the shrink or the session can end before the reply.
Result<std::optional<std::string>> AttributeCoherence::read_last_page(
    Request& fill, const std::shared_ptr<ShrunkFile>& file) {
  if (file->has_block_reply) {
    return file->last_page;
  }
  if (!std::exchange(file->has_block_request, true)) {
    client_->read_committed_block(
        fill.file_id, file->object.status(),
        [file, offset = fill.range.begin](const std::string* block) {
          file->has_block_reply = true;
          if (block != nullptr) {
            file->last_page.emplace(block->substr(std::min(offset % kBlockBytes, block->size())))
                .resize(file->object.status().size_bytes() - offset);
          }
        });
  }
  return requests_.poll_request(fill);
}

}  // namespace epochfs::fuse
