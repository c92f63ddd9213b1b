#include "storage/rocksdb_store.h"

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/version.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "base/directory_size.h"
#include "storage/file.h"
#include "storage/garbage_collector.h"
#include "storage/retrying_environment.h"

namespace epochfs::storage {
namespace {

constexpr int kWriteBufferCount = 3;
constexpr uint64_t kMinBlobBytes = 8 * kKiB;
constexpr uint64_t kBacklogCheckIntervalBytes = kMiB;
constexpr std::chrono::milliseconds kBacklogPollInterval(10);
// While blob collection is enabled, compactions copy the live blobs of the oldest files, however
// little garbage those hold.
constexpr double kMaxBlobGarbageRatio = GarbageCollector::kMaxBlobGarbageRatio;

// Replaces the LOG file, whose writer fails an assertion once a full disk has failed a write.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  // Receives the dump of the options.
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}

  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level == rocksdb::ERROR_LEVEL || level == rocksdb::FATAL_LEVEL) {
      std::array<char, kKiB> text{};
      std::vsnprintf(text.data(), text.size(), format, arguments);
      spdlog::error("RocksDB: {}", text.data());
    }
  }
};

rocksdb::BlockBasedTableOptions make_table_options(uint64_t cache_bytes) {
  rocksdb::BlockBasedTableOptions options;
  // The default rises with RocksDB's releases, and an older release cannot read the result.
  options.format_version = 5;
  // Debian's build has no hardware CRC32C.
  options.checksum = rocksdb::kXXH3;
  options.block_size = 16 * kKiB;
  options.block_cache = rocksdb::NewLRUCache(cache_bytes, /*num_shard_bits=*/2);
  options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(/*bits_per_key=*/10));
  // Indexes and filters grow with the data, so they are cached in partitions.
  options.cache_index_and_filter_blocks = true;
  options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  options.partition_filters = true;
  return options;
}

rocksdb::Options make_database_options(uint64_t memory_bytes) {
  rocksdb::Options options;
  // A quarter of the memory for each write buffer and for the block cache.
  const uint64_t share_bytes = memory_bytes / (kWriteBufferCount + 1);
  options.write_buffer_size = share_bytes;
  options.max_write_buffer_number = kWriteBufferCount;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_table_options(share_bytes)));
  // The values are compressed already.
  options.compression = rocksdb::kNoCompression;
  options.level_compaction_dynamic_level_bytes = true;
  // Sessions append to interleaved key ranges, so each compaction of level 0 rewrites all of the
  // next level. Fewer and larger ones write less, and a replay storm must not stall the shard.
  options.level0_file_num_compaction_trigger = 8;
  options.level0_slowdown_writes_trigger = 40;
  options.level0_stop_writes_trigger = 60;
  options.bytes_per_sync = kMiB;

  options.enable_blob_files = true;
  options.min_blob_size = kMinBlobBytes;
  options.blob_garbage_collection_force_threshold = kMaxBlobGarbageRatio;

  // All stores of a process share the thread pools and the limit on file descriptors.
  options.max_background_jobs =
      static_cast<int>(std::clamp(std::thread::hardware_concurrency(), 2U, 8U));
  options.max_open_files = 256;
  options.max_file_opening_threads = 1;
  // Preallocation would take tens of megabytes for each empty store.
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMiB;
  options.info_log = std::make_shared<ErrorLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// RocksDB reports a table, blob file or manifest of a later release as corruption.
bool is_unknown_format(const rocksdb::Status& status) {
  const std::string message = status.ToString();
  // It reads the version of an overwritten table before its magic number.
  constexpr std::string_view kVersionLabel = "unsupported format_version: ";
  if (const size_t offset = message.find(kVersionLabel); offset != std::string::npos) {
    return std::strtoul(&message[offset + kVersionLabel.size()], nullptr, 10) <= UINT8_MAX;
  }
  return std::ranges::any_of(
      std::array{"Unknown header version", "field not supported", "unknown tag"},
      [&](const char* text) { return message.find(text) != std::string::npos; });
}

// Other errors, such as a full disk or a lack of file descriptors, leave the files intact.
bool is_damage(const rocksdb::Status& status) {
  return (status.IsCorruption() && !is_unknown_format(status)) || status.IsPathNotFound();
}

