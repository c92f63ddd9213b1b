#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <queue>
#include <utility>
#include <vector>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

class TaskGroup;

// Runs tasks in the order of their simulated due time, and of scheduling among equal times.
class EventScheduler {
 public:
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
};

// Tasks that are paused and cancelled together. It must outlive the last run of its scheduler.
class TaskGroup {
 public:
  explicit TaskGroup(EventScheduler& scheduler) : scheduler_(scheduler) {}
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;

  // Returns a task id, which is never 0.
  uint64_t schedule_task(Duration delay, Task task);
  void cancel_task(uint64_t task_id);
  void cancel_all_tasks();

  // Tasks that become due while paused run on resumption, in the order of scheduling.
  void set_paused(bool is_paused);
  [[nodiscard]] bool is_paused() const { return is_paused_; }

 private:
  friend class EventScheduler;

  void run_task(uint64_t task_id);

  EventScheduler& scheduler_;
  std::map<uint64_t, Task> tasks_;
  std::vector<uint64_t> deferred_task_ids_;
  bool is_paused_ = false;
};

}  // namespace epochfs
