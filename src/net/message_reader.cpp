#include "net/message_reader.h"

#include "base/probe.h"
#include "runtime/connection.h"
#include "runtime/parsed_size.h"

namespace epochfs::net {
namespace {

constexpr size_t kBatchBytes = 256 * kKiB;
constexpr size_t kMaxRefusalBytes = 1 * kKiB;
constexpr uint64_t kMaxParsedBytes = 2 * kMaxMessageBytes;

Result<void> add_frame_to_batch(const Frame& frame, proto::Role peer_role, ReceivedBatch& batch) {
  batch.size_bytes += sizeof(proto::Message) + frame.payload.size();
  switch (frame.type) {
    case FrameType::kKeepalive:
      return {};
    case FrameType::kRefusal:
      return make_error(std::errc::connection_refused, "refused by the peer: {:?}",
                        frame.payload.substr(0, kMaxRefusalBytes));
    case FrameType::kHello:
      return make_error(std::errc::bad_message, "unexpected hello frame");
    case FrameType::kMessage:
      break;
  }
  if (peer_role != proto::ROLE_SERVER) {
    ASSIGN_OR_RETURN(
        const uint64_t parsed_bytes,
        estimate_parsed_bytes(*proto::Message::descriptor(), frame.payload, kMaxParsedBytes));
    batch.size_bytes += parsed_bytes - std::min<uint64_t>(parsed_bytes, frame.payload.size());
  }
  proto::Message message;
  if (!message.ParseFromArray(frame.payload.data(), static_cast<int>(frame.payload.size()))) {
    PROBE("net.malformed_message");
    return make_error(std::errc::bad_message, "cannot parse a message of {} bytes",
                      frame.payload.size());
  }
  batch.messages.push_back(std::move(message));
  return {};
}

Result<void> decode_buffered_frames(FrameDecoder& decoder, proto::Role peer_role,
                                    ReceivedBatch& batch) {
  while (batch.size_bytes < kBatchBytes) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, decoder.decode_frame());
    if (!frame) {
      return {};
    }
    RETURN_IF_ERROR(add_frame_to_batch(*frame, peer_role, batch));
  }
  batch.is_full = true;
  return {};
}

Result<void> fill_batch(TlsStream& stream, FrameDecoder& decoder, proto::Role peer_role,
                        ReceivedBatch& batch) {
  RETURN_IF_ERROR(decode_buffered_frames(decoder, peer_role, batch));
  if (batch.is_full) {
    return {};
  }
  thread_local std::vector<char> buffer(kBatchBytes);
  ASSIGN_OR_RETURN(const size_t size_bytes, stream.read_bytes(buffer));
  decoder.append_bytes({buffer.data(), size_bytes});
  return decode_buffered_frames(decoder, peer_role, batch);
}

}  // namespace

ReceivedBatch receive_message_batch(TlsStream& stream, FrameDecoder& decoder,
                                    proto::Role peer_role) {
  ReceivedBatch batch;
  if (Result<void> result = fill_batch(stream, decoder, peer_role, batch); !result) {
    batch.error = std::move(result.error());
  }
  return batch;
}

}  // namespace epochfs::net