// RocksDB opens most tables only when it first reads them.
rocksdb::Status check_table_formats(rocksdb::DB& database) {
  rocksdb::TablePropertiesCollection tables;
  const rocksdb::Status status = database.GetPropertiesOfAllTables(&tables);
  return is_unknown_format(status) ? status : rocksdb::Status::OK();
}

Result<std::unique_ptr<rocksdb::DB>> open_database(const std::filesystem::path& directory,
                                                   const rocksdb::Options& options) {
  rocksdb::DB* handle = nullptr;
  rocksdb::Status status = rocksdb::DB::Open(options, directory, &handle);
  std::unique_ptr<rocksdb::DB> database(handle);
  if (status.ok()) {
    status = check_table_formats(*database);
  }
  if (is_unknown_format(status)) {
    return make_error(std::errc::not_supported,
                      "directory={:?} has a format that RocksDB {} cannot read. Start the build "
                      "that wrote it, or see damage.md: {}",
                      directory.string(), rocksdb::GetRocksVersionAsString(), status.ToString());
  }
  if (!status.ok()) {
    return make_error(is_damage(status) ? kDamageErrorCode : std::errc::io_error,
                      "RocksDB directory={:?}: {}", directory.string(), status.ToString());
  }
  return database;
}

// The handle that a store shares with its snapshots, and its error handling. Thread-safe.
class Database {
 public:
  Database(std::unique_ptr<rocksdb::Env> environment, std::unique_ptr<rocksdb::DB> database,
           std::function<void()> on_damage)
      : environment_(std::move(environment)),
        database_(std::move(database)),
        on_damage_(std::move(on_damage)),
        has_range_tombstones_(find_range_tombstones()) {}

  [[nodiscard]] rocksdb::DB& get_handle() const { return *database_; }

  void abort_on_error(const rocksdb::Status& status) const {
    if (is_damage(status)) {
      on_damage_();
    }
    CHECK(status.ok(), "RocksDB directory={:?}: {}", database_->GetName(), status.ToString());
  }

  [[nodiscard]] std::optional<std::string> get_value(const rocksdb::ReadOptions& options,
                                                     std::string_view key) const {
    std::string value;
    const rocksdb::Status status = database_->Get(options, key, &value);
    if (status.IsNotFound()) {
      return std::nullopt;
    }
    abort_on_error(status);
    return value;
  }

