#include "storage/segment_writer.h"

#include <fcntl.h>

#include <algorithm>

#include "base/probe.h"
#include "base/units.h"

namespace epochfs::storage {
namespace {

// The file that becomes the next segment. Its content is arbitrary.
constexpr std::string_view kSpareFileName = "spare";

// A sync that overwrites allocated blocks needs no commit of the file system's journal. A small
// write that grows the file therefore pads it with zeros to a multiple of this size.
constexpr uint64_t kGrowthBytes = 256 * kKiB;
constexpr uint64_t kMaxPaddedWriteBytes = 64 * kKiB;

}  // namespace

Result<void> SegmentWriter::create_segment(const Segment& segment) {
  const std::lock_guard lock(mutex_);
  const std::filesystem::path spare_path = directory_ / kSpareFileName;
  const std::filesystem::path path = get_segment_path(directory_, segment.start_position);
  ASSIGN_OR_RETURN(const File spare_file, File::open_path(spare_path, O_WRONLY | O_CREAT));
  ASSIGN_OR_RETURN(const uint64_t spare_bytes, spare_file.get_size());
  file_bytes_ = std::max(spare_bytes, kSegmentHeaderBytes);
  RETURN_IF_ERROR(spare_file.truncate_to(file_bytes_));
  RETURN_IF_ERROR(spare_file.write_range(0, encode_segment_header(segment)));
  RETURN_IF_ERROR(spare_file.sync_data());
  RETURN_IF_ERROR(rename_durably(spare_path, path));
  ASSIGN_OR_RETURN(file_, File::open_path(path, O_WRONLY));
  segment_ = segment;
  return {};
}

Result<void> SegmentWriter::resume_segment(const Segment& segment, Position end_position) {
  const std::lock_guard lock(mutex_);
  segment_ = segment;
  file_bytes_ = segment.get_file_offset(end_position);
  ASSIGN_OR_RETURN(file_,
                   File::open_path(get_segment_path(directory_, segment.start_position), O_WRONLY));
  // Intact frames behind a torn one must not become part of the log later.
  RETURN_IF_ERROR(file_->truncate_to(file_bytes_));
  RETURN_IF_ERROR(sync_directory(directory_));
  return sync_and_mark(end_position);
}

Result<void> SegmentWriter::write_group(const RecordGroup& group) {
  const std::lock_guard lock(mutex_);
  if (!file_) {
    return {};
  }
  if (group.new_segment) {
    // Makes the last sync marker durable, so that the segments are adjacent.
    RETURN_IF_ERROR(file_->sync_data());
    RETURN_IF_ERROR(create_segment(*group.new_segment));
  }
  RETURN_IF_ERROR(write_frames(group.records));
  const RecordGroup::Record& last = group.records.back();
  return sync_and_mark(last.position + kFrameHeaderBytes + last.payload.size());
}

Result<void> SegmentWriter::remove_segment(const Segment& segment) {
  const std::lock_guard lock(mutex_);
  if (!file_) {
    return {};
  }
  PROBE("storage.segment_removed");
  // Frees the previous spare file, if there is one.
  const std::filesystem::path spare_path = directory_ / kSpareFileName;
  RETURN_IF_ERROR(rename_durably(get_segment_path(directory_, segment.start_position), spare_path));
  ASSIGN_OR_RETURN(const File spare_file, File::open_path(spare_path, O_WRONLY));
  ASSIGN_OR_RETURN(const uint64_t spare_bytes, spare_file.get_size());
  return spare_bytes > max_spare_bytes_ ? spare_file.truncate_to(max_spare_bytes_) : Result<void>();
}

void SegmentWriter::close_files() {
  const std::lock_guard lock(mutex_);
  file_.reset();
}

Result<void> SegmentWriter::write_frames(const std::vector<RecordGroup::Record>& records) {
  const uint64_t offset = segment_.get_file_offset(records.front().position);
  const uint64_t frame_bytes = records.back().position - records.front().position +
                               kFrameHeaderBytes + records.back().payload.size();
  std::string buffer;
  buffer.reserve(frame_bytes);
  for (const RecordGroup::Record& record : records) {
    append_frame(segment_, record.position, {FrameType::kRecord, record.payload}, buffer);
  }
  const uint64_t marker_end_offset = offset + frame_bytes + kFrameHeaderBytes;
  if (marker_end_offset > file_bytes_) {
    file_bytes_ = marker_end_offset;
    if (frame_bytes <= kMaxPaddedWriteBytes) {
      file_bytes_ += kGrowthBytes - (file_bytes_ % kGrowthBytes);
      buffer.resize(file_bytes_ - offset);
    }
  }
  return file_->write_range(offset, buffer);
}

Result<void> SegmentWriter::sync_and_mark(Position end_position) {
  RETURN_IF_ERROR(file_->sync_data());
  std::string marker;
  append_frame(segment_, end_position, {FrameType::kSyncMarker, {}}, marker);
  return file_->write_range(segment_.get_file_offset(end_position), marker);
}

}  // namespace epochfs::storage
