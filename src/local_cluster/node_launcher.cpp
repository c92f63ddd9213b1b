#include "local_cluster/node_launcher.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <chrono>
#include <csignal>
#include <fstream>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "local_cluster/process.h"
#include "local_cluster/replica_monitor.h"
#include "system/mount_point.h"

namespace epochfs::local_cluster {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kStartTimeout = std::chrono::seconds(90);
constexpr Duration kCatchUpTimeout = std::chrono::seconds(30);

// The receiving end of sd_notify(3).
struct ReadinessSocket {
  FileDescriptor descriptor;
  std::string address;
};

struct StartingNode {
  const LocalNode* node;
  Process process;
  ReadinessSocket readiness;
  uint64_t log_offset;  // Where the output of this process starts.
};

Result<ReadinessSocket> open_readiness_socket() {
  FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  // Binding without a name makes the kernel choose an abstract one.
  if (bind(descriptor.get(), generic_address, sizeof(address.sun_family)) != 0 ||
      getsockname(descriptor.get(), generic_address, &size) != 0) {
    return make_system_error("cannot create a socket for readiness notification");
  }
  return ReadinessSocket{std::move(descriptor), fmt::format("@{}", &address.sun_path[1])};
}

// A daemon without a mount is starting, or is flushing after `umount`. Returns false once it has
// exited.
Result<bool> wait_for_mount_or_exit(const LocalNode& node, const Process& daemon) {
  const Clock::time_point deadline = Clock::now() + kStartTimeout;
  while (Clock::now() < deadline) {
    ASSIGN_OR_RETURN(const bool has_mount, system::is_mounted(node.mount_point));
    if (has_mount || daemon.wait_for_exit(kPollInterval)) {
      return has_mount;
    }
  }
  return make_error(std::errc::timed_out,
                    "{} is unmounted, but its daemon (PID {}) has not exited (log: {})", node.name,
                    daemon.get_pid(), node.log_path.string());
}

Result<bool> is_running(const LocalNode& node) {
  const std::optional<Process> process = Process::find(node.pid_path);
  if (!process) {
    return false;
  }
  if (!process->is_being_killed()) {
    return node.mount_point.empty() ? true : wait_for_mount_or_exit(node, *process);
  }
  if (!node.mount_point.empty()) {
    // A thread of the daemon may be waiting for its own mount.
    std::ignore = system::detach_mount(node.mount_point);
  }
  return !process->wait_for_exit(kStartTimeout);
}

Result<StartingNode> spawn_node(const LocalNode& node) {
  fs::create_directories(node.log_path.parent_path());
  if (!node.mount_point.empty()) {
    RETURN_IF_ERROR(system::detach_mount(node.mount_point));
    fs::create_directories(node.mount_point);
  }
  const uint64_t log_offset = fs::exists(node.log_path) ? fs::file_size(node.log_path) : 0;
  std::vector<std::string> arguments = node.arguments;
  arguments.insert(arguments.begin(), fs::read_symlink("/proc/self/exe"));
  ASSIGN_OR_RETURN(ReadinessSocket readiness, open_readiness_socket());
  ASSIGN_OR_RETURN(Process process, Process::spawn(std::move(arguments), node.log_path,
                                                   {"NOTIFY_SOCKET=" + readiness.address}));
  if (Result<void> result = process.write_pid_file(node.pid_path); !result) {
    process.send_signal(SIGKILL);
    return tl::unexpected(std::move(result.error()));
  }
  return StartingNode{&node, std::move(process), std::move(readiness), log_offset};
}

// Returns the last lines of the process's output that are not informational.
std::vector<std::string> read_problem_lines(const StartingNode& starting) {
  constexpr size_t kMaxLineCount = 3;
  std::ifstream log(starting.node->log_path);
  log.seekg(static_cast<std::streamoff>(starting.log_offset));
  std::vector<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    if (!line.empty() && line.find("Z info ") == std::string::npos) {
      lines.push_back(line);
    }
    if (lines.size() > kMaxLineCount) {
      lines.erase(lines.begin());
    }
  }
  return lines;
}

tl::unexpected<Error> make_start_error(const StartingNode& starting, std::errc code,
                                       std::string_view problem) {
  const std::vector<std::string> lines = read_problem_lines(starting);
  return make_error(code, "{} {}{}{} (log: {})", starting.node->name, problem,
                    lines.empty() ? "" : ": ", fmt::join(lines, "; "),
                    starting.node->log_path.string());
}

