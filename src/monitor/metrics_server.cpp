#include "monitor/metrics_server.h"

#include <spdlog/spdlog.h>

#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "base/whole_file.h"
#include "monitor/metrics_format.h"
#include "net/io_threads.h"
#include "net/tcp.h"

namespace epochfs::monitor {
namespace {

namespace beast = boost::beast;
namespace http = beast::http;
namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::seconds kAcceptRetryInterval{1};
// Idle peers must not use up the node's descriptors.
constexpr int64_t kMaxConnectionCount = 64;

// Serves one request, and closes the connection.
class HttpExchange : public std::enable_shared_from_this<HttpExchange> {
 public:
  HttpExchange(tcp::socket socket, std::shared_ptr<void> connection_token)
      : stream_(std::move(socket)), connection_token_(std::move(connection_token)) {}

  void read_request() {
    stream_.expires_after(kRequestTimeout);
    http::async_read(stream_, buffer_, request_,
                     [self = shared_from_this()](beast::error_code error, size_t /*size_bytes*/) {
                       if (!error) {
                         self->write_response();
                       }
                     });
  }

 private:
  void write_response() {
    const std::string_view target = request_.target();
    if (request_.method() == http::verb::get && target.substr(0, target.find('?')) == "/metrics") {
      response_.body() = format_metrics(collect_metrics());
    } else {
      response_.result(http::status::not_found);
      response_.body() = "The only request is GET /metrics.\n";
    }
    response_.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response_.keep_alive(false);
    response_.prepare_payload();
    stream_.expires_after(kRequestTimeout);
    http::async_write(stream_, response_,
                      [self = shared_from_this()](beast::error_code, size_t /*size_bytes*/) {});
  }

  beast::tcp_stream stream_;
  const std::shared_ptr<void> connection_token_;
  beast::flat_buffer buffer_;
  http::request<http::empty_body> request_;
  http::response<http::string_body> response_;
};

class HttpMetricsServer final : public MetricsServer {
 public:
  HttpMetricsServer() = default;
  HttpMetricsServer(const HttpMetricsServer&) = delete;
  HttpMetricsServer& operator=(const HttpMetricsServer&) = delete;
  ~HttpMetricsServer() override { thread_.join_threads(); }

  // Returns the bound address.
  Result<std::string> start_listening(const std::string& address) {
    ASSIGN_OR_RETURN(acceptor_, net::open_acceptor(thread_, address));
    std::string bound_address = net::format_endpoint(acceptor_.local_endpoint());
    asio::post(thread_, [this] { accept_next_socket(); });
    return bound_address;
  }

 private:
  void accept_next_socket() {
    acceptor_.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (error) {
        retry_timer_.expires_after(kAcceptRetryInterval);
        retry_timer_.async_wait([this](beast::error_code) { accept_next_socket(); });
        return;
      }
      if (connection_token_.use_count() <= kMaxConnectionCount) {
        std::make_shared<HttpExchange>(std::move(socket), connection_token_)->read_request();
      }
      accept_next_socket();
    });
  }

  net::IoThreads thread_{"metrics", 1};
  tcp::acceptor acceptor_{thread_};
  asio::steady_timer retry_timer_{thread_};
  // Each open connection holds a copy.
  const std::shared_ptr<void> connection_token_ = std::make_shared<char>();
};

Result<std::string> bind_server(HttpMetricsServer& server, const MetricsServerOptions& options) {
  if (!options.address.empty()) {
    return server.start_listening(options.address);
  }
  Result<std::string> address =
      server.start_listening(fmt::format("127.0.0.1:{}", options.default_port));
  return address ? address : server.start_listening("127.0.0.1:0");
}

}  // namespace

Result<std::unique_ptr<MetricsServer>> start_metrics_server(const MetricsServerOptions& options) {
  const std::filesystem::path address_path = options.directory / "metrics-address";
  if (options.address == "none") {
    std::error_code ignored;
    std::filesystem::remove(address_path, ignored);
    return nullptr;
  }
  auto server = std::make_unique<HttpMetricsServer>();
  const Result<std::string> address = bind_server(*server, options);
  if (!address) {
    return make_error(address.error().code, "--metrics: {}", address.error().message);
  }
  spdlog::info("serving metrics at url=http://{}/metrics", *address);
  // A node must start on a full disk too.
  if (const Result<void> result = replace_file(address_path, *address + '\n'); !result) {
    spdlog::warn("cannot record the metrics address: {}", result.error().message);
  }
  return server;
}

}  // namespace epochfs::monitor
