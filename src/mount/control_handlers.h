#pragma once

#include <functional>

#include "fuse/handlers/fuse_adapter.h"
#include "mount/control_socket.h"
#include "net/threaded_runtime.h"

namespace epochfs::mount {

// Writes back mapped pages, then waits until the datacenter has committed all earlier mutations.
// Must be called from a task.
void flush_mount(fuse::FuseAdapter& adapter, std::function<void(Result<void>)> on_done);

// Returns the commands that a mount serves. The references must outlive their use.
[[nodiscard]] ControlHandlers make_control_handlers(
    net::ThreadedRuntime& runtime, fuse::FuseAdapter& adapter,
    const std::vector<std::string>& subdirectory_names);

}  // namespace epochfs::mount
