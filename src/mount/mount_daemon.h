#pragma once

#include <filesystem>
#include <functional>

#include "client/client.h"
#include "mount/mount_options.h"
#include "net/network_node.h"

namespace epochfs::mount {

struct MountDaemonOptions {
  std::filesystem::path mount_path;
  std::filesystem::path state_directory;
  net::NetworkNodeOptions network;
  client::ClientOptions client;  // Only the addresses and names; the rest derives from `mount`.
  MountOptions mount;
  std::string metrics_address;  // As in MetricsServerOptions.
  // Called once the mount works, with a file in the state directory for a daemon's log.
  std::function<void(const std::filesystem::path& log_path)> on_mounted;
};

// Opens a session, mounts, and serves until an unmount or a termination signal. Then flushes and
// ends the session. A repeated SIGTERM or SIGINT abandons the flush. Must be called before any
// other thread starts.
[[nodiscard]] Result<void> run_mount_daemon(const MountDaemonOptions& options);

}  // namespace epochfs::mount
