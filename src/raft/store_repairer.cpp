#include "raft/store_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/metrics.h"
#include "base/probe.h"
#include "storage/damage_registry.h"

namespace epochfs::raft {
namespace {

constexpr uint64_t kRequestTimeoutTicks = 30;
// Between two rounds over the intervals that have failed.
constexpr uint64_t kRoundPauseTicks = 10;
// More than one task applies, so that the copy catches up with the store under any load.
constexpr uint64_t kFragmentsPerTask = 4;

}  // namespace

void StoreRepairer::advance_tick() {
  pause_tick_count_ -= pause_tick_count_ == 0 ? 0 : 1;
  if (attempt_ && ++attempt_->tick_count >= kRequestTimeoutTicks) {
    const ServerId peer_id = attempt_->peer_ids.back();
    timed_out_ids_.insert(peer_id);
    skip_peer(is_present(context_.get_committed_membership(), peer_id) &&
              !context_.get_silence().is_lost(peer_id));
  }
}

void StoreRepairer::continue_repair() {
  if (!context_.has_usable_store() || context_.is_halted()) {
    attempt_.reset();
    return;
  }
  if (!attempt_ && !is_writing_ && pause_tick_count_ == 0) {
    start_attempt();
  }
  const uint64_t submitted_index = store_.get_submitted_index();
  if (!attempt_ || !attempt_->copy || attempt_->copy->position.index > submitted_index) {
    return;
  }
  Copy& copy = *attempt_->copy;
  if (!context_.get_log().contains_position(copy.position)) {
    skip_peer(/*may_have_copy=*/true);
    return;
  }
  copy.position = store_.collect_logged_writes(
      copy.position, submitted_index, kFragmentsPerTask * context_.get_options().fragment_bytes,
      {attempt_->interval.begin, copy.end_key}, copy.writes);
  if (copy.position.index == submitted_index) {
    write_copy();
  } else {
    on_ready_();
  }
}

void StoreRepairer::receive_reply(const proto::RaftRepairReply& reply) {
  if (!attempt_ || attempt_->copy || reply.request_id() != attempt_->request_id) {
    return;
  }
  timed_out_ids_.erase(attempt_->peer_ids.back());
  const storage::KeyInterval interval{attempt_->interval.begin,
                                      std::min(reply.end_key(), attempt_->interval.end)};
  if (interval.end <= interval.begin) {
    // This peer can supply the keys after its own damage.
    if (reply.damaged_end_key() > interval.begin) {
      next_key_ = std::min(next_key_, reply.damaged_end_key());
    }
    skip_peer(/*may_have_copy=*/false);
    return;
  }
  // Such a store may lack records, so it counts only once no other peer can have a copy.
  if (!reply.has_origin() || storage::needs_reference(reply.origin())) {
    const ServerId peer_id = attempt_->peer_ids.back();
    const bool is_repeated = !attempt_->deferred_ids.insert(peer_id).second;
    if (!is_repeated) {
      // The next peer is the last element. A suspect copy precedes those that were deferred.
      auto& peer_ids = attempt_->peer_ids;
      const auto is_deferred = [this](ServerId id) { return attempt_->deferred_ids.contains(id); };
      peer_ids.insert(reply.origin() == proto::STORE_ORIGIN_SUSPECT_COPY
                          ? std::find_if_not(peer_ids.begin(), peer_ids.end() - 1, is_deferred)
                          : peer_ids.begin(),
                      peer_id);
    }
    if (!is_repeated || attempt_->has_skipped_peer) {
      skip_peer(/*may_have_copy=*/false);
      return;
    }
  }
  if (reply.origin() != proto::STORE_ORIGIN_LOG &&
      store_.get_damage().get_origin() == proto::STORE_ORIGIN_LOG) {
    forget_origin();
    return;
  }
  Copy& copy = attempt_->copy.emplace(Copy{interval.end, decode_log_position(reply.position())});
  for (const proto::KeyValueWrite& record : reply.records().writes()) {
    if (interval.contains_key(record.key())) {
      copy.writes[record.key()] = record;
    }
  }
}

void StoreRepairer::start_attempt() {
  const storage::DamageRegistry& damage = store_.get_damage();
  auto interval = damage.get_intervals()->find_overlap(next_key_, {});
  if (!interval) {
    pause_tick_count_ = std::exchange(next_key_, {}).empty() ? 0 : kRoundPauseTicks;
    return;
  }
  interval->begin = std::max(interval->begin, std::exchange(next_key_, interval->end));
  if (damage.needs_replacement() && !interval->is_single_key()) {
    return;
  }
  attempt_ = Attempt{.interval = *interval, .peer_ids = context_.list_peer_ids()};
  if (interval->begin < kFirstReplicatedKey) {
    // No peer has this member's own records.
    attempt_->copy = Copy{std::min(interval->end, std::string(kFirstReplicatedKey)),
                          context_.get_log().get_position(store_.get_submitted_index())};
    return;
  }
  std::ranges::stable_partition(attempt_->peer_ids, [this](ServerId id) {
    return context_.get_silence().is_silent(id) || timed_out_ids_.contains(id);
  });
  send_request();
}

void StoreRepairer::send_request() {
  if (attempt_->peer_ids.empty()) {
    const storage::KeyInterval& interval = attempt_->interval;
    if (!attempt_->has_skipped_peer && !store_.get_damage().is_unrepairable(interval)) {
      PROBE("raft.repair_failed");
      spdlog::error(
          "shard_id={} server_id={}: no replica has an intact copy of key={:?}. "
          "See damage.md",
          context_.get_options().shard_id, context_.get_server_id(), interval.begin);
      store_.get_damage().mark_unrepairable(interval.begin);
    }
    is_waiting_for_peer_ = attempt_->has_skipped_peer;
    attempt_.reset();
    on_ready_();
    return;
  }
  attempt_->request_id = context_.generate_random_number();
  proto::RaftRepairRequest& request =
      *context_.add_message(attempt_->peer_ids.back()).mutable_repair_request();
  request.set_request_id(attempt_->request_id);
  *request.mutable_interval() = storage::encode_key_interval(attempt_->interval);
  request.set_min_index(store_.get_submitted_index());
}

void StoreRepairer::skip_peer(bool may_have_copy) {
  attempt_->has_skipped_peer = attempt_->has_skipped_peer || may_have_copy;
  attempt_->peer_ids.pop_back();
  attempt_->copy.reset();
  attempt_->tick_count = 0;
  send_request();
}

// The attempt then starts over.
void StoreRepairer::forget_origin() {
  next_key_ = attempt_->interval.begin;
  attempt_.reset();
  is_writing_ = true;
  store_.read_in_background([&damage = store_.get_damage()] { damage.forget_origin(); },
                            [this] {
                              is_writing_ = false;
                              on_ready_();
                            });
}

void StoreRepairer::write_copy() {
  Attempt attempt = *std::exchange(attempt_, std::nullopt);
  const storage::KeyInterval interval{attempt.interval.begin, attempt.copy->end_key};
  proto::WriteBatch records;
  for (auto& [key, write] : attempt.copy->writes) {
    if (write.has_value()) {
      *records.add_writes() = std::move(write);
    }
  }
  is_waiting_for_peer_ = false;
  is_writing_ = true;
  store_.repair_interval(interval, std::move(records), [this, interval] {
    is_writing_ = false;
    if (!store_.get_damage().get_intervals()->find_overlap(interval.begin, interval.end)) {
      PROBE("raft.interval_repaired");
      COUNT_METRIC("store_repairs_total", "Damaged key intervals that were repaired.", 1);
      spdlog::warn("shard_id={} server_id={}: repaired the damaged keys from key={:?} to key={:?}",
                   context_.get_options().shard_id, context_.get_server_id(), interval.begin,
                   interval.end);
      next_key_ = interval.end;
    }
    on_ready_();
  });
}

}  // namespace epochfs::raft
