#pragma once

#include <rocksdb/file_system.h>

#include <functional>
#include <memory>

namespace epochfs::storage {

// Returns a file system for RocksDB that calls `on_disk_full` and repeats a write that fails for
// lack of space. RocksDB itself would stop accepting writes.
[[nodiscard]] std::shared_ptr<rocksdb::FileSystem> make_retrying_file_system(
    std::function<void()> on_disk_full);

}  // namespace epochfs::storage
