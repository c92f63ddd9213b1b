#include "storage/damaged_files.h"

#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <thread>
#include <vector>

#include "base/probe.h"
#include "base/units.h"
#include "storage/table_rebuild.h"

namespace epochfs::storage {
namespace {

constexpr std::chrono::milliseconds kReadPollInterval(1);
// About what the disk reads for the header and the footer of a blob file.
constexpr uint64_t kBlobInspectionBytes = 32 * kKiB;

std::set<std::string> list_live_names(rocksdb::DB& database) {
  std::set<std::string> names;
  for (const LiveFile& file : list_live_files(database)) {
    names.insert(file.get_name());
  }
  return names;
}

bool contains_block(const FileDamage& damage, uint64_t offset) {
  return std::ranges::any_of(
      damage.blocks, [&](const DataBlockRange& block) { return block.handle.offset == offset; });
}

bool contains_table(const std::map<std::string, FileDamage>& files) {
  return std::ranges::any_of(files, [](const auto& file) {
    return file.first.ends_with(".sst") && file.second.has_damage();
  });
}

void add_blocks(const std::map<std::string, FileDamage>& files, BlocksByTable& blocks) {
  for (const auto& [name, damage] : files) {
    for (const DataBlockRange& block : damage.blocks) {
      blocks[name].push_back(block.handle);
    }
  }
  for (auto& [name, handles] : blocks) {
    std::ranges::sort(handles, {}, &BlockHandle::offset);
  }
}

// Unlike EraseUnRefEntries, this also hides the entries that a reader has pinned.
void erase_cache_entries(rocksdb::DB& database) {
  const std::shared_ptr<rocksdb::Cache> cache =
      database.GetOptions()
          .table_factory->GetOptions<rocksdb::BlockBasedTableOptions>()
          ->block_cache;
  std::vector<std::string> keys;
  cache->ApplyToAllEntries(
      [&](const rocksdb::Slice& key, auto&&...) { keys.push_back(key.ToString()); }, {});
  for (const std::string& key : keys) {
    cache->Erase(key);
  }
}

// RocksDB cannot cancel an automatic compaction. One that reads the damage fails the next write.
bool wait_for_running_compactions(rocksdb::DB& database, std::optional<Duration> timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  uint64_t count = 0;
  while (database.GetIntProperty(rocksdb::DB::Properties::kNumRunningCompactions, &count) &&
         count != 0) {
    if (timeout && std::chrono::steady_clock::now() - start_time >= *timeout) {
      return false;
    }
    std::this_thread::sleep_for(kReadPollInterval);
  }
  return true;
}

}  // namespace

void DamagedFiles::load_masks(const proto::MaskRecord& masks) {
  const std::scoped_lock lock(mutex_);
  files_.clear();
  repaired_blocks_.clear();
  manifest_.clear_records();
  for (const proto::MaskedBlock& block : masks.blocks()) {
    repaired_blocks_[block.table_name()].push_back({block.offset(), block.size_bytes()});
  }
  file_system_->set_masked_blocks(repaired_blocks_);
}

void DamagedFiles::inspect_recorded_files(rocksdb::DB& database) {
  copy_manifest(database);
  const std::map<std::string, FileDamage> files = find_recorded_damage(database);
  const std::set<std::string> live_names = list_live_names(database);
  const std::scoped_lock lock(mutex_);
  std::erase_if(repaired_blocks_,
                [&](const auto& table) { return !live_names.contains(table.first); });
  are_compactions_stopped_ = database.GetOptions().disable_auto_compactions;
  if (are_compactions_stopped_) {
    database.DisableManualCompaction();
  }
  record_damage(database, files);
}

FileDamage DamagedFiles::verify_file(rocksdb::DB& database, const LiveFile& file,
                                     std::optional<Duration> timeout) {
  FileDamage damage = find_damage(database, file);
  if (!damage.has_damage()) {
    return damage;
  }
  std::unique_lock lock(mutex_);
  if (file.is_table()) {
    set_compactions_stopped(database, true);
    ++waiter_count_;
    lock.unlock();
    if (!wait_for_running_compactions(database, timeout)) {
      PROBE("storage.compaction_abandoned");
      damage_.add_damaged_file(file.get_name());
      damage_.restart_process("a read of a damaged table cannot wait for the running compaction");
    }
    lock.lock();
    --waiter_count_;
  }
  record_damage(database, {{file.get_name(), damage}});
  return damage;
}

FileScan DamagedFiles::verify_files(rocksdb::DB& database, uint64_t number, uint64_t limit_bytes) {
  FileScan scan;
  for (const LiveFile& file : list_live_files(database)) {
    if (file.number > number) {
      continue;
    }
    if (scan.size_bytes >= limit_bytes) {
      scan.next_number = file.number;
      break;
    }
    scan.size_bytes += file.is_blob_file() ? kBlobInspectionBytes : file.size_bytes;
    if (const FileDamage damage = verify_file(database, file, std::nullopt);
        damage.is_rewritten || !damage.error_message.empty()) {
      scan.damaged_names.push_back(file.get_name());
    }
  }
  return scan;
}

bool DamagedFiles::report_to_next_start(rocksdb::DB& database, const LiveFile& file) {
  if (!find_damage(database, file).has_damage()) {
    return false;
  }
  damage_.add_damaged_file(file.get_name());
  return true;
}

void DamagedFiles::verify_damaged_files(rocksdb::DB& database) {
  const std::set<std::string> names = damage_.list_damaged_files();
  const uint64_t generation = damage_.get_intervals()->get_generation();
  std::map<std::string, FileDamage> files = find_recorded_damage(database);
  const std::scoped_lock lock(repair_mutex_, mutex_);
  const bool has_recovered = std::ranges::any_of(files_, [&](const auto& element) {
    const auto& [name, old_damage] = element;
    const FileDamage& damage = files[name];
    return damage.error_message.empty() &&
           (!old_damage.error_message.empty() ||
            !std::ranges::all_of(old_damage.blocks, [&](const DataBlockRange& block) {
              return contains_block(damage, block.handle.offset);
            }));
  });
  if (!has_recovered || generation != damage_.get_intervals()->get_generation() ||
      names != damage_.list_damaged_files()) {
    return;
  }
  PROBE("storage.file_readable_again");
  spdlog::warn("damaged files in directory={:?} are readable again", database.GetName());
  // A repair has compared the store with all masks in place, so the remaining blocks start over.
  files_.clear();
  is_cache_stale_ = true;
  record_damage(database, files);
}

void DamagedFiles::finish_repairs(rocksdb::DB& database) {
  drop_cached_blocks(database);
  std::unique_lock lock(mutex_);
  if (has_finished_repair()) {
    lock.unlock();
    callbacks_.flush_store();
    lock.lock();
    if (has_finished_repair()) {
      store_repaired_blocks();
    }
  }
  if (waiter_count_ == 0 && !is_cache_stale_ && !damage_.has_unexplained_damage() &&
      !contains_table(files_)) {
    set_compactions_stopped(database, false);
  }
}

// All blocks count as repaired together, because the repair of each relies on the other masks.
bool DamagedFiles::has_finished_repair() const {
  bool has_blocks = false;
  for (const auto& [name, damage] : files_) {
    for (const DataBlockRange& block : damage.blocks) {
      if (damage_.get_intervals()->find_overlap(block.interval.begin, block.interval.end)) {
        return false;
      }
      has_blocks = true;
    }
  }
  return has_blocks;
}

void DamagedFiles::store_repaired_blocks() {
  add_blocks(files_, repaired_blocks_);
  proto::MaskRecord masks;
  for (const auto& [name, handles] : repaired_blocks_) {
    for (const BlockHandle& handle : handles) {
      proto::MaskedBlock& block = *masks.add_blocks();
      block.set_table_name(name);
      block.set_offset(handle.offset);
      block.set_size_bytes(handle.size_bytes);
    }
  }
  callbacks_.store_masks(masks);
  for (auto& [name, damage] : files_) {
    damage.blocks.clear();
  }
  publish_damage({});
}

std::shared_ptr<const void> DamagedFiles::begin_cached_read() const {
  const std::scoped_lock lock(read_mutex_);
  return read_token_;
}

void DamagedFiles::drop_cached_blocks(rocksdb::DB& database) {
  if (const std::scoped_lock lock(mutex_); !std::exchange(is_cache_stale_, false)) {
    return;
  }
  std::unique_lock lock(read_mutex_);
  const std::weak_ptr<const void> earlier_reads =
      std::exchange(read_token_, std::make_shared<char>());
  lock.unlock();
  while (!earlier_reads.expired()) {
    std::this_thread::sleep_for(kReadPollInterval);
  }
  erase_cache_entries(database);
}

bool DamagedFiles::overlaps_masked_block(const KeyInterval& interval) const {
  const std::scoped_lock lock(mutex_);
  return is_cache_stale_ || std::ranges::any_of(files_, [&](const auto& element) {
           return std::ranges::any_of(element.second.blocks, [&](const DataBlockRange& block) {
             return block.interval.begin < interval.end && interval.begin < block.interval.end;
           });
         });
}

bool DamagedFiles::has_masks() const {
  const std::scoped_lock lock(mutex_);
  return !repaired_blocks_.empty();
}

FileDamage DamagedFiles::find_damage(rocksdb::DB& database, const LiveFile& file) const {
  FileDamage damage = inspect_file(file, database.GetOptions());
  if (damage.has_damage() && !file.is_table() && !file.is_blob_file() &&
      manifest_.rewrite_file(file) && !inspect_file(file, database.GetOptions()).has_damage()) {
    PROBE("storage.manifest_rewritten");
    spdlog::error("rebuilt the damaged manifest path={:?}: {}", file.path.string(),
                  damage.error_message);
    return {.is_rewritten = true};
  }
  if (!damage.error_message.empty() && !list_live_names(database).contains(file.get_name())) {
    return {};
  }
  damage.is_rebuildable = !damage.error_message.empty() && can_rebuild_table(file);
  const std::scoped_lock lock(mutex_);
  std::erase_if(damage.blocks,
                [&](const DataBlockRange& block) { return is_repaired(file.get_name(), block); });
  return damage;
}

std::map<std::string, FileDamage> DamagedFiles::find_recorded_damage(rocksdb::DB& database) const {
  const std::set<std::string> names = damage_.list_damaged_files();
  std::map<std::string, FileDamage> files;
  for (const LiveFile& file : list_live_files(database)) {
    if (names.contains(file.get_name())) {
      files[file.get_name()] = find_damage(database, file);
    }
  }
  return files;
}

bool DamagedFiles::is_repaired(const std::string& name, const DataBlockRange& block) const {
  const auto table = repaired_blocks_.find(name);
  return table != repaired_blocks_.end() &&
         std::ranges::count(table->second, block.handle.offset, &BlockHandle::offset) != 0;
}

void DamagedFiles::record_damage(rocksdb::DB& database,
                                 const std::map<std::string, FileDamage>& files) {
  if (contains_table(files)) {
    set_compactions_stopped(database, true);
    wait_for_running_compactions(database, std::nullopt);
  }
  const std::set<std::string> live_names = list_live_names(database);
  std::vector<KeyInterval> intervals;
  for (const auto& [name, damage] : files) {
    if (!live_names.contains(name)) {
      continue;
    }
    FileDamage& known_damage = files_[name];
    if (known_damage.error_message.empty() && !damage.error_message.empty()) {
      spdlog::error(
          "the store in directory={:?} must be replaced, because file={:?} is damaged: {}",
          database.GetName(), name, damage.error_message);
      known_damage.error_message = damage.error_message;
    }
    known_damage.is_rebuildable = damage.is_rebuildable;
    for (const DataBlockRange& block : damage.blocks) {
      if (!contains_block(known_damage, block.handle.offset) && !is_repaired(name, block)) {
        PROBE("storage.table_block_masked");
        spdlog::error("found a damaged block at offset={} of file={:?} in directory={:?}",
                      block.handle.offset, name, database.GetName());
        known_damage.blocks.push_back(block);
        intervals.push_back(block.interval);
        is_cache_stale_ = true;
      }
    }
  }
  publish_damage(intervals);
}

void DamagedFiles::publish_damage(const std::vector<KeyInterval>& new_intervals) {
  std::erase_if(files_, [](const auto& file) { return !file.second.has_damage(); });
  std::set<std::string> names;
  bool has_unusable_file = false;
  bool are_rebuildable = true;
  for (const auto& [name, damage] : files_) {
    names.insert(name);
    has_unusable_file = has_unusable_file || !damage.error_message.empty();
    are_rebuildable = are_rebuildable && (damage.error_message.empty() || damage.is_rebuildable);
  }
  damage_.set_rebuildable(has_unusable_file && are_rebuildable);
  damage_.set_damaged_files(std::move(names), has_unusable_file, new_intervals);
  BlocksByTable blocks = repaired_blocks_;
  add_blocks(files_, blocks);
  file_system_->set_masked_blocks(std::move(blocks));
}

void DamagedFiles::set_compactions_stopped(rocksdb::DB& database, bool are_stopped) {
  if (are_compactions_stopped_.exchange(are_stopped) == are_stopped) {
    return;
  }
  const auto check_status = [&](const rocksdb::Status& status) {
    CHECK(status.ok(), "RocksDB directory={:?}: {}", database.GetName(), status.ToString());
  };
  check_status(database.SetOptions({{"disable_auto_compactions", fmt::to_string(are_stopped)}}));
  if (are_stopped) {
    database.DisableManualCompaction();
  } else {
    database.EnableManualCompaction();
  }
}

}  // namespace epochfs::storage
