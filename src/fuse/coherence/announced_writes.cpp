// Announced writes.
//
// A cached write zeroes the pages from the kernel's size up to its offset, and copies its data into
// pages, before it sends a WRITE. But first, file_remove_privs requests the file capabilities, as
// it does for fallocate. That GETXATTR announces the call: it waits until the file is reserved and
// the kernel's size is current, and both then stay until the call has returned.
//
// A truncation, chown or getxattr sends the same request. The daemon identifies the call only if
// it would have to wait, or if the file may have holes.

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/call_registers.h"
#include "fuse/process/process_memory.h"
#include "fuse/process/thread_status.h"
#include "fuse/process/write_calls.h"

namespace epochfs::fuse {
namespace {

// Each drop in exclude_readers admits further fills, which read-aheads can request without end.
constexpr uint8_t kMaxDropCount = 200;

bool is_fill(const Request& request) { return request.kind == RequestKind::kPageFill; }

}  // namespace

Result<bool> WriteCoherence::announce_write(Request& request, client::Operation& operation,
                                            InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || inode->open_count == 0) {
    return true;
  }
  if (request.precedes_truncation) {
    return exclude_truncated_pages(request, inode_id).map([] { return true; });
  }
  // notify_change repeats the GETXATTR before it sends the REMOVEXATTR.
  if (const auto state = append_states_.find(inode_id);
      state != append_states_.end() && state->second.refusal_code != std::errc{} &&
      state->second.refused_thread_id == request.thread_id) {
    return false;
  }
  RETURN_IF_ERROR(find_write_range(request, inode_id));
  ASSIGN_OR_RETURN(const bool is_accepted, admit_announcement(request, operation, inode_id));
  return is_accepted ? reserve_announced_write(request, operation, inode_id) : false;
}

Result<bool> WriteCoherence::admit_announcement(Request& request, client::Operation& operation,
                                                InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (!request.data_change && is_ready_for_write(operation, inode_id)) {
    record_announcement(request, inode_id, inode->reported.size_bytes);
    return true;
  }
  RETURN_IF_ERROR(classify_announcement(request, inode_id));
  if (request.data_change == DataChange::kNone) {
    return follow_restarted_drain(request, inode_id).map([] { return true; });
  }
  if (inode->mappable_count != 0) {
    return prepare_announced_write(request, operation, inode_id);
  }
  // A fallocate through a direct handle, or an unknown call.
  RETURN_IF_ERROR(attributes_.confirm_size(request, operation, inode_id));
  record_announcement(request, inode_id, inode->reported.size_bytes);
  return true;
}

bool WriteCoherence::is_ready_for_write(client::Operation& operation, InodeId inode_id) {
  const std::optional<client::InodeView> view = operation.peek_attributes(inode_id);
  if (!view || !view->is_status_leased || attributes_.would_resize(*view) ||
      resizes_.find_refresh_resize(inode_id) != nullptr || attributes_.is_raising_size(inode_id)) {
    return false;
  }
  // Only the next holder of the inode's lock may replace that announcement.
  if (const Resize* write = resizes_.find_announced_write(inode_id);
      write != nullptr &&
      (write->is_misplaced || write->has_unknown_data || write->has_outlasted_lease)) {
    return false;
  }
  const auto state = append_states_.find(inode_id);
  return inodes_.find_inode(inode_id)->mappable_count == 0 ||
         (pages_.has_reservation(inode_id) && !recalls_.is_lease_ending() &&
          !recalls_.is_draining(inode_id, Drain::Phase::kResizes) && !has_erased_page(inode_id) &&
          (state == append_states_.end() || state->second.raise_sequence == 0));
}

Result<void> WriteCoherence::classify_announcement(Request& request, InodeId inode_id) {
  if (request.data_change) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.read_system_call(request));
  record_announcing_call(request, inode_id, call);
  if (parse_call_registers(call.registers).value_or(CallRegisters{}).number != SYS_io_submit) {
    return {};
  }
  const auto is_append = std::make_shared<std::optional<bool>>();
  kernel_.run_inspection(
      [=] { *is_append = is_submitted_append(call.thread_id, inode_id, std::nullopt); },
      [&request, is_append, resume = requests_.make_resume_task(request)] {
        if (*is_append == false) {
          request.data_change = DataChange::kAtOffset;
        }
        resume();
      });
  return tl::unexpected(Error{kPostponed});
}

