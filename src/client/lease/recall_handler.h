#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "client/lease/active_reads.h"
#include "client/lease/lease_acquirer.h"
#include "client/lease/lease_relinquisher.h"
#include "client/prefetch/activity_tracker.h"
#include "runtime/timer.h"

namespace epochfs::client {

// Answers recalls: it writes back the upper cache, stops using the leases, flushes what they
// covered, invalidates the upper cache, and releases them behind that flush. If the waiter only
// reads the status of an object that the session is changing, it flushes and keeps that lease.
class RecallHandler {
 public:
  // Whether an older operation, which waits for something else, needs leases of the recall.
  using DeferralPredicate = std::function<bool(ShardId, const proto::Recall&)>;

  struct Dependencies {
    SessionContext& context;
    ShardRequester& requester;
    EpochPipeline& pipeline;
    PendingMutations& pending_mutations;
    ObjectCache& cache;
    LeaseAcquirer& acquirer;
    LeaseRelinquisher& relinquisher;
    ActivityTracker& activity;
    UpperCache* upper_cache = nullptr;
    DeferralPredicate should_defer;
    Task retry_all_operations;
    bool is_restricted = false;  // Of the credential.
  };

  explicit RecallHandler(Dependencies dependencies)
      : session_(std::move(dependencies)), deferral_timer_(session_.context.runtime) {}

  void receive_recall(ShardId shard_id, const proto::Recall& recall);
  // Delays each recall of the file until the reply to `request`, but by at most `max_delay`. That
  // reply must not depend on a recall.
  void delay_recalls(InodeId inode_id, SharedOutcome request, Duration max_delay);
  // Reports a mutation that lacks a pin on one of its ancestors.
  void record_unpinned_mutation(Sequence sequence) { unpinned_sequence_ = sequence; }
  // Call it when the result of `should_defer` may have changed.
  void start_ready_recalls();
  // Whether a recall of the object is waiting for the write-back of the upper cache.
  [[nodiscard]] bool is_writing_back(InodeId inode_id) const;
  // Whether the first reservation of the file's pages must wait, because it could starve a recall.
  [[nodiscard]] bool postpones_reservation(InodeId inode_id) const;
  [[nodiscard]] std::optional<proto::UnansweredRecall> find_oldest_recall() const;
  [[nodiscard]] ActiveReads& get_active_reads() { return active_reads_; }

 private:
  struct PendingRecall {
    ShardId shard_id = 0;
    proto::Recall recall;  // Without the declined ranges.
    std::vector<KeyRange> declined_ranges;
    std::vector<InodeId> kept_status_ids;
    std::vector<InodeId> shared_directory_ids;
    std::vector<InodeId> unshared_directory_ids;
    std::vector<KeyRange> write_back_ranges;  // While the upper cache writes them back.
    std::vector<KeyRange> published_ranges;   // Other sessions may read them after the release.
    absl::btree_set<InodeId> descendant_file_ids;  // Written back because of their ancestors.
    TimePoint arrival_time;
    bool is_started = false;
    bool is_write_back_repeated = false;  // No further file may be reserved meanwhile.
    bool is_invalidated = false;
    Sequence flush_sequence = 0;
    Sequence barrier_sequence = 0;  // The last change of `kept_status_ids` that the waiter sees.
  };
  using RecallIterator = std::list<PendingRecall>::iterator;

  struct RecallDelay {
    InodeId inode_id = 0;
    SharedOutcome request;
    Duration max_delay{};
  };

  // Tells the components that adapt to other sessions which objects those need.
  void record_required_recall(PendingRecall& pending);
  // Returns how long the recall should still wait for a grant that it has overtaken, for
  // ActiveReads or for delay_recalls.
  [[nodiscard]] Duration get_recall_delay(const PendingRecall& pending) const;
  [[nodiscard]] bool is_ready(RecallIterator pending) const;
  void apply_update(RecallIterator pending);
  void write_back_upper_cache(RecallIterator pending);
  [[nodiscard]] bool is_file_open(InodeId inode_id) const;
  [[nodiscard]] bool should_keep_status(const Inode& inode, const proto::Recall& recall) const;
  void keep_changing_statuses(PendingRecall& pending);
  // Returns the status that `limit` takes, if it is of a directory that the waiter has just
  // changed.
  [[nodiscard]] std::optional<proto::StatusSnapshot> find_changing_directory(
      const proto::Recall& recall, const proto::Lease& limit) const;
  void stop_using_leases(RecallIterator pending);
  [[nodiscard]] Sequence get_flush_sequence(const KeyRange& range) const;
  void release_after_mutations(RecallIterator pending);
  void send_release(RecallIterator pending);

  Dependencies session_;
  std::list<PendingRecall> recalls_;  // In order of arrival.
  std::vector<RecallDelay> delays_;
  Sequence unpinned_sequence_ = 0;
  ActiveReads active_reads_;
  Timer deferral_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
