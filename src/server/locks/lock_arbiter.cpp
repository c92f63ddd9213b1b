#include "server/locks/lock_arbiter.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

#include "base/probe.h"
#include "base/serialization.h"
#include "server/locks/lock_retention.h"
#include "server/message_record.h"
#include "server/participant/request_form.h"
#include "server/participant/session_progress.h"

namespace epochfs::server {
namespace {

constexpr Duration kRecallRepeatInterval = std::chrono::seconds(1);
// A suspended claim keeps its position for this long, because its client may be dead.
constexpr Duration kSuspensionTimeout = std::chrono::seconds(1);
constexpr uint64_t kMaxWaitMicroseconds = uint64_t{1} << 48U;  // Prevents an overflow.
constexpr LockRange kWholeFileShared{.mode = proto::LOCK_MODE_SHARED};
constexpr LockRange kWholeFileExclusive{.mode = proto::LOCK_MODE_EXCLUSIVE};

// Further probes are dropped while the coordinator of a holder does not answer. Each is repeated.
constexpr size_t kMaxProbeCallCount = 1024;

}  // namespace

void reply_without_outcomes(const PeerResponder& responder) {
  proto::PeerReply reply;
  reply.mutable_shard()->mutable_lock();
  responder(std::move(reply));
}

void LockArbiter::load_delegation(const proto::LockDelegationRecord& record) {
  LockRanges delegation;
  delegation.add_ranges(record.is_expired() ? record.reclaimable_ranges() : record.ranges());
  if (record.is_expired() || is_retained(record.session_id())) {
    expired_.load_delegation(record.session_id(), std::move(delegation));
    return;
  }
  Session& session = sessions_[record.session_id()];
  session.request_number = record.request_number();
  session.delegation = std::move(delegation);
}

void LockArbiter::delegate_to_creator(SessionId session_id) {
  proto::LockDelegationRecord record;
  record.set_session_id(session_id);
  *record.add_ranges() = encode_lock_range(kWholeFileExclusive);
  load_delegation(record);
}

bool LockArbiter::is_retained(SessionId session_id) const {
  return target_.family != proto::LOCK_FAMILY_EXECUTION &&
         has_retained_locks(context_.shard.get_records(), session_id);
}

void LockArbiter::handle_request(SessionId session_id, const proto::LockRequest& request,
                                 const Result<void>& permission, PeerResponder responder) {
  if (expired_.has_session(session_id)) {
    PROBE("locks.request_after_expiry");
    reply_without_outcomes(responder);
    return;
  }
  Session& session = sessions_[session_id];
  if (request.request_number() < session.request_number) {
    PROBE("locks.stale_request");
    reply_without_outcomes(responder);
    return;
  }
  // A repetition must not shrink the delegation, because the client may be using a grant.
  if (request.request_number() > session.request_number) {
    if (session.responder) {
      reply_without_outcomes(session.responder);
    }
    shrink_delegation(session_id, request);
  }
  session.responder = nullptr;
  if (!permission) {
    session.confirmed_generation = 0;
    replace_claims(session_id, {});
    responder(make_shard_request_failure(permission.error()));
  } else if (!request.previous_session_ids().empty()) {
    replace_claims(session_id, {});
    proto::PeerReply reply;
    reply.mutable_shard()->mutable_lock()->set_reclaim_outcome(
        reclaim_delegation(session_id, request));
    responder(std::move(reply));
  } else {
    replace_claims(session_id, request.claims());
    if (request.claims().empty()) {
      reply_without_outcomes(responder);
    } else {
      session.responder = std::move(responder);
    }
  }
  process_claims();
}

void LockArbiter::remove_session(SessionId session_id) {
  const auto element = sessions_.find(session_id);
  if (element == sessions_.end()) {
    return;
  }
  if (LockRanges& delegation = element->second.delegation;
      delegation.is_empty() || target_.family == proto::LOCK_FAMILY_EXECUTION) {
    persist_delegation(session_id, {});
  } else {
    expired_.add_delegation(session_id, std::move(delegation));
  }
  sessions_.erase(element);
  replace_claims(session_id, {});
  process_claims();
}

proto::ReclaimOutcome LockArbiter::reclaim_delegation(SessionId session_id,
                                                      const proto::LockRequest& request) {
  Session& session = sessions_.at(session_id);
  if (session.delegation.covers_ranges(request.retained())) {
    return proto::RECLAIM_GRANTED;  // By an earlier request.
  }
  proto::ReclaimOutcome outcome = proto::RECLAIM_REFUSED;
  for (const SessionId previous_id : request.previous_session_ids()) {
    if (is_retained(previous_id)) {
      if (expired_.covers_ranges(previous_id, request.retained())) {
        PROBE("locks.delegation_reclaimed");
        session.delegation.add_ranges(request.retained());
        persist_delegation(session_id, session);
        expired_.remove_conflicts(session.delegation);
        return proto::RECLAIM_GRANTED;
      }
    } else if ((sessions_.contains(previous_id) || expired_.has_session(previous_id)) &&
               !read_session_progress(context_.shard.get_records(), previous_id).is_ended) {
      PROBE("locks.reclaim_precedes_session_end");
      outcome = proto::RECLAIM_UNDECIDED;
    }
  }
  return outcome;
}

void LockArbiter::shrink_delegation(SessionId session_id, const proto::LockRequest& request) {
  Session& session = sessions_.at(session_id);
  session.request_number = request.request_number();
  session.confirmed_generation = request.recall_generation();
  LockRanges retained;
  retained.add_ranges(request.retained());
  for (const proto::LockClaim& claim : request.claims()) {
    if (const LockRange range = decode_lock_range(claim.range());
        !claim.is_new() && session.delegation.covers_range(range)) {
      PROBE("locks.grant_crossed_request");
      retained.add_range(range);
      session.confirmed_generation = 0;
    }
  }
  if (!session.delegation.is_empty()) {
    session.delegation.limit_to_ranges(retained);
    persist_delegation(session_id, session);
  }
}

void LockArbiter::replace_claims(
    SessionId session_id, const google::protobuf::RepeatedPtrField<proto::LockClaim>& claims) {
  absl::flat_hash_set<uint64_t> new_ids;
  for (const proto::LockClaim& claim : claims) {
    new_ids.insert(claim.claim_id());
  }
  std::erase_if(claims_, [&](const Claim& claim) {
    return claim.session_id == session_id && new_ids.erase(claim.claim_id) == 0;
  });
  for (const proto::LockClaim& claim : claims) {
    if (new_ids.erase(claim.claim_id()) != 0) {
      const TimePoint start_time =
          context_.shard.get_runtime().get_time() -
          std::chrono::microseconds(std::min(claim.wait_duration_us(), kMaxWaitMicroseconds));
      claims_.insert(std::ranges::upper_bound(claims_, start_time, {}, &Claim::start_time),
                     {.session_id = session_id,
                      .claim_id = claim.claim_id(),
                      .range = decode_lock_range(claim.range()),
                      .is_blocking = claim.is_blocking(),
                      .generation = ++context_.last_generation,
                      .start_time = start_time});
    }
  }
}

void LockArbiter::process_claims() {
  std::map<SessionId, proto::PeerReply> replies;
  for (auto claim = claims_.begin(); claim != claims_.end();) {
    claim = decide_claim(*claim, replies) ? claims_.erase(claim) : std::next(claim);
  }
  for (auto& [session_id, reply] : replies) {
    Session& session = sessions_.at(session_id);
    proto::LockReply& body = *reply.mutable_shard()->mutable_lock();
    if (!std::ranges::all_of(body.outcomes(), &proto::LockClaimOutcome::has_conflict)) {
      persist_delegation(session_id, session);
      expired_.remove_conflicts(session.delegation);
      body.set_has_other_claimants(has_other_claimant(session_id));
      *body.mutable_delegation() = session.delegation.encode_ranges();
    }
    session.reply_time = context_.shard.get_runtime().get_time();
    std::exchange(session.responder, nullptr)(std::move(reply));
  }
  std::erase_if(sessions_, [&](const auto& element) {
    return element.second.delegation.is_empty() &&
           std::ranges::count(claims_, element.first, &Claim::session_id) == 0;
  });
  for (auto& [session_id, session] : sessions_) {
    update_recall(session_id, session);
  }
}

// As in Linux, only held locks conflict with a claim. Older claims do not.
bool LockArbiter::decide_claim(Claim& claim, std::map<SessionId, proto::PeerReply>& replies) {
  if (!sessions_.at(claim.session_id).responder) {
    return false;
  }
  const auto add_outcome = [&] {
    auto* outcome = replies[claim.session_id].mutable_shard()->mutable_lock()->add_outcomes();
    outcome->set_claim_id(claim.claim_id);
    return outcome;
  };
  if (!has_other_holder(claim.session_id, claim.range)) {
    if (claim.is_blocking && is_behind_suspended_claim(claim)) {
      suspension_timer_.start_once(kSuspensionTimeout, [this] { process_claims(); });
      return false;
    }
    grant_claim(claim);
    add_outcome();
    return true;
  }
  claim.has_waited = true;
  for (const auto& [holder_id, holder] : sessions_) {
    if (claim.is_blocking || holder_id == claim.session_id ||
        holder.confirmed_generation < claim.generation) {
      continue;
    }
    if (const std::optional<LockRange> conflict = holder.delegation.find_conflict(claim.range)) {
      *add_outcome()->mutable_conflict() = encode_lock_range(*conflict);
      return true;
    }
  }
  return false;
}

bool LockArbiter::is_behind_suspended_claim(const Claim& claim) const {
  return std::any_of(claims_.data(), &claim, [&](const Claim& older) {
    const Session& session = sessions_.at(older.session_id);
    return older.is_blocking && !session.responder && older.range.conflicts_with(claim.range) &&
           context_.shard.get_runtime().get_time() < session.reply_time + kSuspensionTimeout &&
           !has_other_holder(older.session_id, older.range);
  });
}

// A grant extends to the whole file if it can, so that later locks are local. A shared claim that
// needed a recall gets no exclusive delegation, or readers would keep recalling each other. Nor
// does the execution of a file, which would make the next mount that executes it wait for this one.
// An exclusive delegation would also prevent the reclaim of an expired session's shared locks.
void LockArbiter::grant_claim(const Claim& claim) {
  Session& session = sessions_.at(claim.session_id);
  session.delegation.add_range(claim.range);
  session.confirmed_generation = 0;
  session.recall.reset();
  if (has_other_claimant(claim.session_id)) {
    return;
  }
  const bool expects_one_user =
      !claim.has_waited && !expired_.has_ranges() && target_.family != proto::LOCK_FAMILY_EXECUTION;
  if ((claim.range.mode == proto::LOCK_MODE_EXCLUSIVE || expects_one_user) &&
      !has_other_holder(claim.session_id, kWholeFileExclusive)) {
    session.delegation.add_range(kWholeFileExclusive);
  } else if (claim.range.mode == proto::LOCK_MODE_SHARED &&
             !has_other_holder(claim.session_id, kWholeFileShared)) {
    session.delegation.add_range(kWholeFileShared);
  }
}

bool LockArbiter::has_other_claimant(SessionId session_id) const {
  return std::ranges::any_of(claims_,
                             [&](const Claim& claim) { return claim.session_id != session_id; });
}

bool LockArbiter::has_other_holder(SessionId session_id, const LockRange& range) const {
  return std::ranges::any_of(sessions_, [&](const auto& element) {
    return element.first != session_id && element.second.delegation.find_conflict(range);
  });
}

void LockArbiter::update_recall(SessionId session_id, Session& session) {
  uint64_t latest_generation = 0;
  for (const Claim& claim : claims_) {
    if (claim.generation > latest_generation && claim.session_id != session_id &&
        session.delegation.find_conflict(claim.range) && sessions_.at(claim.session_id).responder) {
      latest_generation = claim.generation;
    }
  }
  if (latest_generation == 0) {
    session.recall.reset();
  } else if (!session.recall || session.recall->generation < latest_generation) {
    Recall& recall = session.recall.emplace(context_.shard.get_runtime());
    recall.generation = ++context_.last_generation;
    send_recall(session_id, recall);
  }
}

proto::PeerRequest LockArbiter::make_recall(SessionId session_id, uint64_t generation) const {
  proto::PeerRequest request;
  proto::ShardNotification& notification = *request.mutable_notify();
  notification.set_session_id(session_id);
  notification.set_shard_id(context_.shard.get_shard_id());
  *notification.mutable_lock_recall()->mutable_target() = encode_lock_target(target_);
  notification.mutable_lock_recall()->set_generation(generation);
  return request;
}

void LockArbiter::forward_probe(SessionId session_id, const proto::DeadlockProbe& probe) {
  const LockRange range = decode_lock_range(probe.range());
  if (std::ranges::none_of(claims_, [&](const Claim& claim) {
        return claim.session_id == session_id && claim.is_blocking && claim.range == range;
      })) {
    return;
  }
  for (const auto& [holder_id, holder] : sessions_) {
    if (holder_id != session_id && holder.delegation.find_conflict(range) &&
        probe_calls_.size() < kMaxProbeCallCount) {
      proto::PeerRequest request = make_recall(holder_id, /*generation=*/0);
      *request.mutable_notify()->mutable_lock_recall()->mutable_probe() = probe;
      const auto call = probe_calls_.emplace(probe_calls_.end());
      *call = context_.shard.call_shard(
          get_shard_id(holder_id), std::move(request),
          [this, call](const proto::PeerReply&) { probe_calls_.erase(call); });
    }
  }
}

// The repetition continues after the holder has answered, to detect the expiry of its lease.
void LockArbiter::send_recall(SessionId session_id, Recall& recall) {
  // `recall` owns the timer and the call, so it outlives their callbacks.
  const auto on_reply = [this, session_id, &recall](const proto::PeerReply& reply) {
    if (reply.notify().is_session_expired() || reply.notify().is_session_ended()) {
      PROBE("locks.holder_expired");
      context_.on_session_expired(session_id);
      return;
    }
    recall.repeat_timer.start_once(
        kRecallRepeatInterval, [this, session_id, &recall] { send_recall(session_id, recall); });
  };
  recall.call = context_.shard.call_shard(get_shard_id(session_id),
                                          make_recall(session_id, recall.generation), on_reply);
}

void LockArbiter::persist_delegation(SessionId session_id, const Session& session) {
  storage::RecordStore& records = context_.shard.get_records();
  const std::string key = encode_delegation_key(target_, session_id);
  if (session.delegation.is_empty()) {
    records.erase_record(key);
    return;
  }
  proto::LockDelegationRecord record;
  *record.mutable_target() = encode_lock_target(target_);
  record.set_session_id(session_id);
  record.set_request_number(session.request_number);
  *record.mutable_ranges() = session.delegation.encode_ranges();
  records.put_record(key, serialize_message(record));
}

}  // namespace epochfs::server