void WriteCoherence::record_announcing_call(Request& request, InodeId inode_id,
                                            const SystemCall& call) {
  request.data_change = request.data_change.value_or(call.data_change);
  request.has_direct_flag = call.has_direct_flag;
  if (call.is_write) {
    resizes_.record_lock_holder(request, inode_id);
  } else if (call.data_change == DataChange::kUnknown) {
    request.file_id = inode_id;
    if (request.is_held) {
      requests_.track_request(request);
    }
  }
}

Result<bool> WriteCoherence::prepare_announced_write(Request& request, client::Operation& operation,
                                                     InodeId inode_id) {
  // A drain waits only for a write that arrived before it, so a series of writes cannot starve it.
  // But it could wait for the lock of an unknown call, which it has passed only in its last phase.
  const bool may_overtake = request.thread_id == append_states_[inode_id].refused_thread_id;
  const Resize* own = resizes_.find_announced_write(inode_id);
  const bool is_awaited = own != nullptr && own->sequence == request.arrival_sequence;
  if (!is_awaited && std::ranges::any_of(recalls_.get_drains(), [&](const Drain& drain) {
        const bool follows_drain =
            request.holds_inode_lock
                ? drain.phase >= Drain::Phase::kPages ||
                      (drain.start_sequence < request.arrival_sequence && !may_overtake)
                : drain.phase == Drain::Phase::kWriteBacks;
        return drain.contains_inode(inode_id) && (follows_drain || drain.postpones_announcements());
      })) {
    return recalls_.wait_for_drain(request);
  }
  if (is_awaited && (!pages_.has_reservation(inode_id) || recalls_.is_lease_ending())) {
    resizes_.end_announced_write(inode_id);
    return requests_.poll_request(request);
  }
  if (recalls_.is_lease_ending() || has_erased_page(inode_id)) {
    return requests_.poll_request(request);
  }
  RETURN_IF_ERROR(prepare_last_fill(operation, inode_id, /*size_bytes=*/0));
  ASSIGN_OR_RETURN(const client::InodeView view, operation.get_access_attributes(inode_id));
  RETURN_IF_ERROR(resizes_.prepare_extension(request, operation, inode_id, UINT64_MAX));

  // An append has already taken its offset from the kernel's size. While that size stays, no read
  // reaches the pages into which it copies. But a fill by another thread could block it.
  KernelInode& inode = *inodes_.find_inode(inode_id);
  const bool is_append = request.data_change == DataChange::kAppend;
  const bool may_have_readers =
      request.needs_current_offset ||
      append_states_[inode_id].reader_thread_id.value_or(request.thread_id) != request.thread_id;
  if (const AppendState& state = append_states_[inode_id];
      is_append && attributes_.would_resize(view) && state.raise_sequence == 0 &&
      !state.has_size_waiter && !may_have_readers && !attributes_.is_raising_size(inode_id) &&
      !pages_.may_have_pages(inode_id) && !requests_.has_held_request(inode_id, is_fill) &&
      state.reading_thread_ids.size() == state.reading_thread_ids.count(request.thread_id)) {
    record_size(inode, view.get_size_bytes());
    record_announcement(request, inode_id, inode.min_size_bytes, /*is_misplaced=*/true);
    return true;
  }
  RETURN_IF_ERROR(attributes_.confirm_size(request, operation, inode_id));
  if (attributes_.is_raising_size(inode_id)) {  // A refresh can confirm the size before its record.
    return requests_.wait_for_activity(request, inode_id);
  }
  AppendState& state = append_states_[inode_id];
  request.may_be_misplaced |= state.raise_sequence != 0 && inode.may_append_over_data() &&
                              request.data_change != DataChange::kAtOffset &&
                              std::ranges::count(state.informed_thread_ids, request.thread_id) == 0;
  if (request.holds_inode_lock) {
    state.raise_sequence = 0;
  }
  // exclude_readers stops only the reads that begin with a GETATTR. A mapping may so far have used
  // the pages of those reads, so each further handle that is not known to append may store.
  const bool has_appended = std::ranges::any_of(state.appending_thread_ids, [&](const auto& entry) {
    return entry.second == request.thread_id;
  });
  const bool may_have_storing_handle =
      inode.mappable_count > state.appending_thread_ids.size() + (has_appended ? 0 : 1);
  const bool may_expose_copy =
      request.needs_current_offset ||
      std::ranges::any_of(state.ungated_thread_ids,
                          [&](const auto& entry) { return entry.second != request.thread_id; }) ||
      (may_have_readers && may_have_storing_handle);
  // With O_DIRECT the kernel copies into no page, unless it fails to drop one, as it may beside
  // stores. The descriptor of an asynchronous call is unknown.
  const bool may_have_stores = request.needs_current_offset ||
                               (may_have_storing_handle && state.ungated_thread_ids.contains(0));
  const bool is_direct = request.has_direct_flag.value_or(
      state.direct_flag_count != 0 && state.direct_flag_count == state.cached_handle_count);
  const bool may_copy_misplaced_data = request.may_be_misplaced && (!is_direct || may_have_stores);
  if (may_copy_misplaced_data && (may_expose_copy || request.page_drop_count > kMaxDropCount)) {
    PROBE("fuse.append_refused");
    refuse_announced_write(request, inode_id, std::errc::interrupted);
    return false;
  }
  if (may_copy_misplaced_data) {
    record_announcement(request, inode_id, view.get_size_bytes());  // A drain then admits fills.
    RETURN_IF_ERROR(exclude_readers(request, inode_id));
  }
  record_announcement(request, inode_id, view.get_size_bytes(), request.may_be_misplaced);
  return true;
}

