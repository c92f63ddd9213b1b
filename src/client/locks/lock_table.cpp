#include "client/locks/lock_table.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr std::array kLockFamilies = {proto::LOCK_FAMILY_FCNTL, proto::LOCK_FAMILY_FLOCK,
                                      proto::LOCK_FAMILY_EXECUTION};
static_assert(4 * LocalLocks::kMaxLockCount <= kMaxRetainedLockRangeCount);
// Every request lists all of these, and has room for the claims that the shard decides at once.
constexpr size_t kMaxBlockingClaimCount = kMaxLockClaimCount / 2;
// Each request lists all ranges of its file, so further changes wait and then share one request.
// The shard leaves only the latest request unanswered.
constexpr size_t kMaxUnansweredRequestCount = 8;
constexpr Duration kReclaimRetryInterval = std::chrono::milliseconds(200);

// F_OFD_GETLK with F_UNLCK asks for the owner's first lock within the range.
std::optional<FileLock> find_own_lock(const LocalLocks& locks, const FileLock& query) {
  std::optional<FileLock> first;
  for (const FileLock& held : locks.get_locks()) {
    if (held.owner_id == query.owner_id && !held.is_provisional &&
        held.range.overlaps(query.range) &&
        (!first || held.range.begin_offset < first->range.begin_offset)) {
      first = held;
    }
  }
  return first;
}

void remove_finished_claims(std::vector<std::weak_ptr<LockClaim>>& claims) {
  std::erase_if(claims, [](const std::weak_ptr<LockClaim>& element) {
    const std::shared_ptr<LockClaim> claim = element.lock();
    return !claim || claim->outcome;
  });
}

}  // namespace

LockTable::LockTable(SessionContext& context, ShardRequester& requester,
                     const LeaseAcquirer& acquirer, ObjectCache& cache,
                     const ReferenceTable& references,
                     std::function<void(InodeId, Task)> run_after_pending_unlocks)
    : context_(context),
      requester_(requester),
      acquirer_(acquirer),
      cache_(cache),
      references_(references),
      run_after_pending_unlocks_(std::move(run_after_pending_unlocks)),
      request_timer_(context.runtime),
      retry_timer_(context.runtime) {}

Result<std::optional<FileLock>> LockTable::lock_range(const FileLock& lock, LockAction action,
                                                      std::shared_ptr<LockClaim>& claim) {
  File& file = get_or_add_file(lock.target);
  if (action == LockAction::kTest && lock.range.mode == proto::LOCK_MODE_NONE) {
    return find_own_lock(file.locks, lock);
  }
  std::optional<FileLock> conflict = find_local_conflict(lock);
  if (!conflict && file.delegation.covers_range(lock.range)) {
    if (action != LockAction::kTest) {
      RETURN_IF_ERROR(assign_lock(file, lock));
    }
    return std::nullopt;
  }
  if (lock.target.family == proto::LOCK_FAMILY_FLOCK && action != LockAction::kTest) {
    // flock(2) gives up a shared lock before it converts it, so two conversions cannot deadlock.
    RETURN_IF_ERROR(unlock_range({.target = lock.target, .owner_id = lock.owner_id}));
  }
  if (!conflict && (claim || action != LockAction::kWait || !is_behind_claim(file, lock.range))) {
    return wait_for_claim(file, lock, action, claim);
  }
  claim.reset();
  if (action != LockAction::kWait) {
    return conflict;
  }

  return tl::unexpected(Error{kWouldBlock, {}});
}

WaitQueue& LockTable::get_wait_queue(const FileLock& lock, LockClaim* claim, TimePoint start_time) {
  if (claim != nullptr) {
    return claim->waiters;
  }
  std::list<LocalWaiter>& waiters = files_.at(lock.target).local_waiters;
  const auto previous =
      std::find_if(waiters.rbegin(), waiters.rend(),
                   [&](const LocalWaiter& other) { return other.start_time <= start_time; });
  // An interrupted call has left its element behind.
  const bool is_listed = previous != waiters.rend() && previous->start_time == start_time &&
                         previous->lock.owner_id == lock.owner_id &&
                         previous->lock.range == lock.range;
  LocalWaiter& waiter = is_listed ? *previous : *waiters.emplace(previous.base());
  waiter.lock = lock;
  waiter.start_time = start_time;
  return waiter.queue;
}

