#include "server/participant/acquire_scheduler.h"

#include <algorithm>
#include <chrono>

#include "base/probe.h"
#include "model/limits.h"
#include "server/participant/grant_planner.h"
#include "server/participant/lease_conflicts.h"
#include "server/participant/lookup_proofs.h"
#include "server/participant/request_form.h"

namespace epochfs::server {
namespace {

constexpr Duration kPrefetchRecallTimeout = std::chrono::seconds(1);
constexpr Duration kPollInterval = std::chrono::milliseconds(200);
// The coordinator may have abandoned a change that stays prepared for this long.
constexpr Duration kPreparedChangeTimeout = std::chrono::seconds(1);
// The grants of one pass share kMaxGrantRecordCount, so that many waiters with a large prefetch do
// not stall the shard. Each may still have this many records.
constexpr uint64_t kMinGrantRecordLimit = 512;
constexpr size_t kManyHolderCount = 16;
constexpr size_t kMaxWaitersPerPass = 1024;
constexpr size_t kMaxBlockersPerSession = 256;
constexpr uint64_t kMinPrefixEntryCount = 64;

// Shortens each required range of entries that overlaps more segments than one grant may change,
// so that it is checked and recalled in parts. The prefix keeps entries, because a listing that
// receives none repeats its request.
void shorten_required_ranges(const ShardTables& tables, proto::AcquireRequest& request) {
  size_t segment_budget = tables.leases.get_options().grant_segment_count;
  for (proto::Lease& lease : *request.mutable_required()) {
    const KeyRange range = get_range(lease);
    const KeyRange entries = get_entry_keys(range);
    const Key end_key = tables.leases.consume_segments(entries, segment_budget);
    if (end_key == range.end) {
      continue;
    }
    uint64_t entry_count = 0;
    tables.objects.visit_entries(entries, [&](const EntryRecord& entry) {
      if (entry_count++ < kMinPrefixEntryCount) {
        return true;
      }
      PROBE("participant.required_range_shortened");
      lease = make_lease({range.begin, std::max(end_key, entry.key)}, lease.mode());
      return false;
    });
  }
}

}  // namespace

void AcquireScheduler::handle_request(const proto::RelayedRequest& request,
                                      PeerResponder responder) {
  const RecallOrigin origin{request.request().acquire().priority(), request.request().session_id()};
  const auto [element, is_new] = waiters_.try_emplace({origin, request.client_request_id(), 0});
  Waiter& waiter = element->second;
  waiter.responder = std::move(responder);
  if (!is_new) {
    PROBE("participant.waiting_request_repeated");
    return;
  }
  waiter.id = element->first;
  waiter.request = request.request().acquire();
  waiter.credential = request.credential();
  waiter.status_reads = StatusReads(recalls_.get_last_generation());
  waiter.last_prepared_number = hot_objects_.get_prepared_changes().get_last_number();
  const CredentialRights rights(waiter.credential);
  hot_objects_.record_request(origin.waiter_session_id, rights, waiter.request);
  hot_objects_.narrow_request(waiter.request);
  shorten_required_ranges(tables_, waiter.request);
  if (rights.is_restricted()) {
    PathQuery query = make_path_query(request);
    query.proven_id = find_proven_object(context_, waiter.credential, waiter.request);
    waiter.paths = start_path_check(waiter.id, std::move(query));
  }
  admit_waiter(element);
}

void AcquireScheduler::check_paths(PathQuery query, ReplyBuilder build_reply,
                                   PeerResponder responder) {
  const RecallOrigin origin{query.priority, query.session_id};
  const auto element = waiters_.try_emplace({origin, 0, ++path_check_count_}).first;
  Waiter& waiter = element->second;
  waiter.id = element->first;
  waiter.responder = std::move(responder);
  waiter.paths = start_path_check(waiter.id, std::move(query));
  waiter.build_reply = std::move(build_reply);
  admit_waiter(element);
}

std::unique_ptr<PathCheck> AcquireScheduler::start_path_check(const WaiterId& waiter_id,
                                                              PathQuery query) {
  return std::make_unique<PathCheck>(context_, tables_, changes_, std::move(query),
                                     [this, waiter_id] { wake_waiter(waiter_id); });
}

void AcquireScheduler::admit_waiter(Waiters::iterator element) {
  Waiter& waiter = element->second;
  waiter.start_time = context_.get_runtime().get_time();
  GrantBudget budget;
  const auto is_claimed = [&](const proto::Lease& lease) {
    return claims_.has_conflict(waiter.get_session_id(), get_range(lease), lease.mode());
  };
  // A pass sends the recalls that operations wait for before it plans a speculative prefetch. It
  // also bounds the work for the known objects of a whole office that reconnects.
  if (!waiter.request.prefetch().has_speculation() &&
      !waiter.request.prefetch().has_known_objects() &&
      std::ranges::none_of(waiter.request.required(), is_claimed) && prepare_grant(waiter) &&
      serve_waiter(waiter, budget)) {
    erase_waiter(element);
    return;
  }
  waiter_ids_by_session_.emplace(waiter.get_session_id(), waiter.id);
  update_claims(waiter, true);
  wake_waiter(waiter.id);
}

void AcquireScheduler::pass_barrier(InodeId inode_id, SessionId holder_id,
                                    const proto::ReleaseRequest& release) {
  claims_.find_conflict(make_key_range(inode_id, kStatusPosition), proto::LEASE_MODE_EXCLUSIVE,
                        [&](const WaiterId& waiter_id) {
                          Waiter& waiter = waiters_.at(waiter_id);
                          waiter.status_reads.pass_barrier(inode_id, holder_id, release,
                                                           waiter.request);
                          return false;
                        });
}

void AcquireScheduler::handle_release(SessionId session_id, std::span<const KeyRange> ranges) {
  for (const KeyRange& range : ranges) {
    wake_claimants(range, proto::LEASE_MODE_EXCLUSIVE);
  }
  auto element = waiter_ids_by_holder_.lower_bound({session_id, {}});
  while (element != waiter_ids_by_holder_.end() && element->first == session_id) {
    wake_waiter(element->second);
    element = waiter_ids_by_holder_.erase(element);
  }
}

void AcquireScheduler::finish_part(SessionId session_id) {
  for (const InodeId inode_id : hot_objects_.get_prepared_changes().remove_changes(session_id)) {
    wake_claimants(make_object_range(inode_id), proto::LEASE_MODE_EXCLUSIVE);
  }
}

void AcquireScheduler::handle_session_end(SessionId session_id) {
  finish_part(session_id);
  remove_waiters(session_id);
  handle_release(session_id, {&kAllKeys, 1});
}

void AcquireScheduler::remove_waiters(SessionId session_id) {
  for (auto entry = waiter_ids_by_session_.lower_bound({session_id, {}});
       entry != waiter_ids_by_session_.end() && entry->first == session_id;
       entry = waiter_ids_by_session_.lower_bound({session_id, {}})) {
    const auto element = waiters_.find(entry->second);
    // A request on another shard may wait for this reply, and keep its ranges reserved.
    if (element->second.build_reply) {
      element->second.responder(make_shard_request_failure(
          {std::errc::io_error, fmt::format("session_id={} has expired", session_id)}));
    }
    erase_waiter(element);
  }
}

void AcquireScheduler::wake_waiter(const WaiterId& waiter_id) {
  woken_ids_.insert(waiter_id);
  if (!std::exchange(is_pass_scheduled_, true)) {
    context_.get_runtime().post_task(lifetime_.guard_callback([this] { run_pass(); }));
  }
}

void AcquireScheduler::wake_claimants(const KeyRange& range, LeaseMode mode) {
  claims_.find_conflict(range, mode, [&](const WaiterId& waiter_id) {
    wake_waiter(waiter_id);
    return false;
  });
}

void AcquireScheduler::update_claims(Waiter& waiter, bool is_claiming) {
  std::vector<LeaseRange> claims;
  if (is_claiming) {
    for (const proto::Lease& lease : waiter.request.required()) {
      claims.push_back({get_range(lease), lease.mode()});
    }
  }
  if (claims == waiter.claims) {
    return;
  }
  for (const LeaseRange& claim : waiter.claims) {
    claims_.remove_claim(waiter.id, claim);
  }
  for (const LeaseRange& claim : waiter.claims) {
    wake_claimants(claim.range, claim.mode);
  }
  for (const LeaseRange& claim : claims) {
    claims_.add_claim(waiter.id, claim);
  }
  waiter.claims = std::move(claims);
}

void AcquireScheduler::erase_waiter(Waiters::iterator element) {
  update_claims(element->second, false);
  waiter_ids_by_session_.erase({element->second.get_session_id(), element->first});
  waiters_.erase(element);
}

bool AcquireScheduler::is_behind_other_waiter(const Waiter& waiter) const {
  return std::ranges::any_of(waiter.request.required(), [&](const proto::Lease& lease) {
    return claims_.find_conflict(get_range(lease), lease.mode(), [&](const WaiterId& other_id) {
      return other_id < waiter.id && other_id.origin.waiter_session_id != waiter.get_session_id() &&
             waiters_.at(other_id).overdue_holder_ids.empty();
    });
  });
}

std::vector<proto::Blocker> AcquireScheduler::list_blockers() const {
  const TimePoint now = context_.get_runtime().get_time();
  std::vector<proto::Blocker> blockers;
  std::map<SessionId, size_t> counts_by_session;
  for (const auto& [key, waiter] : waiters_) {
    size_t& blocker_count = counts_by_session[waiter.get_session_id()];
    if (blocker_count >= kMaxBlockersPerSession) {
      continue;
    }
    const auto wait_duration =
        std::chrono::duration_cast<std::chrono::milliseconds>(now - waiter.start_time);
    for (const auto& [holder_id, limits] :
         find_required_conflicts(tables_.leases, waiter.get_session_id(), waiter.request)) {
      if (blocker_count++ == kMaxBlockersPerSession) {
        break;
      }
      proto::Blocker& blocker = blockers.emplace_back();
      blocker.set_waiter_session_id(waiter.get_session_id());
      blocker.set_holder_session_id(holder_id);
      blocker.set_wait_duration_ms(static_cast<uint64_t>(wait_duration.count()));
      limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode) {
        blocker.set_inode_id(range.begin.inode_id);
      });
    }
  }
  return blockers;
}