// Each read begins with a GETATTR after the attributes have been invalidated.
void WriteCoherence::record_reader(const Request& request, InodeId inode_id) {
  constexpr size_t kMaxReaderCount = 256;
  if (const KernelInode* inode = inodes_.find_inode(inode_id);
      inode && inode->mappable_count != 0) {
    absl::btree_set<pid_t>& thread_ids = append_states_[inode_id].reading_thread_ids;
    if (thread_ids.size() == kMaxReaderCount) {
      thread_ids.erase(thread_ids.begin());
    }
    thread_ids.insert(request.thread_id);
  }
}

// The thread of a read-ahead sleeps only once it needs a page, and may be in another call by then.
// So after a thread has filled a page for a read, only a fault or a splice counts against it. The
// fill waits for its sleep only in a file that another client resizes.
Result<void> WriteCoherence::classify_fill(Request& fill) {
  constexpr uint8_t kMaxInspectionCount = 250;
  constexpr size_t kMaxThreadCount = 256;
  const KernelInode* inode = inodes_.find_inode(fill.file_id);
  if (inode == nullptr || inode->mappable_count == 0 ||
      fill.inspection_count == kMaxInspectionCount) {
    return {};
  }
  AppendState& state = append_states_[fill.file_id];
  if (const auto mapper = state.ungated_thread_ids.find(0);
      mapper != state.ungated_thread_ids.end() &&
      (mapper->second == 0 || mapper->second == fill.thread_id)) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.inspect_thread(fill, fill.thread_id));
  const bool has_read = state.gated_thread_ids.contains(fill.thread_id);
  if (call.kind == SystemCallKind::kRunning && (!has_read || state.has_raised_size) &&
      ++fill.inspection_count < kMaxInspectionCount) {
    return requests_.poll_request(fill);
  }
  fill.inspection_count = kMaxInspectionCount;
  const bool is_page_fault =
      call.is_faulting || parse_call_registers(call.registers).value_or(CallRegisters{}).number < 0;
  if (call.is_read && call.has_buffer && call.source_id.value_or(fill.file_id) == fill.file_id) {
    if (!has_read && state.gated_thread_ids.size() == kMaxThreadCount) {
      state.gated_thread_ids.erase(state.gated_thread_ids.begin());
    }
    state.gated_thread_ids.insert(fill.thread_id);
    return {};
  }
  const auto record_thread = [this, inode_id = fill.file_id,
                              filling_id = fill.thread_id](uint64_t file_handle) {
    if (const auto current = append_states_.find(inode_id); current != append_states_.end()) {
      pid_t& thread_id =
          current->second.ungated_thread_ids.try_emplace(file_handle, filling_id).first->second;
      thread_id = thread_id == filling_id ? thread_id : 0;
    }
  };
  if (is_page_fault || fill.thread_id == 0) {
    record_thread(0);
  } else if ((call.is_read && !call.has_buffer) ||
             (!has_read && call.kind == SystemCallKind::kRunning)) {
    record_thread(fill.file_handle);
  } else if (!has_read) {
    // It is a read-ahead, whose pages only a mapping can use without a GETATTR.
    const auto is_mapped = std::make_shared<bool>();
    kernel_.run_inspection(
        [is_mapped, inode_id = fill.file_id, thread_id = fill.thread_id] {
          *is_mapped = std::ranges::count(list_mappings(thread_id), inode_id,
                                          &MemoryMapping::inode_number) != 0;
        },
        [is_mapped, record_thread] {
          if (*is_mapped) {
            record_thread(0);
          }
        });
  }
  return {};
}

