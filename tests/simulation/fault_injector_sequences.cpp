// The faults of FaultInjector that combine several steps, which independent faults seldom align.
#include <algorithm>
#include <array>
#include <utility>

#include "base/probe.h"
#include "simulation/fault_injector.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr Duration kMaxReplicaLag = seconds(4);
constexpr Duration kMaxRestartDelay = milliseconds(500);
// Longer than any timeout of the servers, except the default `rebuild_delay`.
constexpr Duration kMaxOutage = seconds(40);
constexpr Duration kPollInterval = milliseconds(20);
constexpr Duration kMinLeaseDuration = seconds(1);

}  // namespace

// Just under half of a shard's replicas miss some commits. Then they form a majority with a replica
// that has lost those commits, while all replicas that have them are unreachable.
void FaultInjector::form_stale_majority() {
  const auto& placement = random_.draw_element(cluster_.get_cluster_map().shards()).server_ids();
  std::vector<std::string> addresses;
  for (const ServerId server_id : placement) {
    addresses.push_back(cluster_.get_server(server_id).get_address());
  }
  const auto restorable = std::ranges::find_if(
      addresses, [this](const std::string& address) { return backups_.contains(address); });
  if (restorable == addresses.end()) {
    return;
  }
  StaleMajority majority{.restored_address = *restorable};
  addresses.erase(restorable);
  std::ranges::rotate(addresses,
                      addresses.begin() + static_cast<int>(random_.draw_below(addresses.size())));
  const auto first_intact = addresses.begin() + (placement.size() / 2);
  majority.lagging_addresses.assign(addresses.begin(), first_intact);
  majority.intact_addresses.assign(first_intact, addresses.end());

  // Sometimes the backup records the intact replicas as absent, and predates their return.
  const Duration rebuild_delay = scenario_.cluster.rebuild_delay;
  const bool has_absence = rebuild_delay < kMaxOutage && random_.draw_chance(50);
  const Duration absence = has_absence ? rebuild_delay : Duration(0);
  if (has_absence) {
    make_unreachable(majority.intact_addresses, absence);
  }
  schedule_step(absence, [this, majority, has_absence] {
    backups_[majority.restored_address] = hosts_.at(majority.restored_address)->back_up_disk();
    const Duration delay =
        has_absence ? random_.draw_duration(Duration(0), kMaxReplicaLag) : Duration(0);
    schedule_step(delay, [this, majority] { restore_behind_lag(majority); });
  });
}

void FaultInjector::restore_behind_lag(const StaleMajority& majority) {
  const Duration lag = random_.draw_duration(milliseconds(100), kMaxReplicaLag);
  make_unreachable(majority.lagging_addresses, lag);
  schedule_step(lag, [this, majority] {
    PROBE("simulation.stale_majority");
    const Duration outage = random_.draw_chance(50)
                                ? draw_fault_duration()
                                : random_.draw_duration(kMaxOutage / 2, kMaxOutage);
    make_unreachable(majority.intact_addresses, outage);
    lose_disk(majority.restored_address, random_.draw_duration(Duration(0), kMaxRestartDelay));
    postpone_end(outage);
  });
}

// The new leader knows nothing of the last renewal, and the client cannot repeat it.
void FaultInjector::fail_over_without_client() {
  // The fault waits for a client with unsaved mutations, because that one has something to lose.
  const auto unsaved = std::ranges::find_if(clients_, [](WorkloadClient& workload_client) {
    const TestClient& candidate = workload_client.get_test_client();
    return candidate.is_running() &&
           candidate.get_status().accepted_sequence > candidate.get_status().saved_sequence;
  });
  if (unsaved == clients_.end()) {
    world_.schedule_task(kPollInterval, [this] {
      if (!is_stopped_) {
        fail_over_without_client();
      }
    });
    return;
  }
  TestClient& client = unsaved->get_test_client();
  const Duration timeout = scenario_.get_session_timeout();
  cut_network([this, &client] { cluster_.isolate_host(client.get_address()); },
              random_.draw_duration(timeout, 2 * timeout));
  if (const auto leader_id = cluster_.find_leader(get_shard_id(client.get_status().session_id))) {
    crash_node(cluster_.get_server(*leader_id).get_address(), CrashKind::kKill,
               draw_fault_duration());
  }
}

// The session of a running client expires while its edges are reachable.
void FaultInjector::start_interrupted_recovery() {
  WorkloadClient& client = random_.draw_element(clients_);
  std::vector<std::string> server_addresses;
  server_addresses.reserve(cluster_.get_server_count());
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    server_addresses.push_back(cluster_.get_server(server_id).get_address());
  }
  const std::string address = client.get_test_client().get_address();
  cut_network([=, this] { cluster_.get_network().cut_between({address}, server_addresses); },
              (2 * scenario_.get_session_timeout()) + draw_fault_duration());
  recovering_clients_.push_back(&client);
}