Result<void> LockTable::unlock_range(FileLock lock) {
  const auto file = files_.find(lock.target);
  lock.range.mode = proto::LOCK_MODE_NONE;
  return file == files_.end() ? Result<void>() : assign_lock(file->second, lock);
}

void LockTable::unlock_file_handle(InodeId inode_id, uint64_t file_handle) {
  for (const proto::LockFamily family : kLockFamilies) {
    if (const auto file = files_.find({inode_id, family});
        file != files_.end() && file->second.locks.remove_file_handle(file_handle)) {
      handle_unlock(file->first, file->second);
      release_if_unused({inode_id, family});
    }
  }
}

void LockTable::release_object(InodeId inode_id) {
  for (const proto::LockFamily family : kLockFamilies) {
    release_if_unused({inode_id, family});
  }
}

// The answer can make the shard refuse a claim, so it must not list a lock whose file is closed.
void LockTable::receive_recall(const proto::LockRecall& recall) {
  const LockTarget target = decode_lock_target(recall.target());
  const File& file = get_or_add_file(target);
  if (run_after_pending_unlocks_ && !file.locks.get_locks().empty() &&
      recall.generation() > file.recall_generation) {
    run_after_pending_unlocks_(
        target.inode_id, lifetime_.guard_callback([this, target, generation = recall.generation()] {
          answer_recall(target, generation);
        }));
  } else {
    answer_recall(target, recall.generation());
  }
}

void LockTable::answer_recall(const LockTarget& target, uint64_t generation) {
  File& file = get_or_add_file(target);
  if (generation > file.recall_generation) {
    file.recall_generation = generation;
    return_unused_ranges(target, file);
  }
}

std::optional<FileLock> LockTable::find_local_conflict(const FileLock& lock) const {
  const auto file = files_.find(lock.target);
  return file == files_.end() || lock.target.family == proto::LOCK_FAMILY_EXECUTION
             ? std::nullopt
             : file->second.locks.find_conflict(lock);
}

SuspendedLockMap LockTable::list_held_locks() const {
  SuspendedLockMap held_locks;
  for (const auto& [target, file] : files_) {
    SuspendedLocks held{file.locks, file.previous_session_ids};
    held.locks.remove_provisional_locks();
    if (target.family != proto::LOCK_FAMILY_EXECUTION && !held.locks.get_locks().empty()) {
      if (std::cmp_less(held.session_ids.size(), kMaxPreviousSessionCount)) {
        held.session_ids.push_back(context_.session_id);
      }
      held_locks.emplace(target, std::move(held));
    }
  }
  return held_locks;
}

void LockTable::add_suspended_locks(const LockTarget& target, const SuspendedLocks& suspended) {
  File& file = files_[target];
  file.locks = suspended.locks;
  file.previous_session_ids = suspended.session_ids;
}

void LockTable::request_reclaim(const LockTarget& target, std::function<void(bool)> on_outcome) {
  File& file = files_.at(target);
  file.on_reclaim_outcome = std::move(on_outcome);
  return_unused_ranges(target, file);
}

// Later requests ask for no more than earlier ones, so the first outcome is valid for all.
void LockTable::receive_reclaim_reply(const LockTarget& target, File& file,
                                      const Result<proto::ShardReply>& reply) {
  // EIO means that this session is ending too. The next one then repeats the reclaim.
  if (reply ? reply->lock().reclaim_outcome() == proto::RECLAIM_UNDECIDED
            : reply.error().code == std::errc::io_error) {
    context_.runtime.start_timer(kReclaimRetryInterval, lifetime_.guard_callback([this, target] {
      if (is_suspended(target)) {
        schedule_request(target);
      }
    }));
    return;
  }
  std::exchange(file.on_reclaim_outcome,
                nullptr)(reply && reply->lock().reclaim_outcome() == proto::RECLAIM_GRANTED);
}

void LockTable::end_suspension(const LockTarget& target, bool is_lost) {
  File& file = files_.at(target);
  file.previous_session_ids.clear();
  if (is_lost) {
    file.locks = {};
  }
  if (file.locks.get_locks().empty()) {
    return_unused_ranges(target, file);
  }
}

