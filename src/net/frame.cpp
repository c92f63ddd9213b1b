#include "net/frame.h"

#include <xxhash.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/compression.h"
#include "runtime/connection.h"

namespace epochfs::net {
namespace {

constexpr uint8_t kCompressedFlag = 1;
constexpr int kCompressionLevel = 3;
constexpr size_t kMinCompressibleBytes = 256;
// An empty decoder keeps at most this much memory.
constexpr size_t kMaxIdleBufferBytes = 64 * kKiB;

struct FrameFields {
  uint16_t version;
  FrameType type;
  uint8_t flags;
  uint32_t payload_bytes;
};

struct FrameHeader {
  FrameFields fields;
  uint64_t checksum;
};

static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);
static_assert(std::endian::native == std::endian::little);

uint64_t compute_checksum(FrameFields fields, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), std::bit_cast<uint64_t>(fields));
}

// Fills in the header at `header_offset`. The payload is the rest of `output`.
void write_header(FrameType type, uint8_t flags, size_t header_offset, std::string& output) {
  const auto payload = std::string_view(output).substr(header_offset + kFrameHeaderBytes);
  const FrameFields fields{kProtocolVersion, type, flags, static_cast<uint32_t>(payload.size())};
  const FrameHeader header{fields, compute_checksum(fields, payload)};
  std::memcpy(output.data() + header_offset, &header, sizeof(header));
}

// Compresses the bytes of `output` from `payload_offset` on, unless that saves nothing.
bool compress_payload(size_t payload_offset, std::string& output) {
  const std::optional<std::string> compressed =
      compress_data(std::string_view(output).substr(payload_offset), kCompressionLevel);
  if (compressed) {
    output.replace(payload_offset, std::string::npos, *compressed);
  }
  return compressed.has_value();
}

Result<void> validate_fields(FrameFields fields) {
  if (fields.version != kProtocolVersion) {
    return make_error(std::errc::protocol_not_supported,
                      "protocol version {} is not supported; this program supports version {}",
                      fields.version, kProtocolVersion);
  }
  if (fields.type < FrameType::kHello || fields.type > FrameType::kKeepalive ||
      (fields.flags & ~kCompressedFlag) != 0) {
    return make_error(std::errc::bad_message, "frame has unknown type={} or flags={:#x}",
                      static_cast<int>(fields.type), fields.flags);
  }
  if (fields.payload_bytes > kMaxMessageBytes) {
    return make_error(std::errc::message_size, "frame has payload_bytes={}; the limit is {}",
                      fields.payload_bytes, kMaxMessageBytes);
  }
  return {};
}

}  // namespace

void append_frame(FrameType type, std::string_view payload, std::string& output) {
  const size_t header_offset = output.size();
  output.append(kFrameHeaderBytes, '\0').append(payload);
  write_header(type, 0, header_offset, output);
}

Result<void> append_message_frame(const google::protobuf::MessageLite& message, bool may_compress,
                                  std::string& output) {
  const size_t size_bytes = message.ByteSizeLong();
  if (size_bytes > kMaxMessageBytes) {
    return make_error(std::errc::message_size, "outgoing message has {} bytes; the limit is {}",
                      size_bytes, kMaxMessageBytes);
  }
  const size_t header_offset = output.size();
  const size_t payload_offset = header_offset + kFrameHeaderBytes;
  output.resize(payload_offset + size_bytes);
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(output.data() + payload_offset));
  const bool is_compressed = may_compress && size_bytes >= kMinCompressibleBytes &&
                             compress_payload(payload_offset, output);
  write_header(FrameType::kMessage, is_compressed ? kCompressedFlag : 0, header_offset, output);
  return {};
}

void FrameDecoder::append_bytes(std::string_view bytes) { input_.append(bytes); }

Result<std::optional<Frame>> FrameDecoder::decode_frame() {
  const auto input = std::string_view(input_).substr(consumed_bytes_);
  FrameHeader header{};
  if (input.size() >= kFrameHeaderBytes) {
    std::memcpy(&header, input.data(), sizeof(header));
    RETURN_IF_ERROR(validate_fields(header.fields));
  }
  const size_t frame_bytes = kFrameHeaderBytes + header.fields.payload_bytes;
  if (input.size() < frame_bytes) {
    release_consumed_bytes();
    return std::nullopt;
  }
  std::string_view payload = input.substr(kFrameHeaderBytes, header.fields.payload_bytes);
  if (compute_checksum(header.fields, payload) != header.checksum) {
    return make_error(std::errc::bad_message, "frame with payload_bytes={} has a wrong checksum",
                      payload.size());
  }
  consumed_bytes_ += frame_bytes;
  if ((header.fields.flags & kCompressedFlag) != 0) {
    RETURN_IF_ERROR(decompress_data(payload, kMaxMessageBytes, decompressed_payload_));
    payload = decompressed_payload_;
  }
  return Frame{header.fields.type, payload};
}

void FrameDecoder::release_consumed_bytes() {
  input_.erase(0, std::exchange(consumed_bytes_, 0));
  decompressed_payload_.clear();
  for (std::string* buffer : {&input_, &decompressed_payload_}) {
    if (input_.empty() && buffer->capacity() > kMaxIdleBufferBytes) {
      buffer->shrink_to_fit();
    }
  }
}

}  // namespace epochfs::net
