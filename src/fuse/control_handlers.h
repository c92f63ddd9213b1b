#pragma once

#include <functional>

#include "fuse/control_socket.h"
#include "fuse/fuse_adapter.h"
#include "net/threaded_runtime.h"

namespace epochfs {

// Writes back mapped pages, then waits until the datacenter has committed all earlier mutations.
// Must be called from a task.
void flush_mount(FuseAdapter& adapter, std::function<void(Result<void>)> on_done);

// Returns the commands that a mount serves. The references must outlive their use.
[[nodiscard]] ControlHandlers make_control_handlers(ThreadedRuntime& runtime, FuseAdapter& adapter);

}  // namespace epochfs
