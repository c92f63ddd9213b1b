#include "raft/store_maintenance.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

constexpr uint64_t kHealthReportTicks = 10;
// Lets the check that has found the damage finish, and limits the rate of restarts.
constexpr uint64_t kRebuildDelayTicks = 10 * kHealthReportTicks;
// Reads of all keys of a damaged interval wait, and its repair takes time in proportion to them.
constexpr uint64_t kMaxIntervalRepairTicks = 5;
constexpr uint64_t kErrorLogTicks = 10 * kHealthReportTicks;

bool needs_replacement(const FollowerProgress& follower) {
  const std::optional<proto::StoreHealth>& health = follower.get_store_health();
  return health && health->needs_replacement();
}

// Whether all members are healthy, and no upgrade is about to restart one of them.
bool is_group_stable(const Leadership& leadership) {
  return leadership.get_healthy_member_ids().size() == leadership.get_followers().size() + 1 &&
         std::ranges::all_of(leadership.get_followers(), [](const auto& element) {
           return element.second.get_store_health().value_or(proto::StoreHealth()).has_origin();
         });
}

bool has_follower_with_origin(const Leadership& leadership, proto::StoreOrigin origin) {
  return std::ranges::any_of(leadership.get_followers(), [&](const auto& element) {
    return element.second.get_store_origin() == origin;
  });
}

// Returns the origin of the stores that a leading reference replaces next.
std::optional<proto::StoreOrigin> find_replaceable_origin(const Leadership& leadership) {
  if (!has_follower_with_origin(leadership, proto::STORE_ORIGIN_OLD_REPAIR)) {
    return proto::STORE_ORIGIN_SUSPECT_COPY;
  }
  return has_follower_with_origin(leadership, proto::STORE_ORIGIN_UNKNOWN)
             ? std::nullopt
             : std::optional(proto::STORE_ORIGIN_OLD_REPAIR);
}

// Whether the shard would stop committing during a copy to the follower, only because another one
// is down. A member without a store acknowledges no entry.
bool is_needed_for_quorum(const RaftContext& context, const Leadership& leadership,
                          ServerId follower_id) {
  const auto is_down = [&](ServerId id) {
    const auto follower = leadership.get_followers().find(id);
    return follower != leadership.get_followers().end() && !follower->second.is_responsive();
  };
  const proto::ShardMembership& membership = context.get_membership();
  return context.has_quorum(membership, [&](ServerId id) { return id != follower_id; }) &&
         !context.has_quorum(membership,
                             [&](ServerId id) { return id != follower_id && !is_down(id); });
}

}  // namespace

StoreMaintenance::StoreMaintenance(Runtime& runtime, RaftContext& context, RaftCore& core,
                                   ReplicatedStore& store, const Task& on_ready)
    : context_(context),
      core_(core),
      store_(store),
      scrubber_(runtime, context, store),
      repairer_(context, store, on_ready),
      source_(context, store, on_ready) {
  report_impairment();
}

void StoreMaintenance::advance_tick() {
  scrubber_.advance_tick();
  repairer_.advance_tick();
  report_impairment();
  check_retired_files();
  if (++tick_count_ % kHealthReportTicks != 0) {
    return;
  }
  if (const Leadership* leadership = core_.get_leadership()) {
    if (!context_.has_usable_store() && !leadership->is_transferring() &&
        tick_count_ % kErrorLogTicks == 0) {
      spdlog::error(
          "shard_id={} server_id={}: the shard does not start, because no running replica has a "
          "store that this replica's log continues. Keep all data directories, and see damage.md",
          context_.get_options().shard_id, context_.get_server_id());
    }
    mark_suspect_copies(*leadership);
    permit_replacement(*leadership);
    check_own_replacement(*leadership);
    return;
  }
  verified_follower_ids_.clear();
  if (const std::optional<ServerId> leader_id = core_.get_leader_id()) {
    *context_.add_message(*leader_id).mutable_store_health() = get_health();
  }
}

void StoreMaintenance::continue_work() {
  repairer_.continue_repair();
  source_.serve_requests();
  report_new_damage();
}

