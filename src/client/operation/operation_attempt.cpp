#include "client/operation/operation_attempt.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

// Near a full file system, the grants of one operation on two shards can recall each other. After
// this many requests it asks for no more than it needs. At the same interval it asks one shard for
// the sum of its costs, which is refused if they do not fit together.
constexpr int kSpaceProbeInterval = 4;
// After this many fetches, a call asks for all its blocks in one reply.
constexpr int kMaxPartialBlockRoundCount = 2;

// Bounds the needs of an operation whose targets keep changing.
constexpr size_t kMaxEarlierNeedCount = 128;

// Whether a listing has advanced from `earlier` to `current`. A shard grants only a prefix of a
// long range, so a request that still named `earlier` would never reach the remaining entries.
bool is_continuation(const LeaseNeed& current, const LeaseNeed& earlier) {
  return current.range.begin.position >= kFirstEntryPosition && current.mode == earlier.mode &&
         current.range.end == earlier.range.end && earlier.range.begin < current.range.begin;
}

// A hot directory grants less of its status than a need names. Such a need counts as held, or the
// operation would never stop asking for it, and never defend its other leases on that shard.
bool is_still_held(Session& session, LeaseNeed need) {
  const InodeId inode_id = need.range.begin.inode_id;
  const Inode* inode = session.cache.find_inode(inode_id);
  if (need.is_mergeable && inode != nullptr && inode->is_hot) {
    return true;
  }
  if (!is_exclusive(need.mode) && need.range.contains(Key{inode_id, kStatusPosition}) &&
      session.acquirer.get_snapshots().contains(inode_id)) {
    need.range = make_key_range(inode_id, kAccessPosition);
  }
  return session.cache.get_weakest_mode(need.range) >=
         std::min(need.mode, proto::LEASE_MODE_EXCLUSIVE);
}

// Returns the part of `need` that later attempts still request. They must not recall a status whose
// snapshot the operation already has.
LeaseNeed get_lasting_need(const LeaseNeed& need) {
  return need.is_status_read
             ? LeaseNeed{make_key_range(need.range.begin.inode_id, kAccessPosition), need.mode}
             : need;
}

// An attempt that lost an early lease stops before it names the later ones. Unless it still
// requests and defends them, two operations can take turns at losing one lease each for ever.
//
// It adds nothing if `earlier_needs` is empty, because only the denial of exactly an attempt's own
// needs fails the operation.
void merge_earlier_needs(Session& session, OperationState& state) {
  const auto contains_need = [](const auto& needs, const LeaseNeed& need) {
    return std::ranges::any_of(needs, [&](const LeaseNeed& other) {
      return (other.range == need.range || get_lasting_need(other).range == need.range) &&
             other.mode >= need.mode;
    });
  };
  auto& needs = state.lease_needs.needs;
  // A second denial fails the operation only if its request named exactly the needs of an attempt.
  const bool follows_denial = state.lease_needs.was_denied && state.earlier_needs.empty();
  for (const LeaseNeed& need : needs) {
    std::erase_if(state.earlier_needs,
                  [&](const LeaseNeed& earlier) { return is_continuation(need, earlier); });
    const LeaseNeed lasting_need = get_lasting_need(need);
    if (state.earlier_needs.size() < kMaxEarlierNeedCount &&
        !contains_need(state.earlier_needs, lasting_need)) {
      state.earlier_needs.push_back(lasting_need);
    }
  }
  if (follows_denial || std::ranges::all_of(needs, &LeaseNeed::is_held)) {
    return;
  }
  for (LeaseNeed need : state.earlier_needs) {
    if (!contains_need(needs, need)) {
      need.is_held = is_still_held(session, need);
      needs.push_back(need);
    }
  }
}

// See AcquireRequest.distinguishes_orphans for the second code.
bool is_denied(const SharedOutcome& request) {
  return request->error && (request->error->code == std::errc::permission_denied ||
                            request->error->code == std::errc::identifier_removed);
}