  void scan_range(const rocksdb::ReadOptions& options, std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const {
    const rocksdb::Slice upper_bound(end);
    const bool had_range_tombstones = has_range_tombstones_;
    const auto iterator = create_iterator(options, end.empty() ? nullptr : &upper_bound);
    const bool may_visit_erased_keys = had_range_tombstones || has_range_tombstones_;
    for (iterator->Seek(begin); iterator->Valid(); iterator->Next()) {
      const std::string_view key = iterator->key().ToStringView();
      if ((!may_visit_erased_keys || get_value(options, key)) &&
          !visitor(key, iterator->value().ToStringView())) {
        break;
      }
    }
    abort_on_error(iterator->status());
  }

  void write_without_log(rocksdb::WriteBatch& writes) {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    abort_on_error(database_->Write(options, &writes));
  }

  void erase_all() {
    const auto last = create_iterator({}, nullptr);
    last->SeekToLast();
    abort_on_error(last->status());
    if (last->Valid()) {
      rocksdb::WriteBatch writes;
      abort_on_error(writes.DeleteRange("", last->key().ToString() + '\0'));
      const std::scoped_lock lock(tombstone_mutex_);
      has_range_tombstones_ = true;
      write_without_log(writes);
      flush_memory_tables();  // find_range_tombstones reads only the files.
    }
  }

  void flush_memory_tables() {
    rocksdb::FlushOptions options;
    // Otherwise the flush waits for compactions, and the replica's log grows meanwhile.
    options.allow_write_stall = true;
    abort_on_error(database_->Flush(options));
  }

  // These bracket each scan of a snapshot.
  void begin_snapshot_scan() const { ++snapshot_scan_count_; }
  void end_snapshot_scan() const {
    if (--snapshot_scan_count_ == 0) {
      ++scan_generation_;
    }
  }
  // A scan keeps the files that a compaction replaces. It ends without any write.
  void wait_for_snapshot_scans() const {
    const uint64_t generation = scan_generation_;
    while (snapshot_scan_count_ != 0 && scan_generation_ == generation) {
      std::this_thread::sleep_for(kBacklogPollInterval);
    }
  }

  // Returns whether range tombstones remain after the compactions so far.
  bool update_range_tombstone_state() {
    const std::scoped_lock lock(tombstone_mutex_);
    return has_range_tombstones_ = has_range_tombstones_ && find_range_tombstones();
  }

 private:
  // The iterator also visits the keys that range tombstones cover. If it applied them, RocksDB
  // before 8.7 would skip the rest of a level after a read error, and still report success.
  [[nodiscard]] std::unique_ptr<rocksdb::Iterator> create_iterator(
      rocksdb::ReadOptions options, const rocksdb::Slice* upper_bound) const {
    options.ignore_range_deletions = true;
    options.iterate_upper_bound = upper_bound;
    return std::unique_ptr<rocksdb::Iterator>(database_->NewIterator(options));
  }

  // An unreadable table may have one. The first read of that table reports the error.
  [[nodiscard]] bool find_range_tombstones() const {
    rocksdb::TablePropertiesCollection tables;
    return !database_->GetPropertiesOfAllTables(&tables).ok() ||
           std::ranges::any_of(tables, [](const auto& table) {
             return table.second == nullptr || table.second->num_range_deletions != 0;
           });
  }

  std::unique_ptr<rocksdb::Env> environment_;  // Null for the default one.
  std::unique_ptr<rocksdb::DB> database_;
  std::function<void()> on_damage_;
  std::mutex tombstone_mutex_;  // Serializes the writers of `has_range_tombstones_`.
  std::atomic<bool> has_range_tombstones_;
  mutable std::atomic<int> snapshot_scan_count_ = 0;
  mutable std::atomic<uint64_t> scan_generation_ = 0;  // How often that count has returned to 0.
};

class RocksDbSnapshot final : public KeyValueReader {
 public:
  explicit RocksDbSnapshot(std::shared_ptr<const Database> database)
      : database_(std::move(database)) {
    options_.snapshot = database_->get_handle().GetSnapshot();
    options_.fill_cache = false;
  }
  ~RocksDbSnapshot() override { database_->get_handle().ReleaseSnapshot(options_.snapshot); }

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    return database_->get_value(options_, key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    database_->begin_snapshot_scan();
    database_->scan_range(options_, begin, end, visitor);
    database_->end_snapshot_scan();
  }

 private:
  std::shared_ptr<const Database> database_;
  rocksdb::ReadOptions options_;
};

class RocksDbStore final : public DiskStore {
 public:
  RocksDbStore(std::shared_ptr<Database> database, std::function<uint64_t()> get_temporary_bytes,
               std::function<bool()> check_space_shortage)
      : database_(std::move(database)),
        garbage_collector_(database_->get_handle()),
        get_temporary_bytes_(std::move(get_temporary_bytes)),
        check_space_shortage_(std::move(check_space_shortage)) {}

  [[nodiscard]] std::optional<std::string> get_value(std::string_view key) const override {
    return database_->get_value({}, key);
  }
  void scan_range(std::string_view begin, std::string_view end,
                  const KeyValueVisitor& visitor) const override {
    database_->scan_range({}, begin, end, visitor);
  }

  void apply_batch(const proto::WriteBatch& batch) override {
    rocksdb::WriteBatch writes(/*reserved_bytes=*/batch.ByteSizeLong() + kKiB);
    uint64_t blob_bytes = 0;
    for (const proto::KeyValueWrite& write : batch.writes()) {
      blob_bytes += write.value().size() >= kMinBlobBytes ? write.value().size() : 0;
      database_->abort_on_error(write.has_value() ? writes.Put(write.key(), write.value())
                                                  : writes.Delete(write.key()));
    }
    wait_for_compactions(writes.GetDataSize());
    collect_garbage_in_shortage(blob_bytes);
    database_->write_without_log(writes);
    has_applied_batch_ = true;
    garbage_collector_.record_writes(
        writes.GetDataSize(),
        std::ranges::count(batch.writes(), false, &proto::KeyValueWrite::has_value));
  }

  void collect_garbage(const CollectionLimits& limits) override {
    database_->abort_on_error(
        garbage_collector_.collect_garbage(limits, database_->update_range_tombstone_state()));
  }

  [[nodiscard]] bool is_garbage_retained() const override {
    return garbage_collector_.is_garbage_retained();
  }

  [[nodiscard]] bool has_applied_batch() const override { return has_applied_batch_; }

