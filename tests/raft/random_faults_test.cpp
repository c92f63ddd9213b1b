// EPOCHFS_RAFT_FIRST_SEED and EPOCHFS_RAFT_SEED_COUNT select other seeds than the default ones.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <cstdlib>

#include "base/probe.h"
#include "raft/replica_group.h"

namespace epochfs::raft {
namespace {

using namespace std::chrono_literals;

constexpr int kFaultCount = 60;
// A replaced disk counts as damaged for this long after its member has reported being verified.
constexpr Duration kRepairMargin = 2s;

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : std::stoull(value);
}

ReplicaGroupOptions draw_group_options(uint64_t seed) {
  SeededRandom random(~seed);
  constexpr std::array<uint32_t, 9> kMemberCounts = {1, 2, 3, 3, 3, 4, 5, 5, 5};
  ReplicaGroupOptions options{.seed = seed, .replica = make_small_replica_options()};
  options.member_count = random.draw_element(kMemberCounts);
  // The short delay makes voters absent often, so that old disks predate their return.
  options.absence_delay = seed % 4 == 0 ? Duration(5min) : 2s;
  options.replica.flush_interval_bytes <<= random.draw_below(4);
  options.log.max_sync_latency = random.draw_chance(50) ? 2ms : 200ms;
  options.max_background_delay = random.draw_chance(50) ? 2ms : 300ms;
  return options;
}

// Two of the fault sequences first end all other faults, so faults overlap less often with them.
enum class FaultMix : uint8_t {
  kSingleFaults,
  kWithSequences,
  kWithLostStores,  // Like the previous one, but a damaged member keeps its log.
};

class FaultSchedule {
 public:
  FaultSchedule(const ReplicaGroupOptions& options, FaultMix fault_mix)
      : voter_count_(options.member_count),
        member_count_(options.member_count + options.spare_count),
        fault_mix_(fault_mix),
        group_(options),
        random_(group_.get_world().get_random()) {
    group_.set_message_filter(std::bind_front(&FaultSchedule::filter_message, this));
  }

  void run_schedule() {
    ASSERT_TRUE(group_.wait_for_convergence());
    group_.get_world().run_for(1s);
    for (int fault_index = 0; fault_index < kFaultCount; ++fault_index) {
      inject_fault();
      if (moves_replicas() && random_.draw_chance(30)) {
        move_replicas();
      }
      run_workload(random_.draw_duration({}, random_.draw_chance(40) ? 50ms : 3s));
      ASSERT_FALSE(::testing::Test::HasFailure());
    }
    end_faults();
    ASSERT_TRUE(!has_moved_replicas_ || group_.wait_for_placement());
    check_progress();
    restart_with_bare_majority();
  }

 private:
  // The other voters are gone for good.
  void restart_with_bare_majority() {
    group_.get_world().run_for(1s);
    group_.crash_all_members();
    const uint64_t first_index = random_.draw_below(voter_count_);
    std::vector<ServerId> lost_ids;
    for (uint32_t offset = 0; offset < voter_count_; ++offset) {
      const ServerId member_id = group_.get_placement().server_ids(
          static_cast<int>((first_index + offset) % voter_count_));
      if (offset <= voter_count_ / 2) {
        group_.start_member(member_id);
      } else {
        lost_ids.push_back(member_id);
      }
    }
    ASSERT_TRUE(group_.declare_members_lost(lost_ids));
    check_progress();
  }

  [[nodiscard]] bool moves_replicas() const { return member_count_ > voter_count_; }

  // Exchanges up to three servers with each other or with spare ones, during any earlier move.
  void move_replicas() {
    const auto& server_ids = group_.get_placement().server_ids();
    std::vector<ServerId> target_ids(server_ids.begin(), server_ids.end());
    for (uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
      ServerId& replaced_id = target_ids[random_.draw_below(voter_count_)];
      const ServerId new_id = draw_member_id();
      std::ranges::replace(target_ids, new_id, ServerId{replaced_id});
      replaced_id = new_id;
    }
    group_.move_replicas(target_ids);
    has_moved_replicas_ = true;
  }

  void check_progress() {
    ASSERT_TRUE(group_.commit_batches(1));
    ASSERT_TRUE(group_.wait_for_convergence());
  }

