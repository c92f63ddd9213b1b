#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/lifetime.h"
#include "base/result.h"
#include "base/units.h"
#include "disk_cache/disk_cache_options.h"
#include "disk_cache/read_queue.h"
#include "disk_cache/segment_files.h"
#include "runtime/timer.h"

namespace epochfs::disk_cache {

inline constexpr uint64_t kMaxValueBytes = (2 * kMiB) - 1;

// Identifies a group of records, such as the blocks of one version of a file.
using RecordName = std::array<uint64_t, 4>;

struct RecordKey {
  RecordName name{};
  uint64_t index = 0;
};

enum class Retention : uint8_t {
  // The record is gone after a restart.
  kTemporary,
  // The record may return after a restart even if it was replaced, renamed or erased. Its key must
  // therefore identify immutable content.
  kPersistent,
};

// A persistent cache of checksummed records. It appends them to segment files, keeps an index in
// memory, and evicts the oldest segment. It never syncs. Damage and I/O errors are misses.
//
// It follows the threading rule of its Runtime. Only open_cache and restore_free_space wait for
// the disk.
class DiskCache {
 public:
  // Receives one element for each key. It is absent for a miss.
  using ReadCallback = std::function<void(std::vector<std::optional<std::string>>)>;

  // Loads the index, on any thread. `runtime` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<DiskCache>> open_cache(Runtime& runtime,
                                                                     DiskCacheOptions options);
  DiskCache(Runtime& runtime, DiskCacheOptions options, uint64_t hash_seed);

  // Adds or replaces a record. Erases it and returns false if the value exceeds kMaxValueBytes, or
  // unless accepts_writes holds.
  bool put_record(const RecordKey& key, std::string_view value, Retention retention);
  // False while the write queue is full, and shortly after a failed write.
  [[nodiscard]] bool accepts_writes() const;
  // A later read may still miss.
  [[nodiscard]] bool has_record(const RecordKey& key) const;
  // Returns 0 for an absent record.
  [[nodiscard]] uint64_t get_value_bytes(const RecordKey& key) const;
  // Runs `on_read` as a later task. Erases the records that are damaged.
  void read_records(std::vector<RecordKey> keys, ReadCallback on_read);
  // Reads a record if that needs no wait for the disk. After a miss, read_records may still hit.
  [[nodiscard]] std::optional<std::string> try_read_record(const RecordKey& key);
  // Erases the records from `begin_index` up to, but excluding, `end_index`.
  void erase_records(const RecordName& name, uint64_t begin_index, uint64_t end_index);
  // Moves the records of `source` to `destination`, without copying their values. Erases those in
  // a segment that has reached its limit of renames.
  void rename_records(const RecordName& source, const RecordName& destination, Retention retention);

  // Evicts as many segments as the file system needs to have `min_free_bytes` again.
  void restore_free_space();
  // From now on, does so every second.
  void start_space_checks();
  // Runs `on_done` as a later task, once the write queue is empty.
  void flush_writes(Task on_done);
  // Includes the write queue.
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }
  // Increases whenever it evicts a segment or refuses a record.
  [[nodiscard]] uint64_t get_loss_count() const { return loss_count_; }
  // The newest records up to this size, with their index entries, survive every eviction for size.
  [[nodiscard]] static uint64_t get_retained_bytes(uint64_t capacity_bytes);

 private:
  static constexpr int kSegmentIdBitCount = 18;

  struct Location {
    uint64_t checksum = 0;
    uint64_t segment_id_bits : kSegmentIdBitCount = 0;
    uint64_t offset : 24 = 0;
    uint64_t size_bytes : 21 = 0;
    uint64_t is_persistent : 1 = 0;
  };
  struct Segment {
    uint64_t data_bytes = 0;
    uint64_t index_bytes = 0;
    uint64_t record_count = 0;
    std::shared_ptr<const storage::File> data_file;  // Only if it is in `readable_segment_ids_`.
  };
  // The two halves of the 128-bit hash of a RecordName.
  struct NameHash {
    uint64_t index_bits = 0;
    uint64_t checksum_bits = 0;

    [[nodiscard]] uint64_t get_key_checksum(uint64_t index) const { return checksum_bits + index; }
  };
  using IndexKey = std::pair<uint64_t, uint64_t>;  // NameHash::index_bits and RecordKey::index.

  [[nodiscard]] NameHash hash_name(const RecordName& name) const;
  [[nodiscard]] uint64_t get_segment_id(const Location& location) const;
  [[nodiscard]] const Location* find_location(const IndexKey& key) const;
  void load_segment(uint64_t segment_id);
  void write_entry(uint64_t segment_id, const IndexEntry& entry, Retention retention);
  void add_entry(uint64_t segment_id, const IndexEntry& entry, Retention retention);
  void erase_evicted_locations();

  [[nodiscard]] ValueRead plan_read(const RecordKey& key) const;
  void finish_read(const RecordKey& key, const ValueRead& read);
  void retain_data_file(const ValueRead& read);

  Segment& get_open_segment();
  SegmentWrite& get_queued_write(uint64_t segment_id);
  void enforce_limits();
  void evict_segment(uint64_t segment_id);
  void schedule_writes();
  void start_writes();
  void finish_writes(const Result<void>& result);

  Runtime& runtime_;
  const DiskCacheOptions options_;
  const SegmentFiles files_;
  const uint64_t hash_seed_;

  // May contain locations in evicted segments, which each insertion erases incrementally.
  absl::btree_map<IndexKey, Location> index_;
  IndexKey next_swept_key_;
  absl::btree_map<uint64_t, Segment> segments_;
  uint64_t open_segment_id_ = 0;
  std::deque<uint64_t> readable_segment_ids_;  // In the order in which their files were opened.
  uint64_t stored_bytes_ = 0;
  uint64_t record_count_ = 0;
  uint64_t loss_count_ = 0;

  std::vector<SegmentWrite> queued_writes_;
  std::vector<uint64_t> evicted_segment_ids_;  // Their files still exist.
  std::shared_ptr<const std::vector<SegmentWrite>> running_writes_;
  uint64_t unwritten_bytes_ = 0;  // The data of the queued and the running writes.
  TimePoint write_retry_time_ = TimePoint::min();
  std::vector<Task> flush_callbacks_;
  Timer write_timer_{runtime_};
  Timer space_timer_{runtime_};
  ReadQueue read_queue_{runtime_, files_, options_.read_timeout};
  Lifetime lifetime_;
};

}  // namespace epochfs::disk_cache
