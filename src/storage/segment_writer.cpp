#include "storage/segment_writer.h"

#include <fcntl.h>

#include <algorithm>
#include <tuple>
#include <utility>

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
  open_direct_appender(kSegmentHeaderBytes);
  return {};
}

Result<void> SegmentWriter::resume_segment(const Segment& segment, Position end_position) {
  const std::lock_guard lock(mutex_);
  segment_ = segment;
  file_bytes_ = segment.get_file_offset(end_position);
  ASSIGN_OR_RETURN(file_,
                   File::open_path(get_segment_path(directory_, segment.start_position), O_RDWR));
  // Intact frames behind a torn one must not become part of the log later.
  RETURN_IF_ERROR(file_->truncate_to(file_bytes_));
  // A failed sync leaves its pages in the page cache as clean ones, which no later sync writes.
  ASSIGN_OR_RETURN(const std::string content, file_->read_range(0, file_bytes_));
  ASSIGN_OR_RETURN(const Position content_end_position,
                   scan_segment(segment, content, [](Position, std::string_view) {}));
  if (content_end_position != end_position) {
    return make_error(std::errc::io_error,
                      "the log in directory={:?} has changed since it was verified",
                      directory_.string());
  }
  RETURN_IF_ERROR(file_->write_range(0, content));
  RETURN_IF_ERROR(sync_directory(directory_));
  RETURN_IF_ERROR(file_->sync_data());
  open_direct_appender(file_bytes_);
  if (appender_ && appender_->append_durably(encode_marker(end_position))) {
    return {};
  }
  // Some file systems refuse direct I/O only at the first write.
  appender_.reset();
  is_direct_ = false;
  pending_marker_position_ = end_position;
  return write_pending_marker();
}

Result<void> SegmentWriter::write_group(const RecordGroup& group) {
  const std::lock_guard lock(mutex_);
  if (!file_) {
    return {};
  }
  if (group.new_segment) {
    // Makes the last sync marker durable, so that the segments are adjacent.
    RETURN_IF_ERROR(write_pending_marker());
    RETURN_IF_ERROR(file_->sync_data());
    RETURN_IF_ERROR(create_segment(*group.new_segment));
  }
  const RecordGroup::Record& last = group.records.back();
  const Position end_position = last.position + kFrameHeaderBytes + last.payload.size();
  std::string frames;
  frames.reserve(end_position - group.records.front().position);
  for (const RecordGroup::Record& record : group.records) {
    append_frame(segment_, record.position, {FrameType::kRecord, record.payload}, frames);
  }
  const uint64_t offset = segment_.get_file_offset(group.records.front().position);
  const uint64_t padded_end_offset = grow_file(offset + frames.size(), frames.size());
  if (appender_) {
    RETURN_IF_ERROR(appender_->append_durably(frames, padded_end_offset));
    appender_->append_lazily(encode_marker(end_position));
    pending_marker_position_ = end_position;
    return {};
  }
  frames.resize(padded_end_offset - offset);
  RETURN_IF_ERROR(file_->write_range(offset, frames));
  RETURN_IF_ERROR(file_->sync_data());
  pending_marker_position_ = end_position;
  return write_pending_marker();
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
  // Without the last marker, damage to the last group would pass for a torn write.
  std::ignore = write_pending_marker();
  pending_marker_position_.reset();
  appender_.reset();
  file_.reset();
}

void SegmentWriter::open_direct_appender(uint64_t end_offset) {
  appender_.reset();
  if (!is_direct_) {
    return;
  }
  const std::filesystem::path path = get_segment_path(directory_, segment_.start_position);
  if (Result<DirectAppender> appender = DirectAppender::open_path(path, end_offset)) {
    appender_ = std::move(*appender);
  }
}

uint64_t SegmentWriter::grow_file(uint64_t end_offset, uint64_t size_bytes) {
  if (end_offset + kFrameHeaderBytes <= file_bytes_) {
    return end_offset;
  }
  file_bytes_ = end_offset + kFrameHeaderBytes;
  if (size_bytes > kMaxPaddedWriteBytes) {
    return end_offset;
  }
  file_bytes_ += kGrowthBytes - (file_bytes_ % kGrowthBytes);
  return file_bytes_;
}

Result<void> SegmentWriter::write_pending_marker() {
  if (const std::optional<Position> position = pending_marker_position_) {
    RETURN_IF_ERROR(
        file_->write_range(segment_.get_file_offset(*position), encode_marker(*position)));
    pending_marker_position_.reset();
  }
  return {};
}

std::string SegmentWriter::encode_marker(Position position) const {
  std::string marker;
  append_frame(segment_, position, {FrameType::kSyncMarker, {}}, marker);
  return marker;
}

}  // namespace epochfs::storage
