#pragma once

// Encodes and decodes the segment files of the append log. See docs/formats.md.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/append_log.h"

namespace epochfs::storage {

using Position = AppendLog::Position;

inline constexpr uint64_t kSegmentHeaderBytes = 32;
inline constexpr uint64_t kFrameHeaderBytes = 16;
inline constexpr uint64_t kMaxRecordBytes = uint64_t{1} << 30U;

struct Segment {
  Position start_position = 0;
  // Random, and part of each frame's checksum, so that neither the content of a record nor the
  // former content of a recycled file can pass as a frame.
  uint64_t salt = 0;

  [[nodiscard]] uint64_t get_file_offset(Position position) const {
    return kSegmentHeaderBytes + (position - start_position);
  }
};

enum class FrameType : uint32_t {
  kRecord = 0x44524352,      // "RCRD"
  kSyncMarker = 0x434e5953,  // "SYNC". Written only once everything before it is durable.
};

struct Frame {
  FrameType type = FrameType::kRecord;
  std::string_view payload;
};

[[nodiscard]] std::filesystem::path get_segment_path(const std::filesystem::path& directory,
                                                     Position start_position);
// Returns the start position, or nullopt if `path` does not name a segment.
[[nodiscard]] std::optional<Position> parse_segment_path(const std::filesystem::path& path);

[[nodiscard]] std::string encode_segment_header(const Segment& segment);
// Fails with kDamageErrorCode, or with not_supported for an unknown version.
[[nodiscard]] Result<Segment> decode_segment_header(std::string_view content);

void append_frame(const Segment& segment, Position position, const Frame& frame,
                  std::string& output);
// Returns the size that the header at the start of `bytes` claims for its frame, without
// verifying it.
[[nodiscard]] uint64_t peek_frame_bytes(std::string_view bytes);
// Returns the frame at the start of `bytes`, if it is intact and was written at `position`.
[[nodiscard]] std::optional<Frame> decode_frame(const Segment& segment, Position position,
                                                std::string_view bytes);

// Visits the records of `content`, a whole segment file, up to the first invalid frame, and returns
// the position of that frame. Fails with kDamageErrorCode if a sync marker follows it.
[[nodiscard]] Result<Position> scan_segment(const Segment& segment, std::string_view content,
                                            const AppendLog::Visitor& visitor);

// Adds the records of `content`, a whole segment file, to `records`, and clears `records` at each
// damaged frame. Returns the end of the last intact frame.
Position salvage_segment(const Segment& segment, std::string_view content,
                         std::vector<std::string>& records);

}  // namespace epochfs::storage