void AcquireScheduler::run_pass() {
  GrantBudget budget;
  for (size_t count = 0;
       count < kMaxWaitersPerPass && budget.loaded_bytes != 0 && !woken_ids_.empty(); ++count) {
    const auto element = waiters_.find(woken_ids_.extract(woken_ids_.begin()).value());
    if (element != waiters_.end() && evaluate_waiter(element->second, budget)) {
      erase_waiter(element);
    }
  }
  is_pass_scheduled_ = false;
  if (!woken_ids_.empty()) {
    wake_waiter(WaiterId(*woken_ids_.begin()));
  }
}

bool AcquireScheduler::evaluate_waiter(Waiter& waiter, GrantBudget& budget) {
  PROBE("participant.waiter_evaluated");
  waiter.status_reads.require_overtaken_statuses(tables_.objects, waiter.request);
  if (is_waiting_for_recovery(waiter) || (waiter.paths != nullptr && waiter.paths->is_stalled())) {
    PROBE("participant.waiter_awaits_recovery");
    update_claims(waiter, false);
    return false;
  }
  hot_objects_.narrow_request(waiter.request);
  prune_overdue_holders(waiter);
  // A waiter behind an overdue holder or a conflicting waiter recalls nothing yet, because it could
  // not use the result.
  if (waiter.overdue_holder_ids.empty() && !is_behind_other_waiter(waiter)) {
    if (!prepare_grant(waiter)) {
      recall_required_ranges(waiter);
    } else if (!is_waiting_for_prefetch(waiter) && serve_waiter(waiter, budget)) {
      return true;
    }
  }
  update_claims(waiter, true);
  return false;
}