void WriteCoherence::record_appending_handle(const Request& write, uint64_t file_handle) {
  if (const KernelInode* inode = inodes_.find_inode(write.file_id);
      inode != nullptr && inode->mappable_count != 0) {
    append_states_[write.file_id].appending_thread_ids[file_handle] = write.thread_id;
  }
}

void WriteCoherence::forget_handle(InodeId inode_id, uint64_t file_handle) {
  if (const auto state = append_states_.find(inode_id); state != append_states_.end()) {
    state->second.ungated_thread_ids.erase(file_handle);
    state->second.appending_thread_ids.erase(file_handle);
  }
}

// The call may copy its data over that of another client, below the kernel's size. New reads wait
// until it has returned. This drops the pages until the earlier reads request no more of them.
Result<void> WriteCoherence::exclude_readers(Request& request, InodeId inode_id) {
  const std::array resizes{resizes_.find_locked_resize(inode_id),
                           resizes_.find_refresh_resize(inode_id),
                           resizes_.find_announced_write(inode_id)};
  // A fill that still follows a resize may wait for the lock of the inode, which this call holds.
  const auto is_independent_fill = [&](const Request& other) {
    const auto may_be_followed = [&](const Resize* resize) {
      return resize != nullptr && resize->sequence <= other.resize_sequence;
    };
    return other.kind == RequestKind::kPageFill && std::ranges::none_of(resizes, may_be_followed);
  };
  if (requests_.has_held_request(inode_id, is_independent_fill)) {
    request.excludes_fills = false;
    requests_.resume_activity_waiters(inode_id);
    return requests_.poll_request(request);
  }
  if (std::exchange(request.excludes_fills, true)) {
    return {};
  }
  PROBE("fuse.append_excludes_readers");
  ++request.page_drop_count;
  replies_.invalidate_attributes(inode_id);
  const absl::btree_set<pid_t>& reader_ids = append_states_[inode_id].reading_thread_ids;
  const auto follow_readers =
      [this, thread_ids = std::vector(reader_ids.begin(), reader_ids.end())](const Task& on_done) {
        replies_.invalidate_inodes({}, thread_ids,
                                   [on_done](const std::vector<InodeId>&) { on_done(); });
      };
  // A read that has slept during the first wait requests a page before the second one ends.
  const Task follow_fills = [this, inode_id, resume = requests_.make_resume_task(request)] {
    requests_.get_background_queue().run_after_queued_requests(inode_id, resume);
  };
  follow_readers(
      [=, this] { pages_.drop_pages(inode_id, kAllPages, [=] { follow_readers(follow_fills); }); });
  return tl::unexpected(Error{kPostponed});
}

void WriteCoherence::require_current_offset(Request& request, InodeId inode_id) {
  resizes_.end_announced_write(inode_id);
  resizes_.record_lock_holder(request, inode_id);
  request.needs_current_offset = true;
}

// The kernel ignores an error of the GETXATTR, but not that of the REMOVEXATTR.
void WriteCoherence::refuse_announced_write(const Request& request, InodeId inode_id,
                                            std::errc code) {
  AppendState& state = append_states_[inode_id];
  state.refused_thread_id = request.thread_id;
  state.refusal_code = code;
  state.refusal_sequence = request.arrival_sequence;
  replies_.record_reply(request, 0, inode_id);
  // A killed call sends no REMOVEXATTR, and a later thread can get its id.
  if (request.holds_inode_lock) {
    kernel_.pass_inode_lock(inode_id, [this, inode_id, sequence = state.refusal_sequence] {
      if (const auto current = append_states_.find(inode_id);
          current != append_states_.end() && current->second.refusal_sequence == sequence) {
        current->second.refusal_code = {};
      }
    });
  }
}

std::errc WriteCoherence::take_refusal(InodeId inode_id, pid_t thread_id) {
  const auto state = append_states_.find(inode_id);
  return state != append_states_.end() && state->second.refused_thread_id == thread_id
             ? std::exchange(state->second.refusal_code, {})
             : std::errc{};
}

