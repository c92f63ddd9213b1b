#pragma once

#include <rocksdb/options.h>

#include <filesystem>
#include <string_view>

namespace epochfs::storage {

// Rebuilds the index, the properties and the footer of each table that keeps the closed database
// in `directory` from opening with `error_message`. Returns whether it has changed a table.
//
// RocksDB has no call that reads a table without its index. The data blocks of the pinned table
// format delimit themselves, and the manifest has the first and last key. A table is rebuilt only
// if checksums prove every record between those keys, so the database loses nothing.
[[nodiscard]] bool rebuild_damaged_tables(const std::filesystem::path& directory,
                                          rocksdb::Options options, std::string_view error_message);

}  // namespace epochfs::storage