bool AcquireScheduler::prepare_grant(Waiter& waiter) {
  hot_objects_.switch_objects(waiter.id.origin, waiter.request);
  if (hot_objects_.awaits_cooling(waiter.request)) {
    poll_waiter(
        waiter);  // The hot period may have ended after the last check that starts a cooling.
    return false;
  }
  const SessionId session_id = waiter.get_session_id();
  return std::ranges::none_of(waiter.request.required(),
                              [&](const proto::Lease& lease) {
                                return recalls_.overlaps_recall(session_id, get_range(lease));
                              }) &&
         !has_required_conflict(tables_.leases, session_id, waiter.request);
}

bool AcquireScheduler::find_conflicting_lease(
    const Waiter& waiter, SessionId holder_id,
    absl::FunctionRef<bool(const KeyRange&, LeaseMode)> predicate) const {
  return find_required_prefix(
      tables_.leases, waiter.request, [&](const proto::Lease& lease, const KeyRange& prefix) {
        bool is_found = false;
        tables_.leases.visit_leases(holder_id, prefix, [&](const KeyRange& run, LeaseMode mode) {
          is_found = is_found || (are_conflicting(mode, lease.mode()) && predicate(run, mode));
        });
        return is_found;
      });
}

bool AcquireScheduler::awaits_recall(const Waiter& waiter, SessionId holder_id,
                                     Duration min_age) const {
  const TimePoint max_start_time = context_.get_runtime().get_time() - min_age;
  return find_conflicting_lease(waiter, holder_id, [&](const KeyRange& range, LeaseMode) {
    return recalls_.has_overdue_recall(holder_id, range, max_start_time);
  });
}

