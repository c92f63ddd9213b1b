#include "cli/disk_server_platform.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <random>
#include <utility>

#include "config/stored_cluster_map.h"
#include "model/cluster_map.h"
#include "raft/raft_log.h"
#include "raft/replicated_store.h"
#include "storage/damage_registry.h"
#include "storage/disk_budget.h"
#include "storage/file.h"
#include "storage/file_pack_store.h"
#include "storage/periodic_thread.h"

namespace epochfs::cli {
namespace {

constexpr Duration kGarbageCollectionInterval = std::chrono::seconds(1);
constexpr uint64_t kMinCacheBytesPerReplica = 16 * kMiB;
// An erased replica moves into this directory. The collector deletes its files, because that takes
// time in proportion to the shard's size.
constexpr std::string_view kErasedName = "erased";

// Deletes one file at a time, until a stop is requested. Returns the first error.
std::error_code remove_tree(const std::filesystem::path& path, const std::stop_token& stop_token) {
  std::error_code error;
  if (std::filesystem::is_directory(std::filesystem::symlink_status(path, error))) {
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      if (error = remove_tree(entry->path(), stop_token); error || stop_token.stop_requested()) {
        return error;
      }
    }
  }
  std::filesystem::remove(path, error);
  return error;
}

}  // namespace

DiskServerPlatform::DiskServerPlatform(const Daemon& daemon, Options options)
    : daemon_(daemon), options_(std::move(options)) {
  start_collector();
}

void DiskServerPlatform::stop_threads() {
  task_thread_.stop();
  task_thread_.join();
  collector_ = {};
  daemon_.network->stop();
}

void DiskServerPlatform::post_task(Task task, Duration delay) {
  const auto timer = std::make_shared<boost::asio::steady_timer>(task_thread_, delay);
  timer->async_wait([timer, task = std::move(task)](boost::system::error_code) { task(); });
}

void DiskServerPlatform::run_on_shard(ShardId shard_id,
                                      absl::FunctionRef<void(Runtime&)> function) {
  net::ThreadedRuntime& runtime = get_runtime(shard_id);
  runtime.run_serialized([&] { function(runtime); });
}

Result<void> DiskServerPlatform::store_map(const proto::ClusterMap& map) {
  RETURN_IF_ERROR(config::store_cluster_map(options_.data_directory, map));
  for (const auto& [shard_id, directory] : storages_) {
    RETURN_IF_ERROR(config::store_replica_map(get_storage_path(shard_id), map));
  }
  return {};
}

bool DiskServerPlatform::has_storage(ShardId shard_id) const {
  return storage::check_existence(get_storage_path(shard_id)).value_or(false);
}

Result<server::ServerPlatform::Storage> DiskServerPlatform::open_storage(
    server::ShardNodeOptions& options) {
  const size_t replica_count = std::max(
      options_.min_replica_count, count_hosted_replicas(options.cluster_map, options.server_id));
  const storage::DiskBudget budget = storage::make_disk_budget(daemon_.disk_bytes, replica_count);
  // The store and the shard's own cache get one half each.
  options.cache_bytes =
      std::max(options_.cache_bytes / replica_count, kMinCacheBytesPerReplica) / 2;
  options.replica.flush_interval_bytes = budget.flush_interval_bytes;
  options.replica.max_log_bytes = budget.max_log_bytes;
  options.replica.window_bytes = std::clamp(
      budget.max_log_bytes / 4, options.replica.fragment_bytes, options.replica.window_bytes);
  const storage::StorageDirectoryOptions storage_options{
      .path = get_storage_path(options.shard_id),
      .store_memory_bytes = options.cache_bytes,
      .segment_bytes = budget.segment_bytes,
      .compaction_bytes = budget.compaction_bytes,
      .get_temporary_bytes = [&disk = *daemon_.disk_monitor,
                              replica_count] { return disk.get_temporary_bytes() / replica_count; },
      .check_space_shortage = [&disk =
                                   *daemon_.disk_monitor] { return disk.check_space_shortage(); },
      .on_disk_full = [&disk = *daemon_.disk_monitor] { disk.wait_for_space(); },
      .on_damage = restart_process,
      .is_log_complete = raft::is_log_complete,
      .is_store_filled = raft::is_store_filled};
  ASSIGN_OR_RETURN(std::unique_ptr<storage::StorageDirectory> directory,
                   storage::open_storage_directory(get_runtime(options.shard_id), storage_options));
  RETURN_IF_ERROR(config::store_replica_map(storage_options.path, options.cluster_map));
  ASSIGN_OR_RETURN(options.pack_store,
                   storage::open_file_pack_store(storage_options.path / "packs"));
  options.replica.has_retired_files = directory->has_retired_files();
  options.replica.on_participation = [&files = *directory] { files.abandon_retired_log(); };
  options.replica.on_store_filled = [&files = *directory] { files.abandon_retired_store(); };
  const Storage storage{directory->get_log(), directory->get_store()};
  collector_ = {};
  storages_[options.shard_id] = std::move(directory);
  if (get_placement(options.cluster_map, options.shard_id).server_ids_size() > 1) {
    replicated_shard_ids_.insert(options.shard_id);
  }
  start_collector();
  return storage;
}

