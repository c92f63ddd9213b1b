#include "simulated_cluster/simulated_cluster.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "client/link/reply_error.h"
#include "model/cluster_map.h"
#include "support/file_damage.h"

namespace epochfs {
namespace {

constexpr Duration kReplyTimeout = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::milliseconds(50);

std::string get_server_address(size_t server_id) { return fmt::format("server-{}:1", server_id); }

std::string get_edge_address(uint32_t site_index, size_t edge_index) {
  return fmt::format("edge-{}-{}:1", site_index, edge_index);
}

proto::ClusterMap make_cluster_map(const SimulatedClusterOptions& options) {
  proto::ClusterMap map;
  for (ServerId server_id = 0; server_id < options.server_count; ++server_id) {
    map.add_server_addresses(get_server_address(server_id));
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
    site.set_edge_replica_count(options.edge_replica_count);
    for (uint32_t edge_index = 0; edge_index < options.edge_count; ++edge_index) {
      site.add_edge_addresses(get_edge_address(site_index, edge_index));
    }
  }
  map.set_lease_duration_ms(options.lease_duration / std::chrono::milliseconds(1));
  map.set_format_version(options.format_version);
  map.set_rebuild_delay_ms(options.rebuild_delay / std::chrono::milliseconds(1));
  map.set_bootstrap_server_count(options.server_count);
  map.set_bootstrap_shard_count(options.shard_count);
  map.set_capacity_bytes(options.capacity_bytes);
  return map;
}

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulatedClusterOptions& options)
    : options_(options),
      cluster_map_(make_cluster_map(options)),
      world_(options.seed),
      site_addresses_(options.site_count),
      edges_(options.site_count) {
  world_.get_scheduler().set_work_costs(options.work_costs);
  get_network().set_default_link(options.lan_link);
  for (ServerId server_id = 0; server_id < options.server_count + options.spare_server_count;
       ++server_id) {
    add_server();
  }
  for (uint32_t site_index = 0; site_index < options.site_count; ++site_index) {
    for (uint32_t edge_index = 0; edge_index < get_edge_count(); ++edge_index) {
      add_edge(site_index);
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
  options.client.server_addresses.clear();
  for (const SimulatedHost& server : servers_) {
    options.client.server_addresses.push_back(server.get_address());
  }
  options.client.client_name = name;
  options.client.site_name = cluster_map_.sites(options.site_index).name();
  return clients_.emplace_back(world_, world_.add_process(std::move(process_options)),
                               std::move(options.client), std::move(options.callbacks));
}

std::string SimulatedCluster::get_cache_path(const std::string& name) {
  if (!cache_directory_) {
    cache_directory_.emplace();
  }
  return *cache_paths_.insert(cache_directory_->get_path() / name).first;
}

void SimulatedCluster::schedule_cache_damage(Duration duration) {
  SeededRandom random(options_.seed);
  for (uint64_t count = random.draw_below(8); count > 0; --count) {
    const Duration delay = random.draw_duration(Duration(0), duration);
    world_.schedule_task(delay, [this, seed = random.draw_number()] {
      SeededRandom damage_random(seed);
      for (const std::string& path : cache_paths_) {
        damage_random_file(path, damage_random);
      }
    });
  }
}

SimulatedProcess& SimulatedCluster::add_raw_client() {
  return world_.add_process(
      make_process_options(fmt::format("raw-client-{}", raw_client_count_++), proto::ROLE_CLIENT));
}

SimulatedHost& SimulatedCluster::get_edge(uint32_t site_index, uint32_t edge_index) {
  return edges_.at(site_index).at(edge_index);
}

SimulatedHost* SimulatedCluster::find_host(const std::string& address) {
  const auto host = hosts_.find(address);
  return host == hosts_.end() ? nullptr : host->second;
}

std::optional<ServerId> SimulatedCluster::find_leader(ShardId shard_id) const {
  for (ServerId server_id = 0; server_id < servers_.size(); ++server_id) {
    const server::ShardNode* replica = servers_[server_id].find_replica(shard_id);
    if (replica != nullptr && replica->is_leader()) {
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
  const Duration deadline = world_.get_elapsed_time() + timeout;
  for (int attempt_count = 0; world_.get_elapsed_time() < deadline; ++attempt_count) {
    std::optional<proto::Message> reply;
    bool is_closed = false;
    const auto connection = request_process_->connect(
        {.address = get_server((shard_id + attempt_count) % servers_.size()).get_address(),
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

void SimulatedCluster::add_server() {
  const ServerId server_id = servers_.size();
  const std::string address = get_server_address(server_id);
  const auto capacity = options_.server_capacity_overrides.find(server_id);
  servers_.emplace_back(
      world_, make_process_options(address, proto::ROLE_SERVER), options_.log_options,
      server::ShardNodeOptions{
          .file_map = cluster_map_,
          .server_id = server_id,
          .server_capacity_bytes = capacity == options_.server_capacity_overrides.end()
                                       ? options_.server_capacity_bytes
                                       : capacity->second,
          .get_disk_headroom_bytes = options_.disk_headroom_getters[server_id],
          .cache_bytes = options_.shard_cache_bytes,
          .slice_record_count = options_.slice_record_count,
          .leases = options_.lease_table_options,
          .packs = options_.pack_options,
          .replica = options_.replica_options,
          .on_batch_committed = options_.on_batch_committed,
          .may_create_snapshots = true});
  hosts_[address] = &servers_.back();
  if (options_.delta_cache_bytes != 0) {
    servers_.back().start_cache_service({{.path = get_cache_path(servers_.back().get_address()),
                                          .capacity_bytes = options_.delta_cache_bytes},
                                         proto::ROLE_SERVER});
  }
}

void SimulatedCluster::add_edge(uint32_t site_index) {
  const std::string address = get_edge_address(site_index, edges_.at(site_index).size());
  add_to_site(site_index, address);
  edges_[site_index].emplace_back(world_, make_process_options(address, proto::ROLE_EDGE),
                                  options_.log_options, options_.edge_options);
  hosts_[address] = &edges_[site_index].back();
  if (options_.office_cache_bytes != 0) {
    hosts_[address]->start_cache_service(
        {{.path = get_cache_path(address), .capacity_bytes = options_.office_cache_bytes}});
  }
}

Result<proto::MembershipStatus> SimulatedCluster::change_membership(
    const proto::MembershipRequest& request) {
  proto::Message message;
  *message.mutable_membership_request() = request;
  ASSIGN_OR_RETURN(const proto::Message reply, send_request(kRootShardId, std::move(message)));
  if (!reply.has_membership_status()) {
    return tl::unexpected(client::get_reply_error(reply));
  }
  return reply.membership_status();
}

Result<proto::MembershipStatus> SimulatedCluster::wait_until_settled(Duration timeout) {
  const Duration deadline = world_.get_elapsed_time() + timeout;
  while (true) {
    // The controller must first have probed any new server.
    run_for(std::chrono::seconds(2));
    ASSIGN_OR_RETURN(proto::MembershipStatus status, change_membership({}));
    if (status.is_settled()) {
      return status;
    }
    if (world_.get_elapsed_time() > deadline) {
      return make_error(std::errc::timed_out, "the placement does not settle: {}",
                        status.ShortDebugString());
    }
  }
}

void SimulatedCluster::add_to_site(uint32_t site_index, const std::string& address) {
  site_addresses_.at(site_index).push_back(address);
  for (const SimulatedHost& server : servers_) {
    get_network().set_link(address, server.get_address(), options_.wan_link);
  }
}

ProcessOptions SimulatedCluster::make_process_options(const std::string& address,
                                                      proto::Role role) {
  ProcessOptions options{.address = address};
  // Each edge has its own credential. The other hosts share that of their role.
  constexpr uint64_t kFirstEdgeCredentialId = 1'000'000;
  options.credential.set_credential_id(role == proto::ROLE_EDGE
                                           ? kFirstEdgeCredentialId + hosts_.size()
                                           : static_cast<uint64_t>(role));
  options.credential.set_name(proto::Role_Name(role));
  options.credential.set_role(role);
  options.credential.set_may_act_as_root(role == proto::ROLE_CLIENT);
  const int64_t max_drift_ppm = options_.max_clock_drift_ppm;
  options.clock_drift_ppm =
      static_cast<int64_t>(world_.get_random().draw_between(0, 2 * max_drift_ppm)) - max_drift_ppm;
  return options;
}

}  // namespace epochfs
