#include "client/lease/recall_handler.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace epochfs::client {
namespace {

constexpr Duration kMaxDeferralDuration = std::chrono::seconds(1);
constexpr Duration kDeferralCheckInterval = std::chrono::milliseconds(100);
// A writer that recalls a directory within this time of its last change is making a series of them.
constexpr Duration kChangeSeriesTimeout = std::chrono::seconds(1);

// The limits of each recall are ascending and disjoint.
bool are_overlapping(const proto::Recall& first, const proto::Recall& second) {
  auto left = first.limits().begin();
  auto right = second.limits().begin();
  while (left != first.limits().end() && right != second.limits().end()) {
    if (get_range(*left).overlaps(get_range(*right))) {
      return true;
    }
    ++(get_range(*left).end <= get_range(*right).end ? left : right);
  }
  return false;
}

std::vector<KeyRange> list_nonexclusive_ranges(const proto::Recall& recall) {
  std::vector<KeyRange> ranges;
  for (const proto::Lease& limit : recall.limits()) {
    if (!is_exclusive(limit.mode())) {
      ranges.push_back(get_range(limit));
    }
  }
  return ranges;
}

bool is_recalled(const proto::Recall& recall, Key key) {
  return std::ranges::any_of(
      recall.limits(), [&](const proto::Lease& limit) { return get_range(limit).contains(key); });
}

// Whether the recall drops an access key that is not known to belong to a file.
bool may_drop_directory(const ObjectCache& cache, const proto::Recall& recall) {
  return std::ranges::any_of(recall.limits(), [&](const proto::Lease& limit) {
    const KeyRange range = get_range(limit);
    for (Key key{range.begin.inode_id, kAccessPosition};
         !is_readable(limit.mode()) && key < range.end; ++key.inode_id) {
      if (const Inode* inode = cache.peek_inode(key.inode_id);
          range.contains(key) &&
          (inode == nullptr || !inode->has_access || inode->is_directory())) {
        return true;
      }
    }
    return false;
  });
}

// Returns the files with reserved pages that may lie beneath a directory whose access key is
// dropped. That includes those with several links, and those with an evicted ancestor.
std::vector<InodeId> list_reserved_files_beneath(const ObjectCache& cache,
                                                 const proto::Recall& recall) {
  std::vector<InodeId> file_ids;
  if (cache.get_page_reservations().empty() || !may_drop_directory(cache, recall)) {
    return file_ids;
  }
  RangeMap<bool> dropped_keys;
  for (const proto::Lease& limit : recall.limits()) {
    dropped_keys.assign_value(get_range(limit), !is_readable(limit.mode()));
  }
  for (const auto& entry : cache.get_page_reservations()) {
    for (InodeId inode_id = entry.first; inode_id != 0;) {
      const Inode* inode = cache.peek_inode(inode_id);
      if (inode == nullptr || !inode->has_access || inode->access.parent_ids_size() > 1 ||
          dropped_keys.get_value({inode_id, kAccessPosition})) {
        file_ids.push_back(entry.first);
        break;
      }
      inode_id = inode->get_parent_id();
    }
  }
  return file_ids;
}

void remove_from_limits(const KeyRange& removed, proto::Recall& recall) {
  google::protobuf::RepeatedPtrField<proto::Lease> limits;
  for (const proto::Lease& limit : recall.limits()) {
    const KeyRange range = get_range(limit);
    for (const KeyRange& part : {KeyRange{range.begin, std::min(range.end, removed.begin)},
                                 KeyRange{std::max(range.begin, removed.end), range.end}}) {
      if (!part.is_empty()) {
        limits.Add(make_lease(part, limit.mode()));
      }
    }
  }
  *recall.mutable_limits() = std::move(limits);
}

}  // namespace

