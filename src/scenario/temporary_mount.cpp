#include "scenario/temporary_mount.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <cstdlib>

#include "base/whole_file.h"
#include "local_cluster/process.h"
#include "system/mount_point.h"

namespace epochfs::scenario {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kDaemonTimeout = std::chrono::minutes(1);

std::vector<std::string> make_mount_command(const TargetCluster& cluster, uint32_t client_index,
                                            const std::string& options, const fs::path& directory) {
  // Only root can observe sync(2).
  std::vector<std::string> command{fs::read_symlink("/proc/self/exe"),
                                   "mount",
                                   directory / "mnt",
                                   "--foreground",
                                   "--credential",
                                   fs::absolute(cluster.credential_path),
                                   "--state-directory",
                                   directory / "state",
                                   "-o",
                                   "sync=ignore," + options};
  for (const std::string& address : cluster.server_addresses) {
    command.insert(command.end(), {"--server", address});
  }
  const std::string& site_name = cluster.sites[client_index % cluster.sites.size()].name;
  if (!site_name.empty()) {
    command.insert(command.end(), {"--site", site_name});
  }
  if (cluster.local) {
    command.insert(command.end(), {"--name", site_name, "--link-conditions",
                                   cluster.local->layout.get_links_path()});
  }
  return command;
}

Result<void> wait_for_mount(const local_cluster::Process& daemon, const fs::path& directory) {
  const auto deadline = std::chrono::steady_clock::now() + kDaemonTimeout;
  while (!daemon.wait_for_exit(kPollInterval) && std::chrono::steady_clock::now() < deadline) {
    ASSIGN_OR_RETURN(const bool is_mounted, system::is_mounted(directory / "mnt"));
    if (is_mounted) {
      return {};
    }
  }
  return make_error(std::errc::io_error, "cannot mount {:?}: {:?}", (directory / "mnt").string(),
                    read_whole_file(directory / "log").value_or(""));
}

}  // namespace

Result<std::unique_ptr<TemporaryMount>> TemporaryMount::start_mount(const TargetCluster& cluster,
                                                                    uint32_t client_index,
                                                                    const std::string& options) {
  std::string name = fs::temp_directory_path() / "epochfs-mount.XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    return make_system_error(fmt::format("cannot create {:?}", name));
  }
  const fs::path directory = fs::canonical(name);
  fs::create_directory(directory / "mnt");
  ASSIGN_OR_RETURN(
      local_cluster::Process daemon,
      local_cluster::Process::spawn(make_mount_command(cluster, client_index, options, directory),
                                    directory / "log"));
  std::unique_ptr<TemporaryMount> mount(new TemporaryMount(directory, std::move(daemon)));
  RETURN_IF_ERROR(wait_for_mount(mount->daemon_, directory));
  return mount;
}

TemporaryMount::~TemporaryMount() {
  daemon_.send_signal(SIGTERM);
  if (!daemon_.wait_for_exit(kDaemonTimeout)) {
    daemon_.send_signal(SIGKILL);
  }
  if (const Result<void> result = system::detach_mount(get_path()); !result) {
    spdlog::warn("{}", result.error().message);
    return;
  }
  std::error_code ignored_error;
  fs::remove_all(directory_, ignored_error);
}

}  // namespace epochfs::scenario
