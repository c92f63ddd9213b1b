#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "base/result.h"
#include "base/units.h"
#include "storage/key_value_store.h"

namespace epochfs {

struct RocksDbStoreOptions {
  // Bounds the block cache and the write buffers together.
  uint64_t memory_bytes = 128 * kMiB;
  // Runs on any thread that finds damaged data, before the store terminates the process.
  std::function<void()> on_damage = [] {};
};

// Creates an empty store in `directory`, which does not exist.
[[nodiscard]] Result<void> create_rocksdb_store(const std::filesystem::path& directory);

// Fails with storage::kDamageErrorCode if files are missing or their metadata is damaged. Damage
// elsewhere is found when it is read.
[[nodiscard]] Result<std::unique_ptr<KeyValueStore>> open_rocksdb_store(
    const std::filesystem::path& directory, RocksDbStoreOptions options);

}  // namespace epochfs
