// The life cycle of requests, and the ways in which they wait.

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(2);
// A longer interval between two polls may contain a suspend, which stops the kernel's timeouts.
constexpr Duration kMaxCountedPollInterval = 10 * kPollInterval;

}  // namespace

void RequestTracker::start_request(Request& request) {
  request.arrival_sequence = ++last_sequence_;
  if (request.kind == RequestKind::kWriteBack) {
    request.thread_id = 0;  // Some kernels name the thread that sends it, which may be in any call.
  }
  replies_.forget_reply(request.thread_id);  // The thread has applied its previous reply.
  // It runs as its own task, because the caller may hold a pointer to a KernelInode.
  if (inodes_.is_packing_due() && !std::exchange(is_packing_scheduled_, true)) {
    post_task([this] {
      is_packing_scheduled_ = false;
      inodes_.pack_idle_inodes();
    });
  }
  background_queue_.start_request(request);
  resizes_.end_previous_resizes(request);
  if (request.kind == RequestKind::kWriteBack) {
    writes_.find_punched_parts(request);
  } else if (request.is_truncation) {
    writes_.start_truncation(request);
  }
}

void RequestTracker::hold_request(Request& request) {
  if (std::exchange(request.is_held, true)) {
    return;
  }
  ++held_request_count_;
  request.is_held_own_request = is_own_request(request);
  held_own_request_count_ += request.is_held_own_request ? 1 : 0;
  request.hold_start_time = poll_clock_;
  background_queue_.hold_request(request);
  track_request(request);
}

void RequestTracker::track_request(Request& request) {
  if (request.file_id == 0 || std::exchange(request.is_tracked, true)) {
    return;
  }
  Activity& activity = activities_[request.file_id];
  activity.held_requests.push_back(request.shared_from_this());
  if (request.is_truncation) {
    pages_.watch_truncation(activity.held_requests.back());
  }
  pages_.replace_blocked_job(request);
}

void RequestTracker::finish_request(Request& request, std::errc code) {
  names_.record_restart(request);
  names_.finish_mount_move(request);
  names_.finish_revalidation(request, code);
  if (request.kind == RequestKind::kMutation && !replies_.has_reply(request.thread_id)) {
    if (request.is_truncation) {
      writes_.record_failed_truncation(request);
    } else {
      // A removed or renamed dentry stays valid until its thread runs.
      replies_.record_reply(request, 0, 0);
    }
  }
  writes_.record_write_result(request, code);
  held_request_count_ -= request.is_held ? 1 : 0;
  held_own_request_count_ -= request.is_held_own_request ? 1 : 0;
  background_queue_.finish_request(request);
  resizes_.forget_locked_files(request);
  watches_.end_watcher_wait(request);
  const bool was_tracked = std::exchange(request.is_tracked, false);
  if (was_tracked) {
    std::erase(activities_.at(request.file_id).held_requests, request.shared_from_this());
  }
  pages_.finish_page_request(request, was_tracked);
}

Result<SystemCall> RequestTracker::read_system_call(Request& request) {
  SystemCall call = kernel_.read_system_call(request.thread_id);
  if (call.kind == SystemCallKind::kRunning) {
    return poll_request(request);
  }
  return call;
}

Result<std::vector<std::string>> RequestTracker::read_paths(Request& request,
                                                            const SystemCall& call) {
  if (request.paths || call.kind == SystemCallKind::kUnknown) {
    return request.paths.value_or(std::vector<std::string>());
  }
  kernel_.read_arguments(call, [&request, resume = make_resume_task(request)](const auto& paths) {
    request.paths = paths;
    resume();
  });
  return tl::unexpected(Error{kPostponed});
}

// Reads the system call of a thread that need not be waiting for `request`. It could be in execve,
// which blocks /proc/PID/syscall while it waits for a FLUSH, so another thread reads that file.
Result<SystemCall> RequestTracker::inspect_thread(Request& request, pid_t thread_id) {
  if (const std::optional<SystemCall>& call = request.inspected_calls[thread_id]) {
    return *call;
  }
  const auto call = std::make_shared<SystemCall>();
  kernel_.run_inspection(
      [call, thread_id, &kernel = kernel_] { *call = kernel.read_system_call(thread_id); },
      [call, thread_id, &request, resume = make_resume_task(request)] {
        request.inspected_calls[thread_id] = *call;
        const size_t call_count = request.inspected_calls.size();
        resume();
        if (request.inspected_calls.size() == call_count) {  // It needs no further thread.
          request.inspected_calls.clear();
        }
      });
  return tl::unexpected(Error{kPostponed});
}

