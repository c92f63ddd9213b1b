#include "storage/log_recovery.h"

#include <fmt/format.h>

#include <set>

#include "storage/file.h"

namespace epochfs::storage {
namespace {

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
  if (start_positions.empty()) {
    return make_error(kDamageErrorCode, "directory={:?} has no log segment", directory.string());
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
  VerifiedLog log;
  for (const Position start_position : start_positions) {
    const std::filesystem::path path = get_segment_path(directory, start_position);
    ASSIGN_OR_RETURN(const std::string content, read_file(path));
    if (const Result<void> result = add_segment(start_position, content, log); !result) {
      return make_error(result.error().code, "log segment path={:?}: {}", path.string(),
                        result.error().message);
    }
  }
  return log;
}

}  // namespace epochfs::storage