// An orphan that was open in an earlier session is stale, as if it had been destroyed.
Error translate_denial(const Session* session, const LeaseNeeds& needs, Error denial) {
  if (denial.code == std::errc::identifier_removed) {
    const bool is_open =
        session != nullptr && std::ranges::any_of(needs.needs, [&](const LeaseNeed& need) {
          return !need.is_held && session->references.contains(need.range.begin.inode_id);
        });
    denial.code = is_open ? std::errc{ESTALE} : std::errc::permission_denied;
  }
  return denial;
}

bool is_denial_of(const LeaseNeeds& needs, const RepeatedRequest& request) {
  return is_denied(request.outcome) && are_same_needs(request.needs, needs.needs);
}

// Returns a key whose missing lease may have caused the denial of `needs`.
std::optional<Key> find_unleased_path_key(const Session* session, const LeaseNeeds& needs) {
  // Bounds an operation whose path keeps being recalled or evicted.
  constexpr int kMaxPathRequestCount = 256;
  if (session == nullptr || !needs.was_denied || needs.path_request_count >= kMaxPathRequestCount ||
      (needs.path_request != nullptr && needs.path_request->error)) {
    return std::nullopt;
  }
  for (const LeaseNeed& need : needs.needs) {
    if (const std::optional<Key> key =
            need.is_held ? std::nullopt
                         : session->paths.find_unleased_key(need.range.begin.inode_id,
                                                            session->cache, session->rights)) {
      return key;
    }
  }
  return std::nullopt;
}

}  // namespace

OperationAttempt::OperationAttempt(const ClientGate& gate, ConditionQueues& conditions,
                                   OperationState& state, bool has_waited)
    : gate_(gate),
      conditions_(conditions),
      session_(gate.session),
      state_(state),
      has_waited_(has_waited) {
  take_lease_denial();
  state_.lease_needs.needs.clear();
  state_.lease_needs.first_miss = {};
  state_.lease_needs.blocking_sequence = 0;
  for (const SharedOutcome& request : state_.requests) {
    if (request->error) {
      request_error_ = request->error;
    }
  }
  state_.requests.clear();
}

void OperationAttempt::take_lease_denial() {
  std::erase_if(state_.repeated_requests, [](const RepeatedRequest& request) {
    return request.outcome->is_finished() && !is_denied(request.outcome);
  });
  if (std::erase_if(state_.requests, is_denied) != 0) {
    PROBE("client.lease_denied");
    state_.lease_needs.was_denied = true;
    state_.earlier_needs.clear();
  }
}

void OperationAttempt::request_leases(uint64_t priority) {
  if (session_ == nullptr) {
    return;
  }
  const LeaseNeeds& needs = state_.lease_needs;
  auto& repeated_requests = state_.repeated_requests;
  if (std::erase_if(repeated_requests, std::bind_front(is_denial_of, std::cref(needs))) != 0) {
    state_.earlier_needs.clear();  // One of them may have caused the denial.
  }
  if (const std::optional<Key> key = find_unleased_path_key(session_, needs)) {
    PROBE("client.path_lease_requested");
    ++state_.lease_needs.path_request_count;
    state_.lease_needs.path_request = session_->acquirer.acquire_shared_key(*key, priority);
    state_.requests.push_back(needs.path_request);
    return;
  }
  const size_t need_count = needs.needs.size();
  merge_earlier_needs(*session_, state_);
  for (SharedOutcome& request : session_->acquirer.acquire_leases(needs, priority)) {
    state_.requests.push_back(std::move(request));
  }
  for (const SharedOutcome& request : state_.requests) {
    if (needs.was_denied &&
        std::ranges::count(repeated_requests, request, &RepeatedRequest::outcome) == 0) {
      repeated_requests.push_back({request,
                                   {needs.needs.begin(), needs.needs.begin() + need_count},
                                   needs.needs.size() == need_count});
    }
  }
}

