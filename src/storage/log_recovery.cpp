#include "storage/log_recovery.h"

#include <fmt/format.h>

#include <random>
#include <set>
#include <string>
#include <vector>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

// Whether the invalid frame at `offset` is known to be so, and may thus be a torn write.
bool is_frame_readable(const ReadablePages& content, uint64_t offset) {
  const auto page_index =
      content.unreadable_page_indexes.lower_bound(offset / ReadablePages::kPageBytes);
  return page_index == content.unreadable_page_indexes.end() ||
         *page_index * ReadablePages::kPageBytes >=
             offset + peek_frame_bytes(std::string_view(content.bytes).substr(offset));
}

Result<std::set<Position>> list_segments(const std::filesystem::path& directory) {
  std::set<Position> start_positions;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const std::optional<Position> start_position = parse_segment_path(entry->path())) {
      start_positions.insert(*start_position);
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return make_error(static_cast<std::errc>(error.value()), "listing of directory={:?}: {}",
                      directory.string(), error.message());
  }
  return start_positions;
}

Result<void> add_segment(Position start_position, std::string_view content, VerifiedLog& log) {
  ASSIGN_OR_RETURN(const Segment segment, decode_segment_header(content));
  if (segment.start_position != start_position) {
    return make_error(kDamageErrorCode, "the header has start_position={}", segment.start_position);
  }
  if (!log.segments.empty() && log.end_position != start_position) {
    return make_error(kDamageErrorCode, "the previous segment ends at position={}, expected {}",
                      log.end_position, start_position);
  }
  ASSIGN_OR_RETURN(log.end_position,
                   scan_segment(segment, content, [](Position, std::string_view) {}));
  log.segments.push_back(segment);
  return {};
}

std::string encode_segment(Position start_position, const std::vector<std::string>& records) {
  std::random_device random;
  const Segment segment{start_position, std::uniform_int_distribution<uint64_t>()(random)};
  std::string output = encode_segment_header(segment);
  const auto append_next_frame = [&](const Frame& frame) {
    append_frame(segment, start_position + output.size() - kSegmentHeaderBytes, frame, output);
  };
  for (const std::string& record : records) {
    append_next_frame({.payload = record});
  }
  append_next_frame({.type = FrameType::kSyncMarker});
  return output;
}

}  // namespace

Result<VerifiedLog> verify_log(const std::filesystem::path& directory, FileReader read_segment) {
  ASSIGN_OR_RETURN(const std::set<Position> start_positions, list_segments(directory));
  if (start_positions.empty()) {
    return make_error(kDamageErrorCode, "directory={:?} has no log segment", directory.string());
  }
  VerifiedLog log;
  for (const Position start_position : start_positions) {
    const std::filesystem::path path = get_segment_path(directory, start_position);
    ASSIGN_OR_RETURN(const std::string content, read_segment(path));
    if (const Result<void> result = add_segment(start_position, content, log); !result) {
      return make_error(result.error().code, "log segment path={:?}: {}", path.string(),
                        result.error().message);
    }
  }
  return log;
}

Result<void> append_log_records(const std::filesystem::path& directory,
                                const std::filesystem::path& output_directory) {
  ASSIGN_OR_RETURN(const VerifiedLog log, verify_log(directory));
  ASSIGN_OR_RETURN(const VerifiedLog output_log, verify_log(output_directory));
  const std::filesystem::path new_path = output_directory / "new";
  Position position = output_log.end_position;
  for (const Segment& segment : log.segments) {
    ASSIGN_OR_RETURN(const std::string content,
                     read_file(get_segment_path(directory, segment.start_position)));
    std::vector<std::string> records;
    RETURN_IF_ERROR(scan_segment(segment, content, [&](Position, std::string_view record) {
      records.emplace_back(record);
    }));
    const std::string output = encode_segment(position, records);
    RETURN_IF_ERROR(write_file_durably(new_path, output));
    RETURN_IF_ERROR(rename_durably(new_path, get_segment_path(output_directory, position)));
    position += output.size() - kSegmentHeaderBytes;
  }
  return {};
}

Result<void> copy_intact_log_suffix(const std::filesystem::path& directory,
                                    const std::filesystem::path& output_directory) {
  ASSIGN_OR_RETURN(const std::set<Position> start_positions, list_segments(directory));
  std::vector<std::string> records;
  Position end_position = 0;
  for (const Position start_position : start_positions) {
    ASSIGN_OR_RETURN(const ReadablePages content,
                     read_readable_pages(get_segment_path(directory, start_position)));
    const Result<Segment> segment = decode_segment_header(content.bytes);
    const bool has_header = segment && segment->start_position == start_position;
    if (!has_header || start_position != end_position) {
      records.clear();
    }
    if (has_header) {
      end_position = salvage_segment(*segment, content.bytes, records);
      // An unreadable end may have held synced records. Only an adjacent segment disproves that.
      if (start_position == *start_positions.rbegin() &&
          !is_frame_readable(content, segment->get_file_offset(end_position))) {
        records.clear();
      }
    }
  }
  RETURN_IF_ERROR(create_directories_durably(output_directory));
  return write_file_durably(get_segment_path(output_directory, 0), encode_segment(0, records));
}

}  // namespace epochfs::storage
