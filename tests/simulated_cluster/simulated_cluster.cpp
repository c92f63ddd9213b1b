#include "simulated_cluster/simulated_cluster.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace epochfs {
namespace {

constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::milliseconds(50);

proto::ClusterMap make_cluster_map(const SimulatedClusterOptions& options) {
  proto::ClusterMap map;
  for (ServerId server_id = 0; server_id < options.server_count; ++server_id) {
    map.add_server_addresses(fmt::format("server-{}:1", server_id));
  }
  for (ShardId shard_id = 0; shard_id < options.shard_count; ++shard_id) {
    proto::ShardPlacement& placement = *map.add_shards();
    for (uint32_t index = 0; index < std::min(options.replica_count, options.server_count);
         ++index) {
      placement.add_server_ids((shard_id + index) % options.server_count);
    }
  }
  for (uint32_t site_index = 0; site_index < options.site_count; ++site_index) {
    proto::Site& site = *map.add_sites();
    site.set_name(fmt::format("site-{}", site_index));
    for (uint32_t edge_index = 0; edge_index < options.edge_count; ++edge_index) {
      site.add_edge_addresses(fmt::format("edge-{}-{}:1", site_index, edge_index));
    }
  }
  map.set_lease_duration_ms(options.lease_duration / std::chrono::milliseconds(1));
  map.set_capacity_bytes(options.capacity_bytes);
  return map;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options)
    : options_(options),
      cluster_map_(make_cluster_map(options)),
      world_(options.seed),
      site_addresses_(options.site_count) {
  get_network().set_default_link(options.lan_link);
  for (ServerId server_id = 0; server_id < options.server_count; ++server_id) {
    add_server(server_id);
  }
  for (uint32_t site_index = 0; site_index < options.site_count; ++site_index) {
    for (const std::string& address : cluster_map_.sites(site_index).edge_addresses()) {
      add_edge(site_index, address);
    }
  }
}

TestClient& SimulatedCluster::add_client(TestClientOptions options) {
  const std::string name = fmt::format("client-{}", clients_.size());
  ProcessOptions process_options = make_process_options(name, proto::ROLE_CLIENT);
  if (options.credential) {
    process_options.credential = *options.credential;
  }
  add_to_site(options.site_index, name);
  const auto& server_addresses = cluster_map_.server_addresses();
  options.client.server_addresses = {server_addresses.begin(), server_addresses.end()};
  options.client.client_name = name;
  options.client.site_name = cluster_map_.sites(options.site_index).name();
  return clients_.emplace_back(world_, world_.add_process(std::move(process_options)),
                               std::move(options.client), std::move(options.callbacks));
}

SimulatedProcess& SimulatedCluster::add_raw_client() {
  return world_.add_process(
      make_process_options(fmt::format("raw-client-{}", raw_client_count_++), proto::ROLE_CLIENT));
}

SimulatedHost& SimulatedCluster::get_edge(uint32_t site_index, uint32_t edge_index) {
  return edges_.at(site_index * options_.edge_count + edge_index);
}

std::optional<ServerId> SimulatedCluster::find_leader(ShardId shard_id) const {
  for (ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    const HostedService* service = servers_[server_id].find_service(shard_id);
    if (service != nullptr && service->shard_node->is_leader()) {
      return server_id;
    }
  }
  return std::nullopt;
}

SimulatedHost& SimulatedCluster::wait_for_leader(ShardId shard_id) {
  CHECK(world_.run_until([&] { return find_leader(shard_id).has_value(); }),
        "shard_id={} has no leader", shard_id);
  return get_server(*find_leader(shard_id));
}

Result<proto::Message> SimulatedCluster::send_request(ShardId shard_id, proto::Message request,
                                                      Duration timeout) {
  if (request_process_ == nullptr) {
    request_process_ = &add_raw_client();
  }
  request.set_request_id(1);
  const auto& member_ids = cluster_map_.shards(shard_id).server_ids();
  const Duration deadline = world_.get_elapsed_time() + timeout;
  for (int attempt_count = 0; world_.get_elapsed_time() < deadline; ++attempt_count) {
    std::optional<proto::Message> reply;
    bool is_closed = false;
    const auto connection = request_process_->connect(
        {.address = get_server(member_ids[attempt_count % member_ids.size()]).get_address(),
         .service_id = shard_id});
    connection->set_handlers({[&](proto::Message message) { reply = std::move(message); },
                              [&](const Error&) { is_closed = true; }});
    connection->send_message(request);
    if (world_.run_until([&] { return reply || is_closed; }, kReplyTimeout) && reply &&
        !reply->has_not_leader()) {
      return std::move(*reply);
    }
    run_for(kRetryInterval);
  }
  return make_error(std::errc::timed_out, "shard_id={} did not answer {}", shard_id,
                    request.ShortDebugString());
}

Result<proto::SessionState> SimulatedCluster::query_session(SessionId session_id) {
  proto::Message request;
  request.mutable_query_session()->set_session_id(session_id);
  ASSIGN_OR_RETURN(const proto::Message reply, send_request(get_shard_id(session_id), request));
  if (!reply.has_session_state()) {
    return make_error(std::errc::protocol_error, "unexpected reply {}", reply.ShortDebugString());
  }
  return reply.session_state();
}

void SimulatedCluster::crash_all_servers(CrashKind kind) {
  for (SimulatedHost& server : servers_) {
    server.crash_host(kind);
  }
}

void SimulatedCluster::restart_all_servers() {
  for (SimulatedHost& server : servers_) {
    server.restart_host();
  }
}

void SimulatedCluster::add_server(ServerId server_id) {
  std::vector<ShardId> shard_ids;
  for (ShardId shard_id = 0; shard_id < options_.shard_count; ++shard_id) {
    if (std::ranges::count(cluster_map_.shards(shard_id).server_ids(), server_id) > 0) {
      shard_ids.push_back(shard_id);
    }
  }
  const auto make_node = [this, server_id](SimulatedProcess& process, HostedService& service) {
    service.shard_node =
        make_shard_node(process, *service.log, *service.store,
                        {.cluster_map = cluster_map_,
                         .server_id = server_id,
                         .shard_id = process.get_options().service_id,
                         .server_capacity_bytes = options_.server_capacity_bytes,
                         .get_disk_headroom_bytes = options_.disk_headroom_getters[server_id],
                         .cache_bytes = options_.shard_cache_bytes,
                         .replica = options_.replica_options});
  };
  servers_.emplace_back(
      world_, make_process_options(cluster_map_.server_addresses(server_id), proto::ROLE_SERVER),
      shard_ids, options_.log_options, make_node);
}

void SimulatedCluster::add_edge(uint32_t site_index, const std::string& address) {
  add_to_site(site_index, address);
  const auto make_node = [this](SimulatedProcess& process, HostedService& service) {
    service.edge_node = make_edge_node(process, *service.log, options_.edge_options);
  };
  edges_.emplace_back(world_, make_process_options(address, proto::ROLE_EDGE),
                      std::vector<uint32_t>{0}, options_.log_options, make_node);
}

void SimulatedCluster::add_to_site(uint32_t site_index, const std::string& address) {
  site_addresses_.at(site_index).push_back(address);
  for (const std::string& server_address : cluster_map_.server_addresses()) {
    get_network().set_link(address, server_address, options_.wan_link);
  }
}

ProcessOptions SimulatedCluster::make_process_options(const std::string& address,
                                                      proto::Role role) {
  ProcessOptions options{.address = address};
  // All hosts of one role share a credential.
  options.credential.set_credential_id(role);
  options.credential.set_name(proto::Role_Name(role));
  options.credential.set_role(role);
  options.credential.set_may_act_as_root(role == proto::ROLE_CLIENT);
  const int64_t max_drift_ppm = options_.max_clock_drift_ppm;
  options.clock_drift_ppm =
      static_cast<int64_t>(world_.get_random().draw_between(0, 2 * max_drift_ppm)) - max_drift_ppm;
  return options;
}

}  // namespace epochfs
