#pragma once

#include <rocksdb/db.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "base/result.h"

// The options with which every store opens RocksDB, and the meaning of its errors.
namespace epochfs::storage {

// Smaller values are stored in the tables, and larger ones in blob files.
inline constexpr uint64_t kMinBlobBytes = 8192;

[[nodiscard]] rocksdb::Options make_database_options(uint64_t memory_bytes);

// Fails like open_rocksdb_store, after rebuild_damaged_tables. The result has no range tombstones.
[[nodiscard]] Result<std::unique_ptr<rocksdb::DB>> open_database(
    const std::filesystem::path& directory, const rocksdb::Options& options);

// `upper_bound` may be null, and must outlive the result.
[[nodiscard]] std::unique_ptr<rocksdb::Iterator> create_iterator(rocksdb::DB& database,
                                                                 rocksdb::ReadOptions options,
                                                                 const rocksdb::Slice* upper_bound);

// Other errors, such as a full disk or a lack of file descriptors, leave the files intact.
[[nodiscard]] bool is_damage(const rocksdb::Status& status);
// Returns the number after the last `label` in an error message.
[[nodiscard]] std::optional<uint64_t> parse_labeled_number(std::string_view message,
                                                           std::string_view label);

}  // namespace epochfs::storage
