#include "client/epoch/pending_mutations.h"

#include <algorithm>

#include <utility>

#include "base/probe.h"
#include "model/watch_update.h"

namespace epochfs::client {

std::shared_ptr<CommitWait> PendingMutations::add_mutation(Sequence sequence, Changes changes) {
  PROBE("client.mutation_waits_for_commit");
  auto on_destroyed =
      lifetime_.guard_callback([this](const CommitWait& wait) { release_wait(wait); });
  std::shared_ptr<CommitWait> wait(new CommitWait{sequence},
                                   [on_destroyed](CommitWait* pointer) mutable {
                                     const std::unique_ptr<CommitWait> owner(pointer);
                                     on_destroyed(*owner);
                                   });
  absl::btree_set<ShardId> shard_ids = std::move(changes.hot_shard_ids);
  if (changes.watched_file_id != 0) {
    PROBE("client.resize_waits_for_watchers");
    shard_ids.insert(get_shard_id(changes.watched_file_id));
  } else if (shard_ids.empty()) {
    shard_ids.insert(get_shard_id(context_.session_id));
  }
  Entry& entry = mutations_[sequence];
  entry.keys = std::move(changes.keys);
  entry.reserved_file_ids = std::move(changes.reserved_file_ids);
  entry.wait = wait;
  entry.request_count = shard_ids.size();
  for (const KeyRange& range : entry.keys) {
    sequences_by_key_.update_runs(
        range, [&](const KeyRange&, auto& sequences) { sequences.push_back(sequence); });
  }
  entry.awaits_save = changes.awaits_save;
  if (entry.awaits_save) {
    PROBE("client.mutation_waits_for_save");
    unsaved_sequences_.push_back(sequence);
    context_.runtime.post_task(lifetime_.guard_callback([this, sequence] {
      if (pipeline_.request_save(sequence)) {
        context_.retry_operations();
      }
    }));
    return wait;
  }
  for (const ShardId shard_id : shard_ids) {
    // This request changes nothing. The shard answers it after it has applied the mutation.
    proto::ShardRequest request;
    proto::RelinquishRequest& relinquish = *request.mutable_relinquish();
    if (changes.watched_file_id != 0) {
      *relinquish.mutable_awaited_update() =
          make_watch_update(changes.watched_file_id, proto::WatchUpdate::KIND_SIZE);
    }
    requester_.send_request(std::move(request), {.shard_id = shard_id, .after_sequence = sequence},
                            [this, sequence](const Result<proto::ShardReply>& reply) {
                              // A failure means that the session is ending, which decides the call.
                              if (reply) {
                                receive_confirmation(sequence);
                              }
                            });
  }
  return wait;
}

void PendingMutations::confirm_saved_mutations() {
  while (!unsaved_sequences_.empty() &&
         unsaved_sequences_.front() <= pipeline_.get_saved_sequence()) {
    const Sequence sequence = unsaved_sequences_.front();
    unsaved_sequences_.pop_front();
    receive_confirmation(sequence);
  }
}

void PendingMutations::record_final_sequences(Sequence expiry_sequence,
                                              Sequence committed_sequence) {
  for (const auto& [mutation_sequence, entry] : mutations_) {
    if (const std::shared_ptr<CommitWait> wait = entry.wait.lock()) {
      wait->is_committed =
          wait->is_committed ||
          mutation_sequence <= (entry.awaits_save ? committed_sequence : expiry_sequence);
    }
  }
}

void PendingMutations::run_after_replies(std::span<const KeyRange> ranges, Task task) {
  absl::btree_set<Sequence> sequences;
  for (const KeyRange& range : ranges) {
    const InodeId end_id = range.end.inode_id + (range.end.position == 0 ? 0 : 1);
    sequences_by_key_.visit_runs(
        {{range.begin.inode_id, 0}, {end_id, 0}},
        [&](const KeyRange&, const auto& run) { sequences.insert(run.begin(), run.end()); });
  }
  if (sequences.empty()) {
    task();
  } else {
    PROBE("client.invalidation_waits_for_reply");
    delayed_tasks_.push_back({std::move(sequences), std::move(task)});
  }
}

Sequence PendingMutations::find_last_mutation(const KeyRange& range) const {
  Sequence last_sequence = 0;
  if (!is_empty()) {
    sequences_by_key_.visit_runs(range, [&](const KeyRange&, const auto& sequences) {
      last_sequence = std::max(last_sequence, sequences.empty() ? 0 : sequences.back());
    });
  }
  return last_sequence;
}

void PendingMutations::receive_confirmation(Sequence sequence) {
  Entry& entry = mutations_.at(sequence);
  if (--entry.request_count != 0) {
    return;
  }
  if (const std::shared_ptr<CommitWait> wait = entry.wait.lock()) {
    wait->is_committed = true;
    wait->waiters.wake_all_waiters();
  } else {
    remove_mutation_if_finished(sequence);
  }
}

// The keys are freed in a later task, so that the oldest blocked operation gets them first.
void PendingMutations::release_wait(const CommitWait& wait) {
  Entry& entry = mutations_.at(wait.sequence);
  Task release_keys = lifetime_.guard_callback([this, sequence = wait.sequence] {
    if (const auto element = mutations_.find(sequence); element != mutations_.end()) {
      element->second.has_stale_names = false;
    }
    remove_mutation_if_finished(sequence);
    context_.retry_operations();
  });
  if (wait.has_returned || upper_cache_ == nullptr) {
    context_.runtime.post_task(std::move(release_keys));
    return;
  }
  PROBE("client.pending_mutation_cancelled");
  entry.has_stale_names = true;
  std::ranges::sort(entry.keys, {}, &KeyRange::begin);
  context_.runtime.post_task(lifetime_.guard_callback([this, keys = entry.keys, release_keys] {
    upper_cache_->invalidate_ranges(keys, release_keys);
  }));
}

// No call may see a part of a cancelled mutation while the upper cache can still answer without it.
// A file with reserved pages does not wait, because the invalidation must write them back.
void PendingMutations::remove_mutation_if_finished(Sequence sequence) {
  const auto element = mutations_.find(sequence);
  if (element == mutations_.end() || element->second.request_count != 0 ||
      !element->second.wait.expired()) {
    return;
  }
  Entry& entry = element->second;
  for (const KeyRange& range : std::exchange(entry.keys, {})) {
    if (entry.has_stale_names && !entry.reserved_file_ids.contains(range.begin.inode_id)) {
      entry.keys.push_back(range);
      continue;
    }
    sequences_by_key_.update_runs(range, [&](const KeyRange&, auto& sequences) {
      sequences.erase(std::ranges::find(sequences, sequence));
    });
  }
  if (!entry.keys.empty()) {
    entry.blocked_operations.wake_all_waiters();
    return;
  }
  mutations_.erase(element);
  for (DelayedTask& delayed : std::exchange(delayed_tasks_, {})) {
    delayed.sequences.erase(sequence);
    if (delayed.sequences.empty()) {
      delayed.task();
    } else {
      delayed_tasks_.push_back(std::move(delayed));
    }
  }
}

}  // namespace epochfs::client
