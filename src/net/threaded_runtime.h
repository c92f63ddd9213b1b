#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/runtime.h"

namespace epochfs {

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
};

}  // namespace epochfs