bool LockTable::is_suspended(const LockTarget& target) const {
  const auto file = files_.find(target);
  return file != files_.end() && !file->second.previous_session_ids.empty();
}

std::set<uint64_t> LockTable::list_fcntl_owner_ids() const {
  std::set<uint64_t> owner_ids;
  for (const auto& [target, file] : files_) {
    if (target.family == proto::LOCK_FAMILY_FCNTL && !file.locks.get_locks().empty()) {
      owner_ids.merge(list_conflicting_owner_ids(target, {.mode = proto::LOCK_MODE_EXCLUSIVE}));
    }
  }
  return owner_ids;
}

std::set<uint64_t> LockTable::list_conflicting_owner_ids(const LockTarget& target,
                                                         const LockRange& range) const {
  std::set<uint64_t> owner_ids;
  if (const auto file = files_.find(target); file != files_.end()) {
    for (const FileLock& lock : file->second.locks.get_locks()) {
      if (lock.range.conflicts_with(range)) {
        owner_ids.insert(lock.owner_id);
      }
    }
  }
  return owner_ids;
}

bool LockTable::has_blocking_claim(const FileLock& lock) const {
  const auto file = files_.find(lock.target);
  return file != files_.end() && is_behind_claim(file->second, lock.range);
}

LockTable::File& LockTable::get_or_add_file(const LockTarget& target) {
  const auto [element, is_new] = files_.try_emplace(target);
  if (is_new) {
    const Inode* inode = cache_.find_inode(target.inode_id);
    if (inode != nullptr && inode->creation_sequence != 0 && !inode->has_sent_lock_request) {
      element->second.delegation.add_range({.mode = proto::LOCK_MODE_EXCLUSIVE});
    }
  }
  return element->second;
}

Result<void> LockTable::assign_lock(File& file, const FileLock& lock) {
  ASSIGN_OR_RETURN(const bool is_weakened, file.locks.assign_lock(lock));
  if (is_weakened) {
    handle_unlock(lock.target, file);
  }
  return {};
}

Result<std::optional<FileLock>> LockTable::wait_for_claim(File& file, const FileLock& lock,
                                                          LockAction action,
                                                          std::shared_ptr<LockClaim>& claim) {
  if (claim && claim->outcome) {
    ASSIGN_OR_RETURN(const std::optional<LockRange> conflict, *claim->outcome);
    if (conflict) {
      return FileLock{.target = lock.target, .range = *conflict};
    }
    PROBE("locks.grant_recalled_before_use");
    claim.reset();
  }
  if (!claim) {
    if (action == LockAction::kWait && file.blocking_claims.size() >= kMaxBlockingClaimCount) {
      return make_error(std::errc::no_lock_available, "{} calls wait for ranges of inode_id={}",
                        file.blocking_claims.size(), lock.target.inode_id);
    }
    claim = add_claim(file, lock, action == LockAction::kWait);
  }
  return tl::unexpected(Error{kWouldBlock, {}});
}

std::shared_ptr<LockClaim> LockTable::add_claim(File& file, const FileLock& lock,
                                                bool is_blocking) {
  auto on_destroyed =
      lifetime_.guard_callback([this, target = lock.target](const LockClaim& claim) {
        remove_blocking_claim(target, claim);
        // The shard would grant it later, which also breaks the locks of an expired holder.
        if (claim.is_sent && !claim.outcome && files_.contains(target)) {
          schedule_request(target);
        }
      });
  std::shared_ptr<LockClaim> claim(new LockClaim{.claim_id = ++last_claim_id_,
                                                 .range = lock.range,
                                                 .is_blocking = is_blocking,
                                                 .start_time = context_.runtime.get_time()},
                                   [on_destroyed](LockClaim* pointer) mutable {
                                     const std::unique_ptr<LockClaim> owner(pointer);
                                     on_destroyed(*owner);
                                   });
  file.claims.push_back(claim);
  if (is_blocking) {
    file.blocking_claims[lock.range] = claim.get();
  }
  schedule_request(lock.target);
  return claim;
}

void LockTable::finish_claim(const LockTarget& target, LockClaim& claim) {
  claim.waiters.wake_all_waiters();
  remove_blocking_claim(target, claim);
}

