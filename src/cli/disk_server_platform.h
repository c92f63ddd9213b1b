#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <system_error>
#include <thread>

#include "cli/daemon.h"
#include "server/host/server_host.h"
#include "storage/storage_directory.h"

namespace epochfs::cli {

// A server's threads and its data directory, with one subdirectory for each replica.
class DiskServerPlatform final : public server::ServerPlatform {
 public:
  struct Options {
    std::filesystem::path data_directory;
    uint64_t cache_bytes = 0;  // For all replicas.
    // The cache and the disk's reserve are divided among at least this many replicas.
    size_t min_replica_count = 1;
  };

  DiskServerPlatform(const Daemon& daemon, Options options);

  // Waits for the running task, drops the others, and stops the daemon's network.
  void stop_threads();
  // Thread-safe. See ShardNodeOptions.
  [[nodiscard]] bool is_freeing_disk_space() const { return is_freeing_disk_space_; }

  void post_task(Task task, Duration delay) override;
  void run_on_shard(ShardId shard_id, absl::FunctionRef<void(Runtime&)> function) override;
  [[nodiscard]] Result<void> store_map(const proto::ClusterMap& map) override;
  [[nodiscard]] bool has_storage(ShardId shard_id) const override;
  [[nodiscard]] Result<Storage> open_storage(server::ShardNodeOptions& options) override;
  [[nodiscard]] Result<void> erase_storage(ShardId shard_id) override;

 private:
  net::ThreadedRuntime& get_runtime(ShardId shard_id);
  [[nodiscard]] std::filesystem::path get_storage_path(ShardId shard_id) const;
  [[nodiscard]] Result<void> move_to_erased(const std::filesystem::path& path,
                                            ShardId shard_id) const;
  void start_collector();
  void collect_garbage(const std::stop_token& stop_token);

  const Daemon& daemon_;
  const Options options_;
  // The server host serializes its calls. It changes `storages_` only while `collector_` is
  // stopped.
  std::map<ShardId, net::ThreadedRuntime*> runtimes_;
  std::map<ShardId, std::unique_ptr<storage::StorageDirectory>> storages_;
  std::error_code removal_error_;  // The latest, so that it is logged once. Used by `collector_`.
  std::jthread collector_;
  std::atomic<bool> is_freeing_disk_space_ = false;
  std::set<ShardId> replicated_shard_ids_;  // Those of `storages_` that other servers host too.
  boost::asio::thread_pool task_thread_{1};
};

}  // namespace epochfs::cli
