#include "storage/storage_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "storage/file.h"
#include "storage/file_append_log.h"
#include "storage/log_recovery.h"
#include "storage/periodic_thread.h"
#include "storage/retired_files.h"
#include "storage/rocksdb_store.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

constexpr uint32_t kFormatVersion = 1;

// In the storage directory. Renaming a subdirectory creates all files at once.
constexpr std::string_view kCurrentName = "current";
constexpr std::string_view kNewName = "new";
// In each of these subdirectories.
constexpr std::string_view kFormatName = "FORMAT";
constexpr std::string_view kLogName = "log";
constexpr std::string_view kStoreName = "store";
// See retired_files.h.
constexpr std::string_view kRetiredLogName = "retired-log";
constexpr std::string_view kRetiredStoreName = "retired-store";

// The interval between two reads of retired files doubles up to this many times the first.
constexpr Duration kRecheckInterval = std::chrono::seconds(2);
constexpr uint64_t kMaxRecheckTicks = 128;

std::string get_format_description(const StorageDirectoryOptions& options) {
  return fmt::format("epochfs {} version {}", options.has_store ? "replica" : "edge",
                     kFormatVersion);
}

// The checksum tells a damaged file from one of another version.
std::string encode_format_file(std::string_view description) {
  return fmt::format("{}\n{:016x}\n", description,
                     XXH3_64bits(description.data(), description.size()));
}

// Keeps the modification time, from which find_store_origin derives the origin.
Result<void> replace_unreadable_file(const Path& path, std::string_view content) {
  spdlog::error("replacing the unreadable file path={:?}", path.string());
  const Path new_path = path.string() + ".new";
  RETURN_IF_ERROR(write_file_durably(new_path, content));
  std::error_code error;
  if (const auto time = std::filesystem::last_write_time(path, error); !error) {
    std::filesystem::last_write_time(new_path, time, error);
  }
  return rename_durably(new_path, path);
}

Result<void> verify_format(const Path& path, std::string_view expected_description) {
  const Result<std::string> content = read_file_with_retries(path);
  if (!content && content.error().code != kDamageErrorCode &&
      content.error().code != std::errc::no_such_file_or_directory) {
    return tl::unexpected(content.error());
  }
  const std::string description = content ? content->substr(0, content->find('\n')) : "";
  // The segments and the tables have versions of their own.
  if (!content || *content != encode_format_file(description)) {
    return replace_unreadable_file(path, encode_format_file(expected_description));
  }
  if (description != expected_description) {
    return make_error(std::errc::not_supported, "path={:?} has format={:?}, expected format={:?}",
                      path.string(), description, expected_description);
  }
  return {};
}

Result<File> lock_directory(const Path& path) {
  RETURN_IF_ERROR(create_directories_durably(path));
  ASSIGN_OR_RETURN(File directory, File::open_path(path, O_RDONLY | O_DIRECTORY));
  if (const Result<void> result = directory.lock_exclusively(); !result) {
    return make_error(result.error().code, "storage directory is in use by another process: {}",
                      result.error().message);
  }
  if (::chmod(path.c_str(), S_IRWXU) < 0) {
    return make_system_error(fmt::format("chmod of path={:?}", path.string()));
  }
  return directory;
}

bool is_damaged(const Result<void>& result) {
  return !result && result.error().code == kDamageErrorCode;
}

// Returns the name of the file in `directory` that `result` blames, if it has an unreadable sector.
Path find_unreadable_file(const Path& directory, const Result<void>& result) {
  if (result || result.error().code != std::errc::io_error) {
    return {};
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const Path name = entry->path().filename();
    if (result.error().message.find('/' + name.string()) != std::string::npos &&
        is_damaged(read_file_with_retries(entry->path()).map([](const std::string&) {}))) {
      return name;
    }
  }
  return {};
}

void remove_link(const Path& link_path) {
  if (std::error_code error; std::filesystem::is_symlink(link_path, error)) {
    get_or_abort(remove_durably(link_path));
  }
}

class LockedDirectory final : public StorageDirectory {
 public:
  LockedDirectory(Runtime& runtime, StorageDirectoryOptions options, File lock)
      : runtime_(runtime),
        options_(std::move(options)),
        current_path_(options_.path / kCurrentName),
        lock_(std::move(lock)) {}

  [[nodiscard]] AppendLog& get_log() override { return *log_; }
  [[nodiscard]] DiskStore& get_store() override {
    CHECK(store_ != nullptr);
    return *store_;
  }

  [[nodiscard]] bool has_retired_files() const override {
    return check_existence(options_.path / kDamagedName).value_or(true);
  }

