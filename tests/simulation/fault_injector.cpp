// Decides which fault strikes which node, and when.
#include "simulation/fault_injector.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "proto/message.pb.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

using proto::Message;
using std::chrono::milliseconds;

constexpr Duration kMaxTriggerDelay = milliseconds(4);
// A cut must outlast the session by this much for the servers to revoke leases without the edges.
constexpr Duration kEdgeRecoveryDelay = std::chrono::seconds(2);
constexpr std::array kTriggers = {
    Message::kOpenSession,       Message::kCommitRequest,      Message::kCommitRequest,
    Message::kCommitReply,       Message::kShardRequest,       Message::kShardReply,
    Message::kShardNotification, Message::kEdgeAppend,         Message::kEdgeProgress,
    Message::kSetEdgeAttachment, Message::kEdgeRecoverRequest, Message::kEdgeRecoverReply,
    Message::kPeerRequest,       Message::kPeerRequest,        Message::kPeerReply};
constexpr std::array kFaultNames = {"crash",
                                    "pause",
                                    "isolation",
                                    "one_way_cut",
                                    "pair_cut",
                                    "connection_reset",
                                    "clock_step",
                                    "disk_loss",
                                    "server_loss",
                                    "client_shutdown",
                                    "site_cut",
                                    "site_power_loss",
                                    "cluster_restart",
                                    "stale_majority",
                                    "isolated_failover",
                                    "interrupted_recovery",
                                    "setting_change",
                                    "latent_damage"};

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, const Scenario& scenario,
                             std::deque<WorkloadClient>& clients, ClientFactory add_client)
    : cluster_(cluster),
      world_(cluster.get_world()),
      random_(world_.get_random()),
      scenario_(scenario),
      clients_(clients),
      add_client_(std::move(add_client)),
      message_faults_(world_, scenario, std::bind_front(&FaultInjector::inject_fault, this)),
      end_time_(scenario.duration),
      remaining_site_strike_count_(scenario.fault_count / 2) {
  register_hosts();
  for (uint32_t index = 0; index < scenario.fault_count; ++index) {
    schedule_fault();
  }
  if (scenario.has_short_isolations) {
    schedule_short_isolation();
  }
}

DeliveryFault FaultInjector::draw_delivery_fault(const Transmission& transmission) {
  loss_declarer_.observe_message(transmission);
  const Message& message = transmission.message;
  // The controller's periodic probes would use up the triggers that are meant for commits.
  if (message.peer_request().has_shard_probe() || message.peer_reply().has_shard_report()) {
    return {};
  }
  if (message.has_edge_recover_reply() && !recovering_clients_.empty() && random_.draw_chance(50)) {
    world_.schedule_task(Duration(0), [this] { interrupt_recovery(); });
  }
  const auto trigger = triggers_.find(message.body_case());
  if (trigger != triggers_.end() && random_.draw_chance(50)) {
    triggers_.erase(trigger);
    const std::string& address =
        (random_.draw_chance(50) ? transmission.sender : *transmission.receiver)
            .get_options()
            .address;
    world_.schedule_task(random_.draw_duration(Duration(0), kMaxTriggerDelay),
                         [this, address] { inject_fault(address); });
  }
  const DeliveryFault fault = message_faults_.draw_fault(transmission);
  if (fault.delay != Duration(0) || fault.is_connection_reset) {
    record_outage(fault.delay);
  }
  return fault;
}

void FaultInjector::observe_edge_save(const std::string& client_address) {
  if (remaining_site_strike_count_ > 0 && random_.draw_chance(25)) {
    --remaining_site_strike_count_;
    world_.schedule_task(Duration(0), [this, client_address] { strike_site(client_address); });
  }
}