void RecallHandler::receive_recall(ShardId shard_id, const proto::Recall& recall) {
  const auto known = std::ranges::find_if(recalls_, [&](const PendingRecall& pending) {
    return pending.shard_id == shard_id && pending.recall.generation() == recall.generation();
  });
  if (known == recalls_.end()) {
    ++session_.context.counters.recall_count;
    recalls_.push_back({.shard_id = shard_id,
                        .recall = recall,
                        .arrival_time = session_.context.runtime.get_time()});
    if (PendingRecall& added = recalls_.back(); recall.has_speculation()) {
      added.declined_ranges = session_.activity.decline_active_ranges(
          added.recall, std::bind_front(&RecallHandler::is_file_open, this),
          added.unshared_directory_ids);
      session_.acquirer.get_prefetcher().record_speculative_recall(added.recall);
    } else if (recall.waiter_session_id() != 0 &&
               recall.waiter_session_id() != session_.context.session_id) {
      record_required_recall(added);
    }
  } else {
    known->recall.set_priority(recall.priority());
    known->recall.set_waiter_session_id(recall.waiter_session_id());
  }
  start_ready_recalls();
}

void RecallHandler::record_required_recall(PendingRecall& pending) {
  for (const proto::Lease& limit : pending.recall.limits()) {
    if (const InodeId inode_id = limit.begin_inode_id();
        make_object_range(inode_id).contains(get_range(limit))) {
      // After a reader, one request for the whole object costs less than one for each name.
      if (!is_readable(limit.mode())) {
        session_.acquirer.record_recall(inode_id);
      }
      session_.activity.record_required_recall(inode_id, limit.mode(),
                                               pending.unshared_directory_ids);
    }
  }
  session_.acquirer.get_prefetcher().record_recall(pending.recall);
  pending.shared_directory_ids = session_.activity.list_shared_directories(pending.recall);
}

void RecallHandler::start_ready_recalls() {
  Duration check_delay = Duration::max();
  for (auto pending = recalls_.begin(); pending != recalls_.end(); ++pending) {
    if (pending->is_started) {
      continue;
    }
    if (const Duration delay = get_recall_delay(*pending); delay > Duration::zero()) {
      PROBE("client.recall_delayed");
      check_delay = std::min(check_delay, delay);
    } else if (is_ready(pending)) {
      pending->is_started = true;
      if (pending->recall.has_update()) {
        apply_update(pending);
      } else {
        write_back_upper_cache(pending);
      }
    } else {
      PROBE("client.recall_deferred");
      check_delay = std::min(check_delay, kDeferralCheckInterval);
    }
  }
  if (check_delay != Duration::max()) {
    deferral_timer_.start_once(check_delay, [this] { start_ready_recalls(); });
  }
}

Duration RecallHandler::get_recall_delay(const PendingRecall& pending) const {
  const TimePoint now = session_.context.runtime.get_time();
  TimePoint end_time = now;
  for (const proto::Lease& limit : pending.recall.limits()) {
    const KeyRange range = get_range(limit);
    // A grant and its recall can take different connections between two shards. The wait is short,
    // because after an eviction the request waits for the recall instead.
    if (const auto request_time = session_.acquirer.find_request_time(range.begin, limit.mode());
        request_time && session_.cache.get_mode(range.begin) <= limit.mode()) {
      end_time = std::max(
          end_time, pending.arrival_time + get_idle_timeout(pending.arrival_time - *request_time));
    }
    // A mutation of the file would wait for this recall.
    if (const TimePoint read_end_time = active_reads_.get_end_time(range);
        read_end_time > end_time && !is_readable(limit.mode()) &&
        !session_.acquirer.has_mutation_request()) {
      end_time = read_end_time;
    }
  }
  end_time = std::min(end_time, pending.arrival_time + kMaxDeferralDuration);
  for (const RecallDelay& delay : delays_) {
    if (!delay.request->is_finished() &&
        is_recalled(pending.recall, {delay.inode_id, kStatusPosition})) {
      end_time = std::max(end_time, pending.arrival_time + delay.max_delay);
    }
  }
  return end_time - now;
}

void RecallHandler::delay_recalls(InodeId inode_id, SharedOutcome request, Duration max_delay) {
  std::erase_if(delays_, [&](const RecallDelay& delay) {
    return delay.request->is_finished() || delay.request == request;
  });
  delays_.push_back({inode_id, std::move(request), max_delay});
}

