#include "fuse/handlers/request_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <map>

#include "base/probe.h"
#include "fuse/process/thread_status.h"

namespace epochfs::fuse {
namespace {

// The kernel reports only the first signal of a request, so later ones are found by polling.
constexpr Duration kSignalPollInterval = std::chrono::milliseconds(100);
constexpr Duration kFillCheckInterval = std::chrono::seconds(1);

// sendfile uses the size of an open file without a request. So after the start of a session, such a
// request waits until the kernel has those sizes. Their updates can wait for a change.
bool may_show_later_epoch(const FuseRequest& request) {
  return !request.is_replayed && !request.is_applied &&
         (request.kind == RequestKind::kOther || request.kind == RequestKind::kListing ||
          request.kind == RequestKind::kPageFill);
}

}  // namespace

void RequestRunner::run_request(const FuseRequestPointer& request) {
  if (request->handle == nullptr) {
    return;
  }
  const client::Client::OperationId operation_id = client_.run_operation(
      [this, request](client::Operation& operation) { run_attempt(request, operation); });
  if (operation_id != 0 && request->handle != nullptr) {
    request->operation_id = operation_id;
    hold_request(request);
  }
}

void RequestRunner::fail_request(const FuseRequestPointer& request, std::errc code) {
  if (request->handle == nullptr) {
    return;
  }
  if (request->operation_id != 0) {
    client_.cancel_operation(request->operation_id);
  }
  if (code == std::errc::interrupted && request->reply_to_signal) {
    request->reply_to_signal();
  } else {
    fuse_reply_err(request->handle, static_cast<int>(code));
  }
  finish_request(request, code);
}

void RequestRunner::hold_request(const FuseRequestPointer& request) {
  if (!held_requests_.emplace(request->arrival_sequence, request).second) {
    return;
  }
  coherence_.get_requests().hold_request(*request);
  request->data_copy = request->data;
  request->data = request->data_copy;
  fuse_req_interrupt_func(request->handle, handle_interrupt, this);
  if (request->kind == RequestKind::kPageFill) {
    schedule_fill_check();
  }
  if (may_lose_interrupts_ && !signal_check_timer_.is_pending()) {
    signal_check_timer_.start_once(kSignalPollInterval, [this] { detect_lost_interrupts(); });
  }
}

void RequestRunner::fail_all_requests(std::errc code) {
  for (const auto& entry : std::exchange(held_requests_, {})) {
    fail_request(entry.second, code);
  }
}

void RequestRunner::fail_requests_for_inodes(const absl::btree_set<InodeId>& inode_ids,
                                             std::errc code) {
  for (const auto& entry : absl::btree_map<uint64_t, FuseRequestPointer>(held_requests_)) {
    // ESTALE says that the call has had no effect.
    if (inode_ids.contains(entry.second->addressed_inode_id) &&
        !(entry.second->is_applied && code == std::errc{ESTALE})) {
      fail_request(entry.second, code);
    }
  }
}

uint64_t RequestRunner::get_last_held_sequence() const {
  const auto last =
      std::find_if(held_requests_.rbegin(), held_requests_.rend(),
                   [](const auto& entry) { return !entry.second->is_cancelled_by_any_signal; });
  return last == held_requests_.rend() ? 0 : last->first;
}

uint64_t RequestRunner::get_first_held_sequence() const {
  const auto first = std::ranges::find_if(
      held_requests_, [](const auto& entry) { return !entry.second->is_cancelled_by_any_signal; });
  return first == held_requests_.end() ? UINT64_MAX : first->first;
}

std::vector<pid_t> RequestRunner::list_filling_threads(uint64_t file_handle) const {
  std::vector<pid_t> thread_ids;
  for (const auto& [sequence, request] : held_requests_) {
    if (request->kind == RequestKind::kPageFill && request->file_handle == file_handle) {
      thread_ids.push_back(request->thread_id);
    }
  }
  return thread_ids;
}

// libfuse holds the lock of the request during this call, so the reply is left to a task.
void RequestRunner::handle_interrupt(fuse_req_t /*handle*/, void* runner) {
  auto* self = static_cast<RequestRunner*>(runner);
  self->interrupt_timer_.start_once(Duration::zero(),
                                    [self] { self->cancel_terminated_requests(); });
}

void RequestRunner::run_attempt(const FuseRequestPointer& request, client::Operation& operation) {
  if (request->handle == nullptr) {
    return;
  }
  request->is_replayed = operation.get_pending_mutation() != nullptr;
  RequestTracker& requests = coherence_.get_requests();
  const bool must_wait = ((client_.is_updating_open_files() && may_show_later_epoch(*request)) ||
                          (!request->is_applied && coherence_.get_writes().has_due_write_back(
                                                       request->addressed_inode_id))) &&
                         !requests.is_own_request(*request);
  Result<void> result =
      must_wait ? requests.poll_request(*request) : request->body(*request, operation);
  if (!result && result.error().code == client::kLockSuspended) {
    result = operation.wait_for_lock_reclaim();
  }
  request->is_applied |= operation.get_pending_mutation() != nullptr;
  if (result) {
    finish_request(request);
  } else if (result.error().code == kPostponed) {
    request->operation_id = 0;
    hold_request(request);
  } else if (result.error().code != client::kWouldBlock) {
    spdlog::debug("request failed: {}", result.error().message);
    if (request->changed_attributes_id != 0) {
      coherence_.get_watches().record_cancelled_change(*request);
    }
    request->restarts_call = result.error().code == std::errc{ESTALE};
    fuse_reply_err(request->handle, static_cast<int>(result.error().code));
    finish_request(request, result.error().code);
  }
}

void RequestRunner::finish_request(const FuseRequestPointer& request, std::errc code) {
  request->handle = nullptr;
  coherence_.get_requests().finish_request(*request, code);
  if (request->on_finished) {
    std::exchange(request->on_finished, nullptr)();
  }
  if (request->is_held) {
    held_requests_.erase(request->arrival_sequence);
  }
}

// A signal makes the wait for a reply uninterruptible.
void RequestRunner::detect_lost_interrupts() {
  std::map<pid_t, ThreadStatus> statuses;
  for (const auto& [sequence, request] : held_requests_) {
    if (request->has_lost_interrupt) {
      continue;
    }
    if (!statuses.contains(request->thread_id)) {
      statuses[request->thread_id] =
          read_thread_status(request->thread_id).value_or(ThreadStatus{});
    }
    const ThreadStatus& status = statuses[request->thread_id];
    if (status.has_unblocked_signal && status.is_runnable) {
      signal_check_timer_.start_once(kSignalPollInterval, [this] { detect_lost_interrupts(); });
    } else {
      request->has_lost_interrupt = status.has_unblocked_signal && status.is_uninterruptible;
    }
  }
  cancel_terminated_requests();
}

void RequestRunner::schedule_fill_check() {
  if (!fill_check_timer_.is_pending()) {
    fill_check_timer_.start_once(kFillCheckInterval, [this] { cancel_terminated_fills(); });
  }
}

// A signal that dumps core does not wake a thread that sleeps on a page of its read-ahead, and the
// kernel sends no INTERRUPT for that request. After its failure, the thread requests the page
// itself.
void RequestRunner::cancel_terminated_fills() {
  std::map<pid_t, std::vector<FuseRequestPointer>> fills_by_thread;
  for (const auto& [sequence, request] : held_requests_) {
    if (request->kind == RequestKind::kPageFill) {
      fills_by_thread[request->thread_id].push_back(request);
      schedule_fill_check();
    }
  }
  for (const auto& [thread_id, fills] : fills_by_thread) {
    if (read_thread_status(thread_id).value_or(ThreadStatus{}).has_fatal_signal) {
      for (const FuseRequestPointer& fill : fills) {
        fail_request(fill, std::errc::interrupted);
      }
    }
  }
}

// As on a local file system, only a wait for a lock reports EINTR to a process that survives. A
// program would repeat any other call, although some or all of its requests may have been applied.
// The kernel does not say which signal arrived, so a thread that cannot be inspected keeps waiting.
void RequestRunner::cancel_terminated_requests() {
  for (const auto& entry : absl::btree_map<uint64_t, FuseRequestPointer>(held_requests_)) {
    const FuseRequestPointer& request = entry.second;
    if (request->handle == nullptr ||
        (fuse_req_interrupted(request->handle) == 0 && request->has_lost_interrupt != true)) {
      continue;
    }
    const std::optional<ThreadStatus> status = read_thread_status(request->caller.get_thread_id());
    const auto& is_cancelled = request->is_cancelled_by_any_signal;
    if ((is_cancelled && is_cancelled()) || (status && status->has_fatal_signal)) {
      PROBE("fuse.request_interrupted");
      if (request->is_applied) {
        coherence_.get_watches().record_cancelled_change(*request);
      }
      fail_request(request, std::errc::interrupted);
    } else if (status || is_cancelled) {
      interrupt_timer_.start_once(kSignalPollInterval, [this] { cancel_terminated_requests(); });
    }
  }
}

}  // namespace epochfs::fuse