void FaultInjector::stop_faults() {
  TRACE_SIMULATION(spdlog::level::debug, world_, "all faults end");
  is_stopped_ = true;
  message_faults_.stop_faults();
  for (const auto& [id, undo] : std::exchange(pending_undos_, {})) {
    undo();
  }
  std::vector<ServerId> lost_ids;
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    if (lost_addresses_.contains(cluster_.get_server(server_id).get_address())) {
      lost_ids.push_back(server_id);
    }
  }
  loss_declarer_.start_declarations(std::move(lost_ids));
}

void FaultInjector::restart_surviving_servers() {
  TRACE_SIMULATION(spdlog::level::debug, world_, "the surviving servers restart");
  loss_declarer_.stop_declarations();
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    crash_node(cluster_.get_server(server_id).get_address(), CrashKind::kPowerLoss, Duration(0));
  }
}

void FaultInjector::register_hosts() {
  const auto register_group = [this](const std::vector<SimulatedHost*>& hosts, size_t copy_count) {
    const size_t first_index = random_.draw_below(hosts.size());
    for (size_t index = 0; index < hosts.size(); ++index) {
      SimulatedHost* host = hosts[(first_index + index) % hosts.size()];
      hosts_[host->get_address()] = host;
      if (index < (copy_count - 1) / 2) {
        backups_[host->get_address()];
      }
    }
  };
  const SimulatedClusterOptions& options = scenario_.cluster;
  std::vector<SimulatedHost*> hosts;
  hosts.reserve(options.server_count);
  for (ServerId server_id = 0; server_id < options.server_count; ++server_id) {
    hosts.push_back(&cluster_.get_server(server_id));
  }
  register_group(hosts, std::min(options.server_count, options.replica_count));
  for (ServerId server_id = options.server_count; server_id < cluster_.get_server_count();
       ++server_id) {
    hosts_[cluster_.get_server(server_id).get_address()] = &cluster_.get_server(server_id);
  }
  for (uint32_t site_index = 0; site_index < options.site_count; ++site_index) {
    for (uint32_t index = options.edge_count; index < cluster_.get_edge_count(); ++index) {
      SimulatedHost& edge = cluster_.get_edge(site_index, index);
      hosts_[edge.get_address()] = &edge;
    }
  }
  for (uint32_t site_index = 0; site_index < options.site_count && options.edge_count > 0;
       ++site_index) {
    hosts.clear();
    for (uint32_t edge_index = 0; edge_index < options.edge_count; ++edge_index) {
      hosts.push_back(&cluster_.get_edge(site_index, edge_index));
    }
    register_group(hosts, hosts.size());
  }
}

void FaultInjector::schedule_fault() {
  world_.schedule_task(random_.draw_duration(Duration(0), scenario_.duration), [this] {
    if (random_.draw_chance(50)) {
      inject_fault(draw_address());
    } else {
      triggers_.insert(random_.draw_element(kTriggers));
    }
    if (!backups_.empty() && random_.draw_chance(50)) {
      auto& [address, backup] = random_.draw_element(backups_);
      TRACE_SIMULATION(spdlog::level::debug, world_, "backup of {}", address);
      backup = hosts_.at(address)->back_up_disk();
    }
  });
}

