// The space of a cached write.
//
// The kernel copies the data into its pages before it sends the WRITE. Mappings can store to those
// pages, and the write-back of a dirty one applies the data even if the WRITE fails. So the
// announcement reserves them like a fill, and fails the call if it cannot. No store or write-back
// reaches a page beyond the kernel's size, so the WRITE itself obtains the space of an extension.

#include <sys/syscall.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/coherence/page_ranges.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/thread_status.h"
#include "fuse/process/write_calls.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSpaceRetryInterval = std::chrono::seconds(1);

bool lacks_space(const Result<void>& result) {
  return !result && result.error().code == std::errc::no_space_on_device;
}

}  // namespace

// Sets `request.writing_call` and `request.write_range` if the call may write into a hole.
Result<void> WriteCoherence::find_write_range(Request& request, InodeId inode_id) {
  if (request.is_classified || inodes_.find_inode(inode_id)->mappable_count == 0 ||
      !client_->may_have_holes(inode_id)) {
    return {};
  }
  const SystemCall call = kernel_.read_system_call(request.thread_id);
  if (call.kind == SystemCallKind::kRunning) {
    start_timer(kSleepPollInterval, requests_.make_resume_task(request));
    return tl::unexpected(Error{kPostponed});
  }
  request.is_classified = true;
  const CallRegisters registers = parse_call_registers(call.registers).value_or(CallRegisters{});
  if (call.data_change == DataChange::kNone || call.data_change == DataChange::kAppend ||
      registers.number == SYS_fallocate) {
    return {};
  }
  request.writing_call = std::make_shared<SystemCall>(call);
  const auto read_range = std::bind_front(read_write_range, request.thread_id, registers);
  if (!is_vectored_write(registers)) {
    request.write_range = read_range();
    return {};
  }
  const auto range = std::make_shared<std::optional<ByteRange>>();
  kernel_.run_inspection([=] { *range = read_range(); },
                         [&request, range, resume = requests_.make_resume_task(request)] {
                           request.write_range = *range;
                           resume();
                         });
  return tl::unexpected(Error{kPostponed});
}

// Follows record_announcement in the same attempt. Returns false if the call must fail.
Result<bool> WriteCoherence::reserve_announced_write(Request& request, client::Operation& operation,
                                                     InodeId inode_id) {
  if (!request.writing_call || !pages_.has_reservation(inode_id) ||
      !client_->may_have_holes(inode_id)) {
    return true;
  }
  Result<void> result = operation.reserve_write(inode_id, request.write_range);
  if (result && !request.write_range && resizes_.find_announced_write(inode_id) != nullptr) {
    resizes_.set_unknown_range(inode_id, true);
  }
  if (lacks_space(result) && !request.write_range) {
    if (client_->get_overdraft_state(inode_id) != proto::OVERDRAFT_EXHAUSTED) {
      result = admit_unreserved_write(request, inode_id);
    } else {
      request.write_range = {0, inodes_.find_inode(inode_id)->reported.size_bytes};
      result = operation.reserve_write(inode_id, request.write_range);
    }
  }
  const bool is_waiting =
      !result && (result.error().code == client::kWouldBlock || result.error().code == kPostponed);
  if (!is_waiting && !lacks_space(result)) {
    return true;  // The WRITE reports any other error.
  }
  resizes_.end_announced_write(inode_id);  // No drain may wait for space.
  if (is_waiting) {
    PROBE("fuse.announcement_waits_for_space");
    record_announcing_call(request, inode_id, *request.writing_call);
    return tl::unexpected(std::move(result.error()));
  }
  PROBE("fuse.announced_write_lacks_space");
  refuse_announced_write(request, inode_id, std::errc::no_space_on_device);
  return false;
}

// The reply to `write` lets the kernel copy the next part of its call. If the range of that call is
// unknown, `write` takes the held space, and the same amount is held again.
Result<void> WriteCoherence::reserve_next_part(Request& write, client::Operation& operation) {
  const InodeId inode_id = write.file_id;
  const Resize* call = resizes_.find_announced_write(inode_id);
  if (call == nullptr || !call->has_unknown_range) {
    return {};
  }
  RETURN_IF_ERROR(operation.reserve_write(inode_id, write.range));
  if (write.range.end >= inodes_.find_inode(inode_id)->reported.size_bytes) {
    return {};
  }
  if (Result<void> result = operation.reserve_write(inode_id, std::nullopt); !lacks_space(result)) {
    return result;
  }
  RETURN_IF_ERROR(admit_unreserved_write(write, inode_id));
  resizes_.set_unknown_range(inode_id, false);
  return {};
}

