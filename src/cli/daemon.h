#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <string>

#include "base/metrics.h"
#include "base/result.h"
#include "cli/command.h"
#include "config/node_identity.h"
#include "monitor/metrics_server.h"
#include "net/network_node.h"
#include "storage/disk_monitor.h"

namespace epochfs::cli {

// The options that `epochfs server` and `epochfs edge` share.
struct DaemonOptions {
  std::filesystem::path config_path;
  uint32_t id = 0;
  std::filesystem::path data_directory;
  uint64_t disk_limit_bytes = std::numeric_limits<uint64_t>::max();
  net::NetworkNodeOptions network;
  std::string metrics_address;
};

void add_daemon_options(CLI::App& command, DaemonOptions& options);

struct Daemon {
  std::unique_ptr<storage::DiskMonitor> disk_monitor;
  std::unique_ptr<net::NetworkNode> network;
  uint64_t disk_bytes = 0;  // The disk space that the node may use.
  std::unique_ptr<monitor::MetricsServer> metrics_server;
};

// Binds `address` unless the options name another, checks that the credential has `role`, and
// claims the data directory. Must be called before any other thread starts. Call
// NetworkNode::start_listening once the services run.
[[nodiscard]] Result<Daemon> start_daemon(const DaemonOptions& options, const std::string& address,
                                          proto::Role role, const config::NodeIdentity& identity,
                                          bool is_backup_test);

// Replaces the process with a new run of the same command, as after a crash. Returns if that fails.
// May be called from any thread.
void restart_process();

// Reports readiness to the service manager, if any, then exports the metrics of the disk until
// SIGTERM or SIGINT.
void wait_for_termination_signal(const Daemon& daemon);

}  // namespace epochfs::cli