  void abandon_retired_log() override { remove_link(retired_log_link_); }
  void abandon_retired_store() override { remove_link(retired_store_link_); }

  Result<void> open_or_create_files() {
    ASSIGN_OR_RETURN(const bool exists, check_existence(current_path_));
    RETURN_IF_ERROR(
        exists ? verify_format(current_path_ / kFormatName, get_format_description(options_))
               : create_files());
    // The store comes first, so that an unknown version of it leaves the log alone.
    RETURN_IF_ERROR(open_or_replace_store());
    RETURN_IF_ERROR(reopen_retired_store());
    RETURN_IF_ERROR(open_or_replace_log());
    ASSIGN_OR_RETURN(const std::vector<Path> log_links, list_log_links(retired_log_link_));
    if (std::ranges::any_of(log_links, has_target) || has_target(retired_store_link_)) {
      recheck_thread_ = start_periodic_thread(
          kRecheckInterval, [this](const std::stop_token&) { recheck_retired_files(); });
    }
    return {};
  }

 private:
  Result<void> open_or_replace_store() {
    const Path store_path = current_path_ / kStoreName;
    Result<void> result = open_store();
    Path unreadable_name = find_unreadable_file(store_path, result);
    // Nothing depends on its content.
    if (unreadable_name == "IDENTITY") {
      RETURN_IF_ERROR(replace_unreadable_file(store_path / unreadable_name, "replaced"));
      result = open_store();
      unreadable_name = find_unreadable_file(store_path, result);
    }
    if (!is_damaged(result) && unreadable_name.empty()) {
      return result;
    }
    RETURN_IF_ERROR(
        replace_files(store_path, result.error(), create_rocksdb_store, unreadable_name));
    RETURN_IF_ERROR(remove_durably(get_damage_path(store_path)));
    return open_store();
  }

  // Follows the opening of the present store, which it deletes.
  Result<void> reopen_retired_store() {
    if (store_ == nullptr || !has_target(retired_store_link_)) {
      return {};
    }
    // Release 0.4.0 does not remove the link when it refills the store.
    if (options_.is_store_filled && options_.is_store_filled(*store_)) {
      abandon_retired_store();
    }
    if (!is_retired_store_readable(retired_store_link_)) {
      return {};
    }
    store_.reset();
    RETURN_IF_ERROR(restore_retired_store(retired_store_link_, current_path_ / kStoreName));
    return open_or_replace_store();
  }

  Result<void> open_or_replace_log() {
    const Path log_path = current_path_ / kLogName;
    // Release 0.4.0 does not remove the link when it refills the log.
    if (options_.is_log_complete && has_target(retired_log_link_) && open_log() &&
        options_.is_log_complete(*log_)) {
      abandon_retired_log();
    }
    log_.reset();
    Result<void> restoration = retry_while_disk_is_full(options_.on_disk_full, [&] {
      return restore_retired_logs(retired_log_link_, log_path,
                                  /*keeps_records=*/!options_.has_store);
    });
    if (!restoration && !is_damaged(restoration)) {
      return restoration;
    }
    Result<void> result = open_log();
    if (!is_damaged(result)) {
      return result;
    }
    RETURN_IF_ERROR(replace_files(log_path, result.error(), [&](const Path& path) {
      return options_.has_store ? copy_intact_log_suffix(log_path, path)
                                : create_file_append_log(path);
    }));
    return open_log();
  }

  void recheck_retired_files() {
    ++recheck_tick_count_;
    if ((std::has_single_bit(recheck_tick_count_) || recheck_tick_count_ % kMaxRecheckTicks == 0) &&
        (can_restore_retired_log(retired_log_link_) ||
         is_retired_store_readable(retired_store_link_))) {
      spdlog::warn("retired files of path={:?} are readable again", options_.path.string());
      options_.on_damage();
    }
  }

  [[nodiscard]] Result<void> create_files() const {
    const Path path = options_.path / kNewName;
    RETURN_IF_ERROR(remove_durably(path));
    RETURN_IF_ERROR(create_file_append_log(path / kLogName));
    if (options_.has_store) {
      RETURN_IF_ERROR(create_rocksdb_store(path / kStoreName));
    }
    RETURN_IF_ERROR(write_file_durably(path / kFormatName,
                                       encode_format_file(get_format_description(options_))));
    return rename_durably(path, current_path_);
  }

  Result<void> open_log() {
    ASSIGN_OR_RETURN(log_, open_file_append_log(runtime_, current_path_ / kLogName,
                                                {.segment_bytes = options_.segment_bytes,
                                                 .is_sync_inline = options_.is_sync_inline,
                                                 .on_disk_full = options_.on_disk_full,
                                                 .on_damage = options_.on_damage}));
    return {};
  }

