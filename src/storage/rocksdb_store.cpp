#include "storage/rocksdb_store.h"

#include <fmt/format.h>
#include <rocksdb/db.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <thread>
#include <utility>

#include "base/probe.h"
#include "storage/damage_file.h"
#include "storage/damage_recheck.h"
#include "storage/damage_registry.h"
#include "storage/damaged_files.h"
#include "storage/file.h"
#include "storage/file_inspection.h"
#include "storage/garbage_collector.h"
#include "storage/masking_file_system.h"
#include "storage/record_file.h"
#include "storage/retrying_environment.h"
#include "storage/rocksdb_damage.h"
#include "storage/rocksdb_database.h"
#include "storage/rocksdb_reader.h"
#include "storage/store_origin.h"
#include "storage/store_repair.h"
#include "storage/table_rebuild.h"

namespace epochfs::storage {
namespace {

using Path = std::filesystem::path;

constexpr uint64_t kBacklogCheckIntervalBytes = kMiB;
constexpr std::chrono::milliseconds kBacklogPollInterval(10);
// While blob collection is enabled, compactions copy the live blobs of the oldest files, however
// little garbage those hold.
constexpr double kMaxBlobGarbageRatio = GarbageCollector::kMaxBlobGarbageRatio;

// In the store's directory.
constexpr std::string_view kMaskRecordName = "MASKS";
constexpr std::string_view kFlushRecordName = "FLUSHED";
constexpr std::string_view kRetryRecordName = "RETRIED";

// The two databases of erase_all.
Path get_new_path(const Path& directory) { return directory.string() + ".new"; }
Path get_old_path(const Path& directory) { return directory.string() + ".old"; }

Result<void> finish_interrupted_erasure(const Path& directory) {
  ASSIGN_OR_RETURN(const bool has_database, check_existence(directory));
  ASSIGN_OR_RETURN(const bool has_old_database, check_existence(get_old_path(directory)));
  return has_database || !has_old_database ? Result<void>()
                                           : rename_durably(get_new_path(directory), directory);
}

class RocksDbStore final : public DiskStore {
 public:
  RocksDbStore(Path directory, RocksDbStoreOptions options, const proto::DamageRecord& damage)
      : directory_(std::move(directory)),
        options_(std::move(options)),
        damage_(
            damage,
            {.store_record = std::bind_front(&RocksDbStore::store_damage, this),
             .restart_process = options_.on_damage,
             .mark_as_copy =
                 [this] { retry_on_full_disk([this] { return mark_store_as_copy(directory_); }); },
             .mark_as_suspect_copy =
                 [this] {
                   const std::shared_lock lock(replacement_mutex_);
                   retry_on_full_disk([this] { return mark_store_as_suspect_copy(directory_); });
                 }}),
        file_system_(std::make_shared<MaskingFileSystem>(
            options_.on_disk_full ? make_retrying_file_system(options_.on_disk_full)
                                  : rocksdb::FileSystem::Default())) {}

  Result<void> open_files() {
    RETURN_IF_ERROR(remove_durably(get_old_path(directory_)));
    ASSIGN_OR_RETURN(const auto flush_record,
                     load_record_file<proto::FlushRecord>(directory_ / kFlushRecordName));
    const proto::FlushRecord flushed_state = flush_record.value_or(proto::FlushRecord());
    RETURN_IF_ERROR(verify_closed_manifest(directory_, flushed_state.manifest_name(),
                                           flushed_state.manifest_bytes()));
    RETURN_IF_ERROR(open_tables());
    // The failed read may have found damaged metadata, which only a closed database can rebuild.
    if (!read_value(kPositionKey) && damage_.needs_replacement()) {
      database_.close_database();
      RETURN_IF_ERROR(open_tables());
    }
    if (!read_value(kPositionKey) && flush_record) {
      revert_position(*flush_record);
    }
    has_position_ = false;
    if (const Result<std::optional<std::string>> position = read_value(kPositionKey)) {
      set_position(*position);
      store_flush_record(*position);
    }
    return {};
  }

  [[nodiscard]] DamageRegistry& get_damage() override { return damage_; }

