#include "storage/log_format.h"

#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <cstddef>

#include "storage/binary_struct.h"
#include "storage/file.h"

namespace epochfs::storage {
namespace {

constexpr uint32_t kSegmentMagic = 0x474c4645;  // "EFLG"
constexpr uint32_t kSegmentVersion = 1;
constexpr int kSegmentNameBase = 16;

struct SegmentHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t start_position;
  uint64_t salt;
  uint64_t checksum;
};
static_assert(sizeof(SegmentHeader) == kSegmentHeaderBytes);

struct FrameHeader {
  FrameType type;
  uint32_t payload_bytes;
  uint64_t checksum;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

uint64_t compute_checksum(const SegmentHeader& header) {
  return XXH3_64bits(&header, offsetof(SegmentHeader, checksum));
}

uint64_t compute_checksum(const Segment& segment, Position position, const Frame& frame) {
  const uint64_t seed = segment.salt ^ position ^ (static_cast<uint64_t>(frame.type) << 32U);
  return XXH3_64bits_withSeed(frame.payload.data(), frame.payload.size(), seed);
}

// `bytes` starts at `position`.
bool contains_sync_marker(const Segment& segment, Position position, std::string_view bytes) {
  const FrameType type = FrameType::kSyncMarker;
  const std::string_view pattern = get_struct_bytes(type);
  for (size_t index = bytes.find(pattern); index != std::string_view::npos;
       index = bytes.find(pattern, index + 1)) {
    if (decode_frame(segment, position + index, bytes.substr(index, kFrameHeaderBytes))) {
      return true;
    }
  }
  return false;
}

// Visits the records at the start of `bytes`, and advances `position` and `bytes` to the first
// invalid frame.
void scan_frames(const Segment& segment, Position& position, std::string_view& bytes,
                 const AppendLog::Visitor& visitor) {
  while (const std::optional<Frame> frame = decode_frame(segment, position, bytes)) {
    if (frame->type == FrameType::kRecord) {
      visitor(position, frame->payload);
    }
    const uint64_t frame_bytes = kFrameHeaderBytes + frame->payload.size();
    position += frame_bytes;
    bytes.remove_prefix(frame_bytes);
  }
}

}  // namespace

std::filesystem::path get_segment_path(const std::filesystem::path& directory,
                                       Position start_position) {
  return directory / fmt::format("{:016x}.segment", start_position);
}

std::optional<Position> parse_segment_path(const std::filesystem::path& path) {
  const std::string name = path.filename();
  Position start_position = 0;
  std::from_chars(name.data(), name.data() + name.size(), start_position, kSegmentNameBase);
  if (get_segment_path({}, start_position) != name) {
    return std::nullopt;
  }
  return start_position;
}

std::string encode_segment_header(const Segment& segment) {
  SegmentHeader header{kSegmentMagic, kSegmentVersion, segment.start_position, segment.salt, 0};
  header.checksum = compute_checksum(header);
  return std::string(get_struct_bytes(header));
}

Result<Segment> decode_segment_header(std::string_view content) {
  if (content.size() < kSegmentHeaderBytes) {
    return make_error(kDamageErrorCode, "size_bytes={} is less than a header", content.size());
  }
  const auto header = decode_struct<SegmentHeader>(content);
  if (header.magic != kSegmentMagic || header.checksum != compute_checksum(header)) {
    return make_error(kDamageErrorCode, "checksum mismatch in the header");
  }
  if (header.version != kSegmentVersion) {
    return make_error(std::errc::not_supported, "unknown format version={}, expected version={}",
                      header.version, kSegmentVersion);
  }
  return Segment{header.start_position, header.salt};
}

void append_frame(const Segment& segment, Position position, const Frame& frame,
                  std::string& output) {
  const FrameHeader header{frame.type, static_cast<uint32_t>(frame.payload.size()),
                           compute_checksum(segment, position, frame)};
  output.append(get_struct_bytes(header)).append(frame.payload);
}

uint64_t peek_frame_bytes(std::string_view bytes) {
  if (bytes.size() < kFrameHeaderBytes) {
    return kFrameHeaderBytes;
  }
  return kFrameHeaderBytes + decode_struct<FrameHeader>(bytes).payload_bytes;
}

std::optional<Frame> decode_frame(const Segment& segment, Position position,
                                  std::string_view bytes) {
  if (bytes.size() < peek_frame_bytes(bytes)) {
    return std::nullopt;
  }
  const auto header = decode_struct<FrameHeader>(bytes);
  const Frame frame{header.type, bytes.substr(kFrameHeaderBytes, header.payload_bytes)};
  if ((header.type != FrameType::kRecord && header.type != FrameType::kSyncMarker) ||
      header.checksum != compute_checksum(segment, position, frame)) {
    return std::nullopt;
  }
  return frame;
}

Result<Position> scan_segment(const Segment& segment, std::string_view content,
                              const AppendLog::Visitor& visitor) {
  Position position = segment.start_position;
  content.remove_prefix(std::min(content.size(), kSegmentHeaderBytes));
  scan_frames(segment, position, content, visitor);
  if (contains_sync_marker(segment, position, content)) {
    return make_error(kDamageErrorCode, "checksum mismatch in synced data at position={}",
                      position);
  }
  return position;
}

Position salvage_segment(const Segment& segment, std::string_view content,
                         std::vector<std::string>& records) {
  const AppendLog::Visitor add_record = [&](Position, std::string_view record) {
    records.emplace_back(record);
  };
  Position position = segment.start_position;
  content.remove_prefix(std::min(content.size(), kSegmentHeaderBytes));
  scan_frames(segment, position, content, add_record);
  while (contains_sync_marker(segment, position, content)) {
    records.clear();
    for (; !decode_frame(segment, position, content); ++position) {
      content.remove_prefix(1);
    }
    scan_frames(segment, position, content, add_record);
  }
  return position;
}

}  // namespace epochfs::storage