void OperationAttempt::enqueue_waiter(const std::shared_ptr<Waiter>& waiter) {
  const auto add_request = [&](const SharedOutcome& request) {
    if (request != nullptr && !request->is_finished()) {
      wait_queues_.push_back(&request->waiters);
    }
  };
  std::ranges::for_each(state_.requests, add_request);
  std::ranges::for_each(state_.block_requests, add_request);
  add_request(state_.space_request);
  add_request(state_.usage_request);
  add_request(state_.lease_needs.reachability_request);
  if (const Sequence sequence = state_.lease_needs.blocking_sequence; sequence != 0) {
    wait_queues_.push_back(&session_->pending_mutations.get_wait_queue(sequence));
  }
  if (wait_queues_.empty()) {
    PROBE("client.wait_for_any_event");
    wait_queues_.push_back(&conditions_.any_event);
  }
  for (WaitQueue* queue : wait_queues_) {
    queue->add_waiter(waiter);
  }
}

tl::unexpected<Error> OperationAttempt::wait_in_queue(WaitQueue& queue) {
  wait_queues_.push_back(&queue);
  return wait_for_retry();
}

tl::unexpected<Error> OperationAttempt::wait_for_retry() {
  if (request_error_) {
    return tl::unexpected(*request_error_);
  }
  for (const RepeatedRequest& request : state_.repeated_requests) {
    if (request.is_exact && is_denial_of(state_.lease_needs, request) &&
        !find_unleased_path_key(session_, state_.lease_needs)) {
      Error denial = translate_denial(session_, state_.lease_needs, *request.outcome->error);
      // The attempt may continue, and its further requests would be denied for these needs.
      LeaseNeedList& needs = state_.lease_needs.needs;
      needs.erase(std::ranges::remove(needs, false, &LeaseNeed::is_held).begin(), needs.end());
      return tl::unexpected(std::move(denial));
    }
  }
  is_waiting_ = true;
  return tl::unexpected(Error{kWouldBlock, {}});
}

Result<LeaseCheck> OperationAttempt::begin_read() {
  if (gate_.call_error) {
    return tl::unexpected(*gate_.call_error);
  }
  if (session_ == nullptr) {
    return wait_in_queue(conditions_.session_lease);
  }
  const TimePoint now = session_->context.runtime.get_time();
  // A wait after the mutation would repeat it.
  if (!has_mutated_ && !session_->lease.begin_use(now)) {
    return wait_in_queue(conditions_.session_lease);
  }
  return LeaseCheck(*session_, state_.lease_needs, now);
}

Result<LeaseCheck> OperationAttempt::begin_write(InodeId file_id, bool is_write_back) {
  RETURN_IF_ERROR(gate_.check_nothing_discarded());
  if (gate_.is_shutting_down) {
    return make_error(std::errc::read_only_file_system, "the client is shutting down");
  }
  // In a cut, stores are lost unless their write-back reaches the edges before the session ends. So
  // the backlog's limits delay neither that, nor a call that blocks it. Recovery validates the
  // epoch.
  if (const Inode* file = session_ != nullptr && session_->lease.is_renewal_overdue()
                              ? session_->cache.find_inode(file_id)
                              : nullptr;
      file != nullptr && file->page_reservation != nullptr) {
    PROBE("client.reserved_file_changed_in_cut");
    if (!is_write_back) {
      return begin_read();
    }
    return LeaseCheck(*session_, state_.lease_needs, session_->context.runtime.get_time());
  }
  if (session_ != nullptr && !session_->memory.has_capacity()) {
    PROBE("client.writer_waits_for_memory");
    if (session_->pipeline.has_capacity()) {
      // The metadata cache is full. Its eviction would spare the directory that this call enlarges.
      state_.lease_needs.needs.clear();
    }
    return wait_in_queue(conditions_.memory);
  }
  return begin_read();
}

Result<void> OperationAttempt::wait_for_leases(const LeaseCheck& check) {
  if (!check.is_satisfied()) {
    state_.space_claim.reset();  // This wait can outlast a partition.
    depends_on_other_clients_ = true;
    return wait_for_retry();
  }
  return check.authorize_ancestors();
}