// The call may change the cached data from `size_bytes` on without a request.
void WriteCoherence::record_announcement(const Request& request, InodeId inode_id,
                                         uint64_t size_bytes, bool is_misplaced) {
  const KernelInode& inode = *inodes_.find_inode(inode_id);
  if (inode.mappable_count == 0) {
    return;
  }
  // A write would hold the lock of the inode.
  if (requests_.has_held_request(inode_id, [&](const Request& other) {
        return &other != &request && (other.holds_inode_lock || other.is_truncation ||
                                      other.kind == RequestKind::kCachedWrite);
      })) {
    return;
  }
  resizes_.track_announced_write(request, inode_id, size_bytes, is_misplaced);
  if (const auto state = append_states_.find(inode_id);
      state != append_states_.end() && state->second.refused_thread_id == request.thread_id) {
    state->second.refused_thread_id = 0;
    state->second.refusal_code = {};
  }
  // has_abandoned_write needs the process after the thread has exited.
  if (AppendState& state = append_states_[inode_id];
      std::exchange(state.announcing_thread_id, request.thread_id) != request.thread_id) {
    state.announcing_process_id =
        read_thread_status(request.thread_id).value_or(ThreadStatus{}).process_id;
  }
  if (const auto fills = recent_fills_.find(inode_id); fills != recent_fills_.end()) {
    fills->second.precede_write |= fills->second.thread_id == request.thread_id;
  }
  if (request.is_held) {
    replies_.record_reply(request, 0, inode_id);
  }
  std::ignore = recalls_.begin_lease_timeout();
}

// Only the current holder of the inode's lock can append at the previous size.
void WriteCoherence::record_raised_size(InodeId inode_id) {
  const KernelInode* inode = inodes_.find_inode(inode_id);
  if (inode == nullptr || inode->mappable_count == 0) {
    return;
  }
  // A call that has slept through a recall may be an append, and then has an outdated offset too.
  if (const Resize* write = resizes_.find_announced_write(inode_id);
      write != nullptr && write->has_outlasted_lease &&
      inode->reported.size_bytes > write->size_bytes &&
      !requests_.has_held_request(
          inode_id, [](const Request& other) { return other.kind == RequestKind::kCachedWrite; })) {
    PROBE("fuse.stalled_write_overtaken");
    resizes_.set_unknown_data(inode_id, true);
  }
  if (!inode->may_append_over_data()) {
    return;
  }
  AppendState& state = append_states_[inode_id];
  state.raise_sequence = requests_.allocate_sequence();
  state.has_raised_size = true;
  state.informed_thread_ids.clear();
  kernel_.pass_inode_lock(inode_id, [this, inode_id, sequence = state.raise_sequence] {
    if (const auto current = append_states_.find(inode_id);
        current != append_states_.end() && current->second.raise_sequence == sequence) {
      current->second.raise_sequence = 0;
    }
  });
}

// Precedes a refresh or a fill.
Result<void> WriteCoherence::follow_announced_write(Request& request,
                                                    const client::InodeView& view) {
  const Resize* entry = resizes_.find_announced_write(view.inode_id);
  if (entry == nullptr) {
    return {};
  }
  const Resize& write = *entry;
  if (write.is_misplaced) {
    PROBE("fuse.request_follows_misplaced_append");
    append_states_[view.inode_id].has_size_waiter = true;
    resizes_.watch_announced_write(view.inode_id);
    // The append may sleep on a fill, and copies its data as soon as that is answered.
    if (request.kind == RequestKind::kOther && request.file_id == 0 &&
        requests_.has_held_request(view.inode_id, is_fill)) {
      request.resize_sequence = 0;  // Repeats the check for a stall.
      return requests_.poll_request(request);
    }
    RETURN_IF_ERROR(resizes_.follow_resize(request, view.inode_id, write));
  }
  // An unknown call that waits may hold the lock, so that an earlier announcement cannot end.
  const bool may_be_obsolete = requests_.has_held_request(view.inode_id, [](const Request& other) {
    return other.data_change == DataChange::kUnknown;
  });
  if (write.is_applied || may_be_obsolete || request.kind != RequestKind::kPageFill ||
      view.get_size_bytes() <= write.size_bytes) {
    return {};
  }
  // A write faults in its buffer only after it has zeroed the gap.
  if (requests_.find_held_request([&](const Request& other) {
        return other.kind == RequestKind::kPageFill && other.file_id != view.inode_id &&
               other.thread_id == write.thread_id;
      }) != nullptr) {
    return {};
  }
  ASSIGN_OR_RETURN(const SystemCall call, requests_.inspect_thread(request, write.thread_id));
  return call.is_faulting ? Result<void>() : resizes_.follow_page_truncation(request, write, view);
}

void WriteCoherence::record_refresh_waiters(InodeId inode_id,
                                            const std::vector<RequestPointer>& waiters) {
  if (const auto state = append_states_.find(inode_id); state != append_states_.end()) {
    state->second.has_size_waiter = false;
    for (const RequestPointer& request : waiters) {
      if (!request->data_change && request->kind != RequestKind::kPageFill &&
          state->second.raise_sequence != 0) {
        state->second.informed_thread_ids.push_back(request->thread_id);
      }
    }
  }
}

}  // namespace epochfs::fuse
