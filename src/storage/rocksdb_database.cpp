#include "storage/rocksdb_database.h"

#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/version.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdio>
#include <string>
#include <system_error>
#include <thread>

#include "base/units.h"
#include "storage/file.h"
#include "storage/garbage_collector.h"
#include "storage/table_format.h"
#include "storage/table_rebuild.h"

namespace epochfs::storage {
namespace {

constexpr int kWriteBufferCount = 3;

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
  options.format_version = kTableFormatVersion;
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

bool contains_text(const rocksdb::Status& status, std::string_view text) {
  return status.ToString().find(text) != std::string::npos;
}

// RocksDB reports a table or a manifest of a later release as corruption. It reads the version of
// an overwritten table before its magic number, so a large version is damage.
bool is_unknown_format(const rocksdb::Status& status) {
  return parse_labeled_number(status.ToString(), "unsupported format_version: ")
                 .value_or(UINT64_MAX) <= UINT8_MAX ||
         contains_text(status, "field not supported") || contains_text(status, "unknown tag");
}

// Opens every table, which RocksDB does only at its first read. Releases up to 0.3.0 erased a store
// with a range tombstone, which create_iterator does not apply.
rocksdb::Status prepare_tables(rocksdb::DB& database) {
  rocksdb::TablePropertiesCollection tables;
  rocksdb::Status status = database.GetPropertiesOfAllTables(&tables);
  if (!status.ok() || std::ranges::none_of(tables, [](const auto& table) {
        return table.second == nullptr || table.second->num_range_deletions != 0;
      })) {
    return status;
  }
  rocksdb::CompactRangeOptions options;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  return database.CompactRange(options, nullptr, nullptr);
}

}  // namespace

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
  options.blob_garbage_collection_force_threshold = GarbageCollector::kMaxBlobGarbageRatio;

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
  // A rebuilt table lacks the properties from which its id derives.
  options.verify_sst_unique_id_in_manifest = false;
#if ROCKSDB_MAJOR * 100 + ROCKSDB_MINOR >= 806
  // A table has fewer records than its properties say once a damaged block is masked.
  options.compaction_verify_record_count = false;
#endif
  return options;
}

Result<std::unique_ptr<rocksdb::DB>> open_database(const std::filesystem::path& directory,
                                                   const rocksdb::Options& options) {
  std::unique_ptr<rocksdb::DB> database;
  rocksdb::Status status;
  do {
    rocksdb::DB* handle = nullptr;
    status = rocksdb::DB::Open(options, directory, &handle);
    database.reset(handle);
    if (status.ok()) {
      status = prepare_tables(*database);
    }
    if (!status.ok()) {
      database.reset();
    }
  } while ((status.IsCorruption() || is_damage(status)) &&
           rebuild_damaged_tables(directory, options));
  if (is_unknown_format(status)) {
    return make_error(std::errc::not_supported,
                      "directory={:?} has a format that RocksDB {} cannot read. Start the build "
                      "that wrote it, or see damage.md: {}",
                      directory.string(), rocksdb::GetRocksVersionAsString(), status.ToString());
  }
  if (!status.ok()) {
    const std::errc code = status.IsNoSpace() ? std::errc::no_space_on_device : std::errc::io_error;
    // An I/O error may be transient, so the caller decides whether it is damage.
    return make_error(status.IsCorruption() || status.IsPathNotFound() ? kDamageErrorCode : code,
                      "RocksDB directory={:?}: {}", directory.string(), status.ToString());
  }
  return database;
}

std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& database,
                                                   rocksdb::ReadOptions options,
                                                   const rocksdb::Slice* upper_bound) {
#if ROCKSDB_MAJOR * 100 + ROCKSDB_MINOR < 807
  // Otherwise it skips the rest of a level after a read error, and still reports success.
  options.ignore_range_deletions = true;
#endif
  options.iterate_upper_bound = upper_bound;
  return std::unique_ptr<rocksdb::Iterator>(database.NewIterator(options));
}

bool is_damage(const rocksdb::Status& status) {
  const bool is_unreadable_sector =
      status.IsIOError() && contains_text(status, "While pread") &&
      contains_text(status, std::make_error_code(std::errc::io_error).message());
  return (status.IsCorruption() && !is_unknown_format(status)) || status.IsPathNotFound() ||
         is_unreadable_sector;
}

std::optional<uint64_t> parse_labeled_number(std::string_view message, std::string_view label) {
  const size_t offset = message.rfind(label);
  if (offset == std::string_view::npos) {
    return std::nullopt;
  }
  message.remove_prefix(offset + label.size());
  uint64_t number = 0;
  const auto result = std::from_chars(message.data(), message.data() + message.size(), number);
  return result.ec == std::errc() ? std::optional(number) : std::nullopt;
}

}  // namespace epochfs::storage
