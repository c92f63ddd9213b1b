#include "simulation/simulation.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/probe.h"
#include "proto/message.pb.h"
#include "simulation/fault_injector.h"
#include "simulation/final_audit.h"
#include "simulation/history_checker.h"
#include "simulation/invariants/invariant_monitor.h"
#include "simulation/membership_changer.h"
#include "simulation/snapshot_workload.h"
#include "simulation/stress/stress_scenarios.h"
#include "simulation/trace.h"
#include "simulation/violation.h"

namespace epochfs {
namespace {

// No operation may wait longer in a run without faults, however contended.
constexpr Duration kMaxWaitWithoutFaults = std::chrono::seconds(20);
// From the seal of an epoch, in a run without faults.
constexpr Duration kMaxEdgeSendDelay = std::chrono::milliseconds(500);
// A longer `rebuild_delay` would take most of a seed's CPU time to pass.
constexpr Duration kMaxAwaitedRebuildDelay = std::chrono::seconds(10);

std::string describe_status(const client::ClientStatus& status) {
  return fmt::format(
      "session_id={} is_lease_valid={} connection_error={:?} accepted_sequence={} "
      "saved_sequence={} committed_sequence={} blocked_operation_count={}",
      status.session_id, status.is_lease_valid, status.connection_error, status.accepted_sequence,
      status.saved_sequence, status.committed_sequence, status.blocked_operation_count);
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed)
      : scenario_(draw_scenario(seed)),
        has_snapshots_(seed >= kFirstSnapshotSeed),
        liveness_timeout_(std::chrono::seconds(60) + 4 * scenario_.cluster.lease_duration),
        cluster_(make_cluster_options()),
        world_(cluster_.get_world()),
        injector_(cluster_, scenario_, clients_,
                  [this](uint32_t home_index, SessionId previous_session_id) {
                    clients_.emplace_back(cluster_, recording_, scenario_, home_index,
                                          previous_session_id);
                  }) {
    TRACE_SIMULATION(spdlog::level::debug, world_, "{}", describe_scenario(scenario_));
    cluster_.get_network().set_message_filter([this](const auto&, const auto&,
                                                     proto::Message& message) {
      if (message.has_server_report() && world_.get_elapsed_time() < scenario_.upgrade_time) {
        message.mutable_server_report()->set_max_format_version(kPreviousFormatVersion);
      }
      // The clients stand in for the mounts of the previous release too.
      if (message.has_format_version_request()) {
        message.mutable_format_version_request()->set_min_format_version(kPreviousFormatVersion);
      }
      return true;
    });
    recording_.on_edge_save = std::bind_front(&FaultInjector::observe_edge_save, &injector_);
    for (uint32_t home_index = 0; home_index < scenario_.workload.client_count; ++home_index) {
      clients_.emplace_back(cluster_, recording_, scenario_, home_index, 0);
    }
    if (has_snapshots_) {
      snapshots_.emplace(cluster_, scenario_, clients_);
    }
  }

  Result<SimulationSummary> run_all_phases() {
    world_.schedule_task(world_.get_random().draw_duration(Duration(0), scenario_.duration),
                         [this] { start_concurrent_check(); });
    cluster_.schedule_cache_damage(scenario_.duration);
    if (is_free_of_faults() && scenario_.membership_change_count == 0 &&
        scenario_.cluster.edge_options.capacity_bytes >= kGiB) {
      monitor_.expect_epochs_on_edges(scenario_.client.epoch_duration + kMaxEdgeSendDelay);
    }
    while (world_.get_elapsed_time() < injector_.get_end_time()) {
      world_.run_for(injector_.get_end_time() - world_.get_elapsed_time());
    }
    injector_.stop_faults();
    const Result<void> result = finish_clients().and_then([this] { return audit_cluster(); });
    // A wrong answer is closer to the cause than the failure of a later phase.
    RETURN_IF_ERROR(monitor_.get_result());
    RETURN_IF_ERROR(recording_.locks.get_result());
    const Result<HistoryFacts> facts = end_all_sessions();
    if (facts) {
      RETURN_IF_ERROR(check_history(recording_.history, *facts));
    }
    RETURN_IF_ERROR(result);
    RETURN_IF_ERROR(facts);
    RETURN_IF_ERROR(wait_until_space_is_free(cluster_, root_cost_, liveness_timeout_));
    RETURN_IF_ERROR(finish_membership_changes());
    RETURN_IF_ERROR(check_restart_without_lost_servers());
    RETURN_IF_ERROR(
        wait_until_replicas_agree(cluster_, monitor_.get_raft_checker(), liveness_timeout_));
    RETURN_IF_ERROR(monitor_.get_result());
    const EventScheduler& scheduler = world_.get_scheduler();
    return SimulationSummary{scheduler.get_trace_hash(), scheduler.get_event_count(),
                             recording_.history.size()};
  }

