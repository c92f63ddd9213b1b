#include "mount/warmup.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fts.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "client/client_status.h"
#include "client/operation.h"
#include "config/quantity.h"
#include "disk_cache/segment_files.h"
#include "model/block_set.h"
#include "model/limits.h"
#include "mount/control_socket.h"

#include "base/thread_start.h"

namespace epochfs::mount {
namespace {

using nlohmann::json;

// Twice as many requests as the daemon admits at once, so that it never waits for the next.
constexpr size_t kThreadCount = 8;
constexpr uint64_t kBatchesPerBudget = 4;
constexpr int kMaxPassCount = 20;

Result<client::CacheCapacity> query_capacity(const system::MountEntry& mount) {
  ASSIGN_OR_RETURN(const json reply,
                   send_control_request(mount, "warmup", {{"ranges", json::array()}}));
  const uint64_t data_bytes = reply.value("data_bytes", uint64_t{0});
  return client::CacheCapacity{
      .object_count = reply.value("object_count", uint64_t{0}),
      .block_count = reply.value("block_count", uint64_t{0}),
      .data_bytes = data_bytes,
      .prefetch_bytes = reply.value("prefetch_bytes", uint64_t{0}),
      .retained_bytes = reply.value("retained_bytes", data_bytes),
      .loss_count = reply.value("loss_count", uint64_t{0}),
      .evicted_bytes = reply.value("evicted_bytes", uint64_t{0}),
      .lease_request_count = reply.value("lease_request_count", uint64_t{0})};
}

class Warmup {
 public:
  Warmup(const WarmupOptions& options, system::MountEntry mount,
         const client::CacheCapacity& capacity,
         const std::function<void(const WarmupProgress&)>& on_progress)
      : options_(options),
        mount_(std::move(mount)),
        capacity_(capacity),
        on_progress_(on_progress) {}

  Result<WarmupProgress> run_warmup() {
    RETURN_IF_ERROR(list_tree());
    RETURN_IF_ERROR(check_data_capacity());
    // New data can evict a part of the tree that was cached before. A further pass reloads that.
    uint64_t loss_count = capacity_.loss_count;
    for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
      RETURN_IF_ERROR(load_files());
      ASSIGN_OR_RETURN(const client::CacheCapacity current, query_capacity(mount_));
      if (files_.empty() || std::exchange(loss_count, current.loss_count) == current.loss_count) {
        return progress_;
      }
    }
    return make_error(std::errc::no_space_on_device,
                      "the data of {:?} does not stay in the cache; free space on the disk of the "
                      "state directory, or mount with a larger -o disk_cache",
                      options_.path.string());
  }

 private:
  struct ListedName {
    int64_t parent_index = 0;
    std::string name;
  };

  Result<void> load_files() {
    next_file_index_ = 0;
    progress_.loaded_bytes = 0;
    {
      std::array<std::jthread, kThreadCount - 1> threads;
      for (std::jthread& thread : threads) {
        thread = try_start_thread([this](const auto&) { load_batches(); }).value_or(std::jthread());
      }
      load_batches();
    }
    return load_error_ ? tl::unexpected(*load_error_) : Result<void>();
  }

  Result<void> list_tree() {
    std::string root = options_.path.string();
    const std::array<char*, 2> roots = {root.data(), nullptr};
    const std::unique_ptr<FTS, decltype(&fts_close)> tree(
        fts_open(roots.data(), FTS_PHYSICAL | FTS_COMFOLLOW | FTS_XDEV, nullptr), fts_close);
    if (!tree) {
      return make_system_error(fmt::format("cannot open {:?}", root));
    }
    while (FTSENT* entry = fts_read(tree.get())) {
      RETURN_IF_ERROR(add_path(*entry));
      on_progress_(progress_);
    }
    if (errno != 0) {
      return make_system_error(fmt::format("cannot list {:?}", root));
    }
    return {};
  }

