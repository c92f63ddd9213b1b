#include "storage/log_recovery.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

constexpr uint64_t kPageBytes = 4096;

struct SegmentContent {
  std::string bytes;  // An unreadable page has zeros.
  std::set<uint64_t> unreadable_page_indexes;

  // Whether the invalid frame at `offset` is known to be so, and may thus be a torn write.
  [[nodiscard]] bool is_frame_readable(uint64_t offset) const {
    const auto page_index = unreadable_page_indexes.lower_bound(offset / kPageBytes);
    return page_index == unreadable_page_indexes.end() ||
           *page_index * kPageBytes >=
               offset + peek_frame_bytes(std::string_view(bytes).substr(offset));
  }
};

Result<SegmentContent> read_readable_pages(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const File file, File::open_path(path, O_RDONLY));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file.get_size());
  SegmentContent content;
  for (uint64_t offset = 0; offset < size_bytes; offset += kPageBytes) {
    const Result<std::string> page = file.read_range(offset, kPageBytes);
    if (page) {
      content.bytes += *page;
    } else if (page.error().code == std::errc::io_error) {
      content.unreadable_page_indexes.insert(offset / kPageBytes);
      content.bytes.resize(std::min(offset + kPageBytes, size_bytes));
    } else {
      return tl::unexpected(page.error());
    }
  }
  return content;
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

}  // namespace

Result<VerifiedLog> verify_log(const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(const std::set<Position> start_positions, list_segments(directory));
  if (start_positions.empty()) {
    return make_error(kDamageErrorCode, "directory={:?} has no log segment", directory.string());
  }
  VerifiedLog log;
  for (const Position start_position : start_positions) {
    const std::filesystem::path path = get_segment_path(directory, start_position);
    ASSIGN_OR_RETURN(const std::string content, read_file_with_retries(path));
    if (const Result<void> result = add_segment(start_position, content, log); !result) {
      return make_error(result.error().code, "log segment path={:?}: {}", path.string(),
                        result.error().message);
    }
  }
  return log;
}

Result<void> copy_intact_log_suffix(const std::filesystem::path& directory,
                                    const std::filesystem::path& output_directory) {
  ASSIGN_OR_RETURN(const std::set<Position> start_positions, list_segments(directory));
  std::vector<std::string> records;
  Position end_position = 0;
  for (const Position start_position : start_positions) {
    ASSIGN_OR_RETURN(const SegmentContent content,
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
          !content.is_frame_readable(segment->get_file_offset(end_position))) {
        records.clear();
      }
    }
  }
  std::random_device random;
  const Segment segment{.salt = std::uniform_int_distribution<uint64_t>()(random)};
  std::string output = encode_segment_header(segment);
  for (const std::string& record : records) {
    append_frame(segment, output.size() - kSegmentHeaderBytes, {.payload = record}, output);
  }
  append_frame(segment, output.size() - kSegmentHeaderBytes, {.type = FrameType::kSyncMarker},
               output);
  RETURN_IF_ERROR(create_directories_durably(output_directory));
  return write_file_durably(get_segment_path(output_directory, 0), output);
}

}  // namespace epochfs::storage
