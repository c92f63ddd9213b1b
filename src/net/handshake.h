#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/frame.h"
#include "net/handshake_queue.h"
#include "net/tls_stream.h"
#include "proto/transport.pb.h"

namespace epochfs::net {

// A mutually authenticated stream on which both ends know the hello.
struct EstablishedStream {
  std::shared_ptr<TlsStream> stream;
  std::shared_ptr<TrafficCounters> counters;
  FrameDecoder decoder;  // Holds the bytes that arrived together with the hello.
  proto::Credential peer_credential;
  proto::ConnectionHello hello;
};

using HandshakeHandler = std::function<void(Result<EstablishedStream>)>;

struct HandshakeRequest {
  std::unique_ptr<ByteStream> stream;
  asio::any_io_executor strand;  // The executor of `stream`. It runs `handler`.
  IoDeadline deadline;
  std::shared_ptr<TrafficCounters> counters;
  HandshakeHandler handler;
};

// Authenticates the peer, verifies that it has `peer_role`, and sends `hello`. The peer answers a
// hello only to refuse it, so messages follow after one round trip.
void start_connecting_handshake(const TlsContext& context, HandshakeRequest request,
                                const std::string& address, proto::Role peer_role,
                                const proto::ConnectionHello& hello);

// Authenticates the peer and receives its hello, once `queue` admits the handshake.
void start_accepting_handshake(const TlsContext& context, HandshakeQueue& queue,
                               HandshakeRequest request);

// Tells the peer `reason`, if the socket accepts it at once, and closes `stream`.
void refuse_stream(TlsStream& stream, std::string_view reason);

}  // namespace epochfs::net
