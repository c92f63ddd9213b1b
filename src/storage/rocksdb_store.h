#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>

#include "base/result.h"
#include "base/units.h"
#include "storage/key_value_store.h"

namespace epochfs::storage {

struct RocksDbStoreOptions {
  // Bounds the block cache and the write buffers together.
  uint64_t memory_bytes = 128 * kMiB;
  // Runs on any thread that damaged data keeps from continuing, before the process terminates.
  std::function<void()> on_damage = [] {};
  // Moves the directory of a possibly wrong database that erase_all replaces. Null deletes it.
  std::function<Result<void>(const std::filesystem::path&)> retire_files;
  std::function<void()> on_disk_full;  // See StorageDirectoryOptions.
  // Garbage is freed one whole blob file at a time.
  uint64_t blob_file_bytes = 64 * kMiB;
  // A compaction rewrites up to about twice this amount of tables, whatever the size of the store.
  uint64_t compaction_bytes = 48 * kMiB;
  // The disk space that a compaction of this store may take now. Writes stall while an overdue one
  // needs more than half of that. Null sets no limit.
  std::function<uint64_t()> get_temporary_bytes;
  // While it returns true, writers collect their own garbage. Null, or requires the previous
  // member.
  std::function<bool()> check_space_shortage;
};

struct CollectionLimits {
  uint64_t temporary_bytes = 0;  // The disk space that a compaction may take while it runs.
  bool is_space_scarce = false;  // Collect small amounts too, and under load.
  std::stop_token stop_token;
};

// A KeyValueStore on a real disk.
class DiskStore : public KeyValueStore {
 public:
  // Frees some of the disk space of deleted values, if that is worth its cost. Blocks. Meant to be
  // called about once a second, from one thread that runs concurrently with the other methods.
  virtual void collect_garbage(const CollectionLimits& limits) = 0;
  // Whether a snapshot keeps collect_garbage from freeing much space. Thread-safe.
  [[nodiscard]] virtual bool is_garbage_retained() const = 0;
};

// The file that records the damage of the store in `directory`.
inline std::filesystem::path get_damage_path(const std::filesystem::path& directory) {
  return directory.parent_path() / "DAMAGED";
}

// Creates an empty store in `directory`, which does not exist.
[[nodiscard]] Result<void> create_rocksdb_store(const std::filesystem::path& directory);

// Fails with kDamageErrorCode if files are missing or their metadata is damaged, and with
// not_supported if a file has an unknown format version. Damage elsewhere is found when it is read.
[[nodiscard]] Result<std::unique_ptr<DiskStore>> open_rocksdb_store(
    const std::filesystem::path& directory, RocksDbStoreOptions options);

}  // namespace epochfs::storage
