#include "server/space/shard_ledger.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/probe.h"
#include "model/cluster_map.h"
#include "server/packs/pack_records.h"
#include "server/space/space_pool.h"

namespace epochfs::server {
namespace {

// A request that the shard can serve alone waits this long for the pool to enlarge its grant.
constexpr Duration kPoolTimeout = std::chrono::milliseconds(500);
constexpr Space kMaxSpeculativeSpace{kGiB, 1U << 20U};
// Keeps sums of requested amounts from overflowing.
constexpr Space kMaxRequiredSpace{uint64_t{1} << 47U, uint64_t{1} << 47U};

proto::ReclaimRequest make_complete_reclaim_request() {
  proto::ReclaimRequest request;
  request.set_may_recall_grants(true);
  *request.mutable_shortfall() = encode_space(kMaxRequiredSpace);
  return request;
}

}  // namespace

ShardLedger::ShardLedger(ShardContext& context)
    : context_(context),
      accounts_(context.get_records()),
      pool_(context, accounts_, [this] { handle_completed_exchange(); }),
      reclaimer_(context, accounts_, pool_, [this] { schedule_update(); }),
      pool_timer_(context.get_runtime()),
      disk_timer_(context.get_runtime()) {
  load_saved_bytes();
  // A reply of the previous leader may have renewed each credit.
  for (const auto& [session_id, grant] : accounts_.get_grants()) {
    overdraft_credits_[session_id].bytes = kStoreOverdraftBytes;
  }
  // The previous leader may have missed a loan, or failed to report a return.
  pool_.request_exchange();
  schedule_update();
}

void ShardLedger::handle_reclaim_request(const proto::ReclaimRequest& request,
                                         PeerResponder responder) {
  std::set<SessionId> waiting_session_ids;
  for (const Waiter& waiter : waiters_) {
    if (get_required_space(waiter) != Space{}) {
      waiting_session_ids.insert(waiter.session_id);
    }
  }
  reclaimer_.add_request(request, std::move(responder), waiting_session_ids);
  schedule_update();
}

void ShardLedger::reclaim_idle_space(const Task& on_progress) {
  early_round_ =
      std::make_unique<ReclaimRound>(context_, pool_, make_complete_reclaim_request(), on_progress);
}

void ShardLedger::report_server_limits(const std::vector<uint64_t>& capacity_bytes,
                                       const DiskState& fullest_disk) {
  pool_.set_server_capacities(capacity_bytes);
  pool_.set_disk_headroom(fullest_disk.headroom_bytes);
  disk_limit_.set_disk_state(fullest_disk);
  if (disk_limit_.is_exceeded(accounts_.get_granted_space())) {
    recall_all_grants();
  }
  schedule_update();
}

void ShardLedger::handle_space_request(SessionId session_id, const proto::SpaceRequest& request,
                                       PeerResponder responder) {
  for (const uint64_t flush_id : request.flush_ids()) {
    reclaimer_.record_flush(session_id, flush_id, request.keeps_grant());
  }
  Waiter waiter{.session_id = session_id,
                .required_total = decode_space(request.required_total()),
                .desired_total = decode_space(request.desired_total()),
                .reservation_bytes = request.reservation_bytes(),
                .may_overdraw = request.may_overdraw(),
                .responder = std::move(responder)};
  if (!request.flush_ids().empty() || !kMaxRequiredSpace.covers(get_required_space(waiter))) {
    answer_waiter(waiter);
    return;
  }
  if (!accounts_.get_free_space().covers(get_required_space(waiter) +
                                         get_speculative_space(waiter))) {
    waiter.exchange_number = pool_.request_exchange();
  }
  if (!accounts_.get_free_space().covers(get_required_space(waiter))) {
    reclaimer_.skip_grant(session_id);
  }
  waiters_.push_back(std::move(waiter));
  update_waiters();
}

Space ShardLedger::get_unused_grant(SessionId session_id) const {
  return accounts_.get_grant(session_id).get_unused_space();
}

Space ShardLedger::get_overdraft_credit(SessionId session_id) const {
  const auto credit = overdraft_credits_.find(session_id);
  return credit == overdraft_credits_.end() ? Space{} : credit->second;
}

void ShardLedger::consume_grant(SessionId session_id, const Space& charge) {
  if (const Space excess = charge - get_unused_grant(session_id); excess != Space{}) {
    grant_overdraft(session_id, excess);
  }
  accounts_.update_grant(session_id, {}, charge);
  schedule_update();
}

void ShardLedger::update_usage(const Space& added, const Space& removed) {
  accounts_.update_usage(added, removed);
  load_saved_bytes();
  if (removed.bytes > added.bytes) {
    disk_limit_.end_shortage();
  }
  schedule_update();
}

void ShardLedger::set_erasure_pending(bool is_pending) {
  reclaimer_.set_erasure_pending(is_pending);
  schedule_update();
}

void ShardLedger::end_session(SessionId session_id) {
  std::erase_if(waiters_, [&](const Waiter& waiter) { return waiter.session_id == session_id; });
  accounts_.erase_grant(session_id);
  overdraft_credits_.erase(session_id);
  reclaimer_.forget_holder(session_id);
  schedule_update();
}

Space ShardLedger::get_required_space(const Waiter& waiter) const {
  return waiter.required_total - accounts_.get_grant(waiter.session_id).granted_total;
}

Space ShardLedger::get_speculative_space(const Waiter& waiter) const {
  // A grant that is issued during a reclaim would escape its recall.
  if (reclaimer_.has_requests()) {
    return {};
  }
  // With equal shares, the sessions of all shards together leave about half of the space. Otherwise
  // the first ones would take it all, and each later request would recall their grants.
  const uint64_t share_count = (accounts_.get_grantee_count() + waiters_.size()) *
                               static_cast<uint64_t>(context_.get_cluster_map().shards_size());
  const Space obtainable = get_obtainable_space();
  const Space share{obtainable.bytes / std::max<uint64_t>(share_count, 1),
                    obtainable.inodes / std::max<uint64_t>(share_count, 1)};
  const Space desired_total = get_minimum(waiter.desired_total, waiter.required_total + share);
  const Space base_total =
      get_maximum(waiter.required_total, accounts_.get_grant(waiter.session_id).granted_total);
  return get_minimum(desired_total - base_total, kMaxSpeculativeSpace);
}

Space ShardLedger::get_grantable_disk_space() const {
  return disk_limit_.get_grantable_space(accounts_.get_granted_space());
}

// The headroom allows for a second copy of the data in the log, which a reservation does not have.
bool ShardLedger::fits_on_disk(const Waiter& waiter, const Space& returned) const {
  const Space required = get_required_space(waiter);
  return disk_limit_.get_grantable_space(accounts_.get_granted_space() - returned)
      .covers(required - Space{std::min(waiter.reservation_bytes, required.bytes) / 2});
}

Space ShardLedger::get_obtainable_space() const {
  return accounts_.get_free_space() + pool_.get_available_space() - accounts_.get_overdrawn_space();
}

proto::OverdraftState ShardLedger::get_overdraft_state() const {
  if (!has_format_version(context_.get_cluster_map(), 3)) {
    return proto::OVERDRAFT_UNSUPPORTED;
  }
  const uint64_t size_bytes = accounts_.get_overdraft_bytes();
  if (size_bytes >= kStoreOverdraftBytes) {
    return proto::OVERDRAFT_EXHAUSTED;
  }
  return size_bytes >= kStoreOverdraftBytes / 2 ? proto::OVERDRAFT_LOW : proto::OVERDRAFT_AVAILABLE;
}

// The pool regards an allowance as used. After deletions, it would direct new objects away from a
// shard that has much free space. A speculative loan alone is too small to satisfy this condition.
bool ShardLedger::has_excess_allowance() const {
  const Space available = pool_.get_available_space();
  return waiters_.empty() && pool_.is_idle() &&
         !Space{available.bytes / 2, available.inodes / 2}.covers(accounts_.get_free_space());
}

// The pool lends the required amount entirely or not at all, so it is that of a single waiter.
PoolClient::Demand ShardLedger::get_demand() const {
  if (waiters_.empty()) {
    return {};
  }
  const auto servable = std::ranges::find_if(waiters_, [&](const Waiter& waiter) {
    const Space required = get_required_space(waiter);
    return !accounts_.get_free_space().covers(required) && get_obtainable_space().covers(required);
  });
  Space required = get_required_space(servable == waiters_.end() ? waiters_.front() : *servable);
  // An overdraft may have granted all bytes of the waiter. Its inodes are obtainable without more.
  if (required.bytes != 0) {
    required += accounts_.get_overdrawn_space();
  }
  Space desired = required;
  for (const Waiter& waiter : waiters_) {
    // Twice the amount lets the shard serve the session's next request alone.
    desired += get_speculative_space(waiter) + get_speculative_space(waiter);
  }
  return {required - accounts_.get_free_space(), desired - accounts_.get_free_space()};
}

// A configured capacity limits the size of the files, however they are stored.
void ShardLedger::load_saved_bytes() {
  if (const auto totals = load_pack_totals(context_.get_records());
      totals && context_.get_cluster_map().capacity_bytes() == 0) {
    accounts_.set_saved_bytes(get_saved_bytes(*totals));
  }
}

void ShardLedger::recall_all_grants() {
  PROBE("space.disk_shortage");
  handle_reclaim_request(make_complete_reclaim_request(), [](const proto::PeerReply&) {});
}

void ShardLedger::handle_completed_exchange() {
  if (pool_.should_reclaim()) {
    PROBE("space.early_reclaim_round");
    reclaim_idle_space([] {});
  }
  update_waiters();
}

void ShardLedger::enforce_disk_limit() {
  const TimePoint now = context_.get_runtime().get_time();
  const bool was_waiting = std::ranges::any_of(
      waiters_, [](const Waiter& waiter) { return waiter.disk_deadline.has_value(); });
  std::optional<TimePoint> next_deadline;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    if (fits_on_disk(*waiter)) {
      waiter++->disk_deadline.reset();
      continue;
    }
    const uint64_t required_bytes = get_required_space(*waiter).bytes;
    // An expired session returns its grant when it is recovered or its mount reconnects.
    const bool is_freeing =
        disk_limit_.is_freeing_space() || fits_on_disk(*waiter, reclaimer_.get_expired_grants());
    const TimePoint full_deadline = now + DiskLimit::kShortageTimeout;
    const TimePoint deadline =
        is_freeing ? full_deadline : waiter->disk_deadline.value_or(full_deadline);
    if (now >= deadline || (!is_freeing && disk_limit_.is_exhausted(required_bytes))) {
      PROBE("space.refused_for_disk");
      disk_limit_.record_refusal(required_bytes);
      refuse_or_overdraw(*waiter);
      waiter = waiters_.erase(waiter);
    } else {
      next_deadline = std::min(deadline, next_deadline.value_or(deadline));
      waiter++->disk_deadline = deadline;
    }
  }
  if (!next_deadline) {
    disk_timer_.cancel();
    return;
  }
  // Only a recall shows that a holder's session has expired meanwhile.
  if (!was_waiting || now >= next_disk_recall_time_) {
    next_disk_recall_time_ = now + SpaceReclaimer::kRecallTimeout;
    recall_all_grants();
  }
  disk_timer_.start_once(std::min(*next_deadline, next_disk_recall_time_) - now,
                         [this] { update_waiters(); });
}

