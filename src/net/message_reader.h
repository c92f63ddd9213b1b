#pragma once

#include <optional>
#include <vector>

#include "net/frame.h"
#include "net/tls_stream.h"
#include "proto/message.pb.h"

namespace epochfs::net {

struct ReceivedBatch {
  std::vector<proto::Message> messages;
  size_t size_bytes = 0;       // An estimate of the memory of `messages`.
  bool is_full = false;        // Further messages may be available without waiting for the stream.
  std::optional<Error> error;  // Follows `messages`, and ends the stream.
};

// The receiving half of a connection: reads and parses a bounded amount without blocking. Unless
// `peer_role` is that of a server, it also bounds the memory of each parsed message.
[[nodiscard]] ReceivedBatch receive_message_batch(TlsStream& stream, FrameDecoder& decoder,
                                                  proto::Role peer_role);

}  // namespace epochfs::net