  Result<void> add_path(FTSENT& entry) {
    if (entry.fts_info == FTS_DNR || entry.fts_info == FTS_ERR || entry.fts_info == FTS_NS) {
      errno = entry.fts_errno;
      const auto error =
          make_system_error(fmt::format("cannot read {:?}", std::string(entry.fts_path)));
      if (entry.fts_level == FTS_ROOTLEVEL) {
        return error;
      }
      // A path that was removed meanwhile needs no cache.
      if (entry.fts_errno != ENOENT && progress_.skipped_path_count++ == 0) {
        progress_.first_error = error.value();
      }
      return {};
    }
    if (entry.fts_level == FTS_ROOTLEVEL) {
      device_id_ = entry.fts_statp->st_dev;
    } else if (entry.fts_statp->st_dev != device_id_) {
      return {};  // FTS_XDEV omits no mounted file.
    }
    if (entry.fts_info != FTS_DP && ++progress_.path_count > capacity_.object_count) {
      return make_error(std::errc::no_space_on_device,
                        "{:?} has more than the {} paths that the metadata cache holds; name a "
                        "smaller tree, or mount with a larger -o memory_limit",
                        options_.path.string(), capacity_.object_count);
    }
    if ((entry.fts_info == FTS_D || entry.fts_info == FTS_F) && !options_.is_metadata_only) {
      entry.fts_number = std::ssize(names_);
      names_.push_back({entry.fts_parent->fts_number, entry.fts_name});
      if (entry.fts_info == FTS_F) {
        name_indexes_.emplace(entry.fts_statp->st_ino, entry.fts_number);
        add_file(*entry.fts_statp);
      }
    }
    return {};
  }

  [[nodiscard]] std::filesystem::path make_path(int64_t name_index) const {
    const ListedName& listed = names_[name_index];
    return name_index == 0 ? options_.path : make_path(listed.parent_index) / listed.name;
  }

  // Makes the kernel know the file again. Returns false if its path no longer leads to it.
  [[nodiscard]] Result<bool> look_up_file(InodeId inode_id) const {
    const std::string path = make_path(name_indexes_.at(inode_id));
    struct stat status{};
    if (stat(path.c_str(), &status) != 0 && errno != ENOENT) {
      return make_system_error(fmt::format("cannot read {:?}", path));
    }
    return status.st_ino == inode_id;
  }

  // For a user who does not own the mount, the daemon loads only files that the kernel knows.
  Result<void> load_ranges(json ranges) {
    // The lookups of concurrent batches could evict each other.
    std::unique_lock lock(lookup_mutex_, std::defer_lock);
    for (int attempt_count = 0; attempt_count < kMaxPassCount; ++attempt_count) {
      ASSIGN_OR_RETURN(const json reply,
                       send_control_request(mount_, "warmup", {{"ranges", ranges}}));
      const auto unknown_ids = reply.value("unknown_ids", std::set<InodeId>());
      if (unknown_ids.empty()) {
        return {};
      }
      if (!lock) {
        lock.lock();
      }
      for (const json& range : std::exchange(ranges, json::array())) {
        const auto inode_id = range[0].get<InodeId>();
        ASSIGN_OR_RETURN(const bool is_missing,
                         unknown_ids.contains(inode_id) ? look_up_file(inode_id) : false);
        if (is_missing) {
          ranges.push_back(range);
        }
      }
    }
    return make_error(std::errc::resource_unavailable_try_again,
                      "the kernel forgets the files of {:?} before their data is loaded; run "
                      "warmup as root",
                      options_.path.string());
  }

  void add_file(const struct stat& status) {
    const auto size_bytes = static_cast<uint64_t>(status.st_size);
    if (size_bytes == 0 || (status.st_nlink > 1 && !linked_ids_.insert(status.st_ino).second)) {
      return;
    }
    files_.push_back({status.st_ino, 0, size_bytes});
    // Sparse files can add up to more than 64 bits.
    progress_.total_bytes += std::min(size_bytes, UINT64_MAX - progress_.total_bytes);
    block_count_ += get_block_count(size_bytes);
  }

  [[nodiscard]] Result<void> check_data_capacity() const {
    if (progress_.total_bytes > capacity_.retained_bytes ||
        block_count_ * sizeof(disk_cache::IndexEntry) >
            capacity_.retained_bytes - progress_.total_bytes) {
      return make_error(std::errc::no_space_on_device,
                        "{:?} has {} of data, but the data cache holds {}, of which it can keep "
                        "{}; name a smaller tree, "
                        "pass --metadata-only, or mount with a larger -o disk_cache",
                        options_.path.string(), config::format_size_bytes(progress_.total_bytes),
                        config::format_size_bytes(capacity_.data_bytes),
                        config::format_size_bytes(capacity_.retained_bytes));
    }
    if (block_count_ > capacity_.block_count) {
      return make_error(std::errc::no_space_on_device,
                        "{:?} has {} blocks of data, but the cache can index {}; name a smaller "
                        "tree, pass --metadata-only, or mount with a larger -o memory_limit",
                        options_.path.string(), block_count_, capacity_.block_count);
    }
    return {};
  }

