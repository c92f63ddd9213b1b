#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <vector>

#include "base/lifetime.h"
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
  };

  explicit RecallHandler(Dependencies dependencies)
      : session_(std::move(dependencies)), deferral_timer_(session_.context.runtime) {}

  void receive_recall(ShardId shard_id, const proto::Recall& recall);
  // Makes the upper cache give up the space that it holds on the shard, which repeats its recall.
  void recall_held_space(ShardId shard_id);
  // Call it when the result of `should_defer` may have changed.
  void start_ready_recalls();
  // Whether a recall of the object is waiting for the write-back of the upper cache.
  [[nodiscard]] bool is_writing_back(InodeId inode_id) const;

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
    TimePoint deferral_deadline;
    bool is_started = false;
    bool is_invalidated = false;
    Sequence flush_sequence = 0;
    Sequence barrier_sequence = 0;  // The last change of `kept_status_ids` that the waiter sees.
  };
  using RecallIterator = std::list<PendingRecall>::iterator;

  // Tells the components that adapt to other sessions which objects those need.
  void record_required_recall(PendingRecall& pending);
  [[nodiscard]] bool is_ready(RecallIterator pending) const;
  void write_back_upper_cache(RecallIterator pending);
  [[nodiscard]] bool is_file_open(InodeId inode_id) const;
  [[nodiscard]] bool should_keep_status(const Inode& inode, const proto::Recall& recall) const;
  void keep_changing_statuses(PendingRecall& pending);
  void stop_using_leases(RecallIterator pending);
  [[nodiscard]] Sequence get_flush_sequence(const KeyRange& range) const;
  void release_after_mutations(RecallIterator pending);
  void send_release(RecallIterator pending);

  Dependencies session_;
  std::list<PendingRecall> recalls_;  // In order of arrival.
  Timer deferral_timer_;
  Lifetime lifetime_;
};

}  // namespace epochfs::client
