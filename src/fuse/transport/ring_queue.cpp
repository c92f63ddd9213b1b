#include "fuse/transport/ring_queue.h"

#include <liburing.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>

#include "base/check.h"
#include "base/thread_name.h"
#include "base/thread_scheduling.h"
#include "base/thread_start.h"

namespace epochfs::fuse {
namespace {

using namespace std::chrono_literals;

// A request keeps its entry until the reply, so entries are added to keep this many free.
constexpr size_t kFreeEntryCount = 16;
// The kernel may have assigned this many entries whose preempted callers have not yet announced it.
constexpr size_t kUnannouncedEntryCount = 4;
// A queue with no more resident payloads than this keeps them while it is active.
constexpr size_t kMinDroppedBytes = 32 * kKiB;
// Both count reviews without progress.
constexpr uint32_t kDeactivationReviewCount = 20;
constexpr uint32_t kBacklogRetryReviewCount = 100;
// The time without SCHED_IDLE doubles whenever a caller starves within kUncontendedPassCount
// passes.
constexpr Duration kMinContentionDuration = 2ms;
constexpr Duration kMaxContentionDuration = 1s;
constexpr uint32_t kUncontendedPassCount = 100;

thread_local const RingQueue* current_queue = nullptr;

uint32_t load_shared(unsigned* field) { return std::atomic_ref(*field).load(); }

// Avoids a locked instruction in the usual case.
bool take_flag(std::atomic<bool>& flag) { return flag && flag.exchange(false); }

}  // namespace

RingQueue::RingQueue(const RingContext& context, uint16_t cpu_index)
    : context_(context), cpu_index_(cpu_index), wake_event_(eventfd(0, EFD_CLOEXEC)) {}

Result<std::unique_ptr<RingQueue>> RingQueue::create(const RingContext& context,
                                                     uint16_t cpu_index) {
  std::unique_ptr<RingQueue> queue(new RingQueue(context, cpu_index));
  if (!queue->wake_event_.is_valid()) {
    return make_system_error("cannot create an eventfd");
  }
  // With IORING_SETUP_DEFER_TASKRUN, not even an abort would end a request for an exited worker.
  constexpr unsigned kFlags = IORING_SETUP_SQE128 | IORING_SETUP_SUBMIT_ALL |
                              IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG;
  auto ring = std::make_unique<io_uring>();
  if (const int result = io_uring_queue_init(2 * kFreeEntryCount, ring.get(), kFlags); result < 0) {
    errno = -result;
    return make_system_error("io_uring_setup failed");
  }
  io_uring_ring_dontfork(ring.get());
  queue->ring_ = std::move(ring);
  auto thread = try_start_thread([self = queue.get()](const auto&) { self->run_worker(); });
  if (!thread) {
    return make_error(std::errc::resource_unavailable_try_again,
                      "cannot start a thread for cpu_index={}", cpu_index);
  }
  queue->thread_ = *std::move(thread);
  return queue;
}

RingQueue::~RingQueue() {
  join_thread();
  if (ring_) {
    io_uring_queue_exit(ring_.get());
  }
}

void RingQueue::start_serving() { is_serving_ = true; }

void RingQueue::request_stop() {
  is_stopping_ = true;
  wake_worker();
}

void RingQueue::join_thread() {
  if (thread_.joinable()) {
    request_stop();
    thread_.join();
  }
}

// The thread that commits a reply receives the entry's next request, so only the worker may.
void RingQueue::send_reply(RingEntry& entry, std::string_view reply) {
  ++unprepared_reply_count_;
  if (current_queue == this) {
    store_reply(entry, reply);
    return;
  }
  {
    const MutexLock lock(mutex_);
    posted_replies_.emplace_back(&entry, reply);
  }
  wake_worker();
}

// The kernel advances the head after it has executed the commands.
bool RingQueue::has_unwritten_replies() const {
  return unprepared_reply_count_ != 0 || prepared_count_ != load_shared(ring_->sq.khead);
}

uint64_t RingQueue::start_barrier() {
  const uint64_t barrier_id = ++last_barrier_id_;
  wake_worker();
  return barrier_id;
}

void RingQueue::wait_for_barrier(uint64_t barrier_id) const {
  for (uint64_t id = passed_barrier_id_; id < barrier_id; id = passed_barrier_id_) {
    passed_barrier_id_.wait(id);
  }
}

void RingQueue::leave_idle_policy() {
  if (may_have_idle_policy_) {
    set_thread_policy(0, SCHED_OTHER);
    may_have_idle_policy_ = false;
  }
}

bool RingQueue::review_progress() {
  if (const uint64_t count = pass_count_; std::exchange(reviewed_pass_count_, count) != count) {
    stalled_review_count_ = 0;
    return false;
  }
  if (may_have_idle_policy_ &&
      (!is_in_kernel_ || (load_shared(ring_->sq.kflags) & IORING_SQ_TASKRUN) != 0 ||
       load_shared(ring_->cq.khead) != load_shared(ring_->cq.ktail) || has_unwritten_replies())) {
    was_starved_ = true;
    promote_worker();
  }
  ++stalled_review_count_;
  if (may_have_backlog_) {
    return stalled_review_count_ % kBacklogRetryReviewCount == 1 && is_in_kernel_;
  }
  if (stalled_review_count_ >= kDeactivationReviewCount) {
    must_deactivate_ = true;
    wake_worker();
  }
  return false;
}

void RingQueue::wake_worker() {
  if (!is_wake_pending_.exchange(true)) {
    promote_worker();
    eventfd_write(wake_event_.get(), 1);
  }
}

void RingQueue::promote_worker() {
  if (may_have_idle_policy_) {
    set_thread_policy(thread_id_, SCHED_OTHER);
    was_promoted_ = true;
  }
}

void RingQueue::run_worker() {
  set_thread_name("fuse-ring");
  current_queue = this;
  thread_id_ = gettid();
  pin_thread(0, cpu_index_);
  // This poll never completes. Only a pending operation on an io_uring descriptor makes an exiting
  // thread cancel its commands. The last thread of a mount namespace could otherwise send DESTROY
  // to its own entry, which no abort ends.
  io_uring_sqe& poll = get_submission(*ring_);
  io_uring_prep_poll_add(&poll, context_.unused_ring.get(), POLLIN);
  io_uring_sqe_set_data(&poll, nullptr);
  prepare_wake_read();
  for (uint64_t barrier_id = 0;; ++pass_count_) {
    take_flag(is_wake_pending_);
    if (is_stopping_) {
      break;
    }
    const uint64_t previous_barrier_id = std::exchange(barrier_id, last_barrier_id_);
    prepare_commands();
    const bool deactivates = take_flag(must_deactivate_) && replied_entries_.empty();
    const bool drops_payloads =
        deactivates || (used_bytes_ > kMinDroppedBytes &&
                        context_.entries->get_resident_bytes() > context_.max_resident_bytes);
    select_policy();
    is_in_kernel_ = true;
    if (barrier_id != previous_barrier_id || drops_payloads ||
        (may_have_backlog_ && !replied_entries_.empty())) {
      io_uring_submit_and_get_events(ring_.get());
    } else {
      io_uring_submit_and_wait(ring_.get(), 1);
    }
    while (io_uring_sq_ready(ring_.get()) != 0) {  // The kernel was short of memory.
      io_uring_submit(ring_.get());
    }
    is_in_kernel_ = false;
    if (drops_payloads) {
      std::erase_if(resident_entries_,
                    [this](RingEntry* entry) { return context_.entries->drop_payload(*entry); });
      used_bytes_ = 0;
      is_active_ = is_active_ && (!deactivates || may_have_backlog_);
    }
    receive_completions();
    dispatch_requests();
    if (!may_have_backlog_ && passed_barrier_id_ != barrier_id) {
      passed_barrier_id_ = barrier_id;
      passed_barrier_id_.notify_all();
    }
  }
  leave_idle_policy();
  passed_barrier_id_ = UINT64_MAX;
  passed_barrier_id_.notify_all();
}

void RingQueue::prepare_wake_read() {
  io_uring_sqe& submission = get_submission(*ring_);
  io_uring_prep_read(&submission, wake_event_.get(), &wake_count_, sizeof(wake_count_), 0);
  io_uring_sqe_set_data(&submission, nullptr);
}

void RingQueue::prepare_commands() {
  if (unprepared_reply_count_ != replied_entries_.size()) {
    std::vector<std::pair<RingEntry*, std::string>> replies;
    {
      const MutexLock lock(mutex_);
      replies.swap(posted_replies_);
    }
    for (const auto& [entry, reply] : replies) {
      store_reply(*entry, reply);
    }
  }
  // The kernel prefers the entry that it got last, so new entries stay untouched behind the others.
  for (; is_serving_ && error_number_ == 0 && free_entry_count_ < kFreeEntryCount;
       ++free_entry_count_) {
    RingEntry* entry = context_.entries->add_entry(cpu_index_);
    if (entry == nullptr) {
      break;
    }
    entry->prepare_registration(*ring_, context_.device_descriptor);
  }
  for (RingEntry* entry : replied_entries_) {
    entry->prepare_commit(*ring_, context_.device_descriptor);
  }
  prepared_count_ = ring_->sq.sqe_tail;
  unprepared_reply_count_ -= replied_entries_.size();
}

void RingQueue::select_policy() {
  if (!context_.may_use_idle_policy || replied_entries_.empty() || sched_getcpu() != cpu_index_ ||
      Clock::now() < contention_end_time_) {
    leave_idle_policy();
    return;
  }
  ++idle_pass_count_;
  if (const bool was_promoted = take_flag(was_promoted_); was_promoted || !may_have_idle_policy_) {
    may_have_idle_policy_ = true;
    set_thread_policy(0, SCHED_IDLE);
  }
}

void RingQueue::store_reply(RingEntry& entry, std::string_view reply) {
  record_use(entry, reply.size());
  entry.set_reply(reply);
  replied_entries_.push_back(&entry);
}

void RingQueue::record_use(RingEntry& entry, size_t message_bytes) {
  const auto [old_bytes, new_bytes] = context_.entries->record_use(entry, message_bytes);
  used_bytes_ += new_bytes - old_bytes;
  if (old_bytes == 0) {
    resident_entries_.push_back(&entry);
  }
  if (!is_active_) {
    is_active_ = true;
    context_.on_activated();
  }
}

void RingQueue::receive_completions() {
  size_t completion_count = 0;
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(ring_.get(), &completion) == 0;) {
    auto* const entry = static_cast<RingEntry*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(ring_.get(), completion);
    completion_count += entry == nullptr ? 0 : 1;
    if (entry == nullptr) {
      prepare_wake_read();
    } else if (result == 0) {
      received_entries_.push_back(entry);
    } else {
      handle_error(-result);
    }
  }
  // A commit that has fetched no request proves that none was left.
  if (error_number_ != 0 || !std::ranges::all_of(replied_entries_, &RingEntry::has_new_request)) {
    take_flag(may_have_backlog_);
  } else if (completion_count != 0 &&
             completion_count + kUnannouncedEntryCount >= free_entry_count_) {
    may_have_backlog_ = true;
  }
  free_entry_count_ += replied_entries_.size() - completion_count;
  replied_entries_.clear();
}