void AcquireScheduler::prune_overdue_holders(Waiter& waiter) const {
  std::vector<SessionId>& holder_ids = waiter.overdue_holder_ids;
  while (!holder_ids.empty() && !awaits_recall(waiter, holder_ids.back(), waiter.recall_timeout)) {
    holder_ids.pop_back();
    if (holder_ids.empty()) {
      waiter.recall_timeout *= 2;
      waiter.last_recall.reset();
    }
  }
}

void AcquireScheduler::detect_overdue_holders(Waiter& waiter) {
  std::erase_if(waiter.recalled_holder_ids, [&](SessionId holder_id) {
    return !awaits_recall(waiter, holder_id, Duration::zero());
  });
  for (const SessionId holder_id : waiter.recalled_holder_ids) {
    if (awaits_recall(waiter, holder_id, waiter.recall_timeout)) {
      waiter.overdue_holder_ids.push_back(holder_id);
    }
  }
  if (!waiter.overdue_holder_ids.empty()) {
    PROBE("participant.recall_overdue");
    waiter.recall_timer.reset();
    // The other waiters for these holders have nothing to evaluate again.
    for (const LeaseRange& claim : waiter.claims) {
      claims_.find_conflict(claim.range, claim.mode, [&](const WaiterId& other_id) {
        if (waiters_.at(other_id).overdue_holder_ids.empty()) {
          wake_waiter(other_id);
        }
        return false;
      });
    }
  } else if (!waiter.recalled_holder_ids.empty() &&
             !(waiter.recall_timer && waiter.recall_timer->is_pending())) {
    // `waiter` owns the timer, so it outlives the callback.
    waiter.recall_timer.emplace(context_.get_runtime())
        .start_once(waiter.recall_timeout, [this, &waiter] { detect_overdue_holders(waiter); });
  }
}

bool AcquireScheduler::is_waiting_for_recovery(const Waiter& waiter) {
  for (const SessionId holder_id : recalls_.get_stalled_sessions()) {
    if (find_conflicting_lease(waiter, holder_id, [](const KeyRange&, LeaseMode mode) {
          return survives_expiry(mode);
        })) {
      waiter_ids_by_holder_.emplace(holder_id, waiter.id);
      return true;
    }
  }
  return false;
}

bool AcquireScheduler::is_waiting_for_prefetch(const Waiter& waiter) {
  const auto& wait = waiter.prefetch_wait;
  return wait && wait->timeout.is_pending() &&
         std::ranges::any_of(wait->holder_ids, [&](SessionId holder_id) {
           return await_release(waiter.id, holder_id, wait->last_generation);
         });
}

bool AcquireScheduler::await_release(const WaiterId& waiter_id, SessionId holder_id,
                                     uint64_t generation) {
  const bool is_expected = recalls_.is_release_expected(holder_id, generation);
  if (is_expected) {
    waiter_ids_by_holder_.emplace(holder_id, waiter_id);
  }
  return is_expected;
}

void AcquireScheduler::poll_waiter(Waiter& waiter) {
  waiter.poll_timer.emplace(context_.get_runtime())
      .start_once(kPollInterval, [this, waiter_id = waiter.id] { wake_waiter(waiter_id); });
}

