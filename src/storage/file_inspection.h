#pragma once

// Verifies the files of a RocksDB database by reading them from the disk, past every cache.

#include <rocksdb/db.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/table_format.h"

namespace epochfs::storage {

// A table, a blob file or the manifest of an open database.
struct LiveFile {
  std::filesystem::path path;
  uint64_t number = 0;  // Unique within the database. A later file has a higher one.
  uint64_t size_bytes = 0;
  KeyInterval interval;     // Of a table.
  uint64_t blob_count = 0;  // Of a blob file.

  [[nodiscard]] std::string get_name() const { return path.filename(); }
  [[nodiscard]] bool is_table() const { return path.extension() == ".sst"; }
  [[nodiscard]] bool is_blob_file() const { return path.extension() == ".blob"; }
};

struct FileDamage {
  std::vector<DataBlockRange> blocks;  // The damaged data blocks of a table, in ascending order.
  std::string error_message;           // Of other damage. `blocks` is then empty.
  bool is_rebuildable = false;         // A start would end that other damage.
  bool is_rewritten = false;           // The manifest, or a blob file's metadata, is intact again.

  [[nodiscard]] bool has_damage() const { return !blocks.empty() || !error_message.empty(); }
};

// In descending order of their numbers.
[[nodiscard]] std::vector<LiveFile> list_live_files(rocksdb::DB& database);
[[nodiscard]] LiveFile get_manifest(rocksdb::DB& database);

// Returns the end of the intact records that follow `offset`, which is the end of a record.
[[nodiscard]] size_t get_intact_manifest_bytes(std::string_view manifest, size_t offset = 0);

// Reads all of `file` except the values of a blob file, whose next read will come from the disk. A
// file that a compaction has deleted counts as damaged.
[[nodiscard]] FileDamage inspect_file(const LiveFile& file, const rocksdb::Options& options);

// For a closed database, whose manifest `synced_name` is known to have had `synced_bytes`. RocksDB
// takes some damage for a torn write, and deletes the files that the rest of the manifest names.
[[nodiscard]] Result<void> verify_closed_manifest(const std::filesystem::path& directory,
                                                  const std::string& synced_name,
                                                  uint64_t synced_bytes);

}  // namespace epochfs::storage
