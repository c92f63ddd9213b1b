#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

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
  // A removed segment is kept for reuse, with at most `max_spare_bytes`.
  SegmentWriter(std::filesystem::path directory, uint64_t max_spare_bytes)
      : directory_(std::move(directory)), max_spare_bytes_(max_spare_bytes) {}

  // Creates `segment` durably, and continues in it.
  [[nodiscard]] Result<void> create_segment(const Segment& segment);
  // Continues in an existing segment: truncates it at `end_position`, syncs it, and adds a sync
  // marker.
  [[nodiscard]] Result<void> resume_segment(const Segment& segment, Position end_position);
  // Writes and syncs the records, of which there is at least one, and adds a sync marker.
  [[nodiscard]] Result<void> write_group(const RecordGroup& group);
  // Removes the oldest segment, or keeps its file for the next segment.
  [[nodiscard]] Result<void> remove_segment(const Segment& segment);
  // Waits for a running call. Later calls of write_group and remove_segment do nothing.
  void close_files();

 private:
  [[nodiscard]] Result<void> write_frames(const std::vector<RecordGroup::Record>& records);
  [[nodiscard]] Result<void> sync_and_mark(Position end_position);

  const std::filesystem::path directory_;
  const uint64_t max_spare_bytes_;
  std::recursive_mutex mutex_;
  Segment segment_;
  std::optional<File> file_;
  uint64_t file_bytes_ = 0;
};

}  // namespace epochfs::storage
