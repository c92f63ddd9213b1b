// FALLOCATE.
//
// After the reply to a hole punch, the kernel removes the pages of the hole, even dirty ones, until
// it finds none. It does not block page faults meanwhile, and sleeps on their fills.

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr uint64_t kMaxErasedBytes = kMiB;

}  // namespace

Result<void> Coherence::allocate_range(Request& request, client::Operation& operation,
                                       uint64_t offset, uint64_t size_bytes,
                                       const client::AllocationOptions& options) {
  const InodeId inode_id = request.file_id;
  const ByteRange range{offset, offset + size_bytes};
  if (!std::exchange(request.holds_inode_lock, true)) {
    end_locked_resize(inode_id);
  }
  RETURN_IF_ERROR(prepare_extension(request, operation, inode_id, range.end));
  const bool is_new_punch = options.is_zeroing && operation.get_pending_mutation() == nullptr;
  Result<std::shared_ptr<const Punch>> punch =
      is_new_punch ? prepare_punch(request, operation, range) : nullptr;
  const Result<void> result = punch.and_then([&](const auto&) {
    compare_attributes(operation, inode_id);
    return operation.allocate_range(inode_id, offset, size_bytes, options);
  });
  request.is_loading = !result && !operation.depends_on_other_clients();
  record_announced_request(request, !result && !request.is_loading);
  if (result || operation.get_pending_mutation() != nullptr) {
    track_locked_resize(request, options.keeps_size ? 0 : range.end);
    if (is_new_punch) {
      locked_resizes_.at(inode_id).punch = *punch;
    }
    if (locked_resizes_.at(inode_id).punch) {
      watch_locked_resize(inode_id);
    }
  }
  RETURN_IF_ERROR(result);
  if (KernelInode* inode = inodes_.find_inode(inode_id)) {
    ++inode->change_count;
    if (!options.keeps_size) {
      inode->reported.size_bytes = std::max(inode->reported.size_bytes, range.end);
    }
  }
  if (options.mode_bits_to_clear != 0) {
    record_cleared_mode_bits(inode_id);
  }
  return {};
}

// Returns null if no mapping can store to the file. The write-back of a page that was filled
// earlier would restore the erased data, so the pages are dropped first.
Result<std::shared_ptr<const Coherence::Punch>> Coherence::prepare_punch(
    Request& request, client::Operation& operation, const ByteRange& range) {
  const InodeId inode_id = request.file_id;
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || inode->mappable_count == 0) {
    return nullptr;
  }
  RETURN_IF_ERROR(prepare_last_fill(operation, inode_id, /*size_bytes=*/0));
  RETURN_IF_ERROR(exclude_pages(request, inode_id, range));
  const uint64_t page_bytes = options_.page_bytes;
  Punch punch{range, (range.begin + page_bytes - 1) / page_bytes * page_bytes};
  const uint64_t end_offset =
      std::min(range.end / page_bytes * page_bytes, punch.erased_offset + kMaxErasedBytes);
  if (punch.erased_offset < end_offset &&
      (inode->may_be_mapped ||
       has_held_request(
           inode_id, [](const Request& other) { return other.kind == RequestKind::kPageFill; }))) {
    ASSIGN_OR_RETURN(punch.erased_data, operation.read_data(inode_id, punch.erased_offset,
                                                            end_offset - punch.erased_offset));
  }
  return std::make_shared<const Punch>(std::move(punch));
}

// The last step of a fill with `data`. A store that follows a load of the hole must not be removed,
// so the fill waits until the punch has returned. If the punch sleeps on a fill, one page at a time
// gets its previous content instead, so that its stores precede the punch. Either the kernel
// removes that page, or the daemon does while the punch still sleeps.
Result<void> Coherence::fill_during_punch(Request& fill, std::string& data) {
  const InodeId inode_id = fill.file_id;
  const auto entry = locked_resizes_.find(inode_id);
  const Punch* punch = entry == locked_resizes_.end() ? nullptr : entry->second.punch.get();
  if (punch == nullptr || fill.range.end <= punch->range.begin ||
      punch->range.end <= fill.range.begin) {
    return {};
  }
  const SystemCall call = kernel_.read_system_call(entry->second.thread_id);
  // The first poll lets the earlier replies reach the kernel.
  if (!std::exchange(fill.follows_punch, true) || call.kind == SystemCallKind::kRunning) {
    return poll_request(fill);
  }
  if (!call.is_punching_pages) {
    return follow_resize(fill, inode_id, entry->second);
  }
  if (fill.range.end - fill.range.begin > options_.page_bytes) {
    return make_error(std::errc::interrupted, "a read-ahead of inode_id={} blocks a hole punch",
                      inode_id);
  }
  if (const uint64_t offset = fill.range.begin - punch->erased_offset;
      offset < punch->erased_data.size()) {
    PROBE("fuse.fill_precedes_punch");
    punch->erased_data.copy(data.data(), data.size(), offset);
    activities_.at(inode_id).erased_page = fill.range;
    post_task([this, inode_id, range = fill.range] {
      drop_pages(inode_id, range, [this, inode_id] {
        activities_.at(inode_id).erased_page.reset();
        update_activity(inode_id);
      });
    });
  }
  return {};
}

// Returns `data` with zeros in place of the page that fill_during_punch has filled, if it has that.
std::optional<std::string> Coherence::clear_erased_page(const Request& write_back,
                                                        std::string_view data) {
  const Activity* activity = find_activity(write_back.file_id);
  if (activity == nullptr || !activity->erased_page) {
    return std::nullopt;
  }
  const uint64_t offset = activity->erased_page->begin - write_back.range.begin;
  if (offset >= data.size()) {
    return std::nullopt;
  }
  const uint64_t size_bytes = std::min(options_.page_bytes, data.size() - offset);
  return std::string(data).replace(offset, size_bytes, size_bytes, '\0');
}

}  // namespace epochfs::fuse
