#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "proto/message.pb.h"
#include "simulation/loss_declarer.h"
#include "simulation/message_faults.h"
#include "simulation/scenario.h"
#include "simulation/store_damager.h"
#include "simulation/workload_client.h"

namespace epochfs {

// Injects the faults of a scenario, each for a random duration, and replaces crashed clients. Disks
// are lost only on a fixed minority of the replicas and of each site's edges, as P1 requires.
class FaultInjector {
 public:
  using ClientFactory = std::function<void(uint32_t home_index, SessionId previous_session_id)>;

  FaultInjector(SimulatedCluster& cluster, const Scenario& scenario,
                std::deque<WorkloadClient>& clients, ClientFactory add_client);

  // Half of the faults wait for a message and then strike its sender or its receiver, because
  // random times would seldom fall within the steps of a protocol.
  [[nodiscard]] DeliveryFault draw_delivery_fault(const Transmission& transmission);
  // Sometimes strikes the client and its edges at once, while only the edges hold the saved epochs.
  void observe_edge_save(const std::string& client_address);
  // Ends all faults, except the loss of servers, and injects no more.
  void stop_faults();
  // Restarts all servers but the lost ones at once, and declares no server lost from then on.
  void restart_surviving_servers();
  // When stop_faults is due. A long outage postpones it beyond the scenario's duration.
  [[nodiscard]] Duration get_end_time() const { return end_time_; }
  [[nodiscard]] bool has_lost_servers() const { return !lost_addresses_.empty(); }
  [[nodiscard]] const StoreDamager& get_store_damager() const { return store_damager_; }
  // Faults that leave no time for a recovery between them count as one outage.
  [[nodiscard]] Duration get_longest_outage() const { return longest_outage_; }

 private:
  // The roles of a shard's replicas in form_stale_majority.
  struct StaleMajority {
    std::string restored_address;
    std::vector<std::string> lagging_addresses;
    std::vector<std::string> intact_addresses;
  };

  void register_hosts();
  void schedule_fault();
  void inject_fault(const std::string& address);
  void strike_site(const std::string& client_address);
  void crash_node(const std::string& address, CrashKind kind, Duration duration);
  void pause_node(const std::string& address, Duration duration);
  void lose_disk(const std::string& address, Duration duration);
  void lose_server();
  void damage_stores();
  void shut_down_client(const std::string& address, Duration duration);
  void cut_network(Task apply_cut, Duration duration);
  void cut_site_power(uint32_t site_index, Duration duration);
  void step_wall_clock(const std::string& address);
  void form_stale_majority();
  void restore_behind_lag(const StaleMajority& majority);
  void fail_over_without_client();
  void start_interrupted_recovery();
  void interrupt_recovery();
  void change_settings();
  void schedule_short_isolation();
  void make_unreachable(const std::vector<std::string>& addresses, Duration duration);
  // Runs `step` after `delay`, unless the faults have ended.
  void schedule_step(Duration delay, Task step);
  void postpone_end(Duration remaining_duration);
  // Runs `undo` after `duration`, or in stop_faults.
  void schedule_undo(Duration duration, Task undo);
  void record_outage(Duration duration);

  [[nodiscard]] bool is_server(const std::string& address) const;
  [[nodiscard]] WorkloadClient* find_running_client(const std::string& address);
  [[nodiscard]] std::string draw_address();
  [[nodiscard]] Duration draw_fault_duration();

  SimulatedCluster& cluster_;
  SimulatedWorld& world_;
  SeededRandom& random_;
  const Scenario& scenario_;
  std::deque<WorkloadClient>& clients_;
  ClientFactory add_client_;
  MessageFaults message_faults_;
  LossDeclarer loss_declarer_{cluster_};
  std::map<std::string, SimulatedHost*> hosts_;
  // The hosts that may lose their disks, with the latest backup of each.
  std::map<std::string, SimulatedHost::Disk> backups_;
  StoreDamager store_damager_{cluster_};
  std::set<std::string> lost_addresses_;
  std::multiset<proto::Message::BodyCase> triggers_;
  std::map<uint64_t, Task> active_cuts_;
  std::map<uint64_t, Task> pending_undos_;
  std::vector<WorkloadClient*> recovering_clients_;  // Whose recovery is to be interrupted.
  Duration end_time_;
  Duration outage_start_time_{0};
  Duration outage_end_time_{0};
  Duration longest_outage_{0};
  uint32_t remaining_site_strike_count_;
  uint64_t last_id_ = 0;
  bool is_stopped_ = false;
};

}  // namespace epochfs
