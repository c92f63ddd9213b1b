#include "fuse/coherence/background_queue.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <set>
#include <utility>

#include "base/probe.h"
#include "fuse/coherence/coherence.h"
#include "fuse/process/thread_status.h"
#include "fuse/transport/thread_state.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kQueuePollInterval = std::chrono::milliseconds(2);
constexpr Duration kFillReviewInterval = std::chrono::milliseconds(100);
// A thread that waits for a reply runs only when a signal wakes it, and uses far less than this.
constexpr Duration kMaxWaitingCpuTime = std::chrono::milliseconds(50);

}  // namespace

void BackgroundQueue::start_request(const Request& request) {
  write_back_count_ += request.kind == RequestKind::kWriteBack ? 1 : 0;
}

void BackgroundQueue::hold_request(Request& request) {
  if (request.kind == RequestKind::kPageFill) {
    held_fills_.emplace(request.arrival_sequence, HeldFill{request.shared_from_this()});
    schedule_fill_review();
  } else if (request.kind != RequestKind::kWriteBack && !request.is_access_update) {
    ++held_foreground_count_;
  }
}

void BackgroundQueue::finish_request(const Request& request) {
  if (request.is_held && request.kind != RequestKind::kWriteBack && !request.is_access_update &&
      held_fills_.erase(request.arrival_sequence) == 0) {
    --held_foreground_count_;
  }
}

// Returns an upper bound, which includes the queued ones.
uint64_t BackgroundQueue::count_background_requests() const {
  const uint64_t request_count = options_.count_kernel_requests();
  return request_count - std::min(request_count, held_foreground_count_);
}

// The margin covers held requests whose reply precedes the end of their Request.
bool BackgroundQueue::may_have_queued_requests(uint64_t background_count) const {
  return background_count > options_.max_background_count - (options_.max_background_count / 8);
}

void BackgroundQueue::run_after_queued_requests(InodeId file_id, Task task) {
  const uint64_t background_count = count_background_requests();
  if (!may_have_queued_requests(background_count)) {
    kernel_.invalidate_pages(file_id, {}, /*may_be_dirty=*/true, {}, std::move(task));
    return;
  }
  PROBE("fuse.background_queue_awaited");
  waits_.push_back({file_id, write_back_count_ + background_count, std::move(task)});
  if (!wait_timer_.is_pending()) {
    wait_timer_.start_once(kQueuePollInterval, [this] { review_waits(); });
  }
}

void BackgroundQueue::invalidate_dirty_pages(InodeId file_id, std::vector<ByteRange> ranges,
                                             std::vector<pid_t> thread_ids, Task on_done) {
  kernel_.invalidate_pages(
      file_id, std::move(ranges), /*may_be_dirty=*/false, std::move(thread_ids),
      [=, this, on_done = std::move(on_done)] { run_after_queued_requests(file_id, on_done); });
}

// Other programs can keep the queue filled, so a wait also ends by the count of write-backs.
void BackgroundQueue::review_waits() {
  const bool is_queue_empty = !may_have_queued_requests(count_background_requests());
  for (auto wait = waits_.begin(); wait != waits_.end();) {
    if (is_queue_empty || write_back_count_ >= wait->final_write_back_count) {
      kernel_.invalidate_pages(wait->file_id, {}, /*may_be_dirty=*/true, {}, std::move(wait->task));
      wait = waits_.erase(wait);
    } else {
      ++wait;
    }
  }
  if (!waits_.empty()) {
    wait_timer_.start_once(kQueuePollInterval, [this] { review_waits(); });
  }
}

void BackgroundQueue::schedule_fill_review() {
  if (held_fills_.size() > get_fill_limit() && !std::exchange(is_reviewing_fills_, true)) {
    start_timer(kFillReviewInterval, [this] { review_fills(); });
  }
}

// A read-ahead can wait for a cut office, or for a session that needs a write-back first. So the
// oldest ones beyond the limit fail, and the kernel requests each page that a caller needs. A fill
// of one page may be such a request, whose failure would reach the caller.
void BackgroundQueue::review_fills() {
  std::vector<uint64_t> cancelled_sequences;
  std::map<pid_t, std::vector<uint64_t>> sequences_by_thread;
  auto fill = held_fills_.begin();
  for (size_t count = held_fills_.size(); count > get_fill_limit(); --count, ++fill) {
    const Request& request = *fill->second.request;
    if (request.range.end - request.range.begin > options_.page_bytes) {
      cancelled_sequences.push_back(fill->first);
    } else if (request.thread_id != 0) {
      sequences_by_thread[request.thread_id].push_back(fill->first);
    }
  }
  // All fills of those threads, because a thread that sleeps on a later one requests its page next.
  for (; fill != held_fills_.end(); ++fill) {
    if (const pid_t thread_id = fill->second.request->thread_id;
        sequences_by_thread.contains(thread_id)) {
      sequences_by_thread.at(thread_id).push_back(fill->first);
    }
  }
  for (const uint64_t sequence : cancelled_sequences) {
    cancel_read_ahead(sequence);
  }
  inspect_fills(std::move(sequences_by_thread), [this] {
    is_reviewing_fills_ = false;
    schedule_fill_review();
  });
}