  void run_workload(Duration duration) {
    const Duration end_time = group_.get_world().get_elapsed_time() + duration;
    while (group_.get_world().get_elapsed_time() < end_time) {
      for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
        while (group_.is_serving(member_id) && random_.draw_chance(50)) {
          if (random_.draw_chance(30)) {
            group_.propose_barrier(member_id);
          } else {
            group_.propose_batch(member_id, random_.draw_chance(10) ? 1500 : 20);
          }
        }
      }
      group_.get_world().run_for(
          random_.draw_duration(1us, std::min<Duration>(duration, 150ms) + 1us));
    }
  }

  void inject_fault() {
    const ServerId member_id =
        random_.draw_chance(30) ? group_.find_leader().value_or(0) : draw_member_id();
    const bool has_sequences = fault_mix_ != FaultMix::kSingleFaults;
    const uint64_t kind_index = random_.draw_below(has_sequences ? 17 : 14);
    if (!has_sequences && kind_index >= 12) {
      end_faults();
      return;
    }
    switch (kind_index) {
      case 0:
        crash_member(member_id);
        break;
      case 1:
        crash_member(member_id);
        group_.start_member(member_id);
        break;
      case 2:
        restart_several_members();
        break;
      case 3:
      case 4:
        replace_disk(member_id);
        break;
      case 5:
        backups_[member_id].push_back(group_.copy_disk(member_id));
        break;
      case 6:
      case 7:
        cut_links(member_id);
        break;
      case 8:
        group_.set_network_faults({.loss_percent = random_.draw_below(25),
                                   .duplicate_percent = random_.draw_below(20),
                                   .delay_percent = random_.draw_below(40),
                                   .max_delay = random_.draw_chance(50) ? 20ms : 4s});
        break;
      case 9:
        if (group_.is_running(member_id)) {
          group_.get_process(member_id).pause_process();
        }
        break;
      case 10:
        cut_links_.clear();
        break;
      case 11:
        resume_members();
        break;
      case 12:
        back_up_during_absence(member_id);
        break;
      case 13:
        declare_member_lost(member_id);
        break;
      case 14:
        restore_disks_in_outage();
        break;
      default:
        end_faults();
    }
  }

  void crash_member(ServerId member_id) {
    group_.crash_member(member_id);
    if (is_damaged(member_id)) {
      repair_times_[member_id] = Duration::max();
    }
  }