bool AcquireScheduler::await_prepared_changes(Waiter& waiter) {
  const LimitsByHolder statuses =
      hot_objects_.find_prepared_statuses(waiter.request, waiter.last_prepared_number);
  if (statuses.empty()) {
    return false;
  }
  PROBE("participant.read_awaits_prepared_change");
  if (context_.get_runtime().get_time() - waiter.start_time >= kPreparedChangeTimeout) {
    for (const auto& [writer_id, limits] : statuses) {
      recalls_.share_or_start_recall(writer_id, limits, waiter.id.origin);
    }
  }
  poll_waiter(waiter);
  return true;
}

void AcquireScheduler::recall_required_ranges(Waiter& waiter) {
  // Visiting 1,000 holders again after each of their releases would take quadratic time.
  if (waiter.last_recall &&
      await_release(waiter.id, waiter.last_recall->first, waiter.last_recall->second)) {
    return;
  }
  const TimePoint now = context_.get_runtime().get_time();
  LimitsByHolder conflicts =
      find_required_conflicts(tables_.leases, waiter.get_session_id(), waiter.request);
  if (conflicts.empty() && tables_.leases.has_ended_leases()) {
    poll_waiter(waiter);
  }
  add_desired_downgrades(waiter.request, conflicts);
  const std::vector<InodeId> status_read_ids(waiter.request.status_read_ids().begin(),
                                             waiter.request.status_read_ids().end());
  waiter.recalled_holder_ids.clear();
  for (auto& [holder_id, limits] : conflicts) {
    waiter.recalled_holder_ids.push_back(holder_id);
    hot_objects_.adapt_recall(holder_id, limits);
    if (recalls_.share_or_start_recall(holder_id, limits, waiter.id.origin, nullptr,
                                       status_read_ids)) {
      limits.visit_limits(kAllKeys, [&](const KeyRange& range, LeaseMode limit) {
        if (is_readable(limit)) {
          return;  // A reader must not cost the writer its edge backing.
        }
        // The ranges of neighboring objects may have coalesced.
        for (InodeId inode_id = range.begin.inode_id; Key{inode_id, 0} < range.end; ++inode_id) {
          contention_.record_conflict(inode_id, waiter.get_session_id(), now);
        }
      });
    }
  }
  if (conflicts.size() >= kManyHolderCount) {
    waiter.last_recall = {conflicts.rbegin()->first, recalls_.get_last_generation()};
  }
  detect_overdue_holders(waiter);
}

bool AcquireScheduler::recall_prefetched_ranges(Waiter& waiter, const GrantDraft& draft) {
  const std::optional<LimitsByHolder> conflicts =
      find_conflicts(tables_.leases, waiter.get_session_id(), draft.get_modes());
  if (conflicts && conflicts->empty()) {
    return false;
  }
  PROBE("participant.prefetch_recall");
  PrefetchWait& wait = waiter.prefetch_wait.emplace(context_.get_runtime());
  // A draft that was too large to check recalls nothing. The next one takes what is available.
  for (const auto& [holder_id, limits] : conflicts.value_or(LimitsByHolder{})) {
    recalls_.share_or_start_recall(holder_id, limits, waiter.id.origin,
                                   &waiter.request.prefetch().speculation());
    wait.holder_ids.push_back(holder_id);
  }
  if (waiter.paths != nullptr) {
    waiter.paths->forget_answers();
  }
  wait.last_generation = recalls_.get_last_generation();
  wait.timeout.start_once(kPrefetchRecallTimeout,
                          [this, waiter_id = waiter.id] { wake_waiter(waiter_id); });
  wake_waiter(waiter.id);  // All of the recalls may be stalled already.
  return true;
}

bool AcquireScheduler::advance_path_check(Waiter& waiter) {
  auto& required = *waiter.request.mutable_required();
  std::vector<InodeId> contested_ids;
  if (waiter.paths->decide_paths(contested_ids)) {
    required.erase(required.end() - std::exchange(waiter.ancestor_range_count, 0), required.end());
    return true;
  }
  const auto claim_key = [&](InodeId inode_id, uint64_t position, LeaseMode mode) {
    required.Add(make_lease(make_key_range(inode_id, position), mode));
    ++waiter.ancestor_range_count;
    wake_waiter(waiter.id);
  };
  for (const InodeId inode_id : contested_ids) {
    claim_key(inode_id, kAccessPosition, proto::LEASE_MODE_SHARED);
  }
  // The writers of a hot directory hold its status in shared mode, so no other claim stops them.
  for (const InodeId inode_id : waiter.paths->take_changing_ids()) {
    PROBE("participant.path_check_stops_writers");
    contention_.forbid_hot_state(inode_id, context_.get_runtime().get_time());
    claim_key(inode_id, kStatusPosition, proto::LEASE_MODE_EXCLUSIVE);
  }
  return false;
}

