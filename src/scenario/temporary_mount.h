#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <utility>

#include "base/result.h"
#include "local_cluster/process.h"
#include "scenario/target_cluster.h"

namespace epochfs::scenario {

// A mount in a temporary directory, for the lifetime of this object.
class TemporaryMount {
 public:
  // Mounts `cluster` with the comma-separated `options` in the site of client `client_index`.
  [[nodiscard]] static Result<std::unique_ptr<TemporaryMount>> start_mount(
      const TargetCluster& cluster, uint32_t client_index, const std::string& options);
  TemporaryMount(const TemporaryMount&) = delete;
  TemporaryMount& operator=(const TemporaryMount&) = delete;
  ~TemporaryMount();

  [[nodiscard]] std::filesystem::path get_path() const { return directory_ / "mnt"; }
  [[nodiscard]] pid_t get_daemon_id() const { return daemon_.get_pid(); }

 private:
  TemporaryMount(std::filesystem::path directory, local_cluster::Process daemon)
      : directory_(std::move(directory)), daemon_(std::move(daemon)) {}

  std::filesystem::path directory_;
  local_cluster::Process daemon_;
};

}  // namespace epochfs::scenario
