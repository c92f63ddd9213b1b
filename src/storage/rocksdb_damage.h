#pragma once

#include <rocksdb/db.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/damage_registry.h"

// Derives the damaged keys from RocksDB's errors, which name at most a file.
namespace epochfs::storage {

// Returns false unless `error_message` names a table of `database`. Otherwise records the keys that
// the table's damaged blocks may hold.
//
// A damaged data block would fail every compaction and every scan near it, and RocksDB has no call
// that drops one. It is therefore overwritten with an empty block, once its keys are recorded. Any
// other damage requires a replacement of the store, and makes the table unreadable from `key` on.
bool record_table_damage(rocksdb::DB& database, std::optional<std::string_view> key,
                         const std::string& error_message, DamageRegistry& damage);

// Returns the first key at or after `begin`, if its value is unreadable.
[[nodiscard]] std::optional<std::string> find_unreadable_value(rocksdb::DB& database,
                                                               const rocksdb::ReadOptions& options,
                                                               std::string_view begin);

}  // namespace epochfs::storage