// The site is cut off in the middle of the recovery, and its clients reconnect to fenced edges.
void FaultInjector::interrupt_recovery() {
  if (is_stopped_) {
    return;
  }
  for (WorkloadClient* client : std::exchange(recovering_clients_, {})) {
    PROBE("simulation.recovery_interrupted");
    const uint32_t site_index = client->get_site_index();
    TRACE_SIMULATION(spdlog::level::debug, world_, "site_index={} is cut", site_index);
    cut_network([this, site_index] { cluster_.cut_site(site_index); }, draw_fault_duration());
    cluster_.get_network().reset_connections(client->get_test_client().get_address());
  }
}

// An administrator edits the cluster file of some or all servers, and restarts them.
void FaultInjector::change_settings() {
  const Duration initial_duration = scenario_.cluster.lease_duration;
  const std::array lease_durations = {std::max(initial_duration / 4, kMinLeaseDuration),
                                      initial_duration / 2, initial_duration, 2 * initial_duration};
  const Duration lease_duration = random_.draw_element(lease_durations);
  const Duration rebuild_delay = scenario_.cluster.rebuild_delay * random_.draw_between(1, 2);
  const uint64_t server_percent = random_.draw_chance(50) ? 100 : 50;
  for (ServerId server_id = 0; server_id < cluster_.get_server_count(); ++server_id) {
    if (!random_.draw_chance(server_percent)) {
      continue;
    }
    SimulatedHost& server = cluster_.get_server(server_id);
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} gets lease_duration_ms={}",
                     server.get_address(), lease_duration / milliseconds(1));
    proto::ClusterMap& file_map = server.get_server_options().file_map;
    file_map.set_lease_duration_ms(lease_duration / milliseconds(1));
    file_map.set_rebuild_delay_ms(rebuild_delay / milliseconds(1));
    crash_node(server.get_address(), CrashKind::kKill,
               random_.draw_duration(Duration(0), kMaxRestartDelay));
  }
  if (random_.draw_chance(50)) {
    const std::string address = random_.draw_element(clients_).get_test_client().get_address();
    cut_network([this, address] { cluster_.isolate_host(address); },
                2 * scenario_.get_session_timeout());
  }
}

// Repeats until the faults end. The clients have time to renew their leases between two cuts.
void FaultInjector::schedule_short_isolation() {
  const Duration lease_duration = scenario_.cluster.lease_duration;
  world_.schedule_task(
      random_.draw_duration(lease_duration / 2, lease_duration), [this, lease_duration] {
        if (is_stopped_) {
          return;
        }
        // The fastest clock must also measure less than the lease.
        const Duration max_duration =
            lease_duration -
            (lease_duration * (scenario_.cluster.max_clock_drift_ppm + 1000) / 1'000'000);
        const Duration duration = random_.draw_duration(max_duration * 9 / 10, max_duration);
        WorkloadClient& client = random_.draw_element(clients_);
        const bool is_site_cut = random_.draw_chance(50);
        PROBE("simulation.fault.short_isolation");
        TRACE_SIMULATION(spdlog::level::debug, world_,
                         "fault=short_isolation duration_ms={} address={} is_site_cut={}",
                         duration / milliseconds(1), client.get_test_client().get_address(),
                         is_site_cut);
        cut_network(
            [this, &client, is_site_cut] {
              if (is_site_cut) {
                cluster_.cut_site(client.get_site_index());
              } else {
                cluster_.isolate_host(client.get_test_client().get_address());
              }
            },
            duration);
        world_.schedule_task(duration, [this] { schedule_short_isolation(); });
      });
}

void FaultInjector::make_unreachable(const std::vector<std::string>& addresses, Duration duration) {
  for (const std::string& address : addresses) {
    if (random_.draw_chance(50)) {
      crash_node(address, CrashKind::kPowerLoss, duration);
    } else {
      TRACE_SIMULATION(spdlog::level::debug, world_, "{} is isolated", address);
      cut_network([this, address] { cluster_.isolate_host(address); }, duration);
    }
  }
}

void FaultInjector::schedule_step(Duration delay, Task step) {
  postpone_end(delay + Duration(1));
  world_.schedule_task(delay, [this, step = std::move(step)] {
    if (!is_stopped_) {
      step();
    }
  });
}

void FaultInjector::postpone_end(Duration remaining_duration) {
  end_time_ = std::clamp(world_.get_elapsed_time() + remaining_duration, end_time_,
                         scenario_.duration + kMaxOutage);
}

}  // namespace epochfs
