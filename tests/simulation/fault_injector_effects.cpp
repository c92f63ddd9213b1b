// The individual faults of FaultInjector, and how each one ends.
#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "simulation/fault_injector.h"
#include "simulation/trace.h"

namespace epochfs {
namespace {

constexpr Duration kMaxClockStep = std::chrono::hours(1);
// Unlike the other faults, a long task does not end in stop_faults.
constexpr Duration kMaxBusyDuration = std::chrono::seconds(5);
// The documented delay of calls after the failure of a server.
constexpr Duration kRecoveryDuration = std::chrono::seconds(2);

}  // namespace

void FaultInjector::crash_node(const std::string& address, CrashKind kind, Duration duration) {
  if (const auto entry = hosts_.find(address); entry != hosts_.end()) {
    SimulatedHost& host = *entry->second;
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} crashes", address);
    host.crash_host(kind);
    schedule_undo(duration, [this, &host] {
      if (!lost_addresses_.contains(host.get_address())) {
        TRACE_SIMULATION(spdlog::level::debug, world_, "{} restarts", host.get_address());
        host.restart_host();
      }
    });
  } else if (WorkloadClient* client = find_running_client(address)) {
    // A client that lost its disk does not know its previous session.
    const SessionId session_id =
        random_.draw_chance(50) ? client->get_test_client().get_status().session_id : 0;
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} crashes", address);
    client->get_test_client().crash_client(kind);
    schedule_undo(duration, [this, session_id, home_index = client->get_home_index()] {
      add_client_(home_index, session_id);
    });
  }
}

void FaultInjector::pause_node(const std::string& address, Duration duration) {
  if (const auto entry = hosts_.find(address); entry != hosts_.end() && random_.draw_chance(30)) {
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} is busy instead", address);
    record_outage(std::min(duration, kMaxBusyDuration));
    entry->second->occupy_threads(std::min(duration, kMaxBusyDuration));
  } else if (entry != hosts_.end()) {
    entry->second->pause_host();
    schedule_undo(duration, [host = entry->second] { host->resume_host(); });
  } else if (WorkloadClient* client = find_running_client(address)) {
    SimulatedProcess& process = client->get_test_client().get_process();
    process.pause_process();
    schedule_undo(duration, [&process] { process.resume_process(); });
  }
}

void FaultInjector::lose_disk(const std::string& address, Duration duration) {
  if (!backups_.contains(address)) {
    return;
  }
  const bool is_wiped = random_.draw_chance(30);
  crash_node(address, CrashKind::kPowerLoss, duration);
  TRACE_SIMULATION(spdlog::level::debug, world_, "{} gets an {} disk", address,
                   is_wiped ? "empty" : "old");
  hosts_.at(address)->replace_disk(is_wiped ? SimulatedHost::Disk() : backups_.at(address));
}

// Where disks are lost too, only the minority that may lose its disks gets damage.
void FaultInjector::damage_stores() {
  const bool loses_disks = std::ranges::any_of(scenario_.faults, [](FaultKind kind) {
    return kind == FaultKind::kDiskLoss || kind == FaultKind::kServerLoss ||
           kind == FaultKind::kStaleMajority;
  });
  if (std::min(scenario_.cluster.server_count, scenario_.cluster.replica_count) < 3) {
    return;
  }
  // A leader restarts whenever it needs a damaged key, which may be during another fault.
  record_outage(scenario_.cluster.lease_duration);
  const auto shard_id = static_cast<ShardId>(random_.draw_below(scenario_.cluster.shard_count));
  for (const auto& [address, host] : hosts_) {
    if (is_server(address) && (!loses_disks || backups_.contains(address))) {
      store_damager_.damage_store(*host, shard_id);
    }
  }
}

void FaultInjector::lose_server() {
  if (backups_.empty()) {
    return;
  }
  // A new group needs all its members once.
  for (ShardId shard_id = 0; shard_id < scenario_.cluster.shard_count; ++shard_id) {
    if (!cluster_.find_leader(shard_id)) {
      return;
    }
  }
  if (const std::string& address = random_.draw_element(backups_).first; is_server(address)) {
    PROBE("simulation.server_lost_for_good");
    TRACE_SIMULATION(spdlog::level::debug, world_, "{} is lost for good", address);
    record_outage(Duration(0));
    lost_addresses_.insert(address);
    hosts_.at(address)->crash_host(CrashKind::kPowerLoss);
  }
}

void FaultInjector::shut_down_client(const std::string& address, Duration duration) {
  if (WorkloadClient* client = find_running_client(address)) {
    client->start_shutdown();
    schedule_undo(duration,
                  [this, home_index = client->get_home_index()] { add_client_(home_index, 0); });
  }
}

void FaultInjector::cut_network(Task apply_cut, Duration duration) {
  apply_cut();
  const uint64_t cut_id = ++last_id_;
  active_cuts_.emplace(cut_id, std::move(apply_cut));
  schedule_undo(duration, [this, cut_id] {
    active_cuts_.erase(cut_id);
    cluster_.heal_all_cuts();
    for (const auto& [id, apply_other_cut] : active_cuts_) {
      apply_other_cut();
    }
  });
}

void FaultInjector::cut_site_power(uint32_t site_index, Duration duration) {
  for (uint32_t edge_index = 0; edge_index < cluster_.get_edge_count(); ++edge_index) {
    const std::string& address = cluster_.get_edge(site_index, edge_index).get_address();
    crash_node(address, CrashKind::kPowerLoss, random_.draw_duration(duration / 2, duration));
  }
  for (WorkloadClient& client : clients_) {
    if (client.get_site_index() == site_index && random_.draw_chance(70)) {
      crash_node(client.get_test_client().get_address(), CrashKind::kPowerLoss, duration);
    }
  }
}

void FaultInjector::step_wall_clock(const std::string& address) {
  const Duration step = random_.draw_duration(Duration(0), 2 * kMaxClockStep) - kMaxClockStep;
  if (const auto entry = hosts_.find(address); entry != hosts_.end()) {
    entry->second->step_wall_clock(step);
  } else if (WorkloadClient* client = find_running_client(address)) {
    client->get_test_client().get_process().step_wall_clock(step);
  }
}

void FaultInjector::record_outage(Duration duration) {
  const Duration time = world_.get_elapsed_time();
  if (time > outage_end_time_) {
    outage_start_time_ = time;
  }
  outage_end_time_ = std::max(outage_end_time_, time + duration + kRecoveryDuration);
  longest_outage_ = std::max(longest_outage_, outage_end_time_ - outage_start_time_);
}

void FaultInjector::schedule_undo(Duration duration, Task undo) {
  record_outage(duration);
  const uint64_t undo_id = ++last_id_;
  pending_undos_.emplace(undo_id, std::move(undo));
  world_.schedule_task(duration, [this, undo_id] {
    if (const auto node = pending_undos_.extract(undo_id)) {
      node.mapped()();
    }
  });
}

}  // namespace epochfs