// Until the next periodic report, the leader would count this member as healthy, or its store as
// safe.
void StoreMaintenance::report_new_damage() {
  const std::optional<ServerId> leader_id = core_.get_leader_id();
  const bool is_urgent = store_.get_damage().has_damage() ||
                         context_.get_store_origin() == proto::STORE_ORIGIN_SUSPECT_COPY;
  if (!leader_id || leader_id == context_.get_server_id() || !is_urgent) {
    damage_report_term_ = 0;
  } else if (std::exchange(damage_report_term_, context_.get_term()) != context_.get_term()) {
    *context_.add_message(*leader_id).mutable_store_health() = get_health();
  }
}

void StoreMaintenance::receive_message(const proto::RaftMessage& message) {
  if (message.has_repair_request()) {
    source_.receive_request(message.sender_id(), message.repair_request());
  } else if (message.has_repair_reply()) {
    repairer_.receive_reply(message.repair_reply());
  } else if (message.has_replacement_permit() && core_.get_leader_id() == message.sender_id()) {
    receive_permit(message.sender_id(), message.replacement_permit());
  } else if (message.has_suspect_copy_notice() && core_.get_leader_id() == message.sender_id()) {
    mark_own_store();
  }
}

// Without a reference, the mark would change nothing.
void StoreMaintenance::mark_suspect_copies(const Leadership& leadership) {
  const auto has_member_with_origin = [&](proto::StoreOrigin origin) {
    return context_.get_store_origin() == origin || has_follower_with_origin(leadership, origin);
  };
  if (!has_member_with_origin(proto::STORE_ORIGIN_OLD_REPAIR) ||
      !has_member_with_origin(proto::STORE_ORIGIN_LOG) || !is_group_stable(leadership)) {
    return;
  }
  mark_own_store();
  for (const auto& [follower_id, follower] : leadership.get_followers()) {
    if (follower.get_store_origin() == proto::STORE_ORIGIN_UNKNOWN) {
      context_.add_message(follower_id).mutable_suspect_copy_notice();
    }
  }
}

void StoreMaintenance::mark_own_store() {
  storage::DamageRegistry& damage = store_.get_damage();
  if (!context_.has_usable_store() || damage.get_origin() != proto::STORE_ORIGIN_UNKNOWN ||
      std::exchange(is_marking_store_, true)) {
    return;
  }
  spdlog::warn(
      "shard_id={} server_id={}: the store may be a copy of one that release 0.4.0 has repaired",
      context_.get_options().shard_id, context_.get_server_id());
  store_.read_in_background([&damage] { damage.mark_as_suspect_copy(); },
                            [this] { is_marking_store_ = false; });
}

void StoreMaintenance::receive_permit(ServerId leader_id,
                                      const proto::RaftReplacementPermit& permit) {
  const storage::DamageRegistry& damage = store_.get_damage();
  const bool replaces_old_repair =
      permit.replaces_old_repair() && storage::needs_reference(damage.get_origin());
  if (context_.has_usable_store() && (damage.needs_replacement() || replaces_old_repair)) {
    PROBE("raft.store_replaced");
    spdlog::warn("shard_id={} server_id={}: replacing the {} with that of server_id={}",
                 context_.get_options().shard_id, context_.get_server_id(),
                 replaces_old_repair ? "store that a repair by release 0.4.0 may have changed"
                                     : "damaged store",
                 leader_id);
    store_.begin_snapshot();
  }
  has_permit_ = !context_.has_usable_store();
}

// An entry of the current term follows all committed ones.
void StoreMaintenance::check_retired_files() {
  storage::DamageRegistry& damage = store_.get_damage();
  has_permit_ = has_permit_ && !context_.has_usable_store();
  const bool is_complete = context_.has_usable_store() && !damage.has_damage() &&
                           !storage::needs_reference(damage.get_origin()) &&
                           context_.get_log().get_hard_state().is_complete() &&
                           context_.get_term() != 0 &&
                           context_.get_applied_position().term == context_.get_term();
  damage.set_retired_files_redundant(has_permit_ || is_complete);
}

proto::StoreHealth StoreMaintenance::get_health() const {
  const storage::DamageRegistry& damage = store_.get_damage();
  const proto::ScrubProgress& progress = scrubber_.get_progress();
  proto::StoreHealth health;
  health.set_server_id(context_.get_server_id());
  health.set_damaged_interval_count(std::max<uint64_t>(damage.get_intervals()->get_interval_count(),
                                                       damage.has_damage() ? 1 : 0));
  health.set_needs_replacement(damage.needs_replacement());
  health.set_is_scrubbing(!progress.next_key().empty());
  health.set_scrubbed_bytes(progress.scrubbed_bytes());
  health.set_scrub_finish_time_ns(progress.finish_time_ns());
  health.set_origin(damage.get_origin());
  health.set_awaits_verification(context_.get_options().has_retired_files &&
                                 !context_.has_usable_store() && !has_permit_);
  return health;
}

