#include "raft/replica_group.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "raft/membership.h"

namespace epochfs::raft {
namespace {

constexpr Duration kNetworkLatency = std::chrono::microseconds(200);

}  // namespace

ReplicaOptions make_small_replica_options() {
  return {.fragment_bytes = 256,
          .window_bytes = 2 * kKiB,
          .entry_cache_bytes = 1 * kKiB,
          .flush_interval_bytes = 4 * kKiB,
          .max_log_bytes = 32 * kKiB};
}

ReplicaGroup::ReplicaGroup(ReplicaGroupOptions options)
    : options_(std::move(options)), world_(options_.seed) {
  spdlog::set_level(spdlog::level::err);
  for (ServerId member_id = 0; member_id < options_.member_count; ++member_id) {
    options_.replica.placement.add_server_ids(member_id);
  }
  placement_ = options_.replica.placement;
  for (ServerId member_id = 0; member_id < options_.member_count + options_.spare_count;
       ++member_id) {
    members_.push_back(
        {.process = world_.add_process({.address = fmt::format("member{}:1", member_id),
                                        .max_background_delay = options_.max_background_delay})});
  }
  for (const ServerId member_id : options_.replica.placement.server_ids()) {
    start_member(member_id);
  }
}

void ReplicaGroup::start_member(ServerId member_id) {
  Member& member = members_[member_id];
  ReplicaOptions options = options_.replica;
  options.server_id = member_id;
  options.placement = member.disk.placement.value_or(options.placement);
  options.has_retired_files = member.disk.has_retired_files;
  if (!member.disk.has_replica && !is_hosted_on(options.placement, member_id)) {
    return;
  }
  member.disk.has_replica = true;
  if (!member.process.is_running()) {
    member.process.restart_process();
  }
  member.running =
      std::make_unique<RunningMember>(member.process, member.disk, options_.log, history_);
  member.running->replica =
      make_replica(member.process, member.running->log, member.running->checked_store,
                   std::move(options), make_callbacks(member_id));
  member.running->replica->set_absence_delay(options_.absence_delay);
}

void ReplicaGroup::crash_member(ServerId member_id) {
  Member& member = members_[member_id];
  if (member.running) {
    member.process.crash_process();
    member.running.reset();
    simulate_power_loss(member.disk);
  }
}

void ReplicaGroup::crash_all_members() {
  for (ServerId member_id = 0; member_id < members_.size(); ++member_id) {
    crash_member(member_id);
  }
}

ReplicaDisk ReplicaGroup::copy_disk(ServerId member_id) {
  ReplicaDisk copy = members_[member_id].disk;
  simulate_power_loss(copy);
  return copy;
}

void ReplicaGroup::replace_disk(ServerId member_id, ReplicaDisk disk) {
  members_[member_id].disk = std::move(disk);
}

bool ReplicaGroup::declare_members_lost(const std::vector<ServerId>& member_ids) {
  return world_.run_until([&] {
    for (const Member& member : members_) {
      EXPECT_TRUE(!member.running || member.running->replica->declare_servers_lost(member_ids));
    }
    const std::optional<ServerId> leader_id = find_leader();
    return leader_id && std::ranges::none_of(member_ids, [&](ServerId member_id) {
             return is_present(get_replica(*leader_id).get_committed_membership(), member_id);
           });
  });
}

bool ReplicaGroup::wait_for_absent_members(const std::vector<ServerId>& member_ids) {
  const bool is_recorded = world_.run_until([&] {
    const std::optional<ServerId> leader_id = find_leader();
    return leader_id &&
           std::ranges::is_permutation(
               get_replica(*leader_id).get_committed_membership().absent_ids(), member_ids);
  });
  world_.run_for(10 * kRaftTickInterval);
  return is_recorded;
}

void ReplicaGroup::move_replicas(const std::vector<ServerId>& target_ids) {
  set_target_servers(placement_, target_ids, ++map_version_);
  if (map_version_ == 1) {
    advance_placement();
  }
}

bool ReplicaGroup::wait_for_placement() {
  return world_.run_until([this] {
    for (ServerId member_id = 0; member_id < members_.size(); ++member_id) {
      if (contains_server(placement_.server_ids(), member_id) ? !is_running(member_id)
                                                              : !is_spare(member_id)) {
        return false;
      }
    }
    return has_reached_placement(placement_.membership(), placement_);
  });
}

bool ReplicaGroup::is_spare(ServerId member_id) const {
  const ReplicaDisk& disk = members_[member_id].disk;
  return !disk.has_replica && disk.placement && disk.placement->version() == placement_.version();
}

void ReplicaGroup::advance_placement() {
  if (const std::optional<ServerId> leader_id = find_leader()) {
    record_membership(placement_, get_replica(*leader_id).make_report().membership());
  }
  for (ServerId member_id = 0; member_id < members_.size(); ++member_id) {
    if (world_.get_random().draw_chance(20)) {
      deliver_placement(member_id, placement_);
    }
  }
  world_.schedule_task(kRaftTickInterval, [this] { advance_placement(); });
}

void ReplicaGroup::deliver_placement(ServerId member_id, const proto::ShardPlacement& placement) {
  Member& member = members_[member_id];
  if (member.running ? member.process.is_paused() : member.disk.has_replica) {
    return;
  }
  member.disk.placement = placement;
  if (!member.running) {
    start_member(member_id);
    return;
  }
  member.running->replica->set_placement(placement);
  if (member.running->replica->is_removed()) {
    crash_member(member_id);
    member.disk = {.placement = placement};
  }
}

void ReplicaGroup::isolate_members(std::set<ServerId> member_ids) {
  filter_ = [member_ids = std::move(member_ids)](ServerId destination, auto& message) {
    return member_ids.contains(destination) == member_ids.contains(message.sender_id());
  };
}

void ReplicaGroup::propose_batch(ServerId leader_id, uint64_t value_bytes, Task on_applied) {
  const uint64_t batch_number = ++members_[leader_id].running->proposed_batch_number;
  submit_proposal(leader_id, history_.make_batch(batch_number, value_bytes), std::move(on_applied));
}

void ReplicaGroup::propose_barrier(ServerId leader_id, Task on_applied) {
  submit_proposal(leader_id, {}, std::move(on_applied));
}

void ReplicaGroup::submit_proposal(ServerId leader_id, proto::WriteBatch batch, Task on_applied) {
  RunningMember& leader = *members_[leader_id].running;
  const uint64_t minimum_number =
      std::max(leader.proposed_batch_number, history_.get_batch_count());
  leader.replica->propose_batch(std::move(batch), nullptr,
                                [&leader, minimum_number, earlier_count = leader.proposal_count++,
                                 on_applied = std::move(on_applied)] {
                                  EXPECT_EQ(leader.finished_proposal_count++, earlier_count);
                                  EXPECT_GE(BatchHistory::get_batch_number(leader.store),
                                            minimum_number);
                                  if (on_applied) {
                                    on_applied();
                                  }
                                });
}

std::optional<ServerId> ReplicaGroup::wait_for_leader() {
  return world_.run_until([this] { return find_leader().has_value(); }) ? find_leader()
                                                                        : std::nullopt;
}

bool ReplicaGroup::commit_batches(uint64_t batch_count, uint64_t value_bytes) {
  const auto applied_count = std::make_shared<uint64_t>(0);
  while (*applied_count < batch_count) {
    const std::optional<ServerId> leader_id = wait_for_leader();
    if (!leader_id) {
      return false;
    }
    const uint64_t earlier_count = *applied_count;
    propose_batch(*leader_id, value_bytes, [applied_count] { ++*applied_count; });
    if (!world_.run_until(
            [&] { return *applied_count > earlier_count || !is_serving(*leader_id); })) {
      return false;
    }
  }
  return true;
}

bool ReplicaGroup::wait_for_convergence() {
  return world_.run_until([this] { return has_converged(); });
}

bool ReplicaGroup::has_converged() const {
  const std::optional<ServerId> leader_id = find_leader();
  if (!leader_id) {
    return false;
  }
  const std::vector<ServerId> healthy_ids =
      members_[*leader_id].running->replica->get_healthy_member_ids();
  return std::ranges::all_of(placement_.server_ids(), [&](ServerId member_id) {
    return !is_running(member_id) ||
           (std::ranges::count(healthy_ids, member_id) == 1 &&
            get_batch_number(member_id) == history_.get_batch_count() &&
            read_contents(members_[member_id].running->store) == history_.get_expected_contents());
  });
}

std::optional<ServerId> ReplicaGroup::find_leader() const {
  std::optional<ServerId> leader_id;
  uint64_t term = 0;
  for (ServerId member_id = 0; member_id < members_.size(); ++member_id) {
    if (is_serving(member_id) && members_[member_id].running->serving_term > term) {
      term = members_[member_id].running->serving_term;
      leader_id = member_id;
    }
  }
  return leader_id;
}

bool ReplicaGroup::is_serving(ServerId member_id) const {
  return is_running(member_id) && members_[member_id].running->serving_term != 0;
}

bool ReplicaGroup::is_running(ServerId member_id) const {
  return members_[member_id].running != nullptr;
}

uint64_t ReplicaGroup::get_batch_number(ServerId member_id) const {
  return BatchHistory::get_batch_number(members_[member_id].running->store);
}

Replica& ReplicaGroup::get_replica(ServerId member_id) {
  return *members_[member_id].running->replica;
}

SimulatedProcess& ReplicaGroup::get_process(ServerId member_id) {
  return members_[member_id].process;
}

Replica::Callbacks ReplicaGroup::make_callbacks(ServerId member_id) {
  RunningMember& member = *members_[member_id].running;
  return {.send_message = std::bind_front(&ReplicaGroup::send_message, this),
          .on_leadership_acquired =
              [this, &member, member_id](uint64_t term) {
                EXPECT_EQ(member.serving_term, 0);
                record_leader(term, member_id);
                member.serving_term = term;
                member.proposed_batch_number = BatchHistory::get_batch_number(member.store);
                member.finished_proposal_count = member.proposal_count;
              },
          .on_leadership_lost = [&member] { EXPECT_NE(std::exchange(member.serving_term, 0), 0); }};
}

void ReplicaGroup::record_leader(uint64_t term, ServerId leader_id) {
  EXPECT_EQ(leader_ids_by_term_.try_emplace(term, leader_id).first->second, leader_id)
      << "two members lead term=" << term;
}

void ReplicaGroup::send_message(ServerId destination, proto::RaftMessage message) {
  EXPECT_LT(message.ByteSizeLong(), kMaxMessageBytes);
  if (message.has_append_request()) {
    record_leader(message.term(), message.sender_id());
  }
  SeededRandom& random = world_.get_random();
  if ((filter_ && !filter_(destination, message)) || random.draw_chance(faults_.loss_percent)) {
    return;
  }
  if (random.draw_chance(faults_.duplicate_percent)) {
    deliver_message(destination, message);
  }
  deliver_message(destination, std::move(message));
}

void ReplicaGroup::deliver_message(ServerId destination, proto::RaftMessage message) {
  SeededRandom& random = world_.get_random();
  Duration delay = kNetworkLatency;
  if (random.draw_chance(faults_.delay_percent)) {
    delay += random.draw_duration({}, faults_.max_delay);
  }
  world_.schedule_task(
      delay, [&member = members_[destination], message = std::move(message)]() mutable {
        if (member.running) {
          member.process.post_task([&member, message = std::move(message)]() mutable {
            member.running->replica->receive_message(std::move(message));
          });
        }
      });
}

void ReplicaGroup::simulate_power_loss(ReplicaDisk& disk) {
  disk.log.simulate_power_loss(world_.get_random().draw_number());
  disk.store.simulate_power_loss(world_.get_random().draw_number());
}

}  // namespace epochfs::raft
