#include "storage/garbage_collector.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"

namespace epochfs::storage {
namespace {

using Properties = rocksdb::DB::Properties;

// The size of a deleted value is unknown. Most blobs are full blocks of file data.
constexpr uint64_t kAssumedBlobBytes = 64 * kKiB;
constexpr uint64_t kMinCollectedBytes = kMiB;
constexpr uint64_t kMaxIdleWrittenBytes = kMiB;
constexpr double kMaxScarceBlobGarbageRatio = 0.05;
// While space is scarce, the tables are rewritten to gain this fraction of their size.
constexpr uint64_t kScarceGainDivisor = 32;
// One step rewrites at most this fraction of the blobs, whose old and new files coexist meanwhile.
constexpr uint64_t kBlobStepDivisor = 8;

rocksdb::CompactRangeOptions make_compaction_options(std::atomic<bool>& is_cancelled,
                                                     double blob_file_fraction,
                                                     bool rewrites_last_level) {
  rocksdb::CompactRangeOptions options;
  options.canceled = &is_cancelled;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rewrites_last_level
                                            ? rocksdb::BottommostLevelCompaction::kForceOptimized
                                            : rocksdb::BottommostLevelCompaction::kSkip;
  options.blob_garbage_collection_policy = blob_file_fraction > 0
                                               ? rocksdb::BlobGarbageCollectionPolicy::kForce
                                               : rocksdb::BlobGarbageCollectionPolicy::kDisable;
  options.blob_garbage_collection_age_cutoff = blob_file_fraction;
  return options;
}

}  // namespace

GarbageCollector::GarbageCollector(rocksdb::DB& database, std::function<bool()> may_move_blobs)
    : database_(database),
      may_move_blobs_(std::move(may_move_blobs)),
      compaction_bytes_(database.GetOptions().max_compaction_bytes) {
  // The first read of an unreadable table reports its error.
  if (rocksdb::TablePropertiesCollection tables; database.GetPropertiesOfAllTables(&tables).ok()) {
    for (const auto& [name, table] : tables) {
      deletion_count_ += table == nullptr ? 0 : table->num_deletions;
    }
  }
}

rocksdb::Status GarbageCollector::drop_overwritten_records(const CollectionLimits& limits) {
  const std::scoped_lock lock(collection_mutex_);
  return has_snapshot() || !can_collect_garbage(limits.temporary_bytes)
             ? rocksdb::Status::Incomplete()
             : compact_all_tables(limits, 0);
}

rocksdb::Status GarbageCollector::collect_garbage(const CollectionLimits& limits) {
  const std::scoped_lock lock(collection_mutex_);
  const bool is_idle = written_bytes_.exchange(0) <= kMaxIdleWrittenBytes;
  if (has_snapshot() || !can_collect_garbage(limits.temporary_bytes)) {
    return rocksdb::Status::OK();
  }
  has_collected_with_snapshot_ = false;
  rocksdb::Status status = apply_tombstones(limits);
  if (status.ok()) {
    status = split_oversized_table(limits);
  }
  return status.ok() && (is_idle || limits.is_space_scarce) ? rewrite_oldest_blob_files(limits)
                                                            : status;
}

rocksdb::Status GarbageCollector::collect_overwritten_values(
    const std::function<bool()>& check_space_shortage,
    const std::function<uint64_t()>& get_temporary_bytes) {
  if (!check_space_shortage() || !can_collect_garbage(get_temporary_bytes())) {
    return rocksdb::Status::OK();
  }
  const std::scoped_lock lock(collection_mutex_);
  has_collected_with_snapshot_ = has_snapshot();
  // Only a compaction reveals that a blob was overwritten.
  rocksdb::Status status = compact_all_tables({.temporary_bytes = get_temporary_bytes()}, 0,
                                              /*rewrites_last_level=*/false);
  for (uint64_t step_count = 0;
       status.ok() && step_count < kBlobStepDivisor && check_space_shortage(); ++step_count) {
    status = rewrite_oldest_blob_files(
        {.temporary_bytes = get_temporary_bytes(), .is_space_scarce = true});
  }
  return status;
}

// A compaction that does not fit would block with the disk full.
bool GarbageCollector::can_collect_garbage(uint64_t temporary_bytes) const {
  return get_property(Properties::kLiveSstFilesSize) <= temporary_bytes ||
         estimate_compaction_bytes() <= temporary_bytes;
}

bool GarbageCollector::has_snapshot() const { return get_property(Properties::kNumSnapshots) != 0; }

bool GarbageCollector::is_garbage_retained() const {
  const uint64_t garbage_bytes =
      (deletion_count_ * kAssumedBlobBytes) + get_property(Properties::kLiveBlobFileGarbageSize);
  return has_snapshot() && (garbage_bytes >= kMinCollectedBytes || has_collected_with_snapshot_);
}

// Frees the blob files that become empty, and reveals the garbage in the others. Unless space is
// scarce, the expected gain must exceed the cost of rewriting all tables.
rocksdb::Status GarbageCollector::apply_tombstones(const CollectionLimits& limits) {
  const uint64_t deletion_count = deletion_count_;
  const uint64_t blob_bytes = get_property(Properties::kLiveBlobFileSize);
  const uint64_t gain_bytes = std::min(deletion_count * kAssumedBlobBytes, blob_bytes);
  const uint64_t min_gain_bytes = std::max({kMinCollectedBytes, blob_bytes / kBlobStepDivisor,
                                            2 * get_property(Properties::kLiveSstFilesSize)});
  if (deletion_count == 0 || (!limits.is_space_scarce && gain_bytes < min_gain_bytes)) {
    return rocksdb::Status::OK();
  }
  PROBE("storage.tombstones_applied");
  // A large store rewrites only the tables of its last level that newer ones overlap.
  const rocksdb::Status status = compact_all_tables(
      limits, 0, get_property(Properties::kLiveSstFilesSize) <= 2 * compaction_bytes_);
  deletion_count_ -= limits.stop_token.stop_requested() ? 0 : deletion_count;
  return status;
}

// A flush writes one table of any size, and RocksDB can move it to the last level unchanged. Any
// compaction into its key range would then exceed estimate_compaction_bytes.
rocksdb::Status GarbageCollector::split_oversized_table(const CollectionLimits& limits) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database_.GetLiveFilesMetaData(&files);
  const int last_level = database_.NumberLevels() - 1;
  const auto table = std::ranges::find_if(files, [&](const rocksdb::LiveFileMetaData& file) {
    return file.level == last_level && file.size > 2 * compaction_bytes_;
  });
  if (table == files.end() || table->size + estimate_compaction_bytes() > limits.temporary_bytes) {
    return rocksdb::Status::OK();
  }
  std::atomic<bool> is_cancelled = false;
  const std::stop_callback cancellation(limits.stop_token, [&] { is_cancelled = true; });
  const rocksdb::Slice first(table->smallestkey);
  const rocksdb::Slice last(table->largestkey);
  const rocksdb::Status status = database_.CompactRange(
      make_compaction_options(is_cancelled, /*blob_file_fraction=*/0, /*rewrites_last_level=*/true),
      &first, &last);
  return status.IsIncomplete() ? rocksdb::Status::OK() : status;
}

