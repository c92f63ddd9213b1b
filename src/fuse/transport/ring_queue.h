#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/mutex.h"
#include "base/units.h"
#include "fuse/transport/ring_entries.h"

namespace epochfs::fuse {

// What the queues of one connection share.
struct RingContext {
  int device_descriptor = -1;
  std::unique_ptr<RingEntries> entries;
  uint64_t max_resident_bytes = 0;  // Of the payloads whose requests are dispatched.
  bool may_use_idle_policy = false;
  FileDescriptor unused_ring;  // See RingQueue::run_worker.
  // Runs on the worker of the entry. A call of RingQueue::send_reply must follow at some time.
  std::function<void(RingEntry&)> dispatch_request;
  std::function<void()> on_activated;  // RingQueue::is_active has become true.
};

// The kernel's queue for the requests that are made on one CPU, and the pinned worker that serves
// it.
//
// The worker replies and waits under SCHED_IDLE. Its CPU then counts as idle, so the caller wakes
// there and not on another CPU. Such a thread can starve, so another one must call review_progress.
// All methods but that one are thread-safe.
class RingQueue {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr Duration kReviewInterval = std::chrono::milliseconds(1);

  // The worker registers no entry before start_serving.
  [[nodiscard]] static Result<std::unique_ptr<RingQueue>> create(const RingContext& context,
                                                                 uint16_t cpu_index);
  ~RingQueue();

  // Follows the reply to INIT. The next barrier includes the registration.
  void start_serving();
  // Returns the errno of a failed registration, or 0.
  [[nodiscard]] int get_error_number() const { return error_number_; }
  void request_stop();
  void join_thread();

  void send_reply(RingEntry& entry, std::string_view reply);
  [[nodiscard]] bool has_unwritten_replies() const;
  // A barrier has passed once the earlier replies are written, and the requests that the kernel had
  // queued are dispatched.
  [[nodiscard]] uint64_t start_barrier();
  void wait_for_barrier(uint64_t barrier_id) const;

  // The worker must call this before it takes a lock that other threads need.
  void leave_idle_policy();

  // While this is true, review_progress must be called once per kReviewInterval.
  [[nodiscard]] bool is_active() const { return is_active_; }
  // Returns whether the queue needs a request that is answered at once. Only a reply makes the
  // kernel deliver a request that has found no free entry; a new entry does not.
  [[nodiscard]] bool review_progress();

 private:
  RingQueue(const RingContext& context, uint16_t cpu_index);

  void wake_worker();
  void promote_worker();
  void run_worker();
  void prepare_wake_read();
  void prepare_commands();
  void select_policy();
  void store_reply(RingEntry& entry, std::string_view reply);
  void record_use(RingEntry& entry, size_t message_bytes);
  void receive_completions();
  void handle_error(int error_number);
  void dispatch_requests();

  const RingContext& context_;
  const uint16_t cpu_index_;
  const FileDescriptor wake_event_;
  std::unique_ptr<io_uring> ring_;
  std::jthread thread_;

  // Of the worker.
  uint64_t wake_count_ = 0;
  size_t free_entry_count_ = 0;  // Those whose command has not completed.
  std::vector<RingEntry*> received_entries_;
  std::vector<RingEntry*> replied_entries_;
  std::vector<RingEntry*> resident_entries_;
  size_t used_bytes_ = 0;  // What has become resident since payloads were last dropped.
  Clock::time_point contention_end_time_;  // It avoids SCHED_IDLE until then.
  Duration contention_duration_{};
  uint32_t idle_pass_count_ = 0;  // Since the last contention.

  // Of review_progress.
  alignas(64) uint64_t reviewed_pass_count_ = 0;
  uint32_t stalled_review_count_ = 0;

  // Written by the worker.
  alignas(64) std::atomic<pid_t> thread_id_ = 0;
  std::atomic<int> error_number_ = 0;
  std::atomic<uint64_t> pass_count_ = 0;
  std::atomic<uint64_t> passed_barrier_id_ = 0;
  std::atomic<uint32_t> prepared_count_ = 0;  // The tail of the submission queue.
  std::atomic<bool> is_active_ = false;
  std::atomic<bool> is_in_kernel_ = false;
  std::atomic<bool> may_have_idle_policy_ = false;
  std::atomic<bool> may_have_backlog_ = false;  // Requests that have found no free entry.

  // Written by any thread.
  std::atomic<uint64_t> last_barrier_id_ = 0;
  std::atomic<uint32_t> unprepared_reply_count_ = 0;
  std::atomic<bool> is_serving_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_wake_pending_ = false;
  std::atomic<bool> was_promoted_ = false;
  std::atomic<bool> was_starved_ = false;
  std::atomic<bool> must_deactivate_ = false;
  Mutex mutex_;
  std::vector<std::pair<RingEntry*, std::string>> posted_replies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochfs::fuse