  void apply_batch(const proto::WriteBatch& batch) override {
    rocksdb::WriteBatch writes(/*reserved_bytes=*/batch.ByteSizeLong() + kKiB);
    uint64_t blob_bytes = 0;
    for (const proto::KeyValueWrite& write : batch.writes()) {
      blob_bytes += write.value().size() >= kMinBlobBytes ? write.value().size() : 0;
      check_write(write.has_value() ? writes.Put(write.key(), write.value())
                                    : writes.Delete(write.key()));
    }
    wait_for_compactions(writes.GetDataSize());
    collect_garbage_in_shortage(blob_bytes);
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    check_write(database_.acquire_handle()->Write(options, &writes));
    for (const proto::KeyValueWrite& write : batch.writes()) {
      if (write.key() == kPositionKey) {
        set_position(write.has_value() ? std::optional(write.value()) : std::nullopt);
      }
    }
    garbage_collector_->record_writes(
        writes.GetDataSize(),
        std::ranges::count(batch.writes(), false, &proto::KeyValueWrite::has_value));
    // A reader that has found an old value unreadable records that before it releases the mutex.
    std::unique_lock(database_.get_diagnosis_mutex()).unlock();
    clear_overwritten_damage(*this, batch);
  }

  void repair_interval(const KeyInterval& interval, const proto::WriteBatch& records) override {
    const std::scoped_lock lock(damaged_files_.get_repair_mutex());
    rewrite_interval(*this, reader_.get_raw_reader(), interval, records);
    damaged_files_.finish_repairs(*database_.acquire_handle());
  }

  FileScan verify_files(uint64_t number, uint64_t limit_bytes) override {
    const std::shared_ptr<rocksdb::DB> database = database_.acquire_handle();
    return database == nullptr ? FileScan()
                               : damaged_files_.verify_files(*database, number, limit_bytes);
  }

  void collect_garbage(const CollectionLimits& limits) override {
    const std::shared_lock lock(replacement_mutex_);
    damaged_files_.copy_manifest(*database_.acquire_handle());
    damage_recheck_.advance_tick(*database_.acquire_handle(), reader_.get_raw_reader());
    if (!may_compact()) {
      return;
    }
    // The tables refer to an overwritten blob until they are compacted.
    if (has_damaged_blobs_ && !damage_.has_damage()) {
      const uint64_t generation = damage_.get_intervals()->get_generation();
      const rocksdb::Status status = garbage_collector_->drop_overwritten_records(limits);
      if (!status.IsIncomplete()) {
        check_write(status);
        has_damaged_blobs_ = generation != damage_.get_intervals()->get_generation();
      }
    }
    check_write(garbage_collector_->collect_garbage(limits));
  }

  [[nodiscard]] bool is_garbage_retained() const override {
    const std::shared_lock lock(replacement_mutex_);
    return garbage_collector_->is_garbage_retained();
  }

  void flush_batches() override {
    const std::scoped_lock lock(flush_mutex_);
    std::unique_lock position_lock(position_mutex_);
    const bool has_position = has_position_;
    const std::optional<std::string> position = position_;
    position_lock.unlock();
    rocksdb::FlushOptions options;
    // Otherwise the flush waits for compactions, and the replica's log grows meanwhile.
    options.allow_write_stall = true;
    check_write(database_.acquire_handle()->Flush(options));
    if (has_position) {
      store_flush_record(position);
    }
    damaged_files_.copy_manifest(*database_.acquire_handle());
    update_blob_garbage_collection(*database_.acquire_handle());
  }

  [[nodiscard]] std::shared_ptr<const KeyValueReader> create_snapshot() override {
    return database_.create_snapshot();
  }

  void erase_all() override {
    database_.acquire_handle()->DisableManualCompaction();
    const std::scoped_lock lock(replacement_mutex_);
    const std::scoped_lock flush_lock(flush_mutex_);
    database_.close_database();
    const Path new_path = get_new_path(directory_);
    const Path old_path = get_old_path(directory_);
    retry_on_full_disk([&] {
      return remove_durably(new_path).and_then([&] { return create_rocksdb_store(new_path); });
    });
    retry_on_full_disk([&] { return rename_durably(directory_, old_path); });
    retry_on_full_disk([&] { return rename_durably(new_path, directory_); });
    if ((damage_.has_damage() || needs_reference(damage_.get_origin())) && options_.retire_files) {
      retry_on_full_disk([&] { return options_.retire_files(old_path); });
    }
    damage_.clear_damage();
    has_damaged_blobs_ = false;
    is_collecting_blobs_ = false;
    retry_on_full_disk([this] { return open_files(); });
  }

 private:
  [[nodiscard]] const KeyValueReader& get_reader() const override { return reader_; }

