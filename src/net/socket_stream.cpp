#include "net/socket_stream.h"

#include <fcntl.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstring>

#include "net/segment_limit.h"

namespace epochfs::net {
namespace {

using Socket = asio::generic::stream_protocol::socket;

Result<size_t> make_transfer_result(size_t size_bytes, boost::system::error_code error) {
  if (!error || error == asio::error::would_block) {
    return size_bytes;
  }
  if (error == asio::error::eof) {
    return make_error(std::errc::connection_reset, "closed by the peer");
  }
  return make_socket_error("socket failed", error);
}

class SocketStream final : public ByteStream {
 public:
  SocketStream(Socket socket, asio::generic::stream_protocol protocol)
      : socket_(std::move(socket)), protocol_(protocol) {}

  Result<size_t> read_bytes(std::span<char> buffer) override {
    boost::system::error_code error;
    const size_t size_bytes = socket_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
    return make_transfer_result(size_bytes, error);
  }

  Result<size_t> write_bytes(std::string_view bytes) override {
    boost::system::error_code error;
    const size_t size_bytes = socket_.write_some(asio::buffer(bytes), error);
    written_bytes_ += size_bytes;
    return make_transfer_result(size_bytes, error);
  }

  void wait_until_ready(IoDirection direction, Task task) override {
    socket_.async_wait(direction == IoDirection::kRead ? Socket::wait_read : Socket::wait_write,
                       [task = std::move(task)](boost::system::error_code) { task(); });
  }

  Result<void> set_executor(const asio::any_io_executor& executor) override {
    const int descriptor = socket_.release();
    socket_ = Socket(executor);
    boost::system::error_code error;
    if (socket_.assign(protocol_, descriptor, error)) {
      ::close(descriptor);
      return make_socket_error("cannot register the socket", error);
    }
    socket_.non_blocking(true);
    return {};
  }

  [[nodiscard]] uint64_t get_local_host_id() const override {
    boost::system::error_code error;
    const auto local = socket_.local_endpoint(error);
    asio::ip::tcp::endpoint endpoint;
    if (error || protocol_.family() == AF_UNIX) {
      return 0;
    }
    std::memcpy(endpoint.data(), local.data(), local.size());
    return std::hash<std::string>()(endpoint.address().to_string());
  }

  void close() override {
    if (protocol_.family() != AF_UNIX && socket_.is_open()) {
      detect_mtu_black_hole(socket_.native_handle(), written_bytes_);
    }
    boost::system::error_code ignored_error;
    ignored_error = socket_.close(ignored_error);
  }

 private:
  Socket socket_;
  const asio::generic::stream_protocol protocol_;
  uint64_t written_bytes_ = 0;
};

// Autotuning starts from 128 KiB, and with large segments it can stay there for many round trips.
// Raising SO_RCVLOWAT enlarges the receive buffer and, unlike SO_RCVBUF, leaves autotuning on.
void enlarge_receive_window(int descriptor) {
  constexpr int kWindowBytes = 2 * kMiB;
  for (const int size_bytes : {kWindowBytes, 1}) {
    ::setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &size_bytes, sizeof(size_bytes));
  }
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, &kWindowBytes, sizeof(kWindowBytes));
}

}  // namespace

tl::unexpected<Error> make_socket_error(std::string_view context, boost::system::error_code error) {
  const bool is_errno = error.category() == boost::system::system_category();
  return make_error(is_errno ? static_cast<std::errc>(error.value()) : std::errc::host_unreachable,
                    "{}: {}", context, error.message());
}

Result<std::unique_ptr<ByteStream>> make_socket_stream(Socket socket) {
  ::fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
  boost::system::error_code error;
  const asio::generic::stream_protocol protocol = socket.local_endpoint(error).protocol();
  if (error || socket.non_blocking(true, error) ||
      (protocol.family() != AF_UNIX && socket.set_option(asio::ip::tcp::no_delay(true), error))) {
    return make_socket_error("cannot configure the socket", error);
  }
  if (protocol.family() != AF_UNIX) {
    enlarge_receive_window(socket.native_handle());
  }
  return std::make_unique<SocketStream>(std::move(socket), protocol);
}

}  // namespace epochfs::net
