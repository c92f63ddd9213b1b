#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/runtime.h"

namespace epochfs::net {

// A Runtime on real threads, sockets and clocks. A mutex serializes its tasks and callbacks, which
// may run on any thread.
class ThreadedRuntime : public Runtime {
 public:
  // Runs `function` on the calling thread, serialized with the tasks of this runtime, so it may
  // call every method of the runtime and its connections. Before returning, the thread may also run
  // the tasks that `function` posted and write the messages that it sent, which avoids waking
  // another thread. The caller must therefore hold no lock that a task takes.
  //
  // Thread-safe. Inside a task of this runtime it only calls `function`. It still works after
  // NetworkNode::stop.
  virtual void run_serialized(absl::FunctionRef<void()> function) = 0;

  // Runs `action` on the calling thread once that has released the mutex, so that a system call in
  // it delays no other thread. Must be called from a task. `action` may not use the runtime.
  virtual void run_after_unlock(Task action) = 0;

  // Announces a message within `duration`. If the runtime's thread is awake, it polls that long
  // instead of sleeping, unless the CPUs are busy. Both methods are thread-safe.
  virtual void start_polling(Duration duration) = 0;
  [[nodiscard]] virtual bool is_polling() = 0;
};

}  // namespace epochfs::net