 private:
  SimulatedClusterOptions make_cluster_options() {
    SimulatedClusterOptions options = scenario_.cluster;
    options.on_batch_committed = [this](const server::CommittedBatch& batch) {
      for (Sequence sequence = batch.first_sequence; sequence <= batch.last_sequence; ++sequence) {
        commit_times_[{batch.session_id, sequence}] = world_.get_elapsed_time();
      }
      if (snapshots_) {
        snapshots_->record_batch(batch);
      }
    };
    return options;
  }

  [[nodiscard]] bool is_free_of_faults() const {
    return scenario_.faults.empty() && !scenario_.has_short_isolations;
  }

  // Once the faults have ended, every operation completes.
  Result<void> finish_clients() {
    for (WorkloadClient& client : clients_) {
      client.stop_threads();
    }
    RETURN_IF_ERROR(wait_until_clients_are_idle());
    if (scenario_.faults.empty() ||
        injector_.get_longest_outage() < scenario_.cluster.lease_duration) {
      PROBE("simulation.no_expiry_checked");
      RETURN_IF_ERROR(check_no_expiry());
    }
    if (is_free_of_faults()) {
      RETURN_IF_ERROR(check_longest_wait());
    }
    for (WorkloadClient& client : clients_) {
      TestClient& test_client = client.get_test_client();
      if (!test_client.is_running()) {
        continue;
      }
      if (const auto state = test_client.get_status().previous_session) {
        reported_outcomes_.push_back(*state);
      }
      // A crash may lose mutations, which would hide those that an isolation has lost.
      if (!scenario_.has_short_isolations && world_.get_random().draw_chance(20)) {
        TRACE_SIMULATION(spdlog::level::debug, world_, "{} crashes", test_client.get_address());
        test_client.crash_client();
      } else {
        client.start_shutdown();
      }
    }
    return wait_until_clients_are_idle();
  }

  // A lost server can leave a drain without a destination, and a new shard without an initial
  // voter.
  Result<void> finish_membership_changes() {
    if (!world_.run_until([&] { return !changer_.has_pending_request(); }, liveness_timeout_)) {
      return make_violation("a membership request is stuck");
    }
    if (scenario_.membership_change_count != 0 && !injector_.has_lost_servers()) {
      RETURN_IF_ERROR(cluster_.wait_until_settled(liveness_timeout_));
    }
    return {};
  }

  // A server that has been lost for `rebuild_delay` blocks no restart. Format version 1 cannot
  // record its absence.
  Result<void> check_restart_without_lost_servers() {
    const SimulatedClusterOptions& options = scenario_.cluster;
    if (!injector_.has_lost_servers() || options.rebuild_delay > kMaxAwaitedRebuildDelay) {
      return {};
    }
    ASSIGN_OR_RETURN(const proto::MembershipStatus status, cluster_.change_membership({}));
    if (!has_format_version(status.cluster_map(), 2)) {
      return {};
    }
    PROBE("simulation.restart_without_lost_servers");
    // A change of the settings may have doubled the delay.
    world_.run_for(2 * options.rebuild_delay);
    injector_.restart_surviving_servers();
    return wait_until_space_is_free(cluster_, root_cost_, liveness_timeout_);
  }

  Result<void> wait_until_clients_are_idle() {
    for (WorkloadClient& client : clients_) {
      if (!world_.run_until([&] { return !client.has_pending_operation(); }, liveness_timeout_)) {
        return make_violation("an operation of {} is stuck: {}",
                              client.get_test_client().get_address(),
                              describe_status(client.get_test_client().get_status()));
      }
    }
    return {};
  }

  // fsck may fail during faults, but must not mistake work in progress for a defect.
  void start_concurrent_check() {
    TestClient& client = world_.get_random().draw_element(clients_).get_test_client();
    if (scenario_.credential || !client.is_running() || client.get_process().is_paused()) {
      return;
    }
    client.get_client().check_file_system([this](Result<client::CheckReport> report) {
      if (report && injector_.get_store_damager().has_damaged_stores()) {
        std::erase_if(report->defects, [](const std::string& defect) {
          return defect.find(" is damaged in ") != std::string::npos ||
                 defect.starts_with("cannot check");
        });
      }
      if (report) {
        PROBE("simulation.concurrent_fsck");
        monitor_.record_result(check_no_defects(*report));
      }
    });
  }

  Result<void> check_no_expiry() const {
    uint64_t expected_session_count = clients_.size() + recording_.suspend_count;
    for (const auto& [address, move_count] : recording_.home_shard_move_counts) {
      expected_session_count += move_count;
    }
    if (recording_.session_ids.size() > expected_session_count) {
      return make_violation("a session expired, but no fault has outlasted the lease");
    }
    return {};
  }