Result<void> OperationAttempt::wait_for_space(std::span<const ShardCost> costs,
                                              bool may_block_page_release) {
  const SharedOutcome& previous = state_.space_request;
  if (previous && previous->is_finished()) {
    state_.space_claim.reset();
  }
  const auto missing = std::ranges::find_if_not(
      costs, std::bind_front(&SpaceGrants::covers_cost, &session_->grants));
  if (missing == costs.end()) {
    return {};
  }
  // In a cut, the reply to a request would arrive only after the end of the session.
  if (costs.size() == 1 && missing->may_overdraw && session_->lease.is_renewal_overdue() &&
      session_->grants.draw_credit(*missing)) {
    return {};
  }
  depends_on_other_clients_ = lacks_space_ = true;
  if (previous && !previous->is_finished()) {
    return wait_for_retry();
  }
  // The shard's wait for the held space has a timeout, and ends at a blocking request.
  if (previous && previous->error && !may_block_page_release &&
      session_->grants.has_held_space(missing->shard_id)) {
    state_.space_recall_number =
        state_.space_recall_number.value_or(session_->space_recalls.get_recall_count());
    if (session_->space_recalls.is_releasing_pages(missing->shard_id,
                                                   *state_.space_recall_number)) {
      PROBE("client.wait_for_held_space");
      return wait_for_retry();
    }
  }
  if (previous && previous->error && ++state_.space_refusal_count > 1) {
    PROBE("client.no_space");
    // The shard recalls no grant while a request waits, so repeated calls would keep it for good.
    session_->grants.return_grant(missing->shard_id, {});
    return tl::unexpected(*previous->error);
  }
  SpaceRequestOptions options;
  if (state_.space_refusal_count != 0) {
    options.covers_earlier_requests = false;
    // The commit refunds the worst-case charges and frees what was deleted.
    options.after_sequence = session_->pipeline.get_accepted_sequence();
  }
  ShardCost requested = *missing;
  if (costs.size() > 1 && ++state_.space_request_count > kSpaceProbeInterval) {
    options.includes_window = false;
    if (state_.space_request_count % kSpaceProbeInterval == 0) {
      // A directory's shard may have only its overdraft, but that of a new object has free space.
      const auto creation =
          std::ranges::find_if(costs, [](const ShardCost& cost) { return cost.space.inodes != 0; });
      requested = {.shard_id = (creation != costs.end() ? creation : missing)->shard_id};
      std::ranges::for_each(costs, [&](const ShardCost& cost) { requested.space += cost.space; });
    }
  }
  state_.space_recall_number.reset();
  // Otherwise a recall could take the grant's first part during each request for the rest, and
  // other operations could use up the overdraft.
  state_.space_claim = previous ? session_->grants.claim_space(requested) : nullptr;
  state_.space_request = session_->grants.request_space(requested, options);
  if (may_block_page_release) {
    session_->space_recalls.add_blocking_request(state_.space_request);
  }
  return wait_for_retry();
}

Result<void> OperationAttempt::wait_for_blocks(Inode& inode, std::span<const BlockRun> runs) {
  bool is_complete = true;
  for (const BlockRun& run : runs) {
    for (uint64_t block_index = run.begin; block_index < run.end; ++block_index) {
      is_complete = session_->blocks.use_block(inode, block_index) && is_complete;
    }
  }
  if (is_complete) {
    return {};
  }
  // The operation's path may lead to another file now. An error concerns only the requested one.
  if (std::exchange(state_.block_inode_id, inode.inode_id) != inode.inode_id) {
    state_.block_requests.clear();
  }
  RETURN_IF_ERROR(state_.check_block_requests());
  if (!request_error_ && std::ranges::all_of(state_.block_requests, &RequestOutcome::is_finished)) {
    const bool includes_cached = ++state_.block_round_count > kMaxPartialBlockRoundCount;
    state_.block_requests = session_->fetcher.fetch_blocks(inode, runs, includes_cached);
  }
  return wait_for_retry();
}

Result<void> OperationAttempt::wait_for_sequence(bool (EpochPipeline::*request_sequence)(Sequence),
                                                 std::map<Sequence, WaitQueue>& queues) {
  // Between sessions everything is either committed or discarded.
  if (session_ == nullptr) {
    return {};
  }
  if (!state_.save_sequence) {
    state_.save_sequence = session_->pipeline.get_accepted_sequence();
  }
  if (!(session_->pipeline.*request_sequence)(*state_.save_sequence)) {
    return wait_in_queue(queues[*state_.save_sequence]);
  }
  return {};
}