// The participant updates the accounts in several calls, so waiters are served in a later task.
void ShardLedger::schedule_update() {
  const bool has_work = !waiters_.empty() || round_ != nullptr || reclaimer_.has_requests() ||
                        pool_.is_exchange_due() || has_excess_allowance();
  if (has_work && !std::exchange(is_update_scheduled_, true)) {
    context_.get_runtime().post_task(lifetime_.guard_callback([this] {
      is_update_scheduled_ = false;
      update_waiters();
    }));
  }
}

void ShardLedger::update_waiters() {
  grant_free_space(true);
  enforce_disk_limit();
  reclaimer_.serve_requests();
  escalate_waiters();
  if (has_excess_allowance()) {
    PROBE("space.excess_allowance_returned");
    accounts_.return_free_space();
    pool_.request_exchange();
  }
  if (pool_.is_exchange_due()) {
    pool_.start_exchange(get_demand());
  }
  if (waiters_.empty()) {
    round_.reset();
    pool_timer_.cancel();
  } else if (!pool_timer_.is_pending()) {
    pool_timer_.start_once(kPoolTimeout, [this] { grant_free_space(false); });
  }
}

void ShardLedger::grant_free_space(bool may_wait_for_pool) {
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const Space required = get_required_space(*waiter);
    const Space free = get_minimum(accounts_.get_free_space(), get_grantable_disk_space());
    const bool awaits_pool = may_wait_for_pool && !reclaimer_.has_requests() &&
                             !pool_.is_completed(waiter->exchange_number);
    if (!accounts_.get_free_space().covers(required) || !fits_on_disk(*waiter) || awaits_pool) {
      ++waiter;
      continue;
    }
    const Space obtainable = get_minimum(get_obtainable_space(), get_grantable_disk_space());
    const Space limit = get_minimum(free - required, get_speculative_share(obtainable - required));
    if (required != Space{}) {
      disk_limit_.end_shortage();
    }
    if (required.bytes != 0) {
      accounts_.set_overdraft_bytes(0);
    }
    accounts_.update_grant(waiter->session_id,
                           required + get_minimum(get_speculative_space(*waiter), limit), {});
    answer_waiter(*waiter);
    waiter = waiters_.erase(waiter);
  }
}

