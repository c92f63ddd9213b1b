#include "client/prefetch/prefetch_stream.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/probe.h"
#include "client/prefetch/tree_walk.h"
#include "model/limits.h"

namespace epochfs::client {
namespace {

// The window doubles with each miss in the scope, and grows by a multiple of the used objects.
constexpr uint64_t kBaseReadWindow = 256;
constexpr uint64_t kBaseWriteWindow = 128;
constexpr uint32_t kMaxDoublingCount = 20;
constexpr uint64_t kWindowGrowthPerUse = 8;
// The window of a round that covers only the directory of a miss.
constexpr uint64_t kLocalWindow = 1024;
constexpr size_t kMaxLocalRoundCount = 32;
// The next round starts when this fraction of the window is used.
constexpr uint64_t kRefillDivisor = 16;
// A walk passes cached objects, so it may visit only as many entries as the work has earned.
constexpr uint64_t kVisitsPerMiss = 2048;
constexpr uint64_t kVisitsPerObject = 32;  // Used or received.
constexpr uint64_t kMaxVisitsPerWindowObject = 4;
constexpr uint64_t kEstimatedSubtreeObjectCount = 16;
// A larger reply would occupy the shard and the client for more than a round trip.
constexpr uint64_t kMaxRequestRecordCount = 32768;
constexpr uint64_t kRecordsPerObject = 2;
// Concurrent requests overlap the work of the shard, the holder and this client. They delay the
// nearest objects, so only a reclaim uses them.
constexpr size_t kMaxReclaimRequestCount = 3;
// A parsed object takes about 500 bytes, so a reply takes an eighth of the metadata limit.
constexpr uint64_t kLimitBytesPerReplyObject = 4 * kKiB;
// A round waits this long for the replies of the previous one, and then omits their shards.
constexpr Duration kReplyTimeout = std::chrono::milliseconds(500);
// Without a miss or a use, the rounds end here even if evictions or recalls undo each of them.
constexpr int kMaxFollowUpRoundCount = 24;
// A holder that declined may hand its subtree over after the next misses.
constexpr uint32_t kImmediateRetryCount = 3;
// After this many misses in one burst, a prefetch for changes also recalls what several sessions
// read. A removal of their tree would otherwise take a recall for each file.
constexpr uint32_t kBulkChangeMissCount = 32;

bool is_directory(const EntryTarget& target) {
  return target.child_type == proto::FILE_TYPE_DIRECTORY;
}

}  // namespace

void PrefetchStream::record_miss(const LeaseMiss& miss, uint64_t window_limit) {
  const std::optional<MissScope> scope = misses_.record_miss(
      miss.directory_id, miss.inode_id == miss.directory_id ? 0 : miss.inode_id);
  if (!scope) {
    return;
  }
  if (!scope_ || scope_->directory_id != scope->directory_id ||
      session_.context.runtime.get_time() - last_event_time_ > kScopeTimeout) {
    scope_start_use_count_ = use_count_;
  }
  scope_ = scope;
  last_miss_ = miss;
  window_limit_ = window_limit;
  // The program has entered the object, so its holder may now release the rest of it.
  refusal_counts_.get_or_add_value(miss.inode_id) = 0;
  has_missed_ = true;
  earned_visit_count_ += kVisitsPerMiss + scope->reclaimed_object_count;
  start_rounds();
  if (!request_times_.empty()) {
    session_.context.runtime.post_task(
        lifetime_.guard_callback([this, cursor = cursor_] { run_local_round(cursor); }));
  }
}

void PrefetchStream::follow_cursor() {
  const TimePoint now = session_.context.runtime.get_time();
  if (!scope_ || now - last_event_time_ > kScopeTimeout) {
    next_round_use_count_ = UINT64_MAX;
    return;
  }
  bool is_in_scope = false;
  visit_ancestors(session_.cache, session_.cursor.get_directory_id(), [&](const Inode& directory) {
    is_in_scope = directory.inode_id == scope_->directory_id;
    return !is_in_scope;
  });
  next_round_use_count_ = use_count_ + 1 + (is_in_scope ? get_window() / kRefillDivisor : 0);
  if (is_in_scope) {
    start_rounds();
  }
}

void PrefetchStream::start_rounds() {
  cursor_ = session_.cursor;
  last_event_time_ = session_.context.runtime.get_time();
  remaining_round_count_ = kMaxFollowUpRoundCount;
  is_round_due_ = true;
  schedule_round();
}

// The round runs as a later task, so that the request of an operation that missed goes first.
void PrefetchStream::schedule_round() {
  const TimePoint now = session_.context.runtime.get_time();
  const bool is_awaiting_reply = std::ranges::any_of(
      request_times_, [&](const auto& element) { return now - element.second < kReplyTimeout; });
  if (!is_awaiting_reply && !std::exchange(is_round_scheduled_, true)) {
    session_.context.runtime.post_task(lifetime_.guard_callback([this] { run_round(); }));
  }
}

void PrefetchStream::run_round() {
  is_round_scheduled_ = is_round_due_ = false;
  --remaining_round_count_;
  const uint64_t window = get_window();
  next_round_use_count_ = use_count_ + 1 + (window / kRefillDivisor);
  earned_visit_count_ +=
      kVisitsPerObject * (use_count_ - std::exchange(round_use_count_, use_count_));
  earned_visit_count_ = std::min(earned_visit_count_, kMaxVisitsPerWindowObject * window);
  RoundPlan plan = plan_round(scope_->directory_id, window, earned_visit_count_);
  earned_visit_count_ -= std::min(earned_visit_count_, plan.visit_count);
  const uint64_t free_count = window - std::min(window, plan.ready_object_count);
  for (const auto& [shard_id, shard] : plan.shards) {
    if (!request_times_.contains(shard_id)) {
      const uint64_t share =
          free_count * shard.estimated_object_count / plan.estimated_object_count;
      send_requests(shard_id, shard.roots, std::max(shard.estimated_object_count, share));
    }
  }
  if (std::exchange(has_missed_, false) && !plan.refused_roots.empty()) {
    send_probe(std::move(plan.refused_roots));
  }
}

void PrefetchStream::send_requests(ShardId shard_id, std::span<const EntryTarget> roots,
                                   uint64_t object_count) {
  const uint64_t request_count = std::clamp<uint64_t>(
      kRecordsPerObject * std::min(object_count, scope_->reclaimed_object_count) /
          kMaxRequestRecordCount,
      1, std::min(kMaxReclaimRequestCount, roots.size()));
  for (uint64_t remaining_count = request_count; remaining_count > 0; --remaining_count) {
    const std::span part = roots.first(roots.size() / remaining_count);
    roots = roots.subspan(part.size());
    request_times_.emplace(shard_id, session_.context.runtime.get_time());
    session_.sender(shard_id, make_prefetch(part, object_count / request_count),
                    [this, shard_id,
                     sent_roots = std::vector(part.begin(), part.end())](uint64_t received_count) {
                      earned_visit_count_ += kVisitsPerObject * received_count;
                      finish_request(shard_id, sent_roots);
                    });
  }
}

// A shard reads a subtree before it recalls it, so a holder that keeps declining is asked only for
// a few roots. Once it releases one, all are requested again.
void PrefetchStream::send_probe(std::vector<EntryTarget> refused_roots) {
  PROBE("client.prefetch_probed");
  const ShardId shard_id = get_shard_id(refused_roots.front().child_id);
  std::erase_if(refused_roots,
                [&](const EntryTarget& root) { return get_shard_id(root.child_id) != shard_id; });
  proto::Prefetch prefetch = make_prefetch(refused_roots, std::min(kLocalWindow, get_window()));
  session_.sender(
      shard_id, std::move(prefetch), [this, roots = std::move(refused_roots)](uint64_t) {
        if (std::ranges::any_of(roots, [&](const EntryTarget& root) { return is_leased(root); })) {
          refusal_counts_.clear_values();
          is_round_due_ = true;
          schedule_round();
        }
      });
}

// The round in flight was planned before the miss, and may take many round trips to arrive.
// Parallel programs miss in several directories at once, so each directory has its own round.
void PrefetchStream::run_local_round(const WalkCursor& cursor) {
  const InodeId directory_id = cursor.get_directory_id();
  if (local_request_counts_.contains(directory_id) ||
      local_request_counts_.size() >= kMaxLocalRoundCount) {
    return;
  }
  cursor_ = cursor;
  const uint64_t window = std::min(kLocalWindow, get_window());
  const RoundPlan plan = plan_round(directory_id, window, kVisitsPerMiss);
  for (const auto& [shard_id, shard] : plan.shards) {
    ++local_request_counts_[directory_id];
    session_.sender(shard_id, make_prefetch(shard.roots, window), [this, directory_id](uint64_t) {
      if (--local_request_counts_[directory_id] == 0) {
        local_request_counts_.erase(directory_id);
      }
    });
  }
}

PrefetchStream::RoundPlan PrefetchStream::plan_round(InodeId scope_id, uint64_t window,
                                                     uint64_t max_visit_count) {
  ObjectCache& cache = session_.cache;
  const InodeId directory_id = cursor_.get_directory_id();
  // The kernel resolves the path without a request, but the walk needs it.
  visit_ancestors(cache, directory_id, [&](const Inode& directory) {
    cache.extend_retention(directory);
    return true;
  });
  const Inode* directory = cache.find_inode(directory_id);
  const bool is_large = directory != nullptr && directory->entries.get_entry_count() > window;
  const WalkOptions options{.directory_id = directory_id,
                            .scope_id = scope_id,
                            .cursor = is_large ? &cursor_ : nullptr,
                            .ancestor_cursors = &session_.ancestor_cursors,
                            .max_visit_count = max_visit_count};
  RoundPlan plan;
  const auto visit_target = [&](const EntryTarget& target) {
    if (is_leased(target)) {
      const Inode* inode = cache.peek_inode(target.child_id);
      if (inode != nullptr && (is_exclusive(last_miss_.mode) ? inode->last_change_sequence == 0
                                                             : inode->is_prefetched)) {
        cache.extend_retention(*inode);
        ++plan.ready_object_count;
      }
      return WalkAction::kDescend;
    }
    if (is_refused(target.child_id)) {
      plan.refused_roots.push_back(target);
    } else {
      ShardPlan& shard = plan.shards[get_shard_id(target.child_id)];
      const uint64_t object_count = is_directory(target) ? kEstimatedSubtreeObjectCount : 1;
      shard.roots.push_back(target);
      shard.estimated_object_count += object_count;
      plan.estimated_object_count += object_count;
    }
    return WalkAction::kSkip;
  };
  if (last_miss_.inode_id == directory_id) {
    visit_target({directory_id, proto::FILE_TYPE_DIRECTORY});
  }
  walk_outward(cache, options, [&](const EntryTable::Entry& entry) {
    ++plan.visit_count;
    if (plan.ready_object_count + plan.estimated_object_count >= window) {
      return WalkAction::kStop;
    }
    return is_candidate(entry.target) ? visit_target(entry.target) : WalkAction::kSkip;
  });
  return plan;
}

proto::Prefetch PrefetchStream::make_prefetch(std::span<const EntryTarget> roots,
                                              uint64_t object_count) const {
  proto::Prefetch prefetch;
  prefetch.set_mode(last_miss_.mode);
  prefetch.set_is_directories_only(last_miss_.is_adding_entry);
  // A reply is parsed whole, before the cache packs its objects.
  object_count =
      std::min(object_count, std::max(kLocalWindow, session_.context.get_metadata_limit_bytes() /
                                                        kLimitBytesPerReplyObject));
  prefetch.set_record_limit(
      static_cast<uint32_t>(std::min(kRecordsPerObject * object_count, kMaxRequestRecordCount)));
  for (const EntryTarget& root :
       roots.first(std::min<size_t>(roots.size(), prefetch.record_limit()))) {
    prefetch.add_root_inode_ids(root.child_id);
  }
  proto::Speculation& speculation = *prefetch.mutable_speculation();
  speculation.set_scope_directory_id(scope_->directory_id);
  if (scope_->reclaimed_object_count != 0) {
    PROBE("client.prefetch_reclaims");
    speculation.set_is_reclaim(true);
  }
  speculation.set_spares_readers(is_exclusive(last_miss_.mode) &&
                                 scope_->miss_count < kBulkChangeMissCount);
  visit_ancestors(session_.cache, scope_->lowest_directory_id, [&](const Inode& directory) {
    speculation.add_traversed_directory_ids(directory.inode_id);
    return speculation.traversed_directory_ids_size() < kMaxTraversedDirectoryCount;
  });
  return prefetch;
}

void PrefetchStream::finish_request(ShardId shard_id, const std::vector<EntryTarget>& roots) {
  request_times_.erase(request_times_.find(shard_id));
  // The roots after the last granted one may only have exceeded the limits of the reply.
  const auto last_granted = std::find_if(roots.rbegin(), roots.rend(),
                                         [&](const EntryTarget& root) { return is_leased(root); });
  const bool has_progress = last_granted != roots.rend();
  for (const EntryTarget& root :
       std::span(roots.begin(), has_progress ? last_granted.base() : roots.end())) {
    if (!is_leased(root)) {
      PROBE("client.prefetch_refused");
      ++refusal_counts_.get_or_add_value(root.child_id);
    }
  }
  is_round_due_ = is_round_due_ || (has_progress && remaining_round_count_ > 0);
  if (is_round_due_) {
    schedule_round();
  }
}

uint64_t PrefetchStream::get_window() const {
  const uint32_t doubling_count = std::min(scope_->miss_count, kMaxDoublingCount);
  const uint64_t base_window = is_exclusive(last_miss_.mode) ? kBaseWriteWindow : kBaseReadWindow;
  return std::min(window_limit_, (base_window << doubling_count) +
                                     (kWindowGrowthPerUse * (use_count_ - scope_start_use_count_)) +
                                     scope_->reclaimed_object_count);
}

bool PrefetchStream::is_leased(const EntryTarget& target) const {
  // A large directory is granted in part, so its first entries stand for all.
  return session_.cache.get_weakest_mode(
             {{target.child_id, kStatusPosition},
              {target.child_id, is_directory(target) ? kFirstEntryPosition + 1
                                                     : kStatusPosition + 1}}) >= last_miss_.mode;
}

bool PrefetchStream::is_candidate(const EntryTarget& target) const {
  return is_directory(target) ? session_.context.options.prefetches_trees
                              : !last_miss_.is_adding_entry;
}

bool PrefetchStream::is_refused(InodeId inode_id) const {
  const uint32_t* count = refusal_counts_.find_value(inode_id);
  return count != nullptr && *count > kImmediateRetryCount;
}

}  // namespace epochfs::client