bool AcquireScheduler::serve_waiter(Waiter& waiter, GrantBudget& budget) {
  if (await_prepared_changes(waiter) || (waiter.paths != nullptr && !advance_path_check(waiter))) {
    return false;
  }
  if (waiter.build_reply) {
    waiter.responder(waiter.build_reply(*waiter.paths));
    return true;
  }
  const bool may_recall = waiter.request.prefetch().has_speculation() && !waiter.prefetch_wait;
  const CredentialRights rights(waiter.credential);
  GrantDraft draft(tables_.objects, rights);
  GrantPlanner planner({.tables = tables_,
                        .recalls = recalls_,
                        .claims = claims_,
                        .contention = contention_,
                        .rights = rights,
                        .paths = waiter.paths.get(),
                        .now = context_.get_runtime().get_time(),
                        .session_id = waiter.get_session_id(),
                        .record_limit = std::max(budget.record_count, kMinGrantRecordLimit),
                        .ignores_holders = may_recall},
                       draft);
  const Result<void> result = planner.plan_grant(waiter.request);
  budget.record_count -= std::min(budget.record_count, draft.get_record_count());
  budget.loaded_bytes -= std::min(budget.loaded_bytes, draft.get_loaded_bytes());
  if (result && may_recall && recall_prefetched_ranges(waiter, draft)) {
    return false;
  }
  waiter.responder(result ? commit_grant(waiter, draft)
                          : make_shard_request_failure(result.error()));
  return true;
}

proto::PeerReply AcquireScheduler::commit_grant(const Waiter& waiter, GrantDraft& draft) {
  proto::PeerReply reply;
  proto::AcquireReply& grant = *reply.mutable_shard()->mutable_acquire();
  grant.set_generation(recalls_.take_generation());
  if (waiter.request.fresh_inode_count() != 0) {
    const KeyRange fresh_range = tables_.inode_ids.allocate_ids(
        std::min(waiter.request.fresh_inode_count(), kMaxFreshInodeCount));
    draft.add_vacant_range(fresh_range, proto::LEASE_MODE_EDGE_BACKED);
    grant.set_first_fresh_inode_id(fresh_range.begin.inode_id);
    grant.set_fresh_inode_count(
        static_cast<uint32_t>(fresh_range.end.inode_id - fresh_range.begin.inode_id));
  }
  const SessionId session_id = waiter.get_session_id();
  std::vector<LeaseRange> leases;
  draft.get_modes().visit_runs(kAllKeys, [&](const KeyRange& range, LeaseMode mode) {
    if (mode != proto::LEASE_MODE_NONE) {
      leases.push_back({range, mode});
    }
  });
  tables_.leases.raise_leases(session_id, leases);
  for (const LeaseRange& lease : leases) {
    tables_.leases.visit_leases(session_id, lease.range,
                                [&](const KeyRange& run, LeaseMode held_mode) {
                                  *grant.add_leases() = make_lease(run, held_mode);
                                });
  }
  draft.move_objects(grant);
  if (waiter.paths != nullptr) {
    add_lookup_proofs(context_, waiter.credential, waiter.request, grant);
  }
  waiter.status_reads.add_snapshots(tables_.objects, waiter.paths.get(), waiter.request, grant);
  if (waiter.request.has_listing_read()) {
    waiter.status_reads.add_listing(tables_, session_id, CredentialRights(waiter.credential),
                                    waiter.request.listing_read(), grant);
  }
  hot_objects_.add_snapshots(waiter.request, grant);
  hot_objects_.upgrade_absent_names(session_id, CredentialRights(waiter.credential), grant);
  pages_.encode_grant(waiter.request, grant);
  return reply;
}

}  // namespace epochfs::server