  Result<void> open_store() {
    if (!options_.has_store) {
      return {};
    }
    const auto retire_store = [this](const Path& path) {
      return retire_files(path, {kDamageErrorCode, "a copy of the leader's store replaces it"});
    };
    ASSIGN_OR_RETURN(store_,
                     open_rocksdb_store(current_path_ / kStoreName,
                                        {.memory_bytes = options_.store_memory_bytes,
                                         .on_damage = options_.on_damage,
                                         .retire_files = retire_store,
                                         .on_disk_full = options_.on_disk_full,
                                         .blob_file_bytes = 4 * options_.segment_bytes,
                                         .compaction_bytes = options_.compaction_bytes,
                                         .get_temporary_bytes = options_.get_temporary_bytes,
                                         .check_space_shortage = options_.check_space_shortage}));
    return {};
  }

  // Retires `path` if it exists, and gives its name to the directory that `create` makes.
  Result<void> replace_files(const Path& path, const Error& damage,
                             const std::function<Result<void>(const Path&)>& create,
                             const Path& unreadable_name = {}) {
    const Path new_path = options_.path / kNewName;
    RETURN_IF_ERROR(remove_durably(new_path));
    RETURN_IF_ERROR(create(new_path));
    RETURN_IF_ERROR(retire_files(path, damage, unreadable_name));
    return rename_durably(new_path, path);
  }

  // `unreadable_name` is the file that keeps a store from opening, if one does.
  Result<void> retire_files(const Path& path, const Error& damage,
                            const Path& unreadable_name = {}) {
    PROBE("storage.damaged_directory");
    const Path damaged_path = options_.path / kDamagedName;
    // Nothing else bounds an edge's retired logs.
    ASSIGN_OR_RETURN(const bool exists, check_existence(path));
    if (!options_.has_store && exists) {
      RETURN_IF_ERROR(remove_corrupt_logs(retired_log_link_, damaged_path));
    }
    RETURN_IF_ERROR(create_directories_durably(damaged_path));
    Path retired_path;
    int index = 0;
    for (bool is_used = true; is_used; ++index) {
      retired_path = damaged_path / fmt::format("{}-{}", path.stem().string(), index);
      ASSIGN_OR_RETURN(is_used, check_existence(retired_path));
    }
    spdlog::error("storage is damaged; path={:?} moves to path={:?}: {}", path.string(),
                  retired_path.string(), damage.message);
    if (!exists) {
      return {};
    }
    // The earliest files may hold what no other node has.
    if (path.stem() == kLogName && !options_.has_store) {
      RETURN_IF_ERROR(append_log_link(retired_log_link_, retired_path));
    } else if (path.stem() == kLogName && !has_target(retired_log_link_)) {
      RETURN_IF_ERROR(link_retired_files(retired_log_link_, retired_path));
    } else if (!unreadable_name.empty() && !has_target(retired_store_link_)) {
      RETURN_IF_ERROR(link_retired_files(retired_store_link_, retired_path / unreadable_name));
    }
    // Only this record tells which keys of a store are wrong.
    if (const Result<std::string> record = read_file(get_damage_path(path));
        record && path.stem() == kStoreName) {
      RETURN_IF_ERROR(write_file_durably(path / get_damage_path(path).filename(), *record));
    }
    return rename_durably(path, retired_path);
  }

  Runtime& runtime_;
  const StorageDirectoryOptions options_;
  const Path current_path_;
  const Path retired_log_link_ = current_path_ / kRetiredLogName;
  const Path retired_store_link_ = current_path_ / kRetiredStoreName;
  File lock_;  // Released after the log and the store are closed.
  std::unique_ptr<AppendLog> log_;
  std::unique_ptr<DiskStore> store_;
  uint64_t recheck_tick_count_ = 0;
  std::jthread recheck_thread_;
};

}  // namespace

Result<std::unique_ptr<StorageDirectory>> open_storage_directory(
    Runtime& runtime, const StorageDirectoryOptions& options) {
  StorageDirectoryOptions absolute_options = options;
  std::error_code error;
  absolute_options.path = std::filesystem::absolute(options.path, error);
  if (error) {
    return make_error(std::errc::invalid_argument, "storage directory path={:?}: {}",
                      options.path.string(), error.message());
  }
  ASSIGN_OR_RETURN(File lock, lock_directory(absolute_options.path));
  auto directory =
      std::make_unique<LockedDirectory>(runtime, std::move(absolute_options), std::move(lock));
  RETURN_IF_ERROR(directory->open_or_create_files());
  return directory;
}

}  // namespace epochfs::storage
