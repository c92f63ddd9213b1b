#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <string>

#include "net/byte_stream.h"

// Addresses have the form HOST:PORT, with an IPv6 HOST in brackets.
namespace epochfs::net {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

[[nodiscard]] Result<HostAndPort> parse_address(const std::string& address);

// A StreamConnector.
void connect_tcp_stream(const asio::any_io_executor& strand, const std::string& address,
                        IoDeadline deadline, StreamHandler handler);

[[nodiscard]] std::string format_endpoint(const asio::ip::tcp::endpoint& endpoint);

// Returns a socket that listens on `address`, whose PORT may be 0.
[[nodiscard]] Result<asio::ip::tcp::acceptor> open_acceptor(asio::io_context& context,
                                                            const std::string& address);

// Must be destroyed after the threads of its context have stopped.
class TcpListener {
 public:
  // `strand` is the executor of `stream` alone.
  using AcceptHandler =
      std::function<void(std::unique_ptr<ByteStream> stream, const asio::any_io_executor& strand,
                         const std::string& peer_address)>;

  TcpListener(asio::io_context& context, AcceptHandler handler);

  [[nodiscard]] Result<void> bind_address(const std::string& address);
  [[nodiscard]] Result<void> start_listening();
  [[nodiscard]] const std::string& get_bound_address() const { return bound_address_; }

 private:
  void accept_pending_sockets();

  asio::io_context& context_;
  const AcceptHandler handler_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer retry_timer_;
  std::string bound_address_;
};

}  // namespace epochfs::net