void FaultInjector::inject_fault(const std::string& address) {
  if (is_stopped_) {
    return;
  }
  const FaultKind kind = random_.draw_element(scenario_.faults);
  const Duration duration = draw_fault_duration();
  const std::string other_address = draw_address();
  const auto site_index = static_cast<uint32_t>(random_.draw_below(scenario_.cluster.site_count));
  const char* name = kFaultNames.at(static_cast<size_t>(kind));
  ++get_probe_counter(fmt::format("simulation.fault.{}", name));
  TRACE_SIMULATION(spdlog::level::debug, world_,
                   "fault={} duration_ms={} address={} other_address={} site_index={}", name,
                   duration / milliseconds(1), address, other_address, site_index);
  SimulatedNetwork& network = cluster_.get_network();
  switch (kind) {
    case FaultKind::kCrash:
      return crash_node(address, random_.draw_chance(50) ? CrashKind::kKill : CrashKind::kPowerLoss,
                        duration);
    case FaultKind::kLatentDamage:
      return damage_stores();
    case FaultKind::kPause:
      return pause_node(address, duration);
    case FaultKind::kIsolation:
      return cut_network([this, address] { cluster_.isolate_host(address); }, duration);
    case FaultKind::kOneWayCut:
      return cut_network([=, &network] { network.cut_one_way(address, other_address); }, duration);
    case FaultKind::kPairCut:
      return cut_network([=, &network] { network.cut_between({address}, {other_address}); },
                         duration);
    case FaultKind::kConnectionReset:
      return network.reset_connections(address);
    case FaultKind::kClockStep:
      return step_wall_clock(address);
    case FaultKind::kDiskLoss:
      return lose_disk(backups_.empty() ? address : random_.draw_element(backups_).first, duration);
    case FaultKind::kServerLoss:
      return lose_server();
    case FaultKind::kClientShutdown:
      return shut_down_client(address, duration);
    case FaultKind::kSiteCut:
      return cut_network([this, site_index] { cluster_.cut_site(site_index); }, duration);
    case FaultKind::kSitePowerLoss:
      return cut_site_power(site_index, duration);
    case FaultKind::kStaleMajority:
      return form_stale_majority();
    case FaultKind::kIsolatedFailover:
      return fail_over_without_client();
    case FaultKind::kInterruptedRecovery:
      return start_interrupted_recovery();
    case FaultKind::kSettingChange:
      return change_settings();
    case FaultKind::kClusterRestart:
      for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
        crash_node(cluster_.get_server(server_id).get_address(), CrashKind::kPowerLoss,
                   random_.draw_duration(duration / 2, duration));
      }
  }
}

void FaultInjector::strike_site(const std::string& client_address) {
  const WorkloadClient* client = find_running_client(client_address);
  if (is_stopped_ || client == nullptr) {
    return;
  }
  PROBE("simulation.fault.site_strike");
  const uint32_t site_index = client->get_site_index();
  if (random_.draw_chance(40)) {
    TRACE_SIMULATION(spdlog::level::debug, world_, "site_index={} is cut", site_index);
    cut_network([this, site_index] { cluster_.cut_site(site_index); },
                kEdgeRecoveryDelay + scenario_.get_session_timeout() + draw_fault_duration());
    if (random_.draw_chance(50)) {
      return;
    }
  }
  crash_node(client_address, CrashKind::kPowerLoss, draw_fault_duration());
  for (uint32_t edge_index = 0; edge_index < cluster_.get_edge_count(); ++edge_index) {
    const std::string& address = cluster_.get_edge(site_index, edge_index).get_address();
    if (random_.draw_chance(70)) {
      crash_node(address, CrashKind::kPowerLoss, draw_fault_duration());
    }
    if (random_.draw_chance(50)) {
      lose_disk(address, draw_fault_duration());
    }
  }
}

bool FaultInjector::is_server(const std::string& address) const {
  return std::ranges::count(cluster_.get_cluster_map().server_addresses(), address) > 0;
}

WorkloadClient* FaultInjector::find_running_client(const std::string& address) {
  for (WorkloadClient& client : clients_) {
    if (client.get_test_client().is_running() &&
        client.get_test_client().get_address() == address) {
      return &client;
    }
  }
  return nullptr;
}

std::string FaultInjector::draw_address() {
  TestClient& client = random_.draw_element(clients_).get_test_client();
  if (client.is_running() && random_.draw_chance(50)) {
    return client.get_address();
  }
  return random_.draw_element(hosts_).first;
}

Duration FaultInjector::draw_fault_duration() {
  const std::array<Duration, 3> limits = {milliseconds(300), scenario_.cluster.lease_duration,
                                          3 * scenario_.get_session_timeout()};
  return random_.draw_duration(milliseconds(1), random_.draw_element(limits));
}

}  // namespace epochfs