  Result<void> check_longest_wait() const {
    for (const WorkloadClient& client : clients_) {
      if (client.get_longest_wait() > kMaxWaitWithoutFaults) {
        return make_violation("an operation took duration_s={} without a fault",
                              client.get_longest_wait() / std::chrono::seconds(1));
      }
    }
    return {};
  }

  Result<void> audit_cluster() {
    TRACE_SIMULATION(spdlog::level::debug, world_, "the audit starts");
    RETURN_IF_ERROR(poll_until_success(cluster_, liveness_timeout_, [this] {
      return injector_.get_store_damager().check_repairs(monitor_.get_raft_checker());
    }));
    // The timeout of expect_epochs_on_edges applies to these clients too.
    const TestClientOptions options{.client = {.epoch_duration = scenario_.client.epoch_duration}};
    RecordingClient& auditor =
        auditor_.emplace(cluster_, recording_, options, scenario_.workload.max_invalidation_delay);
    auditor.get_test_client().set_timeout(liveness_timeout_);
    RETURN_IF_ERROR(read_and_delete_tree(auditor));
    ASSIGN_OR_RETURN(const ObjectAttributes root, auditor.get_test_client().get_attributes("/"));
    root_cost_ = get_object_cost(root.access);
    RETURN_IF_ERROR(auditor.get_test_client().flush_mutations());
    if (snapshots_) {
      RETURN_IF_ERROR(
          snapshots_->read_and_delete_snapshots(auditor.get_test_client(), liveness_timeout_));
    }
    auditor.start_shutdown();
    if (!world_.run_until([&] { return !auditor.is_running(); }, liveness_timeout_)) {
      return make_violation("the shutdown of the auditor is stuck");
    }
    if (scenario_.cluster.capacity_bytes == 0) {
      return {};
    }
    RETURN_IF_ERROR(end_all_sessions());
    RETURN_IF_ERROR(wait_until_space_is_free(cluster_, root_cost_, liveness_timeout_));
    TestClient& writer = cluster_.add_client(options);
    RETURN_IF_ERROR(check_usable_capacity(writer, scenario_.cluster.capacity_bytes));
    RETURN_IF_ERROR(writer.shut_down());
    writer.crash_client();
    return {};
  }

  // Crashes the remaining clients and waits for the final watermarks.
  Result<HistoryFacts> end_all_sessions() {
    for (WorkloadClient& client : clients_) {
      client.get_test_client().crash_client();
    }
    if (auditor_) {
      auditor_->get_test_client().crash_client();
    }
    HistoryFacts facts{.capacity_bytes = scenario_.cluster.capacity_bytes,
                       .is_credential_restricted = scenario_.credential.has_value(),
                       .is_loss_permitted = !scenario_.has_short_isolations};
    for (const SessionId session_id : recording_.session_ids) {
      ASSIGN_OR_RETURN(const proto::SessionState state,
                       wait_until_session_ends(cluster_, session_id, liveness_timeout_));
      facts.committed_sequences[session_id] = state.committed_sequence();
      if (state.has_expiry_sequence()) {
        facts.expiry_sequences[session_id] = state.expiry_sequence();
      }
    }
    facts.commit_times = commit_times_;
    facts.expiry_times = monitor_.get_expiry_checker().get_expiry_times();
    for (const proto::SessionState& state : reported_outcomes_) {
      if (state.committed_sequence() != facts.committed_sequences.at(state.session_id())) {
        return make_violation("a client misreported its predecessor: {}", state.ShortDebugString());
      }
    }
    if (snapshots_) {
      RETURN_IF_ERROR(snapshots_->add_facts(facts));
    }
    return facts;
  }

  Scenario scenario_;
  bool has_snapshots_;
  Duration liveness_timeout_;
  Recording recording_;
  CommitTimes commit_times_;
  SimulatedCluster cluster_;
  SimulatedWorld& world_;
  std::deque<WorkloadClient> clients_;
  std::optional<RecordingClient> auditor_;
  FaultInjector injector_;
  MembershipChanger changer_{cluster_, scenario_};
  InvariantMonitor monitor_{
      cluster_,
      {.is_denial_permitted = scenario_.credential.has_value(), .has_snapshots = has_snapshots_},
      std::bind_front(&FaultInjector::draw_delivery_fault, &injector_)};
  std::optional<SnapshotWorkload> snapshots_;
  std::vector<proto::SessionState> reported_outcomes_;  // Of previous sessions.
  Space root_cost_;
};

}  // namespace

Result<SimulationSummary> run_simulation(uint64_t seed) {
  if (seed % kStressSeedInterval == kStressSeedInterval - 1) {
    return run_stress_scenario(seed / kStressSeedInterval, seed);
  }
  return Simulation(seed).run_all_phases();
}

}  // namespace epochfs