Result<void> DiskServerPlatform::erase_storage(ShardId shard_id) {
  collector_ = {};
  // The log's callbacks belong to the runtime.
  run_on_shard(shard_id, [&](Runtime&) { storages_.erase(shard_id); });
  const absl::Cleanup restart_collector = [this] { start_collector(); };
  return move_to_erased(get_storage_path(shard_id), shard_id);
}

Result<void> DiskServerPlatform::move_to_erased(const std::filesystem::path& path,
                                                ShardId shard_id) const {
  const std::filesystem::path erased_path = options_.data_directory / kErasedName;
  RETURN_IF_ERROR(storage::create_directories_durably(erased_path));
  return storage::rename_durably(
      path, erased_path / fmt::format("shard-{}-{}", shard_id, std::random_device()()));
}

net::ThreadedRuntime& DiskServerPlatform::get_runtime(ShardId shard_id) {
  net::ThreadedRuntime*& runtime = runtimes_[shard_id];
  if (runtime == nullptr) {
    runtime = &daemon_.network->create_runtime(shard_id);
  }
  return *runtime;
}

std::filesystem::path DiskServerPlatform::get_storage_path(ShardId shard_id) const {
  return config::get_replica_path(options_.data_directory, shard_id);
}

void DiskServerPlatform::start_collector() {
  collector_ = storage::start_periodic_thread(
      kGarbageCollectionInterval, std::bind_front(&DiskServerPlatform::collect_garbage, this));
}

// One replica at a time, so that only one compaction needs temporary space.
void DiskServerPlatform::collect_garbage(const std::stop_token& stop_token) {
  const std::error_code error = remove_tree(options_.data_directory / kErasedName, stop_token);
  if (std::exchange(removal_error_, error) != error && error) {
    spdlog::error("cannot delete the files of an erased replica: {}", error.message());
  }
  const storage::DiskMonitor& disk = *daemon_.disk_monitor;
  bool is_garbage_retained = false;
  for (const auto& [shard_id, directory] : storages_) {
    // No budget covers the files of a damaged replica, and its new copy may need their space.
    if (disk.is_space_scarce() && replicated_shard_ids_.contains(shard_id) &&
        directory->has_retired_files() &&
        directory->get_store().get_damage().are_retired_files_redundant()) {
      // A single rename, so that files which the replica retires later are kept.
      std::ignore = move_to_erased(get_storage_path(shard_id) / storage::kDamagedName, shard_id);
    }
    is_garbage_retained = is_garbage_retained || directory->get_store().is_garbage_retained();
    directory->get_store().collect_garbage({.temporary_bytes = disk.get_temporary_bytes(),
                                            .is_space_scarce = disk.is_space_scarce(),
                                            .stop_token = stop_token});
  }
  is_freeing_disk_space_ = is_garbage_retained && disk.is_space_scarce();
}

}  // namespace epochfs::cli