// Starts nodes in parallel, and watches all of them while it waits for any.
class NodeLauncher {
 public:
  // A restarted mount may have to wait for the lease of its predecessor.
  explicit NodeLauncher(const LocalCluster& cluster)
      : cluster_(cluster),
        timeout_(kStartTimeout +
                 2 * std::chrono::milliseconds(cluster.cluster_map.lease_duration_ms())) {}

  Result<void> start_nodes(const std::function<bool(const LocalNode&)>& is_selected) {
    const size_t first_index = started_nodes_.size();
    for (const LocalNode& node : cluster_.nodes) {
      if (!is_selected(node)) {
        continue;
      }
      ASSIGN_OR_RETURN(const bool is_node_running, is_running(node));
      if (!is_node_running) {
        ASSIGN_OR_RETURN(StartingNode starting, spawn_node(node));
        started_nodes_.push_back(std::move(starting));
      }
    }
    for (size_t index = first_index; index < started_nodes_.size(); ++index) {
      const StartingNode& starting = started_nodes_[index];
      RETURN_IF_ERROR(wait_for_notification(starting));
      if (starting.node->role == proto::ROLE_CLIENT) {
        RETURN_IF_ERROR(probe_mount(starting));
      }
    }
    return {};
  }

  // A shard forms only once all its servers have answered, and a replica that is catching up does
  // not vote. Until then, the cluster tolerates fewer faults than its size promises.
  Result<void> wait_for_replicas() const {
    ASSIGN_OR_RETURN(const std::unique_ptr<ReplicaMonitor> monitor,
                     ReplicaMonitor::create(cluster_));
    for (const StartingNode& starting : started_nodes_) {
      if (starting.node->role == proto::ROLE_SERVER) {
        const auto server_id = static_cast<ServerId>(starting.node - cluster_.nodes.data());
        RETURN_IF_ERROR(wait_until(starting, "did not catch up", kCatchUpTimeout,
                                   [&] { return monitor->is_server_healthy(server_id); }));
      }
    }
    return {};
  }

 private:
  Result<void> wait_for_notification(const StartingNode& starting) const {
    return wait_until(starting, "did not become ready", timeout_, [&] {
      std::array<char, 256> message{};
      const ssize_t size_bytes =
          recv(starting.readiness.descriptor.get(), message.data(), message.size(), 0);
      return size_bytes > 0 &&
             std::string_view(message.data(), size_bytes).ends_with("STATUS=serving");
    });
  }

  Result<void> probe_mount(const StartingNode& starting) const {
    const LocalNode& node = *starting.node;
    // In another process, because the call can block indefinitely.
    ASSIGN_OR_RETURN(const Process probe,
                     Process::spawn({"stat", "--printf=", node.mount_point}, node.log_path));
    Result<void> result =
        wait_until(starting, "did not answer stat", timeout_, [&] { return probe.has_exited(); });
    probe.send_signal(SIGKILL);
    if (result && probe.get_failure()) {
      return make_start_error(starting, std::errc::io_error, "does not work");
    }
    return result;
  }

  Result<void> wait_until(const StartingNode& starting, std::string_view problem, Duration timeout,
                          const std::function<bool()>& is_done) const {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (!is_done()) {
      std::ignore = starting.process.wait_for_exit(kPollInterval);
      for (const StartingNode& other : started_nodes_) {
        if (other.process.has_exited()) {
          return make_start_error(other, std::errc::io_error,
                                  other.process.get_failure().value_or("exited"));
        }
      }
      if (Clock::now() > deadline) {
        const auto seconds = std::chrono::round<std::chrono::seconds>(timeout).count();
        return make_start_error(starting, std::errc::timed_out,
                                fmt::format("{} within {} s", problem, seconds));
      }
    }
    return {};
  }

  const LocalCluster& cluster_;
  const Duration timeout_;
  std::vector<StartingNode> started_nodes_;
};

}  // namespace

Result<void> start_missing_nodes(const LocalCluster& cluster) {
  NodeLauncher launcher(cluster);
  RETURN_IF_ERROR(
      launcher.start_nodes([](const LocalNode& node) { return node.role != proto::ROLE_CLIENT; }));
  if (Result<void> result = launcher.wait_for_replicas(); !result) {
    if (result.error().code != std::errc::timed_out) {
      return result;
    }
    // The server may be partitioned or have much to copy, while the other replicas work.
    fmt::print(stderr, "epochfs: warning: {}\n", result.error().message);
  }
  return launcher.start_nodes(
      [](const LocalNode& node) { return node.role == proto::ROLE_CLIENT; });
}

}  // namespace epochfs::local_cluster
