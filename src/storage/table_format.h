#pragma once

// The layout of RocksDB's tables in the pinned format. RocksDB reports damage only as the text of
// an error, from a read that a cache may have served, and does not name the affected keys.

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/key_value_store.h"

namespace epochfs::storage {

// The default rises with RocksDB's releases, and an older release cannot read the result.
inline constexpr uint32_t kTableFormatVersion = 5;
inline constexpr size_t kSequenceBytes = 8;  // The suffix that makes a user key an internal key.
inline constexpr size_t kTrailerBytes = 5;   // The compression type and the checksum of a block.
inline constexpr size_t kFooterBytes = 53;

struct BlockHandle {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;  // Without the trailer.
};

struct DataBlockRange {
  BlockHandle handle;
  KeyInterval interval;  // Contains every key that the index leads to this block.
};

[[nodiscard]] std::string encode_varint(uint64_t number);
[[nodiscard]] std::string encode_block_handle(BlockHandle handle);
[[nodiscard]] std::string encode_trailer(std::string_view block);
[[nodiscard]] std::string encode_footer(BlockHandle metaindex, BlockHandle index);
// Returns a data block without records, and its trailer. Returns nothing if none has `size_bytes`.
[[nodiscard]] std::optional<std::string> encode_empty_block(uint64_t size_bytes);
// Whether `footer` is that of a later format version, as opposed to a damaged one.
[[nodiscard]] bool has_later_format(std::string_view footer);

// A table whose footer, metaindex and properties are intact. Each method reads the file and uses
// only bytes that have passed their checksum. A mismatch fails with kDamageErrorCode.
class TableFile {
 public:
  // Fails with not_supported for a later format.
  [[nodiscard]] static Result<TableFile> open_path(const std::filesystem::path& path);

  // Verifies the index and all other metadata blocks. The result is in ascending order.
  [[nodiscard]] Result<std::vector<DataBlockRange>> list_data_blocks() const;
  [[nodiscard]] Result<std::string> read_block(BlockHandle handle) const;

 private:
  using Entries = std::vector<std::pair<std::string, std::string>>;

  TableFile(File file, uint64_t size_bytes) : file_(std::move(file)), size_bytes_(size_bytes) {}
  [[nodiscard]] Result<Entries> read_entries(BlockHandle handle, bool has_value_sizes) const;
  [[nodiscard]] Result<Entries> read_index(BlockHandle handle, bool is_partitioned) const;
  [[nodiscard]] bool is_property_set(const std::string& name) const;

  File file_;
  uint64_t size_bytes_;
  BlockHandle index_handle_;
  Entries metaindex_;
  std::map<std::string, std::string> properties_;
};

}  // namespace epochfs::storage