// Takes the next step for each waiter that the free space and the last exchange did not serve.
void ShardLedger::escalate_waiters() {
  Reclaimed least_reclaimed = Reclaimed::kGrants;
  for (auto waiter = waiters_.begin(); waiter != waiters_.end();) {
    const bool is_obtainable = get_obtainable_space().covers(get_required_space(*waiter));
    if (!pool_.is_completed(waiter->exchange_number) || (is_obtainable && !fits_on_disk(*waiter))) {
      ++waiter;
    } else if (is_obtainable || waiter->exchange_number == 0) {
      waiter->exchange_number = pool_.request_exchange();
      ++waiter;
    } else if (waiter->reclaimed == Reclaimed::kGrants && !shortage_handler_(waiter->session_id)) {
      PROBE("space.request_refused");
      refuse_or_overdraw(*waiter);
      waiter = waiters_.erase(waiter);
    } else {
      waiter->reclaimed = std::min(waiter->reclaimed, Reclaimed::kAllowances);
      least_reclaimed = std::min(least_reclaimed, waiter->reclaimed);
      ++waiter;
    }
  }
  if (round_ == nullptr && least_reclaimed != Reclaimed::kGrants) {
    // Recalling grants includes allowances, so new waiters cannot keep an old one from that step.
    const bool is_recall_due = std::ranges::any_of(
        waiters_, [](const Waiter& waiter) { return waiter.reclaimed == Reclaimed::kAllowances; });
    start_round(is_recall_due ? Reclaimed::kGrants : Reclaimed::kAllowances);
  }
}

