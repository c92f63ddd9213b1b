#pragma once

#include <rocksdb/env.h>

#include <functional>
#include <memory>

namespace epochfs::storage {

// Returns a RocksDB environment that calls `on_disk_full` and repeats a write that fails for lack
// of space. RocksDB itself would stop accepting writes.
[[nodiscard]] std::unique_ptr<rocksdb::Env> make_retrying_environment(
    std::function<void()> on_disk_full);

}  // namespace epochfs::storage
