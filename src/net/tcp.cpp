#include "net/tcp.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/strand.hpp>
#include <limits>

#include "base/descriptor_limit.h"
#include "net/host_resolver.h"
#include "net/segment_limit.h"
#include "net/socket_stream.h"

namespace epochfs::net {
namespace {

using asio::ip::tcp;
using boost::system::error_code;

constexpr auto kAcceptRetryInterval = std::chrono::milliseconds(200);
// After this long, an attempt uses the addresses from the previous lookup of its host.
constexpr auto kLookupTimeout = std::chrono::milliseconds(100);

// Runs on one strand.
class ConnectAttempt : public std::enable_shared_from_this<ConnectAttempt> {
 public:
  ConnectAttempt(const asio::any_io_executor& strand, StreamHandler handler)
      : lookup_timer_(strand), socket_(strand), timer_(strand), handler_(std::move(handler)) {}

  void start_connecting(const std::string& address, IoDeadline deadline) {
    const Result<HostAndPort> target = parse_address(address);
    if (!target) {
      report_result(tl::unexpected(target.error()));
      return;
    }
    timer_.expires_at(deadline);
    timer_.async_wait([self = shared_from_this(), target = *target](error_code) {
      if (self->handler_ && self->is_connecting_) {
        self->get_resolver().report_timeout(target, self->current_endpoint_);
      }
      self->report_result(make_error(std::errc::timed_out, "cannot connect: timed out"));
    });
    error_code error;
    const asio::ip::address literal_address = asio::ip::make_address(target->host, error);
    if (error) {
      resolve_host(*target);
    } else {
      connect_socket(std::vector{tcp::endpoint(literal_address, target->port)});
    }
  }

 private:
  HostResolver& get_resolver() {
    return asio::use_service<HostResolver>(
        asio::query(timer_.get_executor(), asio::execution::context));
  }

  void resolve_host(const HostAndPort& target) {
    const asio::any_io_executor strand = timer_.get_executor();
    previous_endpoints_ =
        get_resolver().start_lookup(target, [strand, weak = weak_from_this()](const auto& result) {
          asio::post(strand, [weak, result] {
            if (const auto self = weak.lock()) {
              self->handle_lookup_result(result);
            }
          });
        });
    if (!previous_endpoints_.empty()) {
      lookup_timer_.expires_after(kLookupTimeout);
      lookup_timer_.async_wait([self = shared_from_this()](error_code) {
        self->connect_socket(self->previous_endpoints_);
      });
    }
  }

  void handle_lookup_result(const Result<HostResolver::Endpoints>& result) {
    if (result || !previous_endpoints_.empty()) {
      connect_socket(result.value_or(previous_endpoints_));
    } else {
      report_result(tl::unexpected(result.error()));
    }
  }

  void connect_socket(const std::vector<tcp::endpoint>& endpoints) {
    if (!handler_ || std::exchange(is_connecting_, true)) {
      return;
    }
    endpoints_ = endpoints;
    connect_to_endpoint(0, asio::error::not_found);
  }

  // `error` is that of the previous endpoint. asio::async_connect cannot set a socket option.
  void connect_to_endpoint(size_t index, error_code error) {
    for (; handler_ && index < endpoints_.size(); ++index) {
      current_endpoint_ = endpoints_[index];
      socket_ = tcp::socket(timer_.get_executor());
      if (socket_.open(current_endpoint_.protocol(), error)) {
        continue;
      }
      apply_segment_limit(socket_.native_handle());
      socket_.async_connect(current_endpoint_,
                            [self = shared_from_this(), index](error_code result) {
                              if (result) {
                                self->connect_to_endpoint(index + 1, result);
                              } else {
                                self->report_result(make_socket_stream(std::move(self->socket_)));
                              }
                            });
      return;
    }
    report_result(make_socket_error("cannot connect", error));
  }

  void report_result(Result<std::unique_ptr<ByteStream>> result) {
    if (handler_) {
      timer_.cancel();
      lookup_timer_.cancel();
      socket_ = tcp::socket(timer_.get_executor());
      std::exchange(handler_, nullptr)(std::move(result));
    }
  }