  void flush_batches() override {
    database_->flush_memory_tables();
    update_blob_garbage_collection();
  }

  [[nodiscard]] std::shared_ptr<const KeyValueReader> create_snapshot() override {
    return std::make_shared<RocksDbSnapshot>(database_);
  }

  // A copy of the same size follows, and can arrive before the background collector runs.
  void erase_all() override {
    database_->erase_all();
    if (get_temporary_bytes_ &&
        measure_allocated_bytes(database_->get_handle().GetName()) > get_temporary_bytes_()) {
      collect_garbage({.temporary_bytes = get_temporary_bytes_()});
    }
  }

 private:
  // RocksDB stalls writes by the number of files, by which time their compaction may not fit.
  void wait_for_compactions(uint64_t write_bytes) {
    unchecked_bytes_ += write_bytes;
    if (!get_temporary_bytes_ || unchecked_bytes_ < kBacklogCheckIntervalBytes) {
      return;
    }
    unchecked_bytes_ = 0;
    while (garbage_collector_.has_compaction_backlog(get_temporary_bytes_() / 2)) {
      std::this_thread::sleep_for(kBacklogPollInterval);
    }
  }

  // An overwrite needs no grant, so only this bounds the garbage that it leaves in blob files.
  void collect_garbage_in_shortage(uint64_t blob_bytes) {
    uncollected_bytes_ += blob_bytes;
    if (!check_space_shortage_ ||
        uncollected_bytes_ < std::max(get_temporary_bytes_() / 4, kBacklogCheckIntervalBytes)) {
      return;
    }
    uncollected_bytes_ = 0;
    const auto wait_if_short_of_space = [this] {
      const bool is_short = check_space_shortage_();
      if (is_short) {
        database_->wait_for_snapshot_scans();
      }
      return is_short;
    };
    database_->abort_on_error(garbage_collector_.collect_overwritten_values(wait_if_short_of_space,
                                                                            get_temporary_bytes_));
  }

  void update_blob_garbage_collection() {
    rocksdb::DB& handle = database_->get_handle();
    uint64_t total_bytes = 0;
    uint64_t garbage_bytes = 0;
    handle.GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &total_bytes);
    handle.GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileGarbageSize, &garbage_bytes);
    const bool is_needed = static_cast<double>(garbage_bytes) >
                           kMaxBlobGarbageRatio * static_cast<double>(total_bytes);
    if (is_collecting_blobs_.exchange(is_needed) != is_needed) {
      database_->abort_on_error(
          handle.SetOptions({{"enable_blob_garbage_collection", fmt::to_string(is_needed)}}));
    }
  }

  std::shared_ptr<Database> database_;
  GarbageCollector garbage_collector_;
  const std::function<uint64_t()> get_temporary_bytes_;
  const std::function<bool()> check_space_shortage_;
  std::atomic<uint64_t> uncollected_bytes_ = 0;
  std::atomic<uint64_t> unchecked_bytes_ = 0;
  std::atomic<bool> is_collecting_blobs_ = false;
  std::atomic<bool> has_applied_batch_ = false;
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
  // RocksDB reports this case as an invalid argument.
  ASSIGN_OR_RETURN(const bool exists, check_existence(directory / "CURRENT"));
  if (!exists) {
    return make_error(kDamageErrorCode, "RocksDB directory={:?} has no CURRENT file",
                      directory.string());
  }
  rocksdb::Options database_options = make_database_options(options.memory_bytes);
  database_options.blob_file_size = options.blob_file_bytes;
  // Level 0 is compacted at the size of the base level too.
  database_options.max_bytes_for_level_base = options.compaction_bytes;
  database_options.max_compaction_bytes = options.compaction_bytes;
  database_options.target_file_size_base = options.compaction_bytes / 3;
  std::unique_ptr<rocksdb::Env> environment;
  if (options.on_disk_full) {
    environment = make_retrying_environment(std::move(options.on_disk_full));
    database_options.env = environment.get();
  }
  ASSIGN_OR_RETURN(std::unique_ptr<rocksdb::DB> database,
                   open_database(directory, database_options));
  return std::make_unique<RocksDbStore>(
      std::make_shared<Database>(std::move(environment), std::move(database),
                                 std::move(options.on_damage)),
      std::move(options.get_temporary_bytes), std::move(options.check_space_shortage));
}

}  // namespace epochfs::storage
