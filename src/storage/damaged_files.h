#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/units.h"
#include "storage/damage_registry.h"
#include "storage/file_inspection.h"
#include "storage/manifest_copy.h"
#include "storage/masking_file_system.h"

namespace epochfs::storage {

// The damaged files of one RocksDB store. Thread-safe.
//
// A damaged data block is masked, which reveals older versions of its keys. These rules keep that
// from changing any answer:
// - The mask follows the durable record of all keys that the table's verified index gives the
// block.
// - No compaction runs from before the mask until all those keys are repaired. So no table is
//   derived from a masked one, and a block that reads correctly again can be unmasked.
// - A repair compares the store with its copy only after drop_cached_blocks.
// - Only the masks of repaired blocks are durable. A start inspects the other files again.
class DamagedFiles {
 public:
  struct Callbacks {
    std::function<void()> flush_store;
    std::function<void(const proto::MaskRecord&)> store_masks;
  };

  DamagedFiles(DamageRegistry& damage, std::shared_ptr<MaskingFileSystem> file_system,
               Callbacks callbacks)
      : damage_(damage), file_system_(std::move(file_system)), callbacks_(std::move(callbacks)) {}

  // Call these before and after a database opens. If the store has damage, it must open with
  // automatic compactions disabled.
  void load_masks(const proto::MaskRecord& masks);
  void inspect_recorded_files(rocksdb::DB& database);

  // Call it after the manifest may have grown. The damage of what it has copied is repaired.
  void copy_manifest(rocksdb::DB& database) { manifest_.copy_new_records(get_manifest(database)); }

  // Records the damage of `file`, and returns it without the blocks that are already repaired. It
  // restarts the process if a running compaction outlasts `timeout`.
  FileDamage verify_file(rocksdb::DB& database, const LiveFile& file,
                         std::optional<Duration> timeout);
  // Implements KeyValueStore::verify_files.
  FileScan verify_files(rocksdb::DB& database, uint64_t number, uint64_t limit_bytes);
  // For a database that accepts no more writes. Returns whether `file` has damage, which the next
  // start then records.
  [[nodiscard]] bool report_to_next_start(rocksdb::DB& database, const LiveFile& file);

  // Held during a repair, and during the following three calls once the store is open.
  [[nodiscard]] std::mutex& get_repair_mutex() { return repair_mutex_; }
  // Afterwards every read sees the masks of all intervals that were recorded before the call.
  void drop_cached_blocks(rocksdb::DB& database);
  // Makes the masks durable and resumes the compactions, if the keys of all blocks are repaired.
  void finish_repairs(rocksdb::DB& database);
  // Whether a read of `interval` may depend on a block that is masked and not repaired.
  [[nodiscard]] bool overlaps_masked_block(const KeyInterval& interval) const;

  // Forgets the damage that the files no longer have. finish_repairs must follow.
  void verify_damaged_files(rocksdb::DB& database);
  // A read that may fill the block cache keeps the result until it ends.
  [[nodiscard]] std::shared_ptr<const void> begin_cached_read() const;
  [[nodiscard]] bool has_masks() const;
  [[nodiscard]] bool are_compactions_stopped() const { return are_compactions_stopped_; }

 private:
  [[nodiscard]] FileDamage find_damage(rocksdb::DB& database, const LiveFile& file) const;
  [[nodiscard]] std::map<std::string, FileDamage> find_recorded_damage(rocksdb::DB& database) const;
  // These require `mutex_`.
  [[nodiscard]] bool is_repaired(const std::string& name, const DataBlockRange& block) const;
  [[nodiscard]] bool has_finished_repair() const;
  void store_repaired_blocks();
  void record_damage(rocksdb::DB& database, const std::map<std::string, FileDamage>& files);
  void publish_damage(const std::vector<KeyInterval>& new_intervals);
  void set_compactions_stopped(rocksdb::DB& database, bool are_stopped);

  DamageRegistry& damage_;
  const std::shared_ptr<MaskingFileSystem> file_system_;
  const Callbacks callbacks_;
  std::atomic<bool> are_compactions_stopped_ = true;
  ManifestCopy manifest_;
  std::mutex repair_mutex_;
  mutable std::mutex read_mutex_;  // Guards `read_token_`.
  std::shared_ptr<const void> read_token_ = std::make_shared<char>();
  mutable std::mutex mutex_;  // Serializes the changes, and guards the following members.
  std::map<std::string, FileDamage> files_;  // By name.
  BlocksByTable repaired_blocks_;
  bool is_cache_stale_ = false;
  int waiter_count_ = 0;  // The calls of verify_file that wait for running compactions.
};

}  // namespace epochfs::storage