  asio::steady_timer lookup_timer_;
  HostResolver::Endpoints previous_endpoints_;
  bool is_connecting_ = false;
  std::vector<tcp::endpoint> endpoints_;
  tcp::endpoint current_endpoint_;
  tcp::socket socket_;
  asio::steady_timer timer_;
  StreamHandler handler_;  // Empty once it has run.
};

Result<tcp::acceptor> bind_acceptor(asio::io_context& context, const std::string& address) {
  ASSIGN_OR_RETURN(const HostAndPort target, parse_address(address));
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(context)
             .resolve(target.host, std::to_string(target.port), tcp::resolver::passive)
             .begin();
    tcp::acceptor acceptor(context, endpoint.protocol());
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    return acceptor;
  } catch (const boost::system::system_error& error) {
    return make_socket_error(fmt::format("cannot listen on {}", address), error.code());
  }
}

Result<void> listen_on_acceptor(tcp::acceptor& acceptor, const std::string& address) {
  if (error_code error; acceptor.listen(tcp::acceptor::max_listen_connections, error)) {
    return make_socket_error(fmt::format("cannot listen on {}", address), error);
  }
  return {};
}

}  // namespace

Result<HostAndPort> parse_address(const std::string& address) {
  const size_t colon_index = address.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      !absl::SimpleAtoi(address.substr(colon_index + 1), &port) ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(std::errc::invalid_argument, "address={:?} is not of the form HOST:PORT",
                      address);
  }
  std::string host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return HostAndPort{std::move(host), static_cast<uint16_t>(port)};
}

void connect_tcp_stream(const asio::any_io_executor& strand, const std::string& address,
                        IoDeadline deadline, StreamHandler handler) {
  asio::post(strand, [attempt = std::make_shared<ConnectAttempt>(strand, std::move(handler)),
                      address, deadline] { attempt->start_connecting(address, deadline); });
}

std::string format_endpoint(const tcp::endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host,
                     endpoint.port());
}

Result<tcp::acceptor> open_acceptor(asio::io_context& context, const std::string& address) {
  ASSIGN_OR_RETURN(tcp::acceptor acceptor, bind_acceptor(context, address));
  RETURN_IF_ERROR(listen_on_acceptor(acceptor, address));
  return acceptor;
}

TcpListener::TcpListener(asio::io_context& context, AcceptHandler handler)
    : context_(context), handler_(std::move(handler)), acceptor_(context), retry_timer_(context) {}

Result<void> TcpListener::bind_address(const std::string& address) {
  ASSIGN_OR_RETURN(acceptor_, bind_acceptor(context_, address));
  bound_address_ = format_endpoint(acceptor_.local_endpoint());
  return {};
}

Result<void> TcpListener::start_listening() {
  RETURN_IF_ERROR(listen_on_acceptor(acceptor_, bound_address_));
  acceptor_.non_blocking(true);
  // Asio would otherwise block after an aborted connection.
  acceptor_.set_option(tcp::acceptor::enable_connection_aborted(true));
  asio::post(context_, [this] { accept_pending_sockets(); });
  return {};
}

// Empties the kernel's queue. That is served in order of arrival, so under overload a connection
// would spend its peer's timeout there.
void TcpListener::accept_pending_sockets() {
  apply_segment_limit(acceptor_.native_handle());
  error_code error;
  for (int count = 0; count < tcp::acceptor::max_listen_connections; ++count) {
    const asio::any_io_executor strand = asio::make_strand(context_);
    tcp::endpoint peer_endpoint;
    tcp::socket socket(strand);
    error = acceptor_.accept(socket, peer_endpoint, error);
    // A node ends if it cannot open a file of its log or store.
    if (!error && is_reserved_descriptor(socket.native_handle())) {
      error = asio::error::no_descriptors;
    }
    if (error) {
      break;
    }
    if (auto stream = make_socket_stream(std::move(socket))) {
      handler_(std::move(*stream), strand, format_endpoint(peer_endpoint));
    }
  }
  const auto resume = [this](error_code) { accept_pending_sockets(); };
  if (error == asio::error::would_block) {
    acceptor_.async_wait(tcp::acceptor::wait_read, resume);
    return;
  }
  const bool has_failed = error && error != asio::error::connection_aborted;
  if (has_failed) {
    spdlog::warn("cannot accept a connection on address={}: {}", bound_address_, error.message());
  }
  retry_timer_.expires_after(has_failed ? kAcceptRetryInterval : std::chrono::milliseconds(0));
  retry_timer_.async_wait(resume);
}

}  // namespace epochfs::net