  Result<void> open_tables() {
    rocksdb::Options options = make_database_options(options_.memory_bytes);
    options.blob_file_size = options_.blob_file_bytes;
    // Level 0 is compacted at the size of the base level too.
    options.max_bytes_for_level_base = options_.compaction_bytes;
    options.max_compaction_bytes = options_.compaction_bytes;
    options.target_file_size_base = options_.compaction_bytes / 3;
    options.disable_auto_compactions = damage_.has_damage();
    options.env = environment_.get();
    ASSIGN_OR_RETURN(const auto masks,
                     load_record_file<proto::MaskRecord>(directory_ / kMaskRecordName));
    damaged_files_.load_masks(masks.value_or(proto::MaskRecord()));
    if (!damage_.list_damaged_files().empty()) {
      rebuild_damaged_tables(directory_, options);
    }
    ASSIGN_OR_RETURN(std::unique_ptr<rocksdb::DB> database, open_database(directory_, options));
    damaged_files_.inspect_recorded_files(*database);
    damage_.set_origin(find_store_origin(*database));
    has_damaged_blobs_ = damage_.has_damage() || damaged_files_.has_masks();
    garbage_collector_ =
        std::make_unique<GarbageCollector>(*database, [this] { return may_move_blobs(); });
    database_.set_database(std::move(database));
    const std::shared_ptr<rocksdb::DB> handle = database_.acquire_handle();
    damage_recheck_.remove_intervals(
        *handle, damage_recheck_.find_readable_intervals(*handle, reader_.get_raw_reader()));
    return {};
  }

  void set_position(std::optional<std::string> position) {
    const std::scoped_lock lock(position_mutex_);
    has_position_ = true;
    position_ = std::move(position);
  }

  // The tables must hold `position` or a later one.
  void store_flush_record(const std::optional<std::string>& position) {
    const LiveFile manifest = get_manifest(*database_.acquire_handle());
    proto::FlushRecord record;
    if (position) {
      record.set_position(*position);
    }
    record.set_manifest_name(manifest.get_name());
    record.set_manifest_bytes(manifest.size_bytes);
    retry_on_full_disk([&] { return store_record_file(directory_ / kFlushRecordName, record); });
  }

  void revert_position(const proto::FlushRecord& record) {
    PROBE("storage.position_reverted");
    spdlog::warn("the store in directory={:?} resumes from the position of its last flush",
                 directory_.string());
    const std::shared_ptr<rocksdb::DB> database = database_.acquire_handle();
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    check_write(record.has_position() ? database->Put(options, kPositionKey, record.position())
                                      : database->Delete(options, kPositionKey));
    rocksdb::FlushOptions flush_options;
    flush_options.allow_write_stall = true;
    check_write(database->Flush(flush_options));
    damage_.remove_keys({std::string(kPositionKey)});
  }

  [[nodiscard]] bool may_compact() const {
    return !damage_.has_unexplained_damage() && !damaged_files_.are_compactions_stopped();
  }

  void store_masks(const proto::MaskRecord& masks) const {
    retry_on_full_disk([&] { return store_record_file(directory_ / kMaskRecordName, masks); });
  }

  void retry_on_full_disk(const std::function<Result<void>()>& call) const {
    get_or_abort(retry_while_disk_is_full(options_.on_disk_full, call));
  }

  void store_damage(const proto::DamageRecord& record) {
    has_damaged_blobs_ = true;
    retry_on_full_disk([&] { return store_damage_record(get_damage_path(directory_), record); });
  }

  // A compaction that moves a damaged blob fails.
  bool may_move_blobs() {
    const bool is_allowed = !has_damaged_blobs_;
    if (is_allowed) {
      may_have_moved_blobs_ = true;
    }
    return is_allowed;
  }

  // RocksDB accepts no write after a compaction has read damaged data, until it is opened again.
  // What is recorded here keeps the next process from repeating that compaction.
  void check_write(const rocksdb::Status& status) {
    if (!is_damage(status)) {
      CHECK(status.ok(), "RocksDB directory={:?}: {}", directory_.string(), status.ToString());
      return;
    }
    const std::shared_ptr<rocksdb::DB> database = database_.acquire_handle();
    const std::optional<LiveFile> table = find_named_table(*database, status.ToString());
    if (!table && may_have_moved_blobs_) {
      damage_.set_needs_scrub(true);
    } else if (!table || !damaged_files_.report_to_next_start(*database, *table)) {
      record_unexplained_failure(table ? table->get_name() : "");
    }
    damage_.restart_process(status.ToString());
  }

  // The read error may have ended, so the next process repeats the compaction, but only once.
  void record_unexplained_failure(const std::string& table_name) {
    // Other threads get the same error before the restart.
    const std::scoped_lock lock(retry_mutex_);
    if (std::exchange(has_recorded_failure_, true)) {
      return;
    }
    const Path path = directory_ / kRetryRecordName;
    const auto previous = load_record_file<proto::RetryRecord>(path).value_or(std::nullopt);
    if (previous && previous->table_name() == table_name) {
      damage_.require_replacement();
      return;
    }
    proto::RetryRecord record;
    record.set_table_name(table_name);
    retry_on_full_disk([&] { return store_record_file(path, record); });
  }

