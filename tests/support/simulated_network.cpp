// The topology of SimulatedNetwork: links, cuts and their effect on open connections.
#include "support/simulated_network.h"

#include <algorithm>

#include "support/simulated_endpoint.h"

namespace epochfs {

SimulatedNetwork::SimulatedNetwork(EventScheduler& scheduler, uint64_t seed)
    : scheduler_(scheduler), transport_tasks_(scheduler, "network"), random_(seed) {}

void SimulatedNetwork::set_link(const std::string& address, const std::string& other_address,
                                const LinkOptions& options) {
  links_[{address, other_address}] = options;
  links_[{other_address, address}] = options;
}

void SimulatedNetwork::cut_one_way(const std::string& source_address,
                                   const std::string& destination_address) {
  cuts_.emplace(source_address, destination_address);
  update_connections();
}

void SimulatedNetwork::cut_between(const std::vector<std::string>& addresses,
                                   const std::vector<std::string>& other_addresses) {
  for (const std::string& address : addresses) {
    for (const std::string& other_address : other_addresses) {
      cuts_.emplace(address, other_address);
      cuts_.emplace(other_address, address);
    }
  }
  update_connections();
}

void SimulatedNetwork::isolate_hosts(const std::vector<std::string>& addresses) {
  std::vector<std::string> other_addresses;
  for (const auto& [service, process] : processes_) {
    if (std::ranges::find(addresses, service.first) == addresses.end()) {
      other_addresses.push_back(service.first);
    }
  }
  cut_between(addresses, other_addresses);
}

void SimulatedNetwork::heal_all_cuts() {
  cuts_.clear();
  update_connections();
}

void SimulatedNetwork::reset_connections(const std::string& address) {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    if (endpoint->process->options_.address == address || endpoint->peer_address == address) {
      reset_endpoint(endpoint, draw_latency(*endpoint),
                     {std::errc::connection_reset, "simulated connection reset"});
    }
  }
}

void SimulatedNetwork::register_process(SimulatedProcess& process) {
  processes_[{process.options_.address, process.options_.service_id}] = &process;
}

void SimulatedNetwork::close_connections_of(const SimulatedProcess& process) {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    if (endpoint->process == &process) {
      close_endpoint(endpoint);
    }
  }
}

void SimulatedNetwork::update_connections() {
  for (const EndpointPointer& endpoint : list_open_endpoints()) {
    if (endpoint->peer_process == nullptr) {
      schedule_handshake(endpoint);
    } else {
      schedule_delivery(endpoint);
    }
    update_idle_timeout(endpoint);
  }
}

bool SimulatedNetwork::is_cut(const std::string& source, const std::string& destination) const {
  return !cuts_.empty() && cuts_.contains({source, destination});
}

const LinkOptions& SimulatedNetwork::get_link(const Endpoint& endpoint) const {
  const auto link = links_.find({endpoint.process->options_.address, endpoint.peer_address});
  return link == links_.end() ? default_link_ : link->second;
}

Duration SimulatedNetwork::draw_latency(const Endpoint& endpoint) {
  const LinkOptions& link = get_link(endpoint);
  return random_.draw_duration(link.latency, link.latency + link.jitter);
}

std::vector<SimulatedNetwork::EndpointPointer> SimulatedNetwork::list_open_endpoints() const {
  std::vector<EndpointPointer> endpoints;
  endpoints.reserve(open_endpoints_.size());
  for (const auto& [id, endpoint] : open_endpoints_) {
    endpoints.push_back(endpoint);
  }
  return endpoints;
}

}  // namespace epochfs
