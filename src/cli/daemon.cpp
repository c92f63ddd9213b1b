#include "cli/daemon.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <vector>

#include "base/check.h"
#include "base/descriptor_limit.h"
#include "base/whole_file.h"

namespace epochfs::cli {
namespace {

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

// The signals are blocked, and nothing accepts them until the storage is open.
bool is_termination_signal_pending() {
  const sigset_t termination_signals = get_termination_signals();
  sigset_t signals;
  CHECK(sigpending(&signals) == 0);
  sigandset(&signals, &signals, &termination_signals);
  return sigisemptyset(&signals) == 0;
}

void configure_process() {
  const sigset_t signals = get_termination_signals();
  CHECK(pthread_sigmask(SIG_BLOCK, &signals, nullptr) == 0);
  CHECK(std::signal(SIGPIPE, SIG_IGN) != SIG_ERR);
  // systemd counts an exit by SIGHUP as clean, and would not restart the node.
  CHECK(std::signal(SIGHUP, SIG_IGN) != SIG_ERR);
  // Client connections and table files together exceed the usual soft limit of 1024 descriptors.
  raise_descriptor_limit();
}

void add_disk_metrics(const Daemon& daemon, MetricList& list) {
  list.add_metric("disk_limit_bytes", "Disk space that the node may use.", daemon.disk_bytes);
  list.add_metric("disk_free_bytes", "Free space on the disk of the data directory.",
                  daemon.disk_monitor->get_free_bytes());
  list.add_metric("disk_headroom_bytes", "Further data that the node accepts; 0 on a full disk.",
                  daemon.disk_monitor->get_headroom_bytes());
}

}  // namespace

void add_daemon_options(CLI::App& command, DaemonOptions& options) {
  command.add_option("--config", options.config_path, "The cluster file")
      ->type_name("FILE")
      ->required();
  command
      .add_option(
          "--id", options.id,
          "Index of this node's address in the cluster file, or the id from `epochfs admin`")
      ->required();
  command
      .add_option("--credential", options.network.credential_path,
                  "Written by `epochfs credential`")
      ->type_name("FILE")
      ->required();
  command.add_option("--data-directory", options.data_directory, "Created if absent")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--listen", options.network.listen_address,
                  "Address to bind (default: the one in the cluster file)")
      ->type_name("HOST:PORT");
  add_size_option(command, "--disk-limit", options.disk_limit_bytes,
                  "Limit on the disk space used (default: all that is free or its own at a start)");
  add_metrics_option(command, options.metrics_address);
  CLI::Option* name = command.add_option("--name", options.network.node_name,
                                         "This node's name in the link conditions");
  command
      .add_option("--link-conditions", options.network.link_conditions_path,
                  "Emulated network of a local cluster")
      ->type_name("FILE")
      ->needs(name);
}

Result<Daemon> start_daemon(const DaemonOptions& options, const std::string& address,
                            proto::Role role, const config::NodeIdentity& identity,
                            bool is_backup_test) {
  configure_process();
  net::NetworkNodeOptions network_options = options.network;
  network_options.is_listening_deferred = true;
  network_options.is_backup_test = is_backup_test;
  if (network_options.listen_address.empty()) {
    network_options.listen_address = address;
  }
  ASSIGN_OR_RETURN(std::unique_ptr<net::NetworkNode> network,
                   net::NetworkNode::create(network_options));
  if (const proto::Role actual_role = network->get_credential().role(); actual_role != role) {
    return make_error(std::errc::permission_denied, "credential {:?} has role {}; expected {}",
                      network_options.credential_path.string(), proto::Role_Name(actual_role),
                      proto::Role_Name(role));
  }
  ASSIGN_OR_RETURN(const uint64_t free_bytes,
                   config::claim_data_directory(options.data_directory, identity));
  spdlog::info("node={:?} of cluster={:?} listens on address={}", identity.node_name,
               identity.cluster_name, network->get_listen_address());
  const uint64_t disk_bytes = std::min(free_bytes, options.disk_limit_bytes);
  // A full edge only has to store fences: its clients turn to the datacenter.
  const uint64_t max_ballast_bytes = role == proto::ROLE_EDGE ? 32 * kMiB : 256 * kMiB;
  ASSIGN_OR_RETURN(std::unique_ptr<monitor::MetricsServer> metrics_server,
                   monitor::start_metrics_server({.address = options.metrics_address,
                                                  .default_port = role == proto::ROLE_EDGE
                                                                      ? monitor::kEdgeMetricsPort
                                                                      : monitor::kServerMetricsPort,
                                                  .directory = options.data_directory}));
  // Logins are ordered after this unit, and opening the storage can exceed its start timeout.
  sd_notify(0, "READY=1\nSTATUS=opening the storage");
  return Daemon{std::make_unique<storage::DiskMonitor>(
                    options.data_directory, disk_bytes, max_ballast_bytes,
                    /*enforces_limit=*/role == proto::ROLE_SERVER && disk_bytes < free_bytes,
                    is_termination_signal_pending),
                std::move(network), disk_bytes, std::move(metrics_server)};
}

void restart_process() {
  spdlog::error("the process restarts");
  spdlog::default_logger()->flush();
  std::string command_line = read_whole_file("/proc/self/cmdline").value_or("");
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command_line.size(); offset += strlen(arguments.back()) + 1) {
    arguments.push_back(&command_line[offset]);
  }
  arguments.push_back(nullptr);
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  // The resolved path keeps the process's name. It does not exist once an upgrade has replaced it.
  std::error_code error;
  execv(std::filesystem::read_symlink("/proc/self/exe", error).c_str(), arguments.data());
  execv("/proc/self/exe", arguments.data());
}

void wait_for_termination_signal(const Daemon& daemon) {
  const MetricSource metrics([&](MetricList& list) { add_disk_metrics(daemon, list); });
  sd_notify(0, "STATUS=serving");
  const sigset_t signals = get_termination_signals();
  int signal_number = 0;
  CHECK(sigwait(&signals, &signal_number) == 0);
  spdlog::info("stopping on signal={}", signal_number);
  daemon.disk_monitor->begin_shutdown();
}

}  // namespace epochfs::cli
