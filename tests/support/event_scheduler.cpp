#include "support/event_scheduler.h"

#include <algorithm>

#include "base/check.h"

namespace epochfs {
namespace {

constexpr uint64_t kMaxSimultaneousEventCount = 5'000'000;
constexpr uint64_t kHashMultiplier = 0x100000001b3;

}  // namespace

bool EventScheduler::run_next_event(Duration deadline) {
  // Cancelled tasks are skipped, so that they do not advance the time.
  while (!events_.empty() && !events_.top().group->tasks_.contains(events_.top().task_id)) {
    events_.pop();
  }
  if (events_.empty() || events_.top().due_time > deadline) {
    elapsed_time_ = std::max(elapsed_time_, deadline);
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  simultaneous_event_count_ = event.due_time == elapsed_time_ ? simultaneous_event_count_ + 1 : 0;
  CHECK(simultaneous_event_count_ < kMaxSimultaneousEventCount,
        "a task spins at elapsed_time_ns={}", elapsed_time_.count());
  elapsed_time_ = event.due_time;
  ++event_count_;
  trace_hash_ = (trace_hash_ * kHashMultiplier) ^ (event.due_time.count() + event.task_id);
  event.group->run_task(event.task_id);
  return true;
}

uint64_t TaskGroup::schedule_task(Duration delay, Task task) {
  const uint64_t task_id = ++scheduler_.last_task_id_;
  tasks_.emplace_hint(tasks_.end(), task_id, std::move(task));
  scheduler_.events_.push({scheduler_.elapsed_time_ + std::max(delay, Duration(0)), task_id, this});
  return task_id;
}

void TaskGroup::cancel_task(uint64_t task_id) {
  // The task is destroyed after its removal, because its captures may cancel other tasks.
  const auto node = tasks_.extract(task_id);
}

void TaskGroup::cancel_all_tasks() {
  while (!tasks_.empty()) {
    cancel_task(tasks_.begin()->first);
  }
  deferred_task_ids_.clear();
}

void TaskGroup::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) {
    for (const uint64_t task_id : std::exchange(deferred_task_ids_, {})) {
      scheduler_.events_.push({scheduler_.elapsed_time_, task_id, this});
    }
  }
}

void TaskGroup::run_task(uint64_t task_id) {
  if (is_paused_) {
    deferred_task_ids_.push_back(task_id);
    return;
  }
  tasks_.extract(task_id).mapped()();
}

}  // namespace epochfs
