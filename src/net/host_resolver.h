#pragma once

#include <boost/asio/execution_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/result.h"
#include "net/background_pool.h"
#include "net/tcp.h"

namespace epochfs::net {

// The service of an Asio context that resolves host names. A lookup can outlast the connection
// attempt that started it, so its result is kept for later attempts. Thread-safe.
class HostResolver final : public asio::execution_context::service {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  using Handler = std::function<void(const Result<Endpoints>&)>;

  // NOLINTNEXTLINE: Asio requires this member.
  inline static asio::execution_context::id id;

  explicit HostResolver(asio::execution_context& context) : service(context) {}

  // Starts a lookup, or joins the running one of `target`. `handler` runs on another thread.
  // Returns the result of the latest successful lookup, which is empty if there is none.
  Endpoints start_lookup(const HostAndPort& target, Handler handler);
  // Later results for `target` begin after `endpoint`. An address that drops packets would
  // otherwise consume the whole timeout of every connection attempt.
  void report_timeout(const HostAndPort& target, const asio::ip::tcp::endpoint& endpoint);

 private:
  struct Host {
    [[nodiscard]] Endpoints get_rotated_endpoints() const;

    Endpoints endpoints;
    asio::ip::tcp::endpoint timed_out_endpoint;
    std::vector<Handler> handlers;  // Not empty while a lookup runs.
  };

  void shutdown() override { pool_.join_threads(); }
  void run_lookup(const HostAndPort& target, Host& host);

  std::mutex mutex_;
  std::map<std::pair<std::string, uint16_t>, Host> hosts_;
  BackgroundPool pool_{"resolver"};
};

}  // namespace epochfs::net
