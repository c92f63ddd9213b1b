#include "net/frame.h"

#include <gmock/gmock.h>
#include <zstd.h>

#include "net/frame_builder.h"
#include "net/test_network.h"
#include "proto/message.pb.h"

namespace epochfs::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<std::vector<std::string>> decode_payloads(std::string_view bytes, size_t piece_bytes) {
  FrameDecoder decoder;
  std::vector<std::string> payloads;
  for (size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    decoder.append_bytes(bytes.substr(offset, piece_bytes));
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, decoder.decode_frame());
      if (!frame) {
        break;
      }
      payloads.emplace_back(frame->payload);
    }
  }
  return payloads;
}

Error get_decoding_error(std::string_view bytes) {
  const auto result = decode_payloads(bytes, bytes.size());
  CHECK(!result.has_value());
  return result.error();
}

std::string compress_zeros(size_t size_bytes) {
  const std::string zeros(size_bytes, '\0');
  std::string output(ZSTD_compressBound(size_bytes), '\0');
  output.resize(ZSTD_compress(output.data(), output.size(), zeros.data(), zeros.size(), 1));
  return output;
}

TEST(Frame, EncodingMatchesTheSpecification) {
  std::string bytes;
  append_frame(FrameType::kRefusal, "reason", bytes);
  EXPECT_EQ(bytes, build_frame(FrameType::kRefusal, 0, "reason"));
}

TEST(Frame, DecodingIsIndependentOfReadBoundaries) {
  const proto::Message compressible = make_payload_message(1, std::string(5000, 'a'));
  const proto::Message incompressible = make_payload_message(2, generate_random_bytes(5000));
  std::string bytes;
  ASSERT_TRUE(append_message_frame(compressible, true, bytes));
  EXPECT_LT(bytes.size(), 100);
  append_frame(FrameType::kKeepalive, {}, bytes);
  ASSERT_TRUE(append_message_frame(incompressible, true, bytes));

  for (const size_t piece_bytes : {1, 7, 16, 4096, 100'000}) {
    EXPECT_THAT(
        get_value(decode_payloads(bytes, piece_bytes)),
        ElementsAre(compressible.SerializeAsString(), "", incompressible.SerializeAsString()));
  }
}

TEST(Frame, NoFrameWithAFlippedBitIsDelivered) {
  const std::string frame = build_frame(FrameType::kMessage, 0, "payload");
  for (size_t bit_index = 0; bit_index < frame.size() * 8; ++bit_index) {
    std::string corrupt_frame = frame;
    corrupt_frame[bit_index / 8] ^= static_cast<char>(1 << (bit_index % 8));
    const auto payloads = decode_payloads(corrupt_frame, frame.size());
    EXPECT_TRUE(!payloads || payloads->empty()) << "bit_index=" << bit_index;
  }
}

TEST(Frame, UnknownVersionIsNamedInTheError) {
  const Error error = get_decoding_error(build_frame(FrameType::kMessage, 0, "", 7));
  EXPECT_EQ(error.code, std::errc::protocol_not_supported);
  EXPECT_THAT(error.message, HasSubstr("protocol version 7 is not supported"));
}

TEST(Frame, OversizedFrameIsRejectedBeforeItsPayloadArrives) {
  const std::string frame =
      build_frame(FrameType::kMessage, 0, std::string(kMaxMessageBytes + 1, 'a'));
  EXPECT_EQ(get_decoding_error(frame.substr(0, kFrameHeaderBytes)).code, std::errc::message_size);
}

TEST(Frame, PayloadThatDecompressesBeyondTheLimitIsRejected) {
  const std::string frame =
      build_frame(FrameType::kMessage, kCompressedFrameFlag, compress_zeros(kMaxMessageBytes + 1));
  EXPECT_EQ(get_decoding_error(frame).code, std::errc::message_size);
}

TEST(Frame, PayloadThatDecompressesBeyondItsDeclaredSizeIsRejected) {
  const std::string frame = build_frame(FrameType::kMessage, kCompressedFrameFlag,
                                        compress_zeros(10) + compress_zeros(kMiB));
  EXPECT_EQ(get_decoding_error(frame).code, std::errc::bad_message);
}

}  // namespace
}  // namespace epochfs::net
