#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "storage/rocksdb_store.h"

namespace epochfs::storage {

// Returns the disk space of deleted values. RocksDB compacts only as further writes arrive, and a
// tombstone is too small to count as one.
class GarbageCollector {
 public:
  // Blob garbage is collected only above this share of the blob files, unless space is scarce.
  static constexpr double kMaxBlobGarbageRatio = 0.25;

  // While `may_move_blobs` returns false, only blob files without a live value are freed.
  GarbageCollector(rocksdb::DB& database, std::function<bool()> may_move_blobs);

  // Thread-safe.
  void record_writes(uint64_t size_bytes, uint64_t deletion_count) {
    written_bytes_ += size_bytes;
    deletion_count_ += deletion_count;
  }
  // Compacts all tables. Returns Incomplete if a snapshot or the limits prevent that.
  [[nodiscard]] rocksdb::Status drop_overwritten_records(const CollectionLimits& limits);
  // These implement the methods of DiskStore.
  [[nodiscard]] rocksdb::Status collect_garbage(const CollectionLimits& limits);
  [[nodiscard]] bool is_garbage_retained() const;
  // Frees space until `check_space_shortage` returns false or little garbage is left. A snapshot
  // retains only the values that it can read. Thread-safe.
  [[nodiscard]] rocksdb::Status collect_overwritten_values(
      const std::function<bool()>& check_space_shortage,
      const std::function<uint64_t()>& get_temporary_bytes);
  // Whether a compaction is scheduled or running that needs more than `size_bytes`. Thread-safe.
  [[nodiscard]] bool has_compaction_backlog(uint64_t size_bytes) const;

 private:
  [[nodiscard]] bool can_collect_garbage(uint64_t temporary_bytes) const;
  [[nodiscard]] bool has_snapshot() const;
  [[nodiscard]] rocksdb::Status apply_tombstones(const CollectionLimits& limits);
  [[nodiscard]] rocksdb::Status split_oversized_table(const CollectionLimits& limits);
  [[nodiscard]] rocksdb::Status rewrite_oldest_blob_files(const CollectionLimits& limits);
  // Also rewrites this fraction of the blob files, oldest first.
  [[nodiscard]] rocksdb::Status compact_all_tables(const CollectionLimits& limits,
                                                   double blob_file_fraction,
                                                   bool rewrites_last_level = true);
  // Divides the keys into ranges with about `range_bytes` of tables. Returns the last key of each
  // range but the last one, in ascending order.
  [[nodiscard]] std::vector<std::string> list_range_limits(uint64_t range_bytes) const;
  // The temporary space that compact_all_tables needs for the tables.
  [[nodiscard]] uint64_t estimate_compaction_bytes() const;
  // The size of level 0 and of the level into which it is compacted.
  [[nodiscard]] uint64_t get_first_step_bytes() const;
  [[nodiscard]] uint64_t get_property(const std::string& name) const;

  rocksdb::DB& database_;
  const std::function<bool()> may_move_blobs_;
  std::mutex collection_mutex_;      // Two collections would need twice the temporary space.
  const uint64_t compaction_bytes_;  // See RocksDbStoreOptions.
  std::atomic<uint64_t> written_bytes_ = 0;  // Since the previous collection.
  // Since tombstones were last applied. It is never 0 at first, because an earlier process may
  // also have left overwritten values.
  std::atomic<uint64_t> deletion_count_ = 1;
  // Of the last collection. No property counts the overwritten values that a snapshot retains.
  std::atomic<bool> has_collected_with_snapshot_ = false;
};

}  // namespace epochfs::storage
