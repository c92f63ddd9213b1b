#pragma once

#include <utility>

#include "base/lifetime.h"
#include "server/shard_context.h"

namespace epochfs::server {

// Runs long work in steps. Each step is its own task, after the commit of all earlier writes, so
// the work neither stalls the shard nor outruns its replicas.
class StepScheduler {
 public:
  // `run_step` must do a bounded amount of work, and call schedule_step if some remains.
  StepScheduler(ShardContext& context, Task run_step)
      : context_(context), run_step_(std::move(run_step)) {}

  // Has no effect while a step is scheduled.
  void schedule_step() {
    if (!std::exchange(is_scheduled_, true)) {
      context_.run_after_commit(lifetime_.guard_callback([this] {
        is_scheduled_ = false;
        run_step_();
      }));
    }
  }

 private:
  ShardContext& context_;
  Task run_step_;
  bool is_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace epochfs::server
