#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string_view>

#include "support/event_scheduler.h"
#include "support/seeded_random.h"
#include "support/simulated_network.h"
#include "support/simulated_process.h"

namespace epochfs {

inline constexpr std::string_view kWorldTaskGroupName = "world";

// Processes and a network on one thread, in simulated time. Equal seeds and equal calls give equal
// runs. The world must outlive every object that uses one of its processes.
//
//   SimulatedWorld world(seed);
//   SimulatedProcess& server = world.add_process({.address = "server0:1"});
//   ...
//   world.get_network().isolate_hosts({"server0:1"});
//   ASSERT_TRUE(world.run_until([&] { return has_reply; }));
class SimulatedWorld {
 public:
  explicit SimulatedWorld(uint64_t seed);
  SimulatedWorld(const SimulatedWorld&) = delete;
  SimulatedWorld& operator=(const SimulatedWorld&) = delete;
  ~SimulatedWorld();

  // The process is running and lives as long as the world. It takes over the new connections of an
  // earlier process with the same address and service id.
  SimulatedProcess& add_process(ProcessOptions options);

  // Neither may be called from a task.
  void run_for(Duration duration);
  // Evaluates `condition` first and after each event. Returns false on a timeout.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               Duration timeout = std::chrono::seconds(120));

  // Schedules a task that belongs to no process, and so survives every fault.
  void schedule_task(Duration delay, Task task) { tasks_.schedule_task(delay, std::move(task)); }

  [[nodiscard]] Duration get_elapsed_time() const { return scheduler_.get_elapsed_time(); }
  [[nodiscard]] const EventScheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] EventScheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }
  [[nodiscard]] SeededRandom& get_random() { return random_; }

 private:
  SeededRandom random_;
  EventScheduler scheduler_;
  SimulatedNetwork network_;
  std::deque<SimulatedProcess> processes_;
  TaskGroup tasks_;
};

}  // namespace epochfs
