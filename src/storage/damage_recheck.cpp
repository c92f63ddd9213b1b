#include "storage/damage_recheck.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <tuple>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "storage/file.h"
#include "storage/file_inspection.h"

namespace epochfs::storage {
namespace {

// A peer usually supplies the keys before the first recheck.
constexpr uint64_t kMinIntervalTicks = 4;
constexpr uint64_t kMaxIntervalTicks = 1024;

// The page cache may hold the result of a wrong read, and no error names the file of a value.
void evict_blob_files(rocksdb::DB& database) {
  for (const LiveFile& file : list_live_files(database)) {
    if (file.is_blob_file()) {
      std::ignore = File::open_path(file.path, O_RDONLY).and_then(&File::evict_cached_pages);
    }
  }
}

}  // namespace

void DamageRecheck::advance_tick(rocksdb::DB& database, const RawReader& raw_reader) {
  const uint64_t generation = damage_.get_intervals()->get_generation();
  const bool is_unchanged = std::exchange(generation_, generation) == generation;
  tick_count_ = is_unchanged && damage_.has_damage() ? tick_count_ + 1 : 0;
  ReadableIntervals readable;
  if (tick_count_ >= kMinIntervalTicks &&
      (std::has_single_bit(tick_count_) || tick_count_ % kMaxIntervalTicks == 0)) {
    files_.verify_damaged_files(database);
    readable = find_readable_intervals(database, raw_reader);
  }
  const std::scoped_lock lock(files_.get_repair_mutex());
  remove_intervals(database, readable);
}

// Each read verifies its checksums, so damage that remains in a removed interval is found again.
DamageRecheck::ReadableIntervals DamageRecheck::find_readable_intervals(
    rocksdb::DB& database, const RawReader& raw_reader) const {
  const uint64_t generation = damage_.get_intervals()->get_generation();
  std::vector<KeyInterval> intervals = damage_.list_unreadable_intervals();
  if (std::ranges::any_of(intervals, &KeyInterval::is_single_key)) {
    evict_blob_files(database);
  }
  std::erase_if(intervals, [&](const KeyInterval& interval) {
    return interval.is_single_key() ? !raw_reader.read_value(interval.begin)
                                    : damage_.needs_replacement();
  });
  return {std::move(intervals), generation};
}

void DamageRecheck::remove_intervals(rocksdb::DB& database, const ReadableIntervals& readable) {
  files_.drop_cached_blocks(database);
  for (const KeyInterval& interval : readable.intervals) {
    if (!files_.overlaps_masked_block(interval)) {
      PROBE("storage.interval_readable_again");
      spdlog::warn("the keys from key={:?} to key={:?} in directory={:?} are readable again",
                   interval.begin, interval.end, database.GetName());
      damage_.remove_interval(interval, readable.generation);
    }
  }
  files_.finish_repairs(database);
}

}  // namespace epochfs::storage
