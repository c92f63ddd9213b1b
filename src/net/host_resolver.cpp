#include "net/host_resolver.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <utility>

#include "net/socket_stream.h"

namespace epochfs::net {

HostResolver::Endpoints HostResolver::start_lookup(const HostAndPort& target, Handler handler) {
  const std::scoped_lock lock(mutex_);
  Host& host = hosts_[{target.host, target.port}];
  host.handlers.push_back(std::move(handler));
  if (host.handlers.size() == 1) {
    pool_.submit_job([this, target, &host] { run_lookup(target, host); });
  }
  return host.get_rotated_endpoints();
}

void HostResolver::report_timeout(const HostAndPort& target,
                                  const asio::ip::tcp::endpoint& endpoint) {
  const std::scoped_lock lock(mutex_);
  hosts_[{target.host, target.port}].timed_out_endpoint = endpoint;
}

HostResolver::Endpoints HostResolver::Host::get_rotated_endpoints() const {
  Endpoints rotated = endpoints;
  if (const auto last = std::ranges::find(rotated, timed_out_endpoint); last != rotated.end()) {
    std::ranges::rotate(rotated, last + 1);
  }
  return rotated;
}

void HostResolver::run_lookup(const HostAndPort& target, Host& host) {
  asio::io_context context;
  boost::system::error_code error;
  const auto entries =
      asio::ip::tcp::resolver(context).resolve(target.host, std::to_string(target.port), error);
  std::unique_lock lock(mutex_);
  if (!error) {
    host.endpoints.assign(entries.begin(), entries.end());
  }
  const Result<Endpoints> result = error ? make_socket_error("cannot resolve the host", error)
                                         : Result<Endpoints>(host.get_rotated_endpoints());
  const std::vector<Handler> handlers = std::exchange(host.handlers, {});
  lock.unlock();
  for (const Handler& handler : handlers) {
    handler(result);
  }
}

}  // namespace epochfs::net
