#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <vector>

#include "base/result.h"
#include "scenario/machine_group.h"

namespace epochfs::scenario {

// Forked processes, on all load machines, that pass through phases together. The creating process
// must have one thread. Workers that still run are killed when the group is destroyed or that
// process dies.
class WorkerGroup {
 public:
  explicit WorkerGroup(MachineGroup& machines) : machines_(machines) {}
  WorkerGroup(const WorkerGroup&) = delete;
  WorkerGroup& operator=(const WorkerGroup&) = delete;
  ~WorkerGroup();

  // Runs `body(index)` for `count` indexes from `first_index`, each in a new process on machine
  // `index mod machine_count`.
  Result<void> start_workers(uint32_t count, const std::function<Result<void>(uint32_t)>& body,
                             uint32_t first_index = 0);
  // Runs `body` in a new process on this machine.
  Result<void> start_local_worker(const std::function<Result<void>()>& body);

  // In a worker: reports the end of its phase, and waits for start_next_phase.
  void finish_phase();
  // In a worker: whether start_next_phase has been called without waiting for it.
  [[nodiscard]] bool is_phase_over() const { return state_->phase > worker_phase_; }

  // Each waits for the workers of all machines, and fails if one does.
  Result<void> wait_for_phase_end();
  Result<void> wait_for_exit();
  void start_next_phase();
  // Each calls start_next_phase first.
  Result<void> run_next_phase();
  Result<void> run_until_exit();

 private:
  struct State {
    std::atomic<uint32_t> phase;
    std::atomic<uint64_t> finished_count;  // Over all phases.
  };

  Result<void> wait_until(const std::function<bool()>& condition);

  MachineGroup& machines_;
  SharedArray<State> state_;
  std::vector<pid_t> running_pids_;
  uint64_t worker_count_ = 0;
  uint32_t worker_phase_ = 0;
};

}  // namespace epochfs::scenario
