#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "storage/file.h"

namespace epochfs::disk_cache {

// An element of a segment's index file. It replaces the earlier ones with the same `offset`.
struct IndexEntry {
  uint64_t name_hash = 0;
  uint64_t index = 0;
  uint64_t checksum = 0;  // Covers the key and the value.
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
};

// Extends both files of a segment.
struct SegmentWrite {
  uint64_t segment_id = 0;
  uint64_t data_offset = 0;
  uint64_t index_offset = 0;
  std::string data;
  std::string index_entries;
};

struct ValueRead {
  uint64_t segment_id = 0;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  uint64_t expected_checksum = 0;
  std::optional<std::string> value;
  std::shared_ptr<const storage::File> data_file;  // Set only for the last read of a call.
};

[[nodiscard]] uint64_t compute_value_checksum(std::string_view value);

// The files of one cache directory, as docs/formats.md specifies them. All methods block.
// Thread-safe.
class SegmentFiles {
 public:
  explicit SegmentFiles(std::filesystem::path path) : path_(std::move(path)) {}

  // Creates the directory, and removes its segments unless they have this format and `identity`.
  // Returns the directory's random hash seed.
  [[nodiscard]] Result<uint64_t> bind_to_identity(std::string_view identity) const;
  // In ascending order.
  [[nodiscard]] std::vector<uint64_t> list_segment_ids() const;
  // Each returns an empty result after an error.
  [[nodiscard]] std::vector<IndexEntry> read_index(uint64_t segment_id) const;
  [[nodiscard]] uint64_t get_data_bytes(uint64_t segment_id) const;
  // Of the file system. Returns the maximum after an error.
  [[nodiscard]] uint64_t get_free_bytes() const;

  // Reads each `value` that is absent, and resets those that lack their expected checksum.
  void read_values(std::span<ValueRead> reads) const;
  // See DiskCacheOptions for the last two parameters.
  [[nodiscard]] Result<void> write_segment(const SegmentWrite& write, uint64_t min_free_bytes,
                                           bool is_write_through) const;
  void remove_segment(uint64_t segment_id) const;
  void remove_all_segments() const;

 private:
  [[nodiscard]] std::filesystem::path get_path(uint64_t segment_id,
                                               std::string_view extension) const;

  std::filesystem::path path_;
};

}  // namespace epochfs::disk_cache