// Admits a write without space, whose unknown range may need none. Its pages are dropped before the
// copy, and the overdraft covers later stores to them, because one file at a time has such pages.
Result<void> WriteCoherence::admit_unreserved_write(Request& request, InodeId inode_id) {
  if (unreserved_write_.first != 0 && unreserved_write_.first != inode_id) {
    return requests_.poll_request(request);
  }
  if (!std::exchange(request.has_dropped_pages, true)) {
    if (request.kind == RequestKind::kCachedWrite) {
      pages_.drop_pages(inode_id, kAllPages, nullptr);
      request.is_loading = true;
      pages_.drop_unlocked_pages(request);
    } else {
      pages_.drop_pages(inode_id, kAllPages, requests_.make_resume_task(request));
    }
    return tl::unexpected(Error{kPostponed});
  }
  PROBE("fuse.unreserved_write_admitted");
  written_back_ranges_.clear();
  record_unreserved_write(inode_id, request.arrival_sequence);
  return {};
}

// A write that sleeps on its buffer would make the shard wait for its held space until the timeout
// of the recall. Returns whether it continues without that space, as after admit_unreserved_write.
bool WriteCoherence::release_stalled_write(InodeId inode_id) {
  const Resize* write = resizes_.find_announced_write(inode_id);
  if (write == nullptr || !write->has_unknown_range || unreserved_write_.first != 0 ||
      client_->get_overdraft_state(inode_id) == proto::OVERDRAFT_EXHAUSTED) {
    return false;
  }
  PROBE("fuse.stalled_write_released");
  resizes_.set_unknown_range(inode_id, false);
  written_back_ranges_ = resizes_.take_written_back_ranges(inode_id);
  pages_.drop_pages(inode_id, kAllPages, nullptr);
  record_unreserved_write(inode_id, write->sequence);
  return true;
}

void WriteCoherence::record_unreserved_write(InodeId inode_id, uint64_t sequence) {
  unreserved_write_ = {inode_id, sequence};
  kernel_.pass_inode_lock(inode_id, [this, write = unreserved_write_] {
    pages_.drop_pages(write.first, kAllPages, [this, write] {
      if (unreserved_write_ == write) {
        unreserved_write_ = {};
      }
    });
  });
}

void WriteCoherence::record_write_back(const Request& write_back, std::string_view data) {
  const ByteRange& range = write_back.range;
  resizes_.record_written_back_range(write_back);
  if (unreserved_write_.first != write_back.file_id) {
    return;
  }
  add_range(written_back_ranges_, range);
  for (const RequestPointer& write : requests_.get_held_requests(write_back.file_id)) {
    if (write->kind != RequestKind::kCachedWrite || may_have_refilled_page(*write)) {
      continue;
    }
    for (uint64_t offset = range.begin; offset < range.end; offset += options_.page_bytes) {
      const uint64_t begin = std::max(offset, write->range.begin);
      const uint64_t end = std::min({offset + options_.page_bytes, range.end, write->range.end});
      if (begin < end) {
        write->written_back_parts[begin - write->range.begin] =
            data.substr(begin - range.begin, end - begin);
      }
    }
  }
}

// Follows the ENOSPC of `range`, a prefix of `write`, and returns whether `write` will be resumed.
// The write-back of a dirty page applies the data below the kernel's size even after an error.
// Restoring the previous bytes would undo stores, so the count must include each such page.
bool WriteCoherence::retry_refused_write(Request& write, const ByteRange& range) {
  uint64_t end_offset = inodes_.find_inode(write.file_id)->reported.size_bytes;
  if (range.end <= end_offset) {
    if (unreserved_write_.first != write.file_id || write.may_overdraw) {
      return false;
    }
    if (!std::exchange(write.has_dropped_refused_pages, true)) {
      write.is_loading = true;
      pages_.drop_unlocked_pages(write);
      return true;
    }
    const uint64_t exposed_end_offset = find_exposed_end_offset(write, range);
    // After a full count, the kernel would copy a further part that no overdraft covers.
    if (exposed_end_offset == write.range.end && exposed_end_offset < end_offset &&
        client_->get_overdraft_state(write.file_id) == proto::OVERDRAFT_EXHAUSTED) {
      PROBE("fuse.exposed_write_waits_for_space");
      write.is_loading = false;
      start_timer(kSpaceRetryInterval, requests_.make_resume_task(write));
      return true;
    }
    end_offset = exposed_end_offset;
    write.may_overdraw = true;
  }
  if (end_offset <= range.begin) {
    return false;
  }
  if (end_offset < write.range.end) {
    PROBE("fuse.refused_write_shortened");
    write.short_write_bytes = end_offset - range.begin;
  }
  write.is_loading = true;
  post_task(requests_.make_resume_task(write));
  return true;
}

// Returns the end of the last page in `range` that has been written back or may still be, or 0.
// After drop_unlocked_pages, only a partial last page that a fill has made valid can be dirty.
uint64_t WriteCoherence::find_exposed_end_offset(const Request& write, const ByteRange& range) {
  if (const std::optional<ByteRange> page = pages_.find_locked_page(write);
      page && page->begin < range.end && pages_.may_have_pages(write.file_id, *page) &&
      overlaps_any(filled_ranges_[write.file_id], *page)) {
    return range.end;
  }
  uint64_t end_offset = 0;
  for (const ByteRange& written_range : written_back_ranges_) {
    if (are_overlapping(written_range, range)) {
      end_offset = std::max(end_offset, std::min(written_range.end, range.end));
    }
  }
  return end_offset;
}

}  // namespace epochfs::fuse
