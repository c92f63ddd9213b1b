#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

// The wire format inside TLS, which docs/formats.md specifies.
namespace epochfs::net {

inline constexpr uint16_t kProtocolVersion = 1;
inline constexpr size_t kFrameHeaderBytes = 16;

enum class FrameType : uint8_t {
  kHello = 1,      // A proto::ConnectionHello.
  kRefusal = 2,    // The reason, as text, for which the accepting end closes the connection.
  kMessage = 3,    // A proto::Message.
  kKeepalive = 4,  // Empty.
};

struct Frame {
  FrameType type;
  std::string_view payload;  // Decompressed.
};

// Appends an uncompressed frame to `output`.
void append_frame(FrameType type, std::string_view payload, std::string& output);

// Appends a kMessage frame to `output`. Compresses it if `may_compress` and that saves bytes. Fails
// if `message` exceeds kMaxMessageBytes.
[[nodiscard]] Result<void> append_message_frame(const google::protobuf::MessageLite& message,
                                                bool may_compress, std::string& output);

// Splits a byte stream into frames. Accepts arbitrary input. Not thread-safe.
class FrameDecoder {
 public:
  void append_bytes(std::string_view bytes);

  // Returns the next frame, or nullopt if it is incomplete. Its payload is valid until the next
  // call of any method. After an error the decoder is unusable.
  [[nodiscard]] Result<std::optional<Frame>> decode_frame();

 private:
  void release_consumed_bytes();

  std::string input_;
  size_t consumed_bytes_ = 0;
  std::string decompressed_payload_;
};

}  // namespace epochfs::net