rocksdb::Status GarbageCollector::rewrite_oldest_blob_files(const CollectionLimits& limits) {
  const uint64_t blob_bytes = get_property(Properties::kLiveBlobFileSize);
  const uint64_t garbage_bytes = get_property(Properties::kLiveBlobFileGarbageSize);
  const uint64_t table_bytes = get_property(Properties::kLiveSstFilesSize);
  const double max_ratio =
      limits.is_space_scarce ? kMaxScarceBlobGarbageRatio : kMaxBlobGarbageRatio;
  const uint64_t min_gain_bytes = table_bytes / (limits.is_space_scarce ? kScarceGainDivisor : 1);
  if (garbage_bytes < std::max(kMinCollectedBytes, min_gain_bytes) ||
      static_cast<double>(garbage_bytes) <= max_ratio * static_cast<double>(blob_bytes)) {
    return rocksdb::Status::OK();
  }
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  const uint64_t compaction_bytes = estimate_compaction_bytes();
  uint64_t live_bytes = 0;
  size_t file_count = 0;
  for (const rocksdb::BlobMetaData& file : metadata.blob_files) {  // Oldest first.
    const bool is_step_complete = live_bytes > blob_bytes / kBlobStepDivisor;
    const uint64_t file_bytes = file.total_blob_bytes - file.garbage_blob_bytes;
    if (is_step_complete || compaction_bytes + live_bytes + file_bytes > limits.temporary_bytes) {
      break;
    }
    live_bytes += file_bytes;
    ++file_count;
  }
  if (file_count == 0 || !may_move_blobs_()) {
    return rocksdb::Status::OK();
  }
  PROBE("storage.blob_files_rewritten");
  CollectionLimits table_limits = limits;
  table_limits.temporary_bytes -= live_bytes;
  // RocksDB rounds the number of files down.
  return compact_all_tables(table_limits,
                            std::min(1.0, (static_cast<double>(file_count) + 0.5) /
                                              static_cast<double>(metadata.blob_files.size())));
}