  void restart_several_members() {
    for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
      if (random_.draw_chance(70)) {
        crash_member(member_id);
        group_.start_member(member_id);
      }
    }
  }

  // Crashes the member and counts it as damaged, unless the damaged ones would be no minority.
  bool damage_member(ServerId member_id) {
    uint32_t damaged_count = 1;
    for (ServerId other_id = 0; other_id < member_count_; ++other_id) {
      damaged_count += other_id != member_id && is_damaged(other_id) ? 1 : 0;
    }
    if (2 * damaged_count >= voter_count_) {
      return false;
    }
    group_.crash_member(member_id);
    repair_times_[member_id] = Duration::max();
    return true;
  }

  void replace_disk(ServerId member_id) {
    if (!damage_member(member_id)) {
      return;
    }
    if (fault_mix_ == FaultMix::kWithLostStores) {
      ReplicaDisk disk = group_.copy_disk(member_id);
      disk.store = {};
      group_.replace_disk(member_id, disk);
      group_.start_member(member_id);
      return;
    }
    std::vector<ReplicaDisk>& backups = backups_[member_id];
    const bool is_restored = !backups.empty() && random_.draw_chance(80);
    group_.replace_disk(member_id, is_restored ? random_.draw_element(backups) : ReplicaDisk());
    group_.start_member(member_id);
  }

  // The backups of all other members then predate the return of `absent_id`.
  void back_up_during_absence(ServerId absent_id) {
    end_faults();
    crash_member(absent_id);
    run_workload(5s);
    for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
      backups_[member_id] = {group_.copy_disk(member_id)};
    }
    group_.start_member(absent_id);
    run_workload(random_.draw_duration({}, 1s));
  }

  // A minority falls behind. The others then crash, and a minority of them returns with old disks.
  void restore_disks_in_outage() {
    end_faults();
    std::set<ServerId> lagging_ids;
    while (2 * (lagging_ids.size() + 1) < voter_count_) {
      lagging_ids.insert(draw_member_id());
    }
    std::ranges::for_each(lagging_ids, [this](ServerId member_id) { crash_member(member_id); });
    run_workload(random_.draw_duration({}, 3s));
    for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
      crash_member(member_id);
      if (lagging_ids.contains(member_id)) {
        group_.start_member(member_id);
      } else if (random_.draw_chance(60)) {
        replace_disk(member_id);
      }
    }
    run_workload(20s);
  }

  // The member may start again later, which makes its disk an old one.
  void declare_member_lost(ServerId lost_id) {
    if (!damage_member(lost_id)) {
      return;
    }
    for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
      if (group_.is_running(member_id) && !group_.get_process(member_id).is_paused()) {
        std::ignore = group_.get_replica(member_id).declare_servers_lost({lost_id});
      }
    }
    run_workload(random_.draw_duration(2s, 10s));
  }

  // Cuts a few members off in both directions, or random links in one.
  void cut_links(ServerId member_id) {
    const std::set<ServerId> side = {member_id, draw_member_id()};
    const bool is_partition = random_.draw_chance(70);
    cut_links_.clear();
    for (ServerId source = 0; source < member_count_; ++source) {
      for (ServerId destination = 0; destination < member_count_; ++destination) {
        if (is_partition ? side.contains(source) != side.contains(destination)
                         : random_.draw_chance(25)) {
          cut_links_.emplace(source, destination);
        }
      }
    }
  }

  void resume_members() {
    for (ServerId member_id = 0; member_id < member_count_; ++member_id) {
      if (group_.is_running(member_id)) {
        group_.get_process(member_id).resume_process();
      } else {
        group_.start_member(member_id);
      }
    }
  }

  void end_faults() {
    cut_links_.clear();
    group_.set_network_faults({});
    resume_members();
  }

  bool filter_message(ServerId destination, proto::RaftMessage& message) {
    const auto damaged = repair_times_.find(message.sender_id());
    const proto::RaftAppendReply& reply = message.append_reply();
    if (damaged != repair_times_.end() && reply.is_verified() &&
        reply.durable_index() == reply.matched_index()) {
      damaged->second =
          std::min(damaged->second, group_.get_world().get_elapsed_time() + kRepairMargin);
    }
    return !cut_links_.contains({message.sender_id(), destination});
  }

  bool is_damaged(ServerId member_id) {
    if (group_.is_spare(member_id)) {
      repair_times_.erase(member_id);
    }
    const auto found = repair_times_.find(member_id);
    return found != repair_times_.end() && found->second > group_.get_world().get_elapsed_time();
  }

  ServerId draw_member_id() { return static_cast<ServerId>(random_.draw_below(member_count_)); }

  const uint32_t voter_count_;
  const uint32_t member_count_;  // With the spare servers.
  const FaultMix fault_mix_;
  ReplicaGroup group_;
  SeededRandom& random_;
  std::set<std::pair<ServerId, ServerId>> cut_links_;
  std::map<ServerId, std::vector<ReplicaDisk>> backups_;
  std::map<ServerId, Duration> repair_times_;
  bool has_moved_replicas_ = false;
};

void run_schedules(uint32_t spare_count, FaultMix fault_mix) {
  const uint64_t first_seed = get_environment_number("EPOCHFS_RAFT_FIRST_SEED", 0);
  const uint64_t seed_count = get_environment_number("EPOCHFS_RAFT_SEED_COUNT", 100);
  const uint64_t halt_count = get_probe_counter("raft.member_halted");
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ReplicaGroupOptions options = draw_group_options(seed);
    options.spare_count = spare_count;
    FaultSchedule(options, fault_mix).run_schedule();
    EXPECT_EQ(get_probe_counter("raft.member_halted"), halt_count);
    ASSERT_FALSE(::testing::Test::HasFailure()) << "seed=" << seed;
  }
  for (const auto& [name, count] : get_probe_counts()) {
    fmt::print("{}={}\n", name, count);
  }
}

class RaftRandomFaults : public ::testing::TestWithParam<FaultMix> {};
INSTANTIATE_TEST_SUITE_P(FaultMixes, RaftRandomFaults,
                         ::testing::Values(FaultMix::kSingleFaults, FaultMix::kWithSequences,
                                           FaultMix::kWithLostStores));

TEST_P(RaftRandomFaults, MembersAgreeAndKeepEveryAppliedBatch) { run_schedules(0, GetParam()); }

TEST_P(RaftRandomFaults, MembershipChangesKeepEveryAppliedBatch) { run_schedules(3, GetParam()); }

}  // namespace
}  // namespace epochfs::raft