// After a failed registration the kernel accepts no reply, so callers would hang without the abort.
void RingQueue::handle_error(int error_number) {
  CHECK(error_number_ != 0 || passed_barrier_id_ == 0 || error_number == ENOTCONN ||
            error_number == ECONNABORTED,
        "a FUSE command for cpu_index={} failed with errno={}", cpu_index_, error_number);
  if (error_number_ == 0) {
    error_number_ = error_number;
  }
}

// Nothing waits for a RELEASE, so its delay behind the caller is no contention.
void RingQueue::dispatch_requests() {
  bool has_awaited_request = false;
  for (RingEntry* entry : received_entries_) {
    const fuse_in_header& header = entry->get_request_header();
    has_awaited_request |= header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR;
    record_use(*entry, header.len);
    context_.dispatch_request(*entry);
  }
  received_entries_.clear();
  if (take_flag(was_starved_) && has_awaited_request) {
    const bool is_repeated = std::exchange(idle_pass_count_, 0) < kUncontendedPassCount;
    contention_duration_ = std::clamp(is_repeated ? 2 * contention_duration_ : Duration::zero(),
                                      kMinContentionDuration, kMaxContentionDuration);
    contention_end_time_ = Clock::now() + contention_duration_;
  }
}

}  // namespace epochfs::fuse