rocksdb::Status GarbageCollector::compact_all_tables(const CollectionLimits& limits,
                                                     double blob_file_fraction,
                                                     bool rewrites_last_level) {
  std::atomic<bool> is_cancelled = false;
  const std::stop_callback cancellation(limits.stop_token, [&] { is_cancelled = true; });
  const rocksdb::CompactRangeOptions options =
      make_compaction_options(is_cancelled, blob_file_fraction, rewrites_last_level);
  // A step of RocksDB can take two small tables with distant keys, and then rewrites all tables of
  // the next level between them. So each call gets a range of keys whose tables fit.
  const std::vector<std::string> last_keys =
      list_range_limits(std::max(compaction_bytes_, limits.temporary_bytes / 4));
  rocksdb::Status status;
  for (size_t index = 0; status.ok() && index <= last_keys.size(); ++index) {
    const bool is_last = index == last_keys.size();
    const std::string first_key = index == 0 ? "" : last_keys[index - 1] + '\0';
    const rocksdb::Slice first(first_key);
    const rocksdb::Slice last = is_last ? rocksdb::Slice() : rocksdb::Slice(last_keys[index]);
    status =
        database_.CompactRange(options, index == 0 ? nullptr : &first, is_last ? nullptr : &last);
  }
  return status.IsIncomplete() ? rocksdb::Status::OK() : status;
}

std::vector<std::string> GarbageCollector::list_range_limits(uint64_t range_bytes) const {
  std::vector<rocksdb::LiveFileMetaData> files;
  database_.GetLiveFilesMetaData(&files);
  std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::largestkey);
  std::vector<std::string> last_keys;
  uint64_t size_bytes = 0;
  for (size_t index = 0; index + 1 < files.size(); ++index) {
    size_bytes += files[index].size;
    if (size_bytes >= range_bytes && files[index].largestkey != files[index + 1].largestkey) {
      last_keys.push_back(files[index].largestkey);
      size_bytes = 0;
    }
  }
  return last_keys;
}

// RocksDB compacts all of level 0 at once. It divides each other level into steps, which end after
// the file that reaches `compaction_bytes_`, and deletes the inputs after each step.
uint64_t GarbageCollector::estimate_compaction_bytes() const {
  return std::min(get_property(Properties::kLiveSstFilesSize),
                  std::max(get_first_step_bytes(), 2 * compaction_bytes_));
}

// Each of the two levels is compacted once it exceeds `compaction_bytes_`.
bool GarbageCollector::has_compaction_backlog(uint64_t size_bytes) const {
  const uint64_t limit_bytes = std::max(size_bytes, 2 * compaction_bytes_);
  return get_property(Properties::kLiveSstFilesSize) > limit_bytes &&
         get_first_step_bytes() > limit_bytes &&
         get_property(Properties::kCompactionPending) +
                 get_property(Properties::kNumRunningCompactions) !=
             0 &&
         get_property(Properties::kBackgroundErrors) == 0;
}

uint64_t GarbageCollector::get_first_step_bytes() const {
  const uint64_t base_level = get_property(Properties::kBaseLevel);
  std::vector<rocksdb::LiveFileMetaData> files;
  database_.GetLiveFilesMetaData(&files);
  uint64_t size_bytes = 0;
  for (const rocksdb::LiveFileMetaData& file : files) {
    size_bytes += std::cmp_less_equal(file.level, base_level) ? file.size : 0;
  }
  return size_bytes;
}

uint64_t GarbageCollector::get_property(const std::string& name) const {
  uint64_t value = 0;
  database_.GetIntProperty(name, &value);
  return value;
}

}  // namespace epochfs::storage
