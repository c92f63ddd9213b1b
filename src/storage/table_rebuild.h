#pragma once

#include <rocksdb/options.h>

#include <filesystem>

#include "storage/file_inspection.h"

namespace epochfs::storage {

// Rebuilds the metadata of each table of the closed database in `directory` whose index, filter,
// properties or footer is damaged or unreadable. Returns whether it has changed a table.
//
// RocksDB has no call that reads a table without its index. The data blocks of the pinned table
// format delimit themselves, and the manifest has the first and last key. A table is rebuilt only
// if checksums prove every record between those keys, so the database loses nothing.
bool rebuild_damaged_tables(const std::filesystem::path& directory, rocksdb::Options options);

// Whether that would succeed for `file`, whose metadata is damaged. Changes nothing.
[[nodiscard]] bool can_rebuild_table(const LiveFile& file);

}  // namespace epochfs::storage
