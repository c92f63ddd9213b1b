#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "storage/direct_appender.h"
#include "storage/file.h"
#include "storage/log_format.h"

namespace epochfs::storage {

// The records that share one write and one sync.
struct RecordGroup {
  struct Record {
    Position position = 0;
    std::string payload;
  };

  std::vector<Record> records;  // Adjacent.
  // Starts at the first record.
  std::optional<Segment> new_segment;
};

// Makes all changes to the directory of a log. Thread-safe; every method blocks.
class SegmentWriter {
 public:
  // A removed segment is kept for reuse, with at most `max_spare_bytes`. With `is_direct` it uses
  // direct I/O where that exists, and writes each sync marker only with the next group.
  SegmentWriter(std::filesystem::path directory, uint64_t max_spare_bytes, bool is_direct = false)
      : directory_(std::move(directory)),
        max_spare_bytes_(max_spare_bytes),
        is_direct_(is_direct) {}

  // Creates `segment` durably, and continues in it.
  [[nodiscard]] Result<void> create_segment(const Segment& segment);
  // Continues in an existing segment: truncates it at `end_position`, rewrites and syncs it, and
  // adds a sync marker.
  [[nodiscard]] Result<void> resume_segment(const Segment& segment, Position end_position);
  // Writes and syncs the records, of which there is at least one, and adds a sync marker.
  [[nodiscard]] Result<void> write_group(const RecordGroup& group);
  // Removes the oldest segment, or keeps its file for the next segment.
  [[nodiscard]] Result<void> remove_segment(const Segment& segment);
  // Waits for a running call. Later calls of write_group and remove_segment do nothing.
  void close_files();

 private:
  void open_direct_appender(uint64_t end_offset);
  // Accounts for a write that ends at `end_offset`, and returns the offset up to which to pad it.
  [[nodiscard]] uint64_t grow_file(uint64_t end_offset, uint64_t size_bytes);
  [[nodiscard]] Result<void> write_pending_marker();
  [[nodiscard]] std::string encode_marker(Position position) const;

  const std::filesystem::path directory_;
  const uint64_t max_spare_bytes_;
  bool is_direct_;
  std::recursive_mutex mutex_;
  Segment segment_;
  std::optional<File> file_;
  std::optional<DirectAppender> appender_;  // If set, it writes the records.
  std::optional<Position> pending_marker_position_;
  uint64_t file_bytes_ = 0;
};

}  // namespace epochfs::storage