void BackgroundQueue::cancel_idle_fills(uint64_t file_handle, pid_t closer_id, Task on_done) {
  std::map<pid_t, std::vector<uint64_t>> sequences_by_thread;
  std::set<pid_t> thread_ids;
  for (const auto& [sequence, fill] : held_fills_) {
    sequences_by_thread[fill.request->thread_id].push_back(sequence);
    if (fill.request->file_handle == file_handle && fill.request->thread_id != 0) {
      thread_ids.insert(fill.request->thread_id);
    }
  }
  std::erase_if(sequences_by_thread,
                [&](const auto& element) { return !thread_ids.contains(element.first); });
  // Its inspection would block if it closes the file in execve.
  if (const auto closer = sequences_by_thread.extract(closer_id)) {
    classify_fills(closer.mapped(), {.is_idle = true});
  }
  inspect_fills(std::move(sequences_by_thread), std::move(on_done));
}

void BackgroundQueue::inspect_fills(std::map<pid_t, std::vector<uint64_t>> sequences_by_thread,
                                    Task on_done) {
  const auto threads = std::make_shared<std::map<pid_t, FillingThread>>();
  for (const auto& [thread_id, sequences] : sequences_by_thread) {
    threads->try_emplace(thread_id);
  }
  kernel_.run_inspection(
      [threads] {
        for (auto& [thread_id, thread] : *threads) {
          thread = inspect_thread(thread_id);
        }
      },
      [this, threads, sequences_by_thread = std::move(sequences_by_thread),
       on_done = std::move(on_done)] {
        for (const auto& [thread_id, sequences] : sequences_by_thread) {
          classify_fills(sequences, threads->at(thread_id));
        }
        on_done();
      });
}

// The stack is right only if the thread has not run while it was read.
BackgroundQueue::FillingThread BackgroundQueue::inspect_thread(pid_t thread_id) {
  FillingThread thread{.cpu_time = read_thread_cpu_time(thread_id)};
  const bool was_runnable = is_thread_runnable(thread_id);
  const std::string stack = read_kernel_stack(thread_id);
  if (was_runnable || is_thread_runnable(thread_id) ||
      read_thread_cpu_time(thread_id) != thread.cpu_time) {
    return thread;
  }
  thread.is_reading_page = absl::StrContains(stack, "fuse_read_folio");
  thread.is_idle = stack.empty() ? !has_address_space(thread_id) : !thread.is_reading_page;
  return thread;
}

// `sequences` are those of fills that the thread had sent before its inspection.
void BackgroundQueue::classify_fills(const std::vector<uint64_t>& sequences,
                                     const FillingThread& thread) {
  if (thread.is_reading_page) {
    cancel_earlier_fills(sequences);
  }
  for (const uint64_t sequence : sequences) {
    const auto fill = held_fills_.find(sequence);
    if (fill == held_fills_.end()) {
      continue;
    }
    std::optional<Duration>& first_cpu_time = fill->second.cpu_time;
    first_cpu_time = first_cpu_time ? first_cpu_time : thread.cpu_time;
    if (thread.is_idle || (first_cpu_time && thread.cpu_time &&
                           *thread.cpu_time > *first_cpu_time + kMaxWaitingCpuTime)) {
      cancel_read_ahead(sequence);
    } else if (thread.is_reading_page && sequences.size() == 1) {
      held_fills_.erase(fill);
      ++held_foreground_count_;
    }
  }
}

// A thread sends nothing after its synchronous fill. Only one of its read-aheads can still be
// queued in the kernel then, and get a higher id. The last fills by id stay, and so do those by
// arrival.
void BackgroundQueue::cancel_earlier_fills(const std::vector<uint64_t>& sequences) {
  constexpr size_t kKeptFillCount = 2;
  std::vector<std::pair<uint64_t, uint64_t>> ids_and_sequences;
  for (const uint64_t sequence : sequences) {
    if (const auto fill = held_fills_.find(sequence); fill != held_fills_.end()) {
      ids_and_sequences.emplace_back(fill->second.request->kernel_id, sequence);
    }
  }
  std::ranges::sort(ids_and_sequences);
  for (size_t index = 0; index + kKeptFillCount < ids_and_sequences.size(); ++index) {
    if (const uint64_t sequence = ids_and_sequences[index].second;
        sequence < sequences[sequences.size() - kKeptFillCount]) {
      cancel_read_ahead(sequence);
    }
  }
}

void BackgroundQueue::cancel_read_ahead(uint64_t sequence) {
  if (const auto fill = held_fills_.find(sequence); fill != held_fills_.end()) {
    PROBE("fuse.excess_read_ahead_cancelled");
    requests_.resume_request(RequestPointer(fill->second.request), std::errc::interrupted);
  }
}

}  // namespace epochfs::fuse
