#include "simulation/scenario.h"

#include <initializer_list>
#include <utility>

namespace epochfs {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::seconds;

// Scales each weight by a random factor, which may be 0.
template <typename Kind>
std::vector<Kind> draw_mix(SeededRandom& random,
                           std::initializer_list<std::pair<Kind, int>> weights) {
  std::vector<Kind> mix;
  for (const auto& [kind, weight] : weights) {
    mix.insert(mix.end(), weight * draw_one_of(random, {0, 1, 1, 1, 3}), kind);
  }
  return mix;
}

client::ClientOptions draw_client_options(SeededRandom& random) {
  client::ClientOptions options;
  options.memory_limit_bytes = draw_one_of(random, {16 * kKiB, 256 * kKiB, kGiB, kGiB});
  options.fold_duration = milliseconds(draw_one_of(random, {10, 500, 5000, 5000}));
  options.epoch_bytes = draw_one_of(random, {kKiB, 64 * kKiB, 4 * kMiB});
  options.epoch_duration = milliseconds(draw_one_of(random, {5, 100, 500}));
  options.exclusive_idle_timeout = milliseconds(draw_one_of(random, {300, 3000, 30'000}));
  options.disk_cache.capacity_bytes =
      random.draw_chance(25) ? draw_one_of(random, {200 * kKiB, kGiB}) : 0;
  // A further random draw would change the scenarios of the recorded seeds.
  options.disk_cache.synchronous_reads = options.fold_duration < seconds(1)
                                             ? disk_cache::SynchronousReads::kAll
                                             : disk_cache::SynchronousReads::kNone;
  return options;
}

WorkloadOptions draw_workload_options(SeededRandom& random, Duration duration) {
  using enum ActionKind;
  WorkloadOptions options;
  options.actions = draw_mix<ActionKind>(random, {{kStat, 3},
                                                  {kList, 2},
                                                  {kRead, 4},
                                                  {kCreateFile, 3},
                                                  {kCreateDirectory, 2},
                                                  {kCreateSpecialFile, 1},
                                                  {kLink, 2},
                                                  {kRemove, 3},
                                                  {kRename, 4},
                                                  {kChangeAttributes, 3},
                                                  {kTruncate, 2},
                                                  {kAllocate, 2},
                                                  {kWrite, 5},
                                                  {kOpen, 2},
                                                  {kClose, 1},
                                                  {kSave, 4},
                                                  {kFlush, 1},
                                                  {kLock, 2}});
  options.actions.insert(options.actions.end(), {kCreateFile, kCreateDirectory, kSave});
  options.client_count = random.draw_between(2, 4);
  options.thread_count = random.draw_between(1, 3);
  options.name_count = draw_one_of(random, {2, 3, 4, 8, 32});
  options.private_percent = draw_one_of(random, {0, 50, 90, 98});
  options.max_file_bytes = draw_one_of(random, {2 * kKiB, 8 * kKiB, 200 * kKiB});
  options.max_burst_length = random.draw_chance(3) ? 300 : draw_one_of(random, {4, 16, 32});
  options.max_idle_duration = duration / draw_one_of(random, {3, 6, 12});
  options.max_invalidation_delay = milliseconds(draw_one_of(random, {1, 100}));
  return options;
}

std::vector<FaultKind> draw_faults(SeededRandom& random) {
  using enum FaultKind;
  if (random.draw_chance(15)) {
    return {};
  }
  return draw_mix<FaultKind>(random, {{kCrash, 5},
                                      {kLatentDamage, 3},
                                      {kPause, 2},
                                      {kIsolation, 3},
                                      {kOneWayCut, 1},
                                      {kPairCut, 1},
                                      {kConnectionReset, 2},
                                      {kClockStep, 1},
                                      {kDiskLoss, 2},
                                      {kServerLoss, 1},
                                      {kClientShutdown, 1},
                                      {kSiteCut, 2},
                                      {kSitePowerLoss, 1},
                                      {kClusterRestart, 1},
                                      {kStaleMajority, 2},
                                      {kIsolatedFailover, 1},
                                      {kInterruptedRecovery, 1},
                                      {kSettingChange, 1}});
}

// It owns everything that the workload creates, but is not exempt from the servers' checks.
proto::Credential make_restricted_credential() {
  proto::Credential credential;
  // The id of the default credential, so that the checks may query these sessions.
  credential.set_credential_id(proto::ROLE_CLIENT);
  credential.set_role(proto::ROLE_CLIENT);
  for (uint32_t owner_id = 0; owner_id < kOwnerCount; ++owner_id) {
    credential.add_user_ids(owner_id);
    credential.add_group_ids(owner_id);
  }
  return credential;
}

}  // namespace

SimulatedClusterOptions draw_cluster_options(SeededRandom& random) {
  SimulatedClusterOptions options;
  options.seed = random.draw_number();
  options.server_count = draw_one_of(random, {1, 3, 3, 3, 3, 4, 5});
  options.replica_count = options.server_count == 5 ? draw_one_of(random, {3, 5}) : 3;
  options.shard_count = draw_one_of(random, {1, 2, 2, 3});
  options.site_count = random.draw_between(1, 2);
  options.edge_count = draw_one_of(random, {0, 1, 3, 3, 3});
  options.lease_duration = seconds(draw_one_of(random, {2, 3, 5, 5, 20}));
  options.capacity_bytes = draw_one_of<uint64_t>(random, {0, 0, 0, 0, 256 * kKiB, kMiB});
  options.shard_cache_bytes = draw_one_of(random, {4 * kKiB, 16 * kMiB});
  if (options.shard_cache_bytes < kMiB) {
    options.slice_record_count = draw_one_of(random, {1, 2, 8});
  }
  options.edge_options.capacity_bytes = draw_one_of(random, {64 * kKiB, kGiB, kGiB, kGiB});
  options.edge_options.log_slack_bytes = draw_one_of(random, {kKiB, kMiB});
  options.edge_options.recover_reply_bytes = draw_one_of(random, {kKiB, kMiB});
  raft::ReplicaOptions& replica = options.replica_options;
  replica.scrub_interval = std::chrono::seconds(20);
  replica.fragment_bytes = draw_one_of(random, {2 * kKiB, kMiB});
  replica.window_bytes = 16 * replica.fragment_bytes;
  replica.entry_cache_bytes = draw_one_of(random, {4 * kKiB, 32 * kMiB});
  replica.flush_interval_bytes = draw_one_of(random, {2 * kKiB, 32 * kKiB, 64 * kMiB});
  replica.max_log_bytes = 8 * replica.flush_interval_bytes;
  // No random draw, which would change the scenarios of the recorded seeds.
  options.pack_options = {.is_enabled = true,
                          .min_pack_bytes = 1,
                          .max_slot_count = 1 + (options.seed % 3),
                          .migration_interval = milliseconds(500)};
  options.log_options.max_sync_latency = milliseconds(draw_one_of(random, {1, 2, 20}));
  options.lan_link.jitter = microseconds(draw_one_of(random, {50, 500, 5000}));
  options.wan_link.latency = milliseconds(draw_one_of(random, {1, 20, 20, 30}));
  options.wan_link.jitter = milliseconds(draw_one_of(random, {1, 10, 40}));
  options.wan_link.bytes_per_second = draw_one_of(random, {4 * kMiB, 125 * kMiB});
  options.max_clock_drift_ppm = draw_one_of(random, {0, 100, 1000});
  if (random.draw_chance(25)) {
    // Even group sizes, and clocks at the documented limit on the difference of their rates.
    options.server_count = draw_one_of(random, {2, 4, 5, 6});
    options.replica_count = draw_one_of(random, {2, 3, 4, 5});
    options.shard_count = draw_one_of(random, {2, 4});
    options.edge_count = draw_one_of(random, {2, 3, 4, 5});
    options.max_clock_drift_ppm = 45'000;
  }
  options.work_costs = kNominalWorkCosts.scale_by(draw_one_of(random, {0, 1, 1, 10}));
  return options;
}

Scenario draw_scenario(uint64_t seed) {
  SeededRandom random(seed);
  Scenario scenario;
  scenario.cluster = draw_cluster_options(random);
  scenario.client = draw_client_options(random);
  scenario.duration = seconds(5) + scenario.get_session_timeout() * random.draw_between(2, 4);
  scenario.workload = draw_workload_options(random, scenario.duration);
  scenario.faults = draw_faults(random);
  scenario.fault_count = scenario.faults.empty() ? 0 : draw_one_of(random, {2, 5, 5, 10, 20, 40});
  scenario.faulty_message_type_percent =
      scenario.faults.empty() ? 0 : draw_one_of(random, {0, 10, 30});
  scenario.has_short_isolations = scenario.faults.empty() && random.draw_chance(35);
  if (random.draw_chance(20)) {
    scenario.credential = make_restricted_credential();
  }
  scenario.cluster.rebuild_delay = seconds(draw_one_of(random, {3, 10, 600}));
  if (random.draw_chance(40)) {
    scenario.membership_change_count = draw_one_of(random, {1, 3, 8});
    scenario.cluster.spare_server_count = random.draw_between(1, 4);
    scenario.cluster.spare_edge_count = 3;
    scenario.cluster.replica_options.learner_bytes_per_second =
        draw_one_of(random, {256 * kKiB, 64 * kMiB});
  }
  if (random.draw_chance(50)) {
    scenario.upgrade_time =
        random.draw_chance(50) ? Duration(0) : random.draw_duration(Duration(0), scenario.duration);
    // Older data is upgraded in a full stop.
    scenario.cluster.format_version =
        scenario.upgrade_time == Duration(0) ? 0 : kPreviousFormatVersion;
  }
  if (random.draw_chance(25)) {
    std::vector<ActionKind>& actions = scenario.workload.actions;
    actions.insert(actions.end(), actions.size() / 2, ActionKind::kUseCacheEntry);
  }
  scenario.cluster.office_cache_bytes = draw_one_of<uint64_t>(random, {0, 100 * kKiB, kGiB, kGiB});
  scenario.cluster.delta_cache_bytes = scenario.cluster.office_cache_bytes;
  if (scenario.cluster.edge_count != 0 && random.draw_chance(50)) {
    // The smallest count that tolerates as many lost disks as all the initial edges do.
    scenario.cluster.edge_replica_count = (scenario.cluster.edge_count - 1) | 1U;
  }
  if (random.draw_chance(50)) {
    scenario.client.session_idle_timeout = Duration::zero();
  }
  if (seed >= kFirstSuspendSeed && seed < kFirstSuspendSeed + kSuspendSeedCount) {
    scenario.has_suspends = scenario.has_short_isolations = true;
    scenario.faults.clear();
    scenario.fault_count = scenario.faulty_message_type_percent = 0;
    scenario.client.knows_open_files = false;  // Each reference counts.
  }
  return scenario;
}

std::string describe_cluster_options(const SimulatedClusterOptions& options) {
  return fmt::format(
      "server_count={} replica_count={} shard_count={} site_count={} edge_count={} lease_s={} "
      "capacity_bytes={} max_clock_drift_ppm={} read_cost_us={}",
      options.server_count, options.replica_count, options.shard_count, options.site_count,
      options.edge_count, options.lease_duration / seconds(1), options.capacity_bytes,
      options.max_clock_drift_ppm, options.work_costs.read / microseconds(1));
}

std::string describe_scenario(const Scenario& scenario) {
  return fmt::format(
      "{} memory_limit_bytes={} client_count={} thread_count={} fault_count={} "
      "membership_change_count={}",
      describe_cluster_options(scenario.cluster), scenario.client.memory_limit_bytes,
      scenario.workload.client_count, scenario.workload.thread_count, scenario.fault_count,
      scenario.membership_change_count);
}

}  // namespace epochfs