void ShardLedger::start_round(Reclaimed target) {
  PROBE("space.reclaim_round");
  Space required;
  for (Waiter& waiter : waiters_) {
    waiter.is_in_round = true;
    required += get_required_space(waiter);
  }
  proto::ReclaimRequest request;
  request.set_may_recall_grants(target == Reclaimed::kGrants);
  *request.mutable_shortfall() = encode_space(required - get_obtainable_space());
  round_target_ = target;
  round_ =
      std::make_unique<ReclaimRound>(context_, pool_, request, [this] { handle_round_progress(); });
}

void ShardLedger::handle_round_progress() {
  const bool is_exhaustive = round_->is_finished() && !round_->may_return_more();
  for (Waiter& waiter : waiters_) {
    waiter.exchange_number = pool_.request_exchange();
    if (!is_exhaustive || !waiter.is_in_round) {
      continue;
    }
    if (round_target_ == Reclaimed::kGrants &&
        round_->is_space_expected(get_required_space(waiter) - get_obtainable_space())) {
      PROBE("space.round_repeated");
      waiter.reclaimed = Reclaimed::kAllowances;
    } else {
      waiter.reclaimed = std::max(waiter.reclaimed, round_target_);
    }
  }
  if (round_->is_finished()) {
    round_.reset();
  }
  update_waiters();
}

Space& ShardLedger::renew_overdraft_credit(SessionId session_id) {
  Space& credit = overdraft_credits_[session_id];
  if (const proto::OverdraftState state = get_overdraft_state();
      state != proto::OVERDRAFT_EXHAUSTED) {
    credit.bytes = state == proto::OVERDRAFT_UNSUPPORTED ? 0 : kStoreOverdraftBytes;
  }
  return credit;
}

void ShardLedger::grant_overdraft(SessionId session_id, const Space& space) {
  PROBE("space.overdrawn_for_stores");
  overdraft_credits_[session_id] = get_overdraft_credit(session_id) - space;
  accounts_.set_overdraft_bytes(accounts_.get_overdraft_bytes() + space.bytes);
  accounts_.update_grant(session_id, space, {});
}

void ShardLedger::refuse_or_overdraw(const Waiter& waiter) {
  const Space& credit = renew_overdraft_credit(waiter.session_id);
  if (const Space required = get_required_space(waiter);
      waiter.may_overdraw && credit.covers(required)) {
    grant_overdraft(waiter.session_id, required);
  }
  answer_waiter(waiter);
}

void ShardLedger::answer_waiter(const Waiter& waiter) {
  proto::PeerReply reply;
  proto::SpaceReply& space = *reply.mutable_shard()->mutable_space();
  *space.mutable_granted_total() =
      encode_space(accounts_.get_grant(waiter.session_id).granted_total);
  *space.mutable_creation_shard_ids() = pool_.get_creation_shard_ids();
  space.set_overdraft_state(get_overdraft_state());
  renew_overdraft_credit(waiter.session_id);
  waiter.responder(std::move(reply));
}

}  // namespace epochfs::server