bool RecallHandler::is_ready(RecallIterator pending) const {
  if (session_.context.runtime.get_time() < pending->arrival_time + kMaxDeferralDuration &&
      session_.should_defer(pending->shard_id, pending->recall)) {
    return false;
  }
  // A new leader recalls the same keys again. That recall must not finish before the first.
  return std::ranges::none_of(recalls_, [&](const PendingRecall& other) {
    return other.is_started && !other.is_invalidated && other.shard_id == pending->shard_id &&
           are_overlapping(other.recall, pending->recall);
  });
}

void RecallHandler::apply_update(RecallIterator pending) {
  const proto::WatchUpdate& update = pending->recall.update();
  WatchTable& watches = session_.acquirer.get_watches();
  if (update.kind() == proto::WatchUpdate::KIND_UNWATCHED) {
    watches.record_unwatched_object(update.inode_id(), pending->recall.generation());
    send_release(pending);
    return;
  }
  watches.record_watch(update.inode_id());
  if (session_.upper_cache == nullptr ||
      !session_.upper_cache->apply_update(
          update, lifetime_.guard_callback([this, pending] { send_release(pending); }))) {
    send_release(pending);
  }
}

void RecallHandler::write_back_upper_cache(RecallIterator pending) {
  // The directory may be closed next. A later store must fault, which checks the ancestors.
  bool has_further_file = false;
  if (session_.is_restricted) {
    for (const InodeId file_id : list_reserved_files_beneath(session_.cache, pending->recall)) {
      has_further_file |= pending->descendant_file_ids.insert(file_id).second &&
                          !is_recalled(pending->recall, {file_id, kStatusPosition});
    }
  }
  // The write-back is repeated if a further such file was reserved during it.
  if (!pending->write_back_ranges.empty()) {
    if (!has_further_file) {
      stop_using_leases(pending);
      return;
    }
    pending->is_write_back_repeated = true;
  }
  std::vector<KeyRange> ranges = list_nonexclusive_ranges(pending->recall);
  for (const InodeId file_id : pending->descendant_file_ids) {
    ranges.push_back(make_object_range(file_id));
  }
  if (ranges.empty() || session_.upper_cache == nullptr ||
      !session_.upper_cache->write_back_ranges(
          ranges, lifetime_.guard_callback([this, pending] { write_back_upper_cache(pending); }))) {
    stop_using_leases(pending);
    return;
  }
  // A call that blocks the write-back must stop waiting for pins and edge backing; see LeaseCheck.
  session_.context.runtime.post_task(lifetime_.guard_callback(session_.retry_all_operations));
  pending->write_back_ranges = std::move(ranges);
}

std::optional<proto::UnansweredRecall> RecallHandler::find_oldest_recall() const {
  const auto oldest = std::ranges::find_if(recalls_, [](const PendingRecall& pending) {
    return pending.is_started && !pending.is_invalidated;
  });
  if (oldest == recalls_.end()) {
    return std::nullopt;
  }
  Sequence flush_sequence = oldest->flush_sequence;
  for (const KeyRange& range : oldest->write_back_ranges) {
    session_.cache.visit_inodes(range, [&](const Inode& inode) {
      flush_sequence = std::max(flush_sequence, inode.last_change_sequence);
    });
  }
  proto::UnansweredRecall recall;
  recall.set_shard_id(oldest->shard_id);
  recall.set_generation(oldest->recall.generation());
  recall.set_flush_sequence(flush_sequence);
  return recall;
}

bool RecallHandler::is_writing_back(InodeId inode_id) const {
  return std::ranges::any_of(recalls_, [&](const PendingRecall& pending) {
    return std::ranges::any_of(pending.write_back_ranges, [&](const KeyRange& range) {
      return range.overlaps(make_object_range(inode_id));
    });
  });
}