void StoreMaintenance::report_impairment() {
  const storage::DamageRegistry& damage = store_.get_damage();
  const std::vector<storage::KeyInterval> intervals = damage.get_intervals()->list_intervals();
  context_.set_store_origin(damage.get_origin());
  context_.set_awaits_repair(
      !context_.has_usable_store() ||
      std::ranges::any_of(intervals, [&](const storage::KeyInterval& interval) {
        return !damage.is_unrepairable(interval) &&
               (interval.is_single_key() || !damage.needs_replacement());
      }));
  const bool has_wide_interval =
      !std::ranges::all_of(intervals, &storage::KeyInterval::is_single_key);
  wide_interval_tick_count_ = has_wide_interval ? wide_interval_tick_count_ + 1 : 0;
  context_.set_store_impaired(wide_interval_tick_count_ > kMaxIntervalRepairTicks ||
                              damage.needs_replacement() || damage.lacks_required_key() ||
                              damage.get_origin() == proto::STORE_ORIGIN_OLD_REPAIR ||
                              (damage.has_damage() && repairer_.is_waiting_for_peer()));
}

void StoreMaintenance::permit_replacement(const Leadership& leadership) {
  std::set<ServerId> follower_ids;
  bool is_copying = false;
  const std::optional<proto::StoreOrigin> replaced_origin =
      store_.get_damage().get_origin() == proto::STORE_ORIGIN_LOG && is_group_stable(leadership)
          ? find_replaceable_origin(leadership)
          : std::nullopt;
  for (const auto& [follower_id, follower] : leadership.get_followers()) {
    is_copying = is_copying || follower.get_minimum_snapshot_index().has_value();
    const proto::StoreHealth health = follower.get_store_health().value_or(proto::StoreHealth());
    if (follower.is_responsive() && (health.needs_replacement() || health.awaits_verification() ||
                                     health.origin() == replaced_origin)) {
      follower_ids.insert(follower_id);
    }
  }
  std::erase_if(verified_follower_ids_, [&](ServerId id) { return !follower_ids.contains(id); });
  if (follower_ids.empty() || scrubber_.is_pass_urgent() || store_.get_damage().has_damage()) {
    return;
  }
  if (verified_follower_ids_.empty()) {
    verified_follower_ids_ = follower_ids;
    scrubber_.start_urgent_pass();
    return;
  }
  for (const ServerId follower_id : verified_follower_ids_) {
    // A follower that awaits a verification has no store to replace.
    if (leadership.get_followers()
            .at(follower_id)
            .get_store_health()
            .value_or(proto::StoreHealth())
            .awaits_verification() ||
        (!is_needed_for_quorum(context_, leadership, follower_id) &&
         !std::exchange(is_copying, true))) {
      context_.add_message(follower_id)
          .mutable_replacement_permit()
          ->set_replaces_old_repair(replaced_origin.has_value());
    }
  }
}

// Reads of the leader's damaged keys wait only while another member may take over.
void StoreMaintenance::check_own_replacement(const Leadership& leadership) {
  storage::DamageRegistry& damage = store_.get_damage();
  if (!damage.needs_replacement() ||
      std::ranges::any_of(leadership.get_followers(), [](const auto& element) {
        return element.second.is_responsive() && !needs_replacement(element.second);
      })) {
    unaided_tick_count_ = 0;
    return;
  }
  if (damage.is_rebuildable()) {
    unaided_tick_count_ += kHealthReportTicks;
    if (unaided_tick_count_ >= kRebuildDelayTicks) {
      damage.restart_process(
          "no replica can replace it, and a start rebuilds its damaged metadata");
    }
    return;
  }
  for (const storage::KeyInterval& interval : damage.get_intervals()->list_intervals()) {
    if (!interval.is_single_key()) {
      damage.mark_unrepairable(interval.begin);
    }
  }
}

}  // namespace epochfs::raft