  void load_batches() {
    std::unique_lock lock(mutex_);
    while (!load_error_ && next_file_index_ < files_.size()) {
      json ranges = json::array();
      const uint64_t batch_bytes = take_batch(ranges);
      lock.unlock();
      const Result<void> reply = load_ranges(std::move(ranges));
      lock.lock();
      if (!reply) {
        load_error_ = reply.error();
        return;
      }
      progress_.loaded_bytes += batch_bytes;
      on_progress_(progress_);
    }
  }

  // Adds the next ranges of `files_` to `ranges`, and returns their size.
  uint64_t take_batch(json& ranges) {
    const uint64_t limit_bytes =
        std::max(capacity_.prefetch_bytes / kBatchesPerBudget, kBlockBytes);
    uint64_t batch_bytes = 0;
    while (next_file_index_ < files_.size() && ranges.size() < client::kMaxPrefetchRangeCount &&
           batch_bytes + kBlockBytes <= limit_bytes) {
      const client::DataRange& file = files_[next_file_index_];
      const uint64_t size_bytes = std::min(file.size_bytes - next_offset_,
                                           (limit_bytes - batch_bytes) / kBlockBytes * kBlockBytes);
      ranges.push_back({file.inode_id, next_offset_, size_bytes});
      batch_bytes += size_bytes;
      next_offset_ = (next_offset_ + size_bytes) % file.size_bytes;
      next_file_index_ += next_offset_ == 0 ? 1 : 0;
    }
    return batch_bytes;
  }

  const WarmupOptions& options_;
  system::MountEntry mount_;
  client::CacheCapacity capacity_;
  const std::function<void(const WarmupProgress&)>& on_progress_;
  absl::flat_hash_set<InodeId> linked_ids_;  // Of the listed files with several links.
  uint64_t block_count_ = 0;
  dev_t device_id_ = 0;
  std::vector<ListedName> names_;                       // The first is the root of the tree.
  absl::flat_hash_map<InodeId, int64_t> name_indexes_;  // Of the files.
  std::mutex lookup_mutex_;

  std::mutex mutex_;  // Guards the following while data is loaded.
  WarmupProgress progress_;
  std::vector<client::DataRange> files_;
  size_t next_file_index_ = 0;
  uint64_t next_offset_ = 0;
  std::optional<Error> load_error_;
};

}  // namespace

Result<WarmupProgress> warm_up_tree(const WarmupOptions& options,
                                    const std::function<void(const WarmupProgress&)>& on_progress) {
  // A symlink within a mount may lead to another file system.
  std::error_code error;
  const std::filesystem::path real_path = std::filesystem::canonical(options.path, error);
  if (error) {
    return make_error(static_cast<std::errc>(error.value()), "cannot resolve {:?}: {}",
                      options.path.string(), error.message());
  }
  ASSIGN_OR_RETURN(system::MountEntry mount, system::find_epochfs_mount(real_path));
  uint64_t previous_evicted_bytes = UINT64_MAX;
  // The metadata is cached if a pass has evicted nothing, or has not had to request anything.
  for (int pass_count = 0; pass_count < kMaxPassCount; ++pass_count) {
    ASSIGN_OR_RETURN(const client::CacheCapacity initial, query_capacity(mount));
    ASSIGN_OR_RETURN(WarmupProgress progress,
                     Warmup(options, mount, initial, on_progress).run_warmup());
    ASSIGN_OR_RETURN(const client::CacheCapacity current, query_capacity(mount));
    if (current.evicted_bytes == initial.evicted_bytes ||
        current.lease_request_count == initial.lease_request_count) {
      return progress;
    }
    // A tree that does not fit evicts its excess in each pass.
    const uint64_t evicted_bytes = current.evicted_bytes - initial.evicted_bytes;
    if (evicted_bytes > std::exchange(previous_evicted_bytes, evicted_bytes) / 10 * 9) {
      break;
    }
  }
  return make_error(std::errc::no_space_on_device,
                    "the metadata of {:?} does not stay in the cache; name a smaller tree, or "
                    "mount with a larger -o memory_limit",
                    options.path.string());
}

}  // namespace epochfs::mount
