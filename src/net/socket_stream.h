#pragma once

#include <boost/asio/generic/stream_protocol.hpp>
#include <memory>

#include "net/byte_stream.h"

namespace epochfs::net {

[[nodiscard]] tl::unexpected<Error> make_socket_error(std::string_view context,
                                                      boost::system::error_code error);

// Wraps a connected TCP or Unix domain socket.
[[nodiscard]] Result<std::unique_ptr<ByteStream>> make_socket_stream(
    asio::generic::stream_protocol::socket socket);

}  // namespace epochfs::net