  // RocksDB stalls writes by the number of files, by which time their compaction may not fit.
  void wait_for_compactions(uint64_t write_bytes) {
    unchecked_bytes_ += write_bytes;
    if (!options_.get_temporary_bytes || unchecked_bytes_ < kBacklogCheckIntervalBytes) {
      return;
    }
    unchecked_bytes_ = 0;
    while (may_compact() &&
           garbage_collector_->has_compaction_backlog(options_.get_temporary_bytes() / 2)) {
      std::this_thread::sleep_for(kBacklogPollInterval);
    }
  }

  // An overwrite needs no grant, so only this bounds the garbage that it leaves in blob files.
  void collect_garbage_in_shortage(uint64_t blob_bytes) {
    uncollected_bytes_ += blob_bytes;
    if (!options_.check_space_shortage || !may_compact() ||
        uncollected_bytes_ <
            std::max(options_.get_temporary_bytes() / 4, kBacklogCheckIntervalBytes)) {
      return;
    }
    uncollected_bytes_ = 0;
    const auto wait_if_short_of_space = [this] {
      const bool is_short = options_.check_space_shortage();
      if (is_short) {
        database_.wait_for_snapshot_scans();
      }
      return is_short;
    };
    check_write(garbage_collector_->collect_overwritten_values(wait_if_short_of_space,
                                                               options_.get_temporary_bytes));
  }

  void update_blob_garbage_collection(rocksdb::DB& handle) {
    uint64_t total_bytes = 0;
    uint64_t garbage_bytes = 0;
    handle.GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &total_bytes);
    handle.GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileGarbageSize, &garbage_bytes);
    const bool is_needed = static_cast<double>(garbage_bytes) >
                               kMaxBlobGarbageRatio * static_cast<double>(total_bytes) &&
                           may_move_blobs();
    if (is_collecting_blobs_.exchange(is_needed) != is_needed) {
      check_write(
          handle.SetOptions({{"enable_blob_garbage_collection", fmt::to_string(is_needed)}}));
    }
  }

  const Path directory_;
  const RocksDbStoreOptions options_;
  std::atomic<bool> has_damaged_blobs_ = false;  // Possibly, and perhaps only overwritten ones.
  DamageRegistry damage_;
  const std::shared_ptr<MaskingFileSystem> file_system_;
  const std::unique_ptr<rocksdb::Env> environment_ = rocksdb::NewCompositeEnv(file_system_);
  DamagedFiles damaged_files_{damage_,
                              file_system_,
                              {.flush_store = [this] { flush_batches(); },
                               .store_masks = std::bind_front(&RocksDbStore::store_masks, this)}};
  DamageRecheck damage_recheck_{damage_, damaged_files_};
  SharedDatabase database_{damage_, damaged_files_};
  const VerifyingReader reader_ = database_.create_reader();
  // Keeps the threads that collect garbage or mark the store away from erase_all.
  mutable std::shared_mutex replacement_mutex_;
  std::unique_ptr<GarbageCollector> garbage_collector_;
  std::atomic<bool> may_have_moved_blobs_ = false;
  std::atomic<uint64_t> uncollected_bytes_ = 0;
  std::atomic<uint64_t> unchecked_bytes_ = 0;
  std::atomic<bool> is_collecting_blobs_ = false;
  std::mutex retry_mutex_;  // Guards the next member.
  bool has_recorded_failure_ = false;
  std::mutex flush_mutex_;     // Orders the flushes with each other and with erase_all.
  std::mutex position_mutex_;  // Guards the following members.
  bool has_position_ = false;  // False while the value of kPositionKey is unknown.
  std::optional<std::string> position_;
};

}  // namespace

Result<void> create_rocksdb_store(const std::filesystem::path& directory) {
  rocksdb::Options options = make_database_options(RocksDbStoreOptions().memory_bytes);
  options.create_if_missing = true;
  RETURN_IF_ERROR(create_directories_durably(directory));
  RETURN_IF_ERROR(open_database(directory, options));
  return {};
}

Result<std::unique_ptr<DiskStore>> open_rocksdb_store(const std::filesystem::path& directory,
                                                      RocksDbStoreOptions options) {
  RETURN_IF_ERROR(finish_interrupted_erasure(directory));
  // RocksDB reports this case as an invalid argument.
  ASSIGN_OR_RETURN(const bool exists, check_existence(directory / "CURRENT"));
  if (!exists) {
    return make_error(kDamageErrorCode, "RocksDB directory={:?} has no CURRENT file",
                      directory.string());
  }
  ASSIGN_OR_RETURN(const proto::DamageRecord damage,
                   load_damage_record(get_damage_path(directory)));
  auto store = std::make_unique<RocksDbStore>(directory, std::move(options), damage);
  RETURN_IF_ERROR(store->open_files());
  return store;
}

}  // namespace epochfs::storage
