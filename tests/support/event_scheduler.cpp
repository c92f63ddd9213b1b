#include "support/event_scheduler.h"

#include <algorithm>

#include "base/check.h"
#include "support/allocation_counter.h"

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
  event.group->handle_due_task(event.task_id);
  return true;
}

void TaskGroup::charge_work(const Work& work) {
  if (is_running_task_) {
    task_work_ += work;
    occupy_thread(scheduler_.work_costs_.get_duration(work));
  }
}

Duration TaskGroup::run_background_work(const Task& work) {
  const Duration start_time = get_thread_time();
  const Work foreground_work = task_work_;
  const UncountedAllocationScope uncounted;
  work();
  const Duration duration = get_thread_time() - start_time;
  task_work_ = foreground_work;
  busy_until_ = start_time;
  return duration;
}

Duration TaskGroup::get_thread_time() const {
  return std::max(scheduler_.elapsed_time_, busy_until_);
}

uint64_t TaskGroup::schedule_task_at(Duration due_time, Task task) {
  const uint64_t task_id = ++scheduler_.last_task_id_;
  tasks_.emplace_hint(tasks_.end(), task_id, std::move(task));
  scheduler_.events_.push({std::max(scheduler_.elapsed_time_, due_time), task_id, this});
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
  ready_task_ids_.clear();
  dispatch_task_id_ = 0;
  busy_until_ = Duration(0);
}

void TaskGroup::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) {
    for (const uint64_t task_id : std::exchange(deferred_task_ids_, {})) {
      scheduler_.events_.push({scheduler_.elapsed_time_, task_id, this});
    }
  }
}

void TaskGroup::handle_due_task(uint64_t task_id) {
  if (is_paused_) {
    deferred_task_ids_.push_back(task_id);
    return;
  }
  if (task_id == dispatch_task_id_) {
    cancel_task(std::exchange(dispatch_task_id_, 0));
  } else {
    ready_task_ids_.push_back(task_id);
  }
  if (dispatch_task_id_ == 0 && busy_until_ <= scheduler_.elapsed_time_) {
    task_id = ready_task_ids_.front();
    ready_task_ids_.pop_front();
    run_task(task_id);
  }
  schedule_ready_task();
}

void TaskGroup::run_task(uint64_t task_id) {
  auto node = tasks_.extract(task_id);
  if (!node) {
    return;  // It was cancelled while it was ready.
  }
  task_work_ = {};
  thread_allocations = {};
  is_running_task_ = true;
  try {
    node.mapped()();
  } catch (const TaskAbort& abort) {
    is_running_task_ = false;
    node = {};
    abort.on_aborted();
    return;
  }
  is_running_task_ = false;
  if (scheduler_.task_observer_) {
    scheduler_.task_observer_(*this, task_work_);
  }
}

void TaskGroup::schedule_ready_task() {
  if (dispatch_task_id_ == 0 && !ready_task_ids_.empty()) {
    dispatch_task_id_ = schedule_task(Duration(0), nullptr);
  }
}

}  // namespace epochfs
