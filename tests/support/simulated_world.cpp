#include "support/simulated_world.h"

#include <utility>

namespace epochfs {

SimulatedWorld::SimulatedWorld(uint64_t seed)
    : random_(seed),
      network_(scheduler_, random_.draw_number()),
      tasks_(scheduler_, std::string(kWorldTaskGroupName)) {}

SimulatedWorld::~SimulatedWorld() {
  // Tasks may own connections, whose destructors need the network and the processes.
  tasks_.cancel_all_tasks();
  for (SimulatedProcess& process : processes_) {
    process.crash_process(CrashKind::kPowerLoss);
  }
}

SimulatedProcess& SimulatedWorld::add_process(ProcessOptions options) {
  return processes_.emplace_back(scheduler_, network_, random_.draw_number(), std::move(options));
}

void SimulatedWorld::run_for(Duration duration) {
  const Duration deadline = get_elapsed_time() + duration;
  while (scheduler_.run_next_event(deadline)) {
  }
}

bool SimulatedWorld::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Duration deadline = get_elapsed_time() + timeout;
  while (!condition()) {
    if (!scheduler_.run_next_event(deadline)) {
      return condition();
    }
  }
  return true;
}

}  // namespace epochfs
