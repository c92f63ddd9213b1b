#pragma once

#include <cstdint>
#include <deque>
#include <exception>
#include <functional>
#include <map>
#include <queue>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "runtime/runtime.h"
#include "support/work.h"

namespace epochfs {

class TaskGroup;

// Runs tasks in the order of their simulated due time, and of scheduling among equal times.
class EventScheduler {
 public:
  using TaskObserver = std::function<void(const TaskGroup& group, const Work& work)>;

  // Applies to the work that is charged from now on.
  void set_work_costs(const WorkCosts& costs) { work_costs_ = costs; }
  // `observer` receives the total work of each task after it has run, without background work.
  // thread_allocations then holds its allocations.
  void set_task_observer(TaskObserver observer) { task_observer_ = std::move(observer); }

  // The true time since the start of the simulation.
  [[nodiscard]] Duration get_elapsed_time() const { return elapsed_time_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }
  // A hash of the times and the order of all events so far.
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }

  // Runs the next event that is due by `deadline`. If there is none, advances the time to
  // `deadline` and returns false. Aborts if tasks keep each other running without time passing.
  bool run_next_event(Duration deadline);

 private:
  friend class TaskGroup;

  struct Event {
    Duration due_time;
    uint64_t task_id;
    TaskGroup* group;

    bool operator>(const Event& other) const {
      return std::pair(due_time, task_id) > std::pair(other.due_time, other.task_id);
    }
  };

  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  Duration elapsed_time_{0};
  uint64_t last_task_id_ = 0;
  uint64_t event_count_ = 0;
  uint64_t simultaneous_event_count_ = 0;
  uint64_t trace_hash_ = 0;
  WorkCosts work_costs_;
  TaskObserver task_observer_;
};

// Thrown to end the running task where a real process would end. `on_aborted` must crash the
// process.
struct TaskAbort : std::exception {
  explicit TaskAbort(Task task) : on_aborted(std::move(task)) {}

  Task on_aborted;
};

// The tasks of one simulated thread. A task runs at a single instant of true time, but the work
// that it charges keeps the thread busy afterwards: tasks that become due meanwhile wait in FIFO
// order. The group must outlive the last run of its scheduler.
class TaskGroup final : public WorkMeter {
 public:
  TaskGroup(EventScheduler& scheduler, std::string name)
      : scheduler_(scheduler), name_(std::move(name)) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;

  // Has no effect outside the tasks of this group, so a test can inspect a process for free.
  void charge_work(const Work& work) override;
  // Keeps the thread busy for a further `duration`. May also be called from outside its tasks.
  void occupy_thread(Duration duration) { busy_until_ = get_thread_time() + duration; }
  // Runs `work` within the current task and returns its duration, without occupying the thread.
  Duration run_background_work(const Task& work);
  // The true time at which the thread completes the work that was charged so far.
  [[nodiscard]] Duration get_thread_time() const;
  [[nodiscard]] const std::string& get_name() const { return name_; }

  // `delay` starts at get_thread_time. Returns a task id, which is never 0.
  uint64_t schedule_task(Duration delay, Task task) {
    return schedule_task_at(get_thread_time() + delay, std::move(task));
  }
  uint64_t schedule_task_at(Duration due_time, Task task);
  void cancel_task(uint64_t task_id);
  void cancel_all_tasks();

  // Tasks that become due while paused run on resumption, in the order of scheduling.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }

 private:
  friend class EventScheduler;

  void handle_due_task(uint64_t task_id);
  void run_task(uint64_t task_id);
  void schedule_ready_task();

  EventScheduler& scheduler_;
  std::string name_;
  std::map<uint64_t, Task> tasks_;
  std::vector<uint64_t> deferred_task_ids_;
  std::deque<uint64_t> ready_task_ids_;  // Due, but the thread was busy.
  uint64_t dispatch_task_id_ = 0;        // Runs the first ready task. 0 if none is scheduled.
  Duration busy_until_{0};
  Work task_work_;
  bool is_running_task_ = false;
  bool is_paused_ = false;
};

}  // namespace epochfs
