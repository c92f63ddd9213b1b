#pragma once

#include <string>
#include <vector>

#include "fuse/handlers/fuse_adapter.h"
#include "mount/control_socket.h"

// The commands `snapshot`, `clone` and `remove`. The handlers run as tasks.
namespace epochfs::mount {

void handle_snapshot(fuse::FuseAdapter& adapter, const ControlRequest& request,
                     const ControlReplyCallback& on_reply);
// Clones if the request has a destination, and otherwise removes the source. No control command
// calls it, because the servers run no jobs. See journal/snapshots.md.
void handle_job(const std::vector<std::string>& subdirectory_names, fuse::FuseAdapter& adapter,
                const ControlRequest& request, const ControlReplyCallback& on_reply);

// Root sees the jobs of all users.
[[nodiscard]] nlohmann::json encode_jobs(const Result<proto::ClusterStatusReply>& cluster,
                                         const ControlRequest& request);

}  // namespace epochfs::mount
