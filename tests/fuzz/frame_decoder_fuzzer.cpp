#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "net/frame.h"
#include "net/frame_builder.h"
#include "proto/message.pb.h"
#include "runtime/connection.h"

namespace epochfs {
namespace {

// Mutations cannot guess a checksum, so some pieces are wrapped in a valid header.
std::string generate_piece(FuzzedDataProvider& provider) {
  std::string bytes = provider.ConsumeRandomLengthString();
  switch (provider.ConsumeIntegralInRange(0, 2)) {
    case 0:
      return bytes;
    case 1:
      return net::build_frame(net::FrameType{provider.ConsumeIntegral<uint8_t>()},
                              provider.ConsumeIntegral<uint8_t>(), bytes);
    default:
      return net::build_frame(net::FrameType::kMessage, net::kCompressedFrameFlag,
                              "\x28\xb5\x2f\xfd" + bytes);
  }
}

// Returns false after a decoding error.
bool decode_frames(net::FrameDecoder& decoder) {
  Result<std::optional<net::Frame>> frame = decoder.decode_frame();
  for (; frame && *frame; frame = decoder.decode_frame()) {
    const std::string_view payload = (*frame)->payload;
    CHECK(payload.size() <= kMaxMessageBytes);
    proto::Message().ParseFromArray(payload.data(), static_cast<int>(payload.size()));
  }
  return frame.has_value();
}

}  // namespace
}  // namespace epochfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  static const google::protobuf::LogSilencer log_silencer;
  FuzzedDataProvider provider(data, size_bytes);
  epochfs::net::FrameDecoder decoder;
  do {
    decoder.append_bytes(epochfs::generate_piece(provider));
  } while (epochfs::decode_frames(decoder) && provider.remaining_bytes() > 0);
  return 0;
}