tl::unexpected<Error> RequestTracker::postpone_request(Request& request,
                                                       std::vector<RequestPointer>& waiters) {
  waiters.push_back(request.shared_from_this());
  hold_request(request);
  return tl::unexpected(Error{kPostponed});
}

tl::unexpected<Error> RequestTracker::poll_request(Request& request) {
  schedule_poll();
  return postpone_request(request, polled_requests_);
}

// Holds `request` until the result runs.
Task RequestTracker::make_resume_task(Request& request) {
  hold_request(request);
  return [this, held = request.shared_from_this()] { resume_request(held, {}); };
}

void RequestTracker::resume_requests(std::vector<RequestPointer>& waiters) {
  if (!waiters.empty()) {
    post_task([this, requests = std::exchange(waiters, {})] {
      for (const RequestPointer& request : requests) {
        resume_request(request, {});
      }
    });
  }
}

void RequestTracker::schedule_poll() {
  if (poll_timer_.is_pending()) {
    return;
  }
  poll_timer_.start_once(kPollInterval, [this, start_time = runtime_.get_time()] {
    poll_clock_ += std::min(runtime_.get_time() - start_time, kMaxCountedPollInterval);
    pages_.review_write_back_waits();
    pages_.review_space_releases();
    resume_requests(polled_requests_);
    recalls_.review_drains();
    recalls_.review_invalidations();
  });
}

// Resumes the waiters, and erases the activity if nothing is left in progress.
void RequestTracker::update_activity(InodeId inode_id) {
  Activity& activity = activities_.at(inode_id);
  resume_requests(activity.waiters);
  const Refresh& refresh = attributes_.get_refresh(inode_id);
  if (activity.held_requests.empty() && refresh.call_count == 0 && !refresh.is_raising_size &&
      !pages_.has_page_job(inode_id) && !names_.is_fenced(inode_id) &&
      !writes_.has_erased_page(inode_id)) {
    activities_.erase(inode_id);
    attributes_.forget_refresh(inode_id);
    writes_.forget_misplaced_data(inode_id);
  }
  recalls_.schedule_drain_review();
}

bool RequestTracker::has_held_request(InodeId file_id,
                                      const std::function<bool(const Request&)>& predicate) const {
  return std::ranges::any_of(get_held_requests(file_id),
                             [&](const RequestPointer& request) { return predicate(*request); });
}

void RequestTracker::resume_request(const RequestPointer& request, std::errc code) {
  if (request->is_access_update) {
    watches_.run_access_update(std::static_pointer_cast<AccessUpdate>(request));
  } else if (request->is_deferred()) {
    writes_.resume_deferred_write_back(request, code);
  } else {
    resume_request_(request, code);
  }
}

void RequestTracker::resume_if_polled(const RequestPointer& request) {
  if (std::erase(polled_requests_, request) != 0) {
    resume_request(request, {});
  }
}

tl::unexpected<Error> RequestTracker::wait_for_activity(Request& request, InodeId inode_id) {
  return postpone_request(request, activities_.at(inode_id).waiters);
}

const std::vector<RequestPointer>& RequestTracker::get_held_requests(InodeId file_id) const {
  static const std::vector<RequestPointer> no_requests;
  const auto activity = activities_.find(file_id);
  return activity == activities_.end() ? no_requests : activity->second.held_requests;
}

const Request* RequestTracker::find_held_request(
    absl::FunctionRef<bool(Request&)> predicate) const {
  for (const auto& entry : activities_) {
    for (const RequestPointer& request : entry.second.held_requests) {
      if (predicate(*request)) {
        return request.get();
      }
    }
  }
  return nullptr;
}

}  // namespace epochfs::fuse