// The write-back of a file can wait for a call that reserves its pages.
bool RecallHandler::postpones_reservation(InodeId inode_id) const {
  return std::ranges::any_of(recalls_, &PendingRecall::is_write_back_repeated) &&
         !is_writing_back(inode_id);
}

bool RecallHandler::is_file_open(InodeId inode_id) const {
  return session_.upper_cache != nullptr && session_.upper_cache->is_file_open(inode_id);
}

// Each barrier commits the object, so a reader gets the lease once no change lies between two of
// its requests. A closed object that no other session has seen yet is probably finished.
bool RecallHandler::should_keep_status(const Inode& inode, const proto::Recall& recall) const {
  const Key status_key{inode.inode_id, kStatusPosition};
  return inode.last_change_sequence > session_.pipeline.get_committed_sequence() &&
         is_recalled(recall, status_key) && is_exclusive(session_.cache.get_mode(status_key)) &&
         (!is_recalled(recall, {inode.inode_id, kAccessPosition}) || is_file_open(inode.inode_id));
}

void RecallHandler::keep_changing_statuses(PendingRecall& pending) {
  for (const InodeId inode_id : std::exchange(*pending.recall.mutable_status_read_ids(), {})) {
    if (const Inode* inode = session_.cache.find_inode(inode_id);
        inode != nullptr && should_keep_status(*inode, pending.recall)) {
      PROBE("client.status_kept");
      pending.kept_status_ids.push_back(inode_id);
      pending.barrier_sequence = std::max(pending.barrier_sequence, inode->last_change_sequence);
      remove_from_limits(make_object_range(inode_id, kStatusPosition), pending.recall);
    }
  }
  pending.flush_sequence = std::max(pending.flush_sequence, pending.barrier_sequence);
}

std::optional<proto::StatusSnapshot> RecallHandler::find_changing_directory(
    const proto::Recall& recall, const proto::Lease& limit) const {
  const Inode* inode = limit.begin_position() == kStatusPosition && !is_readable(limit.mode())
                           ? session_.cache.find_inode(limit.begin_inode_id())
                           : nullptr;
  const SessionContext& context = session_.context;
  if (inode == nullptr || !inode->has_access || !inode->is_directory() || !inode->has_status ||
      inode->is_hot || inode->status.version().session_id() != recall.waiter_session_id() ||
      recall.waiter_session_id() == context.session_id ||
      inode->status.change_time_ns() < context.clock.estimate_time_ns(context.runtime.get_time()) -
                                           kChangeSeriesTimeout.count()) {
    return std::nullopt;
  }
  proto::StatusSnapshot snapshot;
  snapshot.set_inode_id(inode->inode_id);
  *snapshot.mutable_status() = inode->status;
  snapshot.set_source(proto::StatusSnapshot::SOURCE_COMMITTED);
  return snapshot;
}

void RecallHandler::stop_using_leases(RecallIterator pending) {
  pending->write_back_ranges.clear();
  if (std::exchange(pending->is_write_back_repeated, false)) {
    session_.context.runtime.post_task(lifetime_.guard_callback(session_.retry_all_operations));
  }
  pending->published_ranges = list_nonexclusive_ranges(pending->recall);
  keep_changing_statuses(*pending);
  const proto::Recall& recall = pending->recall;
  // The servers check the ancestors of a restricted credential's change when they commit it.
  if (session_.is_restricted && unpinned_sequence_ > session_.pipeline.get_committed_sequence() &&
      may_drop_directory(session_.cache, recall)) {
    pending->flush_sequence = std::max(pending->flush_sequence, unpinned_sequence_);
  }
  std::vector<KeyRange> dropped_ranges;
  for (const proto::Lease& limit : recall.limits()) {
    const KeyRange range = get_range(limit);
    const Sequence sequence = get_flush_sequence(range);
    pending->flush_sequence = std::max(pending->flush_sequence, sequence);
    if (sequence > session_.pipeline.get_backlog().get_sealed_sequence()) {
      session_.pipeline.seal_epoch();
    }
    const std::optional<proto::StatusSnapshot> directory = find_changing_directory(recall, limit);
    session_.cache.limit_leases(range, limit.mode());
    session_.acquirer.add_barrier({range, limit.mode(), recall.generation(), sequence});
    session_.acquirer.get_watches().record_recall(range, recall.generation());
    if (directory) {
      // Path walks use the outdated status, and a listing does not take the lease again.
      PROBE("client.directory_returned_to_writer");
      session_.acquirer.get_snapshots().install_status(*directory, /*generation=*/0,
                                                       TimePoint::min());
      session_.acquirer.get_listings().record_writer(directory->inode_id());
    }
    if (!is_readable(limit.mode())) {
      dropped_ranges.push_back(range);
    }
  }
  session_.pipeline.request_flush(pending->flush_sequence);
  const std::vector<KeyRange>& ranges = pending->published_ranges;
  if (ranges.empty() || session_.upper_cache == nullptr) {
    send_release(pending);
    return;
  }
  session_.pending_mutations.run_after_replies(ranges, [this, pending, dropped_ranges] {
    if (dropped_ranges.empty()) {
      release_after_mutations(pending);
      return;
    }
    session_.upper_cache->invalidate_ranges(dropped_ranges,
                                            lifetime_.guard_callback([this, pending] {
                                              release_after_mutations(pending);
                                              start_ready_recalls();
                                            }));
  });
}