void LockTable::remove_blocking_claim(const LockTarget& target, const LockClaim& claim) {
  const auto file = files_.find(target);
  if (file == files_.end()) {
    return;
  }
  auto& claims = file->second.blocking_claims;
  if (const auto element = claims.find(claim.range);
      element != claims.end() && element->second == &claim) {
    claims.erase(element);
    schedule_local_waiters(target, file->second);
  }
}

bool LockTable::is_behind_claim(const File& file, const LockRange& range) {
  return file.blocking_claims.contains(range) && !file.delegation.covers_range(range);
}

// After a recall, a local waiter must claim the range. It runs first, so that its claim is part of
// the request that returns the range.
void LockTable::handle_unlock(const LockTarget& target, File& file) {
  schedule_local_waiters(target, file);
  if (file.recall_generation != 0) {
    return_unused_ranges(target, file);
  }
}

void LockTable::schedule_local_waiters(const LockTarget& target, const File& file) {
  if (!file.local_waiters.empty()) {
    unlocked_targets_.insert(target);
    retry_timer_.start_once(Duration::zero(), [this] { wake_local_waiters(); });
  }
}

// The woken operation usually takes its lock, and the others then need not run at all.
void LockTable::wake_local_waiters() {
  std::erase_if(unlocked_targets_, [&](const LockTarget& target) {
    const auto file = files_.find(target);
    if (file == files_.end()) {
      return true;
    }
    std::list<LocalWaiter>& waiters = file->second.local_waiters;
    const auto waiter = std::ranges::find_if(waiters, [&](const LocalWaiter& candidate) {
      return !is_behind_claim(file->second, candidate.lock.range) &&
             !find_local_conflict(candidate.lock);
    });
    if (waiter == waiters.end()) {
      return true;
    }
    waiters.erase(waiter);  // Destroying its queue wakes the operation.
    return false;
  });
  if (!unlocked_targets_.empty()) {
    retry_timer_.start_once(Duration::zero(), [this] { wake_local_waiters(); });
    context_.retry_operations();
  }
}

void LockTable::return_unused_ranges(const LockTarget& target, File& file) {
  file.delegation = file.locks.get_locked_ranges();
  schedule_request(target);
}

void LockTable::schedule_request(const LockTarget& target) {
  changed_targets_.insert(target);
  if (!request_timer_.is_pending()) {
    request_timer_.start_once(Duration::zero(), [this] { send_scheduled_requests(); });
  }
}

void LockTable::send_scheduled_requests() {
  for (const LockTarget& target : std::exchange(changed_targets_, {})) {
    if (File& file = files_.at(target);
        file.unanswered_request_numbers.size() < kMaxUnansweredRequestCount) {
      send_request(target, file);
    } else {
      PROBE("locks.request_deferred");
      changed_targets_.insert(target);
    }
  }
}

void LockTable::send_request(const LockTarget& target, File& file) {
  if (Inode* inode = cache_.find_inode(target.inode_id)) {
    inode->has_sent_lock_request = true;
  }
  if (file.recall_generation != 0 ||
      std::cmp_greater(file.delegation.get_boundary_count(), kMaxRetainedLockRangeCount)) {
    file.delegation = file.locks.get_locked_ranges();
  }
  file.request_number = ++last_request_number_;
  file.is_request_pending = true;
  file.unanswered_request_numbers.push_back(file.request_number);
  proto::ShardRequest request;
  proto::LockRequest& body = *request.mutable_lock();
  *body.mutable_target() = encode_lock_target(target);
  body.set_request_number(file.request_number);
  body.set_recall_generation(file.recall_generation);
  *body.mutable_retained() = file.delegation.encode_ranges();
  body.mutable_previous_session_ids()->Assign(file.previous_session_ids.begin(),
                                              file.previous_session_ids.end());
  remove_finished_claims(file.claims);
  for (size_t index = 0; index < std::min<size_t>(file.claims.size(), kMaxLockClaimCount);
       ++index) {
    const std::shared_ptr<LockClaim> claim = file.claims[index].lock();
    proto::LockClaim& encoded = *body.add_claims();
    encoded.set_claim_id(claim->claim_id);
    *encoded.mutable_range() = encode_lock_range(claim->range);
    encoded.set_is_blocking(claim->is_blocking);
    encoded.set_wait_duration_us((context_.runtime.get_time() - claim->start_time) /
                                 std::chrono::microseconds(1));
    encoded.set_is_new(!std::exchange(claim->is_sent, true));
  }
  // The shard refuses claims on a file whose creation it has not applied.
  const int claim_count = body.claims_size();
  const Sequence after_sequence =
      claim_count == 0 ? 0 : acquirer_.get_released_sequence(make_object_range(target.inode_id));
  requester_.send_request(
      std::move(request),
      {.shard_id = get_shard_id(target.inode_id), .after_sequence = after_sequence},
      [this, target, request_number = file.request_number,
       claim_count](const Result<proto::ShardReply>& reply) {
        receive_reply(target, request_number, claim_count, reply);
      });
}

