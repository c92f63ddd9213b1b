#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/lifetime.h"
#include "client/epoch/epoch_pipeline.h"
#include "client/link/shard_requester.h"
#include "client/session_context.h"
#include "model/range_map.h"

namespace epochfs::client {

// The state of one pending mutation, as its operation sees it. It may outlive the session.
struct CommitWait {
  Sequence sequence = 0;
  bool is_committed = false;  // With `awaits_save`, a save suffices.
  bool has_returned = false;  // The operation has passed the result to its caller.
  WaitQueue waiters;          // For `is_committed`.
};

// The mutations of a session that are applied to its cache, but whose calls return only after the
// commit. These are the mutations that recovery could not apply, because other sessions may take
// their leases after an expiry, and the changes to hot objects.
//
// No call uses a key that a pending mutation has changed. Nothing therefore depends on it, and the
// edges get an empty epoch in its place: if the session ends before the commit, recovery keeps all
// later work, and the call is repeated in the next session.
//
// A mutation with `awaits_save` is part of an ordinary epoch instead, and returns once that is
// saved. Until then its discard is no loss either, and the call is repeated.
class PendingMutations {
 public:
  // What one mutation has changed.
  struct Changes {
    std::vector<KeyRange> keys;
    // Those of its hot objects. A status read there does not wait for a lease, so the call
    // returns only after they have applied the mutation.
    absl::btree_set<ShardId> hot_shard_ids;
    // A file that it resizes and that other sessions watch, or 0. The call waits for them.
    InodeId watched_file_id = 0;
    absl::btree_set<InodeId> reserved_file_ids;  // Its files that have reserved pages.
    bool awaits_save = false;
  };

  // `upper_cache` may be null.
  PendingMutations(SessionContext& context, EpochPipeline& pipeline, ShardRequester& requester,
                   UpperCache* upper_cache)
      : context_(context), pipeline_(pipeline), requester_(requester), upper_cache_(upper_cache) {}

  // Starts the commit. The keys are blocked until it is complete and the result has been destroyed.
  // If the call has not returned by then, the keys are invalidated in the upper cache, and stay
  // blocked until that is done, except those of files with reserved pages.
  [[nodiscard]] std::shared_ptr<CommitWait> add_mutation(Sequence sequence, Changes changes);
  // Completes the mutations with `awaits_save` that are saved.
  void confirm_saved_mutations();
  // Marks the committed mutations when the session has ended. After `expiry_sequence`, recovery has
  // committed what the edges held.
  void record_final_sequences(Sequence expiry_sequence, Sequence committed_sequence);

  [[nodiscard]] bool is_empty() const { return mutations_.empty(); }
  // Returns the sequence of the last mutation with a key in `range`, or 0.
  [[nodiscard]] Sequence find_last_mutation(const KeyRange& range) const;
  [[nodiscard]] bool is_blocked(const KeyRange& range) const {
    return find_last_mutation(range) != 0;
  }
  // Is woken once the keys of that mutation are no longer blocked.
  [[nodiscard]] WaitQueue& get_wait_queue(Sequence sequence) {
    return mutations_.at(sequence).blocked_operations;
  }
  // Runs `task` once the calls that are now pending on the objects of `ranges` have returned or are
  // cancelled, and at once if there is none. An invalidation must follow their replies.
  void run_after_replies(std::span<const KeyRange> ranges, Task task);

 private:
  struct Entry {
    std::vector<KeyRange> keys;
    absl::btree_set<InodeId> reserved_file_ids;
    std::weak_ptr<CommitWait> wait;
    size_t request_count = 0;      // The shards that have not confirmed the mutation.
    bool has_stale_names = false;  // It was cancelled, and the upper cache is not invalidated yet.
    bool awaits_save = false;
    WaitQueue blocked_operations;
  };
  struct DelayedTask {
    absl::btree_set<Sequence> sequences;  // Of the mutations for which it still waits.
    Task task;
  };

  void receive_confirmation(Sequence sequence);
  void release_wait(const CommitWait& wait);
  void remove_mutation_if_finished(Sequence sequence);

  SessionContext& context_;
  EpochPipeline& pipeline_;
  ShardRequester& requester_;
  UpperCache* upper_cache_;
  std::map<Sequence, Entry> mutations_;
  RangeMap<absl::InlinedVector<Sequence, 1>> sequences_by_key_;  // Ascending.
  std::deque<Sequence> unsaved_sequences_;  // Of the mutations with `awaits_save`.
  std::list<DelayedTask> delayed_tasks_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