// Even if the lease stays shared, no other client may see a mutation that the upper cache lacks.
void RecallHandler::release_after_mutations(RecallIterator pending) {
  if (!session_.upper_cache->wait_for_mutations(pending->published_ranges,
                                                lifetime_.guard_callback([this, pending] {
                                                  send_release(pending);
                                                  start_ready_recalls();
                                                }))) {
    send_release(pending);
  }
}

Sequence RecallHandler::get_flush_sequence(const KeyRange& range) const {
  Sequence sequence = session_.acquirer.get_released_sequence(range);
  session_.cache.visit_inodes(range, [&](const Inode& inode) {
    // Any mutation may have depended on a pinned directory.
    const Key access_key{inode.inode_id, kAccessPosition};
    const bool is_pin = inode.is_directory() && range.contains(access_key) &&
                        session_.cache.get_mode(access_key) >= proto::LEASE_MODE_PINNED;
    sequence = std::max(
        sequence, is_pin ? session_.pipeline.get_accepted_sequence() : inode.last_change_sequence);
  });
  return sequence;
}

void RecallHandler::send_release(RecallIterator pending) {
  pending->is_invalidated = true;
  proto::ShardRequest request;
  proto::ReleaseRequest& release = *request.mutable_release();
  release.set_generation(pending->recall.generation());
  release.mutable_shared_directory_ids()->Assign(pending->shared_directory_ids.begin(),
                                                 pending->shared_directory_ids.end());
  release.mutable_unshared_directory_ids()->Assign(pending->unshared_directory_ids.begin(),
                                                   pending->unshared_directory_ids.end());
  release.mutable_kept_status_ids()->Assign(pending->kept_status_ids.begin(),
                                            pending->kept_status_ids.end());
  release.set_barrier_sequence(pending->barrier_sequence);
  for (const KeyRange& range : pending->declined_ranges) {
    *release.add_declined() = make_lease(range, proto::LEASE_MODE_NONE);
  }
  for (const proto::Lease& limit : pending->recall.limits()) {
    if (!is_readable(limit.mode())) {
      for (const InodeId inode_id : session_.relinquisher.retain_references(get_range(limit))) {
        release.add_referenced_inode_ids(inode_id);
      }
      if (session_.upper_cache != nullptr) {
        for (const InodeId inode_id : session_.upper_cache->list_watched_inodes(get_range(limit))) {
          session_.acquirer.get_watches().start_watch(inode_id, release);
        }
      }
    }
  }
  session_.requester.send_request(
      std::move(request),
      {.shard_id = pending->shard_id, .after_sequence = pending->flush_sequence},
      [this, pending](const Result<proto::ShardReply>&) { recalls_.erase(pending); });
}

}  // namespace epochfs::client