Result<void> OperationAttempt::save_mutations() {
  RETURN_IF_ERROR(gate_.check_nothing_discarded());
  if (session_ != nullptr && !state_.save_sequence) {
    state_.save_sequence = session_->pipeline.get_last_returned_sequence();
  }
  return wait_for_sequence(&EpochPipeline::request_save, conditions_.saves);
}

// A discarded store leaves the session and its saved epochs intact, so the upload precedes the
// error.
Result<void> OperationAttempt::flush_mutations() {
  RETURN_IF_ERROR(wait_for_sequence(&EpochPipeline::request_upload, conditions_.commits));
  if (session_ != nullptr) {
    session_->usage.expire_report();
  }
  return gate_.check_nothing_discarded();
}

Mutation OperationAttempt::begin_mutation(LeaseCheck check, std::span<const ShardCost> costs) {
  has_mutated_ = true;
  if (is_save_required_) {
    check.require_save();
  }
  if (check.must_wait_for_save()) {
    state_.replay =
        std::make_unique<MutationReplay>(session_->cache, state_.lease_needs.needs, has_waited_);
  }
  return {*session_, check, costs};
}

Result<void> OperationAttempt::finish_mutation(Mutation& mutation) {
  if (!state_.replay) {
    return {};
  }
  state_.replay->set_commit_wait(session_->context.session_id, mutation.start_commit());
  // The operation needs no lease any more, so it defers no recall.
  state_.lease_needs.needs.clear();
  wait_queues_.push_back(&state_.replay->get_commit_wait().waiters);
  is_waiting_ = true;
  return tl::unexpected(Error{kWouldBlock, {}});
}

Result<InodeView> OperationAttempt::finish_mutation(Mutation& mutation, const Inode& inode,
                                                    bool is_creation) {
  if (state_.replay) {
    state_.replay->record_result(make_view(inode), is_creation);
  }
  RETURN_IF_ERROR(finish_mutation(mutation));
  return make_view(inode);
}

Result<uint64_t> OperationAttempt::finish_mutation(Mutation& mutation, uint64_t write_offset) {
  if (state_.replay) {
    state_.replay->record_result(write_offset);
  }
  RETURN_IF_ERROR(finish_mutation(mutation));
  return write_offset;
}

Result<Inode*> OperationAttempt::get_inode(InodeId inode_id) {
  Inode* inode = session_->cache.find_inode(inode_id);
  if (inode == nullptr || !inode->has_access) {
    RETURN_IF_ERROR(gate_.check_nothing_discarded());
    return make_error(static_cast<std::errc>(ESTALE), "inode_id={} does not exist", inode_id);
  }
  if (gate_.discarded_changes && gate_.discarded_changes->has_lost_permission(*inode)) {
    return gate_.discarded_changes->get_error();
  }
  session_->cache.record_use(*inode);
  return inode;
}

Result<Inode*> OperationAttempt::get_directory(InodeId inode_id) {
  Result<Inode*> inode = get_inode(inode_id);
  if (!inode && inode.error().code == std::errc::io_error) {
    return inode;
  }
  if (inode && !(*inode)->is_directory()) {
    return make_error(std::errc::not_a_directory, "inode_id={} is not a directory", inode_id);
  }
  if (!inode || (*inode)->is_orphan()) {
    return make_error(std::errc::no_such_file_or_directory, "directory inode_id={} was removed",
                      inode_id);
  }
  return inode;
}

Result<Inode*> OperationAttempt::get_regular_file(InodeId inode_id) {
  ASSIGN_OR_RETURN(Inode* const inode, get_inode(inode_id));
  if (inode->access.type() != proto::FILE_TYPE_REGULAR) {
    return make_error(
        inode->is_directory() ? std::errc::is_a_directory : std::errc::invalid_argument,
        "inode_id={} is not a regular file", inode_id);
  }
  return inode;
}

}  // namespace epochfs::client
