#pragma once

#include <rocksdb/db.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/file_inspection.h"

// Derives the location of damage from RocksDB's errors, which name at most a file.
namespace epochfs::storage {

// Returns the table of `database` that `error_message` names. Only its inspection shows the damage.
[[nodiscard]] std::optional<LiveFile> find_named_table(rocksdb::DB& database,
                                                       const std::string& error_message);

// Returns the first key at or after `begin`, if its value is unreadable.
[[nodiscard]] std::optional<std::string> find_unreadable_value(rocksdb::DB& database,
                                                               const rocksdb::ReadOptions& options,
                                                               std::string_view begin);

}  // namespace epochfs::storage