void LockTable::receive_reply(const LockTarget& target, uint64_t request_number, int claim_count,
                              const Result<proto::ShardReply>& reply) {
  const auto element = files_.find(target);
  if (element == files_.end()) {
    return;
  }
  File& file = element->second;
  std::erase(file.unanswered_request_numbers, request_number);
  if (file.on_reclaim_outcome) {
    receive_reclaim_reply(target, file, reply);
  }
  if (changed_targets_.contains(target)) {
    schedule_request(target);
  }
  const proto::LockReply& body = reply ? reply->lock() : proto::LockReply::default_instance();
  absl::flat_hash_map<uint64_t, const proto::LockClaimOutcome*> outcomes_by_claim_id;
  for (const proto::LockClaimOutcome& outcome : body.outcomes()) {
    outcomes_by_claim_id.emplace(outcome.claim_id(), &outcome);
  }
  for (const std::weak_ptr<LockClaim>& weak_claim : file.claims) {
    const std::shared_ptr<LockClaim> claim = weak_claim.lock();
    if (!claim || claim->outcome || !outcomes_by_claim_id.contains(claim->claim_id)) {
      continue;
    }
    if (const auto* outcome = outcomes_by_claim_id.at(claim->claim_id); outcome->has_conflict()) {
      claim->outcome.emplace(decode_lock_range(outcome->conflict()));
    } else {
      claim->outcome.emplace(std::nullopt);
      file.delegation.add_range(claim->range);
    }
    finish_claim(target, *claim);
  }
  // An unlock can precede the recall, and must not pass the range to a later local waiter. Every
  // real generation is above 1.
  const uint64_t min_generation = body.has_other_claimants() ? 1 : 0;
  file.recall_generation = std::max(file.recall_generation, min_generation);
  if (request_number != file.request_number || changed_targets_.contains(target)) {
    PROBE("locks.reply_to_outdated_request");
    return;
  }
  file.is_request_pending = false;
  remove_finished_claims(file.claims);
  if (!reply) {
    for (const std::weak_ptr<LockClaim>& weak_claim : std::exchange(file.claims, {})) {
      const std::shared_ptr<LockClaim> claim = weak_claim.lock();
      claim->outcome.emplace(tl::unexpected(reply.error()));
      finish_claim(target, *claim);
    }
    file.recall_generation = 0;
  } else if (!body.delegation().empty()) {
    file.delegation.add_ranges(body.delegation());
    file.recall_generation = min_generation;
    for (const std::weak_ptr<LockClaim>& weak_claim : file.claims) {
      if (const auto claim = weak_claim.lock(); file.delegation.covers_range(claim->range)) {
        claim->waiters.wake_all_waiters();
      }
    }
  }
  // The shard keeps the undecided claims, even abandoned ones, until the next request.
  if (!file.claims.empty() || (reply && body.outcomes_size() < claim_count)) {
    schedule_request(target);
  } else if (body.delegation().empty()) {
    release_if_unused(target);
  }
}

void LockTable::release_if_unused(const LockTarget& target) {
  const auto element = files_.find(target);
  if (element == files_.end()) {
    return;
  }
  File& file = element->second;
  remove_finished_claims(file.claims);
  if (references_.contains(target.inode_id) || !file.locks.get_locks().empty() ||
      !file.claims.empty() || changed_targets_.contains(target) || is_suspended(target)) {
    return;
  }
  if (file.request_number == 0 || (file.delegation.is_empty() && !file.is_request_pending)) {
    files_.erase(element);
  } else {
    return_unused_ranges(target, file);
  }
}

}  // namespace epochfs::client
