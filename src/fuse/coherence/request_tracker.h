#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "fuse/coherence/background_queue.h"
#include "fuse/coherence/coherence_context.h"
#include "runtime/timer.h"

namespace epochfs::fuse {

// Runs a postponed request again if `code` is zero, and otherwise fails the request, postponed or
// not. Must ignore a request that has been answered. Never called from an attempt.
using ResumeCallback = std::function<void(const RequestPointer&, std::errc code)>;

// Holds the kernel's unanswered requests, and resumes each at the event for which it waits.
class RequestTracker : CoherenceContext {
 public:
  explicit RequestTracker(const CoherenceContext& context) : CoherenceContext(context) {}

  void start_request(Request& request);
  // Reports that an attempt has left `request` unanswered. Idempotent.
  void hold_request(Request& request);
  // Reports the answer to a request, whether it was held or not. `code` is zero for a success.
  void finish_request(Request& request, std::errc code);
  // Postpones `request` until its thread sleeps, so the kind is never kRunning.
  Result<SystemCall> read_system_call(Request& request);
  // Postpones `request` until the path arguments of its `call` are read. Omits unreadable ones.
  Result<std::vector<std::string>> read_paths(Request& request, const SystemCall& call);
  // Whether `request` comes from an effect of Coherence.
  [[nodiscard]] bool is_own_request(const Request& request) const {
    return own_call_count_ != 0 && kernel_.is_own_thread(request.thread_id);
  }
  Result<SystemCall> inspect_thread(Request& request, pid_t thread_id);
  void track_request(Request& request);
  tl::unexpected<Error> postpone_request(Request& request, std::vector<RequestPointer>& waiters);
  tl::unexpected<Error> poll_request(Request& request);
  [[nodiscard]] Task make_resume_task(Request& request);
  void resume_requests(std::vector<RequestPointer>& waiters);
  void schedule_poll();
  void update_activity(InodeId inode_id);
  [[nodiscard]] bool has_held_request(InodeId file_id,
                                      const std::function<bool(const Request&)>& predicate) const;
  void set_resume_callback(ResumeCallback callback) { resume_request_ = std::move(callback); }
  // See ResumeCallback.
  void resume_request(const RequestPointer& request, std::errc code);
  void resume_polled_requests() { resume_requests(polled_requests_); }
  void resume_if_polled(const RequestPointer& request);
  [[nodiscard]] const std::vector<RequestPointer>& get_polled_requests() const {
    return polled_requests_;
  }
  [[nodiscard]] const std::vector<RequestPointer>& get_activity_waiters(InodeId inode_id) const {
    return activities_.at(inode_id).waiters;
  }
  // An activity lasts while the inode has a held request, a refresh, a page job or a fence.
  void begin_activity(InodeId inode_id) { activities_.try_emplace(inode_id); }
  [[nodiscard]] bool has_activity(InodeId inode_id) const { return activities_.contains(inode_id); }
  // Postpones `request` until the next update_activity.
  tl::unexpected<Error> wait_for_activity(Request& request, InodeId inode_id);
  void resume_activity_waiters(InodeId inode_id) {
    resume_requests(activities_.at(inode_id).waiters);
  }
  [[nodiscard]] const std::vector<RequestPointer>& get_held_requests(InodeId file_id) const;
  // Visits the held requests of all files, by ascending `file_id`, until `predicate` is true.
  [[nodiscard]] const Request* find_held_request(absl::FunctionRef<bool(Request&)> predicate) const;
  [[nodiscard]] uint64_t get_held_count() const { return held_request_count_; }
  [[nodiscard]] bool has_held_own_request() const { return held_own_request_count_ != 0; }
  // They enclose each effect that sends requests.
  void begin_own_call() { ++own_call_count_; }
  void end_own_call() { --own_call_count_; }
  uint64_t allocate_sequence() { return ++last_sequence_; }
  [[nodiscard]] uint64_t get_last_sequence() const { return last_sequence_; }
  [[nodiscard]] BackgroundQueue& get_background_queue() { return background_queue_; }
  [[nodiscard]] Duration get_poll_clock() const { return poll_clock_; }

 private:
  // The work in progress on one inode.
  struct Activity {
    std::vector<RequestPointer> held_requests;  // Those whose `file_id` it is.
    std::vector<RequestPointer> waiters;        // Resumed whenever this activity changes.
  };

  ResumeCallback resume_request_;
  BackgroundQueue background_queue_{static_cast<const CoherenceContext&>(*this)};
  std::map<InodeId, Activity> activities_;
  std::vector<RequestPointer> polled_requests_;
  uint64_t last_sequence_ = 0;  // Numbers requests, replies, invalidations and page jobs.
  uint64_t held_request_count_ = 0;
  uint32_t held_own_request_count_ = 0;
  uint32_t own_call_count_ = 0;  // Effects in progress that send requests.
  bool is_packing_scheduled_ = false;
  Duration poll_clock_{};  // Advances only with the polls, so never faster than the kernel's clock.
  Timer poll_timer_{runtime_};
};

}  // namespace epochfs::fuse
